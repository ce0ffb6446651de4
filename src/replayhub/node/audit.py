"""Finds and repairs catalog rows that the version vector covers but the disk no longer holds correctly.

Two checks recompute everything from stored rows, one page of one stream at a time. The local check finds rows that are
lost or altered, and index entries that are lost. The Merkle comparison with a hub finds rows that are consistent in
themselves but wrong. Sequence ranges are its tree nodes, and it requests a whole level in one message.

Searching the ID index reads a random page for each ID. So `verify` first sums the index in one ordered pass, by the
slice of records that each entry names, and searches only for the slices whose records give another sum.
"""

import asyncio
import itertools
import logging
import random
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
from blake3 import blake3

from replayhub.catalog import rows
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import MAX_IDS_PER_PRUNE, Dot, Kind, decode_add, decode_prune, get_kind
from replayhub.catalog.validation import validate_bodies
from replayhub.catalog.vectors import covers
from replayhub.concurrency import RETRY_SECONDS
from replayhub.errors import InvalidRequestError, UnavailableError
from replayhub.node.links import HubLink, HubLinks, call_each
from replayhub.transport.messages.sync import GetRangeHashes, GetRecords, RecordsResponse

logger = logging.getLogger(__name__)

PAGE_ID_COUNT = 8192  # The unit of comparison and repair. It is large, so that a pass needs few requests.
SLICE_ID_COUNT = 256  # The unit of work on the event loop. It is small, so that requests are not delayed.
HASH_SLICE_ID_COUNT = 1024  # Hashing decodes and searches nothing.
INDEX_SLICE_ENTRY_COUNT = 2048
INDEX_SLICES_PER_PAGE = 64
SLICE_INTERVAL_SECONDS = 0.001
FAN_OUT = 32
REPAIR_BATCH_SIZE = 256
MIN_PAGE_INTERVAL_SECONDS = 0.25
FULL_PAGE_INTERVAL_SECONDS = 20.0
PASS_INTERVAL_SECONDS = 3600.0
FIRST_PASS_DELAY_SECONDS = 5.0

Range = tuple[int, int]
"""The first and the last sequence."""


def _count_records(stream: int, id_count: int) -> int:
    """Return how many records of `stream` hold at most `id_count` IDs, but at least one."""
    return max(1, id_count // MAX_IDS_PER_PRUNE) if get_kind(stream) == Kind.PRUNE else id_count


async def _iterate_slices(catalog: Catalog, stream: int, first: int, last: int, id_count: int) -> AsyncIterator[range]:
    """Yield the positions of a sequence range, and leave the event loop to other tasks after each full slice."""
    positions, slice_size = catalog.get_positions(stream, first, last), _count_records(stream, id_count)
    for start in range(0, len(positions), slice_size):
        yield positions[start : start + slice_size]
        await asyncio.sleep(SLICE_INTERVAL_SECONDS if start + slice_size <= len(positions) else 0)


async def compute_range_hashes(catalog: Catalog, request: GetRangeHashes) -> list[bytes]:
    page_size = _count_records(request.stream, PAGE_ID_COUNT)
    if sum(max(1, last - first + 1) for first, last in request.ranges) > page_size:
        raise InvalidRequestError(f"The ranges of one request may cover at most {page_size} records.")
    hashes = []
    for first, last in request.ranges:
        if not (catalog.is_in_effect(Dot(request.stream, first)) and catalog.is_in_effect(Dot(request.stream, last))):
            raise UnavailableError(f"Sequences {first} to {last} of stream {request.stream} have not arrived here.")
        contents: list[bytes | str | None] = []
        async for positions in _iterate_slices(catalog, request.stream, first, last, HASH_SLICE_ID_COUNT):
            contents += _list_contents(catalog.read_intact(positions), positions)
        hashes.append(_hash_contents(contents))
    return hashes


def _list_contents(bodies: rows.Bodies, positions: range) -> list[bytes | str | None]:
    return list(map(bodies.get, positions, itertools.repeat("damaged")))


def _hash_contents(contents: list[bytes | str | None]) -> bytes:
    return blake3(msgspec.msgpack.encode(contents)).digest(8)


def read_records(catalog: Catalog, request: GetRecords) -> RecordsResponse:
    dots = {catalog.get_position(dot): dot for dot in request.dots if catalog.is_in_effect(dot)}
    bodies = catalog.read_intact(dots)
    prune_heads = catalog.get_heads(Kind.PRUNE) if None in bodies.values() else {}
    return RecordsResponse([(dots[position], body) for position, body in bodies.items()], prune_heads)


class CatalogAuditor:
    def __init__(self, catalog: Catalog, links: HubLinks, generator: random.Random) -> None:
        self._catalog = catalog
        self._links = links
        self._generator = generator
        # A hub's `ConflictResolver.prepare_replacement`. A site waits until the hubs have a majority.
        self.break_tie: Callable[[int, bytes, bytes], Awaitable[bool]] | None = None
        self._index_sums: defaultdict[int, int] = defaultdict(int)  # By the first position of a slice.

    async def sum_index_page(self, offset: int) -> int | None:
        """Sum a part of the ID index, and return the offset of the next part. Offset 0 starts a pass.

        An incomplete, repeated or outdated sum differs from that of the records, and so only causes a search.
        """
        catalog, sums = self._catalog, self._index_sums
        if not offset:
            sums.clear()
        for _ in range(INDEX_SLICES_PER_PAGE):
            prefixes, next_offset = catalog.get_prefix_page(offset, INDEX_SLICE_ENTRY_COUNT)
            add_numbers = {
                catalog.get_position(Dot(key, 0)) >> rows.SEQUENCE_BITS for key in catalog.get_heads(Kind.ADD)
            }
            for entry in catalog.id_index.read_entries(prefixes):
                position = entry[1]
                if position >> rows.SEQUENCE_BITS in add_numbers:
                    position -= (position - 1) % SLICE_ID_COUNT
                sums[position] += hash(entry)
            if next_offset is None:
                return None
            offset = next_offset
            await asyncio.sleep(SLICE_INTERVAL_SECONDS)
        return offset

    async def run_pass(self) -> None:
        await asyncio.sleep(FIRST_PASS_DELAY_SECONDS)
        start = self.find_next_page(None)
        while start:
            record_count, _, _ = await self.audit_page(start, may_use_sums=False)
            page_fraction = record_count / _count_records(start.stream, PAGE_ID_COUNT)
            start = self.find_page_after(start, record_count)
            await asyncio.sleep(max(MIN_PAGE_INTERVAL_SECONDS, page_fraction * FULL_PAGE_INTERVAL_SECONDS))
        await asyncio.sleep(PASS_INTERVAL_SECONDS)

    def find_next_page(self, candidate: Dot | None) -> Dot | None:
        """Return the first dot in effect from `candidate` on. Prunes come first, as they decide which adds live."""
        if candidate and self._catalog.is_in_effect(candidate):
            return candidate
        return self._find_next_stream(candidate)

    def find_page_after(self, start: Dot, record_count: int) -> Dot | None:
        """A partial page ends its stream. Otherwise a pass would last for as long as that stream grows."""
        if record_count < _count_records(start.stream, PAGE_ID_COUNT):
            return self._find_next_stream(start)
        return self.find_next_page(Dot(start.stream, start.sequence + record_count))

    def _find_next_stream(self, previous: Dot | None) -> Dot | None:
        after = (get_kind(previous.stream), previous.stream) if previous else (-1, 0)
        keys = ((get_kind(stream), stream) for stream in self._catalog.vector.heads)
        following = min((key for key in keys if key > after), default=None)
        return Dot(following[1], 1) if following else None

    async def audit_page(self, start: Dot, *, may_use_sums: bool) -> tuple[int, int, int]:
        """Audit and repair the page at `start`. Return the numbers of checked, faulty and unconfirmed records."""
        stream, first = start
        last = min(self._catalog.vector.heads[stream], first + _count_records(stream, PAGE_ID_COUNT) - 1)
        fault_count, contents = 0, []
        async for positions in _iterate_slices(self._catalog, stream, first, last, SLICE_ID_COUNT):
            bodies = self._catalog.read_intact(positions)
            contents += _list_contents(bodies, positions)
            index_sum = self._index_sums.pop(positions.start, None) if may_use_sums else None
            unindexed = self._find_unindexed(get_kind(stream), bodies, index_sum)
            await self._catalog.restore_records(unindexed)
            fault_count += len(positions) - len(bodies) + len(unindexed)
        if fault_count:
            await self.repair_damaged_rows()
        dots = await self._compare_with_any_hub(
            stream, (first, last), None if fault_count else _hash_contents(contents)
        )
        unconfirmed_count = last - first + 1 if dots is None else 0
        while dots:
            repaired_count, undecided_count = await self._resolve_differences(dots[:REPAIR_BATCH_SIZE])
            fault_count += repaired_count
            unconfirmed_count += undecided_count
            del dots[:REPAIR_BATCH_SIZE]
        if fault_count:
            logger.warning("The audit found %d faulty rows in stream %d from sequence %d.", fault_count, stream, first)
        return last - first + 1, fault_count, unconfirmed_count

    async def repair_damaged_rows(self) -> None:
        """Replace a batch of the rows that failed their checksum, from the first hubs that have them."""
        catalog = self._catalog
        if not catalog.damaged_positions:
            return
        links = list(self._links)  # Not only those that are up: a damaged row can be why every sync fails.
        for link in sorted(self._generator.sample(links, len(links)), key=lambda link: not link.is_up):
            dots = [catalog.get_dot(position) for position in catalog.damaged_positions[:REPAIR_BATCH_SIZE]]
            if not dots:
                return
            if not all(map(catalog.is_in_effect, dots)):
                catalog.database.report_damage("a pending record, which no other hub is known to hold, is damaged")
            for response in await _fetch_records([link], dots):
                # R9: a gap replaces an add only once this node holds the prunes that explain it.
                accepts_gaps = covers(catalog.vector.heads, response.prune_heads)
                await catalog.restore_records(
                    {catalog.get_position(dot): body for dot, body in response.bodies if body or accepts_gaps}
                )

    def _find_unindexed(self, kind: int, bodies: rows.Bodies, index_sum: int | None) -> rows.Bodies:
        """Return the records that a lookup of their IDs would miss."""
        if kind == Kind.ADD:
            entries = [(decode_add(body).digest.hex(), position) for position, body in bodies.items() if body]
        elif kind == Kind.PRUNE:
            prunes = {position: decode_prune(body) for position, body in bodies.items() if body}
            entries = [(segment_id, position) for position, prune in prunes.items() for segment_id in prune.ids]
        else:
            return {}
        segment_ids, positions = [segment_id for segment_id, _ in entries], [position for _, position in entries]
        if index_sum == sum(map(hash, zip(rows.get_prefixes(segment_ids), positions, strict=True))):
            return {}
        indexed = set(self._catalog.id_index.search(self._catalog.database, segment_ids))
        return {position: bodies[position] for segment_id, position in entries if (segment_id, position) not in indexed}

    async def _compare_with_any_hub(self, stream: int, root: Range, root_hash: bytes | None) -> list[Dot] | None:
        """Return the dots that differ, or None if there are other hubs and no comparison with them succeeds."""
        for _ in range(2):  # The newest records of `root` may still be on their way to the other hubs.
            failed_links: list[HubLink] = []
            while links := [link for link in self._links.list_reachable() if link not in failed_links]:
                link = self._generator.choice(links)
                if (dots := await self._find_differences(link, stream, root, root_hash)) is not None:
                    return dots
                failed_links.append(link)
            await asyncio.sleep(RETRY_SECONDS if failed_links else 0)
        return None if list(self._links) else []

    async def _find_differences(
        self, link: HubLink, stream: int, root: Range, root_hash: bytes | None
    ) -> list[Dot] | None:
        """Return None if the hub does not answer, or has not received all of `root` yet.

        `root_hash` is this node's, if it has just read all of `root`.
        """
        dots, level = [], [root]
        while level:
            request = GetRangeHashes(stream, level)
            remote_hashes = (await call_each([link], request)).get(link.name)
            if remote_hashes is None or len(remote_hashes) != len(level):
                return None
            if remote_hashes == [root_hash]:
                break
            pairs = zip(level, await compute_range_hashes(self._catalog, request), remote_hashes, strict=True)
            differing = [span for span, local_hash, remote_hash in pairs if local_hash != remote_hash]
            dots += [Dot(stream, first) for first, last in differing if first == last]
            level = [child for first, last in differing if first < last for child in _split_range(first, last)]
        return dots

    async def _resolve_differences(self, dots: list[Dot]) -> tuple[int, int]:
        """Restore the records at `dots` that are wrong here. Return their number, and that of the undecided ones.

        A hub's gap never removes a local add: the prune behind it arrives by sync. A hub's add fills a local gap
        unless a prune explains that gap. So nodes whose prunes differ for a moment need no agreement to be audited.
        """
        votes: dict[int, Counter[bytes]] = {}
        undecided_dots = set(dots)
        responses = await _fetch_records(self._links.list_reachable(), dots)
        has_all_votes = len(responses) == len(list(self._links))
        for response in responses:
            for dot, body in response.bodies:
                undecided_dots.discard(dot)
                if body:
                    votes.setdefault(self._catalog.get_position(dot), Counter())[body] += 1
        repairs: rows.Bodies = {}
        for position, local_body in self._catalog.read_intact(votes).items():
            body, vote_count = votes[position].most_common(1)[0]
            if local_body:
                is_wrong = vote_count > votes[position][local_body] + 1
                if vote_count == votes[position][local_body] + 1:  # A tie with this node's own vote.
                    if self.break_tie and has_all_votes:
                        is_wrong = await self.break_tie(self._catalog.get_kind_at(position), local_body, body)
                    if not is_wrong:
                        undecided_dots.add(self._catalog.get_dot(position))
            else:
                is_add = self._catalog.get_kind_at(position) == Kind.ADD
                is_wrong = not (is_add and self._catalog.look_up([decode_add(body).id]).prunes)
            if is_wrong:
                repairs[position] = body
        await self._catalog.restore_records(repairs)
        return len(repairs), len(undecided_dots)


async def _fetch_records(links: list[HubLink], dots: list[Dot]) -> list[RecordsResponse]:
    """Return the responses that hold only requested, well-formed records."""
    responses = []
    for hub_name, response in (await call_each(links, GetRecords(dots))).items():
        try:
            if not Counter(dot for dot, _ in response.bodies) <= Counter(dots):
                raise InvalidRequestError("It sent records that were not requested.")
            for dot, body in response.bodies:
                validate_bodies(get_kind(dot.stream), [body])
        except InvalidRequestError as error:
            logger.warning("Ignoring the records from hub %s: %s", hub_name, error)
        else:
            responses.append(response)
    return responses


def _split_range(first: int, last: int) -> list[Range]:
    step = -((first - last - 1) // FAN_OUT)
    return [(start, min(last, start + step - 1)) for start in range(first, last + 1, step)]
