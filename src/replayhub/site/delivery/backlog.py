"""Measures and skips the listed segments that an agent has not learned."""

import asyncio
import itertools
import math
from collections.abc import Callable, Iterable
from dataclasses import replace

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, PullFilter
from replayhub.catalog.group_blocks import Group
from replayhub.catalog.group_index import PAGE_POSITION_COUNT, GroupIndex, iterate_newest, split_by_stream
from replayhub.catalog.records import Add
from replayhub.catalog.view import CatalogView
from replayhub.node.environment import Environment
from replayhub.site.agents.cursors import Cursor, CursorStore
from replayhub.site.agents.sessions import Sessions
from replayhub.site.delivery.demand import AgentDemand
from replayhub.transport.messages.agent import Backlog, GetBacklog, SkipBacklog, SkipResult
from replayhub.transport.service import Principal

MAX_EXACT_COUNT = 10_000  # Of a larger backlog, only an even sample of this size is read.


class Backlogs:
    def __init__(
        self,
        environment: Environment,
        catalog: CatalogView,
        index: GroupIndex,
        cursors: CursorStore,
        sessions: Sessions,
        demand: AgentDemand,
        end_pull: Callable[[str], None],
        list_downloading_ids: Callable[[], Iterable[str]],
    ) -> None:
        self._environment = environment
        self._catalog = catalog
        self._index = index
        self._cursors = cursors
        self._sessions = sessions
        self._demand = demand
        self._end_pull = end_pull
        self._list_downloading_ids = list_downloading_ids
        self._latest_skips: dict[str, tuple[tuple[str, int], SkipResult]] = {}  # By agent, with the request's ID.

    async def handle_get(self, _principal: Principal, request: GetBacklog) -> Backlog:
        cursor, groups = await self._find_unlearned(request)
        return self._measure_positions(cursor, BitMap64().union(*groups.values()))

    async def handle_skip(self, _principal: Principal, request: SkipBacklog) -> SkipResult:
        async with self._cursors.locks.hold(request.agent):
            self._sessions.get_session(request)
            request_id = request.session, request.pull_number
            if (latest := self._latest_skips.get(request.agent)) and latest[0] == request_id:
                return latest[1]
            cursor, groups = await self._find_unlearned(request)
            listed, kept = self._catalog.add_positions.copy(), BitMap64()
            for positions in groups.values() if request.keep_newest else ():
                kept |= await self._select_newest(cursor, positions, request.keep_newest)
            if request.keep_newest and self._demand.is_pull_timed(request.agent):
                # On a slow link, newer segments arrive before a download ends, so each skip would discard all of them.
                for adds in self._catalog.look_up(self._list_downloading_ids()).adds.values():
                    kept.update(adds)
            skipped = BitMap64().union(*groups.values()) - kept
            count = self._measure_positions(cursor, skipped).count
            pull_filter = PullFilter.from_names(request.tasks, request.sites)
            # Every other listed add that the filter matches is learned or pruned, so the cursor stays compact.
            passed = DotSet().with_positions(listed - kept, pull_filter)
            checkpoint = await self._sessions.apply_skip(request, passed, skipped)
            self._end_pull(request.agent)
            self._latest_skips[request.agent] = request_id, (result := SkipResult(count, checkpoint))
            return result

    async def _find_unlearned(self, request: GetBacklog | SkipBacklog) -> tuple[Cursor, dict[Group, BitMap64]]:
        """Return a cursor whose `delivered` is what the agent has learned, and the matching adds outside of that."""
        pull_filter, learned = PullFilter.from_names(request.tasks, request.sites), self._sessions.get_learned(request)
        cursor = replace(self._cursors.by_agent[request.agent], delivered=learned)
        groups = await self._index.list_adds(learned.get_covered(pull_filter))
        return cursor, {
            group: learned.select_absent(positions, *group)
            for group, positions in groups.items()
            if pull_filter.matches_group(*group)
        }

    def _read_needed(self, cursor: Cursor, positions: list[int]) -> dict[str, dict[int, Add]]:
        """Return all adds of each segment at `positions` that a pull would deliver."""
        adds_by_id = self._catalog.look_up({add.id for add in self._catalog.read_adds(positions).values()}).adds
        return {key: adds_by_id[key] for key in self._demand.select_needed(cursor, adds_by_id, include_own=True)}

    async def _select_newest(self, cursor: Cursor, positions: BitMap64, count: int) -> BitMap64:
        """Return all adds of the newest `count` segments at `positions` that a pull would deliver."""
        newest = iterate_newest(self._catalog, positions)
        selected: dict[str, dict[int, Add]] = {}
        while page := list(itertools.islice(newest, min(PAGE_POSITION_COUNT, count - len(selected)))):
            selected |= self._read_needed(cursor, page)
            await asyncio.sleep(0)
        return BitMap64([position for adds in selected.values() for position in adds])

    def _measure_positions(self, cursor: Cursor, positions: BitMap64) -> Backlog:
        step = max(1, math.ceil(len(positions) / MAX_EXACT_COUNT))
        sample = [positions[index] for index in range(0, len(positions), step)]
        needed = self._read_needed(cursor, sample)
        if not needed:
            return Backlog(0, 0, 0.0)
        scale = len(positions) / len(sample)
        size = sum(next(iter(adds.values())).size for adds in needed.values())
        oldest = self._read_needed(cursor, [positions[indexes.start] for indexes in split_by_stream(positions)])
        oldest_time = min(add.time for adds in (needed | oldest).values() for add in adds.values())
        age_seconds = max(0.0, self._environment.get_wall_time() - oldest_time)
        return Backlog(round(scale * len(needed)), round(scale * size), age_seconds)
