"""Orders publications and discards, by records that any copy of the outbox's directory includes.

A restore may combine files and a database of different ages, so neither is evidence of order. Instead, a discard names
one publication, and a publication lists the discards of its segment that preceded it. If neither refers to the other,
their order is unknown. Each record is a file with a unique name, so merging two directories yields their union.
"""

import asyncio
import logging
import re
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

from blake3 import blake3

from replayhub.catalog.database import Database
from replayhub.errors import UnavailableError
from replayhub.names import NAME_PATTERN, UNKNOWN_NAME
from replayhub.store.files import SegmentFiles
from replayhub.transport.messages.replication import Discard

logger = logging.getLogger(__name__)

ID_PREFIX_LENGTH = 16
PUBLICATIONS_DIRECTORY = "publications"
DISCARDS_DIRECTORY = "discards"
UNWRITTEN_DISCARDS_KEY = "unwritten_discards"
UNRECORDED_AGENT = "_"  # For a file whose record and row were lost. Any agent may have published it.

_PUBLICATION_NAME = re.compile(r"([0-9a-f]{16})\.([0-9a-f]{48})\.([0-9]+\.[0-9]{6})\.(.+)")
_DISCARD_NAME = re.compile(r"([0-9a-f]{16})\.(-?[0-9]{1,19})")


def create_blocking_nonce(nonce: int) -> int:
    """Return a nonce that blocks what `nonce` would delete. It is negative, so it names no publication."""
    return nonce if nonce < 0 else ~(nonce % 2**63)


@dataclass
class Publication:
    segment_id: str
    agent: str
    time: float  # Distinguishes publications. It does not order them relative to discards (R3).
    earlier_nonces: frozenset[int] = frozenset()  # Of the segment's discards that are known to precede it.
    is_from_this_process: bool = False

    @property
    def file_name(self) -> str:
        return f"{self.segment_id[:ID_PREFIX_LENGTH]}.{self.segment_id[ID_PREFIX_LENGTH:]}.{self.time:.6f}.{self.agent}"

    @property
    def reported_agent(self) -> str:
        return UNKNOWN_NAME if self.agent == UNRECORDED_AGENT else self.agent

    @property
    def receipt_id(self) -> str:
        return f"{self.create_discard().nonce:016x}"

    def get_modified_time(self, *, may_follow_discard: bool) -> float:
        """Return the modification time for the file. Its second, modulo 4, is 2 if `may_follow_discard`, or else 0."""
        seconds, fraction = divmod(round(self.time, 6), 1)
        return (seconds // 4 + 1) * 4 + 2 * may_follow_discard + fraction

    def matches_file(self, modified_time: float) -> bool:
        """Return whether this publication wrote the file with `modified_time`, which `tar` truncates to seconds.

        A truncated time may be that of another publication, so it matches only if that one follows no discard (P1).
        """
        first_time, later_time = (self.get_modified_time(may_follow_discard=value) for value in (False, True))
        exact_times = {f"{time:.6f}" for time in (self.time, first_time, later_time)}
        return f"{modified_time:.6f}" in exact_times or modified_time == int(first_time)

    def create_discard(self) -> Discard:
        """Return the discard that names this publication. Its row in `publications` yields the same one."""
        digest = blake3(self.file_name.encode()).digest(8)
        return Discard(self.segment_id[:ID_PREFIX_LENGTH], int.from_bytes(digest, "big") >> 1)


class PublicationRecords:
    def __init__(self, files: SegmentFiles, database: Database) -> None:
        self._database = database
        self._files = files
        self._volume = files.volume
        self._nonces_by_prefix: defaultdict[str, set[int]] = defaultdict(set)
        self._written_discards: set[Discard] = set()
        self._unwritten_discards: dict[Discard, None] = {}
        self._database_unwritten: list[Discard] = []
        self._lock = asyncio.Lock()

    def load_discards(self, database_discards: list[Discard]) -> None:
        matches = filter(None, map(_DISCARD_NAME.fullmatch, self._volume.read_metadata(DISCARDS_DIRECTORY)))
        written = [Discard(match[1], int(match[2])) for match in matches]
        self._database_unwritten = self._database.get_value(UNWRITTEN_DISCARDS_KEY, list[Discard]) or []
        discards = [*database_discards, *self._database_unwritten, *written]
        self._written_discards = set(written)
        # An earlier release kept its discards only in the database.
        self._unwritten_discards = {item: None for item in discards if item not in self._written_discards}
        self.add_discards(discards)

    def list_discards(self) -> list[Discard]:
        return [Discard(prefix, nonce) for prefix, nonces in self._nonces_by_prefix.items() for nonce in sorted(nonces)]

    def get_discard_nonces(self, segment_id: str) -> frozenset[int]:
        return frozenset(self._nonces_by_prefix.get(segment_id[:ID_PREFIX_LENGTH], ()))

    def is_discarded(self, publication: Publication) -> bool:
        nonces = self.get_discard_nonces(publication.segment_id)
        return bool(nonces) and publication.create_discard().nonce in nonces

    def follows_all_discards(self, publication: Publication) -> bool:
        nonces = self.get_discard_nonces(publication.segment_id)
        earlier_nonces = publication.earlier_nonces.union(map(create_blocking_nonce, publication.earlier_nonces))
        return not nonces or (nonces <= earlier_nonces and not self.is_discarded(publication))

    def add_discards(self, discards: Iterable[Discard]) -> None:
        """Apply `discards` in memory."""
        for discard in discards:
            self._nonces_by_prefix[discard.id_prefix].add(discard.nonce)

    async def store_discards(self, discards: list[Discard]) -> None:
        """Apply `discards` durably, and retry the files of earlier ones."""
        self.add_discards(discards)
        async with self._lock:
            self._unwritten_discards.update({item: None for item in discards if item not in self._written_discards})
            names = [f"{item.id_prefix}.{item.nonce}" for item in self._unwritten_discards]
            try:  # A reported `id_prefix` can be any string. An invalid one matches no segment, and must not be a path.
                await self._write_files(DISCARDS_DIRECTORY, dict.fromkeys(filter(_DISCARD_NAME.fullmatch, names), b""))
            except UnavailableError as error:  # A discard must be able to free a full disk. The database has a reserve.
                if not self._database_unwritten:
                    logger.warning(
                        "Files in segments/%s were not written, and will be retried: %s", DISCARDS_DIRECTORY, error
                    )
            else:
                self._written_discards.update(self._unwritten_discards)
                self._unwritten_discards.clear()
            if (unwritten := list(self._unwritten_discards)) != self._database_unwritten:
                await self._database.set_value(UNWRITTEN_DISCARDS_KEY, unwritten)
                self._database_unwritten = unwritten

    def read_publications(self) -> dict[str, list[Publication]]:
        """Return the stored publications by segment ID. Damaged content only makes an order unknown."""
        publications: dict[str, list[Publication]] = {}
        for name, content in self._volume.read_metadata(PUBLICATIONS_DIRECTORY).items():
            if (match := _PUBLICATION_NAME.fullmatch(name)) and (
                match[4] == UNRECORDED_AGENT or NAME_PATTERN.match(match[4])
            ):
                nonces = frozenset(map(int, re.findall(rb"-?[0-9]{1,20}", content)))
                publication = Publication(match[1] + match[2], match[4], float(match[3]), nonces)
                publications.setdefault(publication.segment_id, []).append(publication)
        return publications

    async def store_publications(self, publications: Iterable[Publication]) -> None:
        contents = {item.file_name: " ".join(map(str, sorted(item.earlier_nonces))).encode() for item in publications}
        await self._write_files(PUBLICATIONS_DIRECTORY, contents)

    async def delete_publications(self, publications: Iterable[Publication]) -> None:
        if names := [publication.file_name for publication in publications]:
            await self._files.run_blocking(lambda: self._volume.delete_metadata(PUBLICATIONS_DIRECTORY, names))

    async def _write_files(self, directory: str, contents: dict[str, bytes]) -> None:
        if contents:
            await self._files.run_blocking(lambda: self._volume.write_metadata(directory, contents))
