"""Opening, fencing, checkpoints and commits of agents (R15, R17)."""

import base64
import contextlib
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

from msgspec import structs

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, export_dot_set, import_dot_set, reserve_unknown_dots
from replayhub.catalog.group_index import GroupIndex
from replayhub.catalog.settings import SiteRegistration
from replayhub.errors import (
    AgentFencedError,
    ConflictError,
    InvalidCheckpointError,
    LimitExceededError,
    NotFoundError,
    UnavailableError,
)
from replayhub.node.base import Node
from replayhub.site.agents.cursors import (
    WILDCARD_PREFIX,
    Cursor,
    CursorStore,
    Session,
    is_displaced,
    shorten_session_id,
)
from replayhub.site.agents.initial_segments import select_skipped
from replayhub.site.agents.own_segments import OwnSegments
from replayhub.site.agents.rejections import (
    drop_pruned_rejections,
    find_rejected_positions,
    merge_rejected_ids,
    merge_rejections,
)
from replayhub.site.catalog.mirror import CatalogMirror
from replayhub.transport.messages.agent import (
    Checkpoint,
    Commit,
    CreateCheckpoint,
    GetBacklog,
    GetDiskGeneration,
    GetInitialCheckpoint,
    OpenAgent,
    OpenedCheckpoint,
    OpenNumber,
    Pull,
    RejectSegment,
    ReportProgress,
    SessionRequest,
    SkipBacklog,
    Start,
)
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.safety import RemoveAgent
from replayhub.transport.messages.status import MAX_AGENT_COUNT, MAX_REJECTION_COUNT
from replayhub.transport.service import Principal

CHECKPOINT_VERSION = 2  # Version 1 implies the agent's own segments.
# Keys of `DotSet.by_task` that match no task or site, so their positions are not members. 0.1.0 refuses them.
REJECTED_KEY_PREFIX = "//rejected/"  # In a checkpoint. The `creation_id` of the rejecting agent follows it.
SKIPPED_KEY = "//skipped"  # What was skipped instead of handed, in an initial checkpoint and in `handed`.
REPEATED_KEY = "//repeated"  # In version 1: own segments that another agent had published first.
PROVISIONAL_PREFIX = "provisional:"  # Of a cursor from an unchecked disk. A reopen prefers the site's cursor to it.


class Sessions:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        own_segments: OwnSegments,
        index: GroupIndex,
        mirror: CatalogMirror,
        network_id: str,
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._cursors = cursors
        self._own_segments = own_segments
        self._index = index
        self._mirror = mirror
        self._network_id = network_id
        self._uncovered_cursors: dict[str, list[str]] = {}  # The latest two of each agent, as one open has two.
        self._reserved_names: set[str] = set()
        self._latest_opens: dict[str, tuple[str, Checkpoint | None]] = {}  # Each agent's session ID and checkpoint.

    def get_session(self, request: SessionRequest[Any]) -> tuple[Cursor, Session]:
        """Return the cursor and session of `request`, if it is from the process that owns the agent name."""
        self._node.check_not_recovering()
        cursor = self._cursors.get_or_create(request.agent)
        self._check_not_fenced(cursor, request.session)
        session = cursor.session if cursor.session and cursor.session.id == request.session else None
        if session and isinstance(
            request, Pull | Commit | CreateCheckpoint | ReportProgress | GetBacklog | SkipBacklog
        ):
            if request.batch_number < max(1, session.batch_number):
                raise ConflictError(f"batch_number is {request.batch_number}; expected {session.batch_number + 1}.")
            if request.batch_number > session.batch_number + 1:
                session = None
        if session is None:
            raise NotFoundError(f"{self._node.name} has no such session for agent {request.agent}. Open it again.")
        return cursor, session

    async def handle_get_generation(self, _principal: Principal, _request: GetDiskGeneration) -> int:
        return self._node.disk.generation

    async def handle_open(self, _principal: Principal, request: OpenAgent) -> OpenedCheckpoint:
        if request.disk_generation not in {None, self._node.disk.generation}:
            raise UnavailableError(f"{self._node.name} was rebuilt after disk_generation was read. Read it again.")
        async with self._cursors.locks.hold(request.agent):
            cursor = self._cursors.get_or_create(request.agent)
            if not self._is_applied(cursor, request):
                cursor = await self._open_session(cursor, request)
                self._node.check_not_recovering()
                with self._reserve_name(request.agent):
                    await self._cursors.save([cursor])
                self._latest_opens[request.agent] = request.session, request.checkpoint
            # An unchecked disk may have forgotten opens, so its count could fence this session after a recovery.
            number = OpenNumber(cursor.creation_id, cursor.open_count) if self._node.is_ready else None
            checkpoint = self._export_committed(cursor)
            return OpenedCheckpoint(**structs.asdict(checkpoint), disk=self._node.disk.get_version(), number=number)

    def _is_applied(self, cursor: Cursor, request: OpenAgent) -> bool:
        """Return whether `request` repeats the open of the present session. Refuse any other load into it."""
        if cursor.session is None or cursor.session.id != request.session:
            return False
        if request.checkpoint is None:
            return True
        session_id, checkpoint = self._latest_opens.get(request.agent, (None, None))
        is_known = session_id == request.session
        if cursor.session.batch_number or (is_known and checkpoint != request.checkpoint):
            raise ConflictError(f"Session {request.session} is already open. Load a checkpoint with a new session ID.")
        return is_known  # After a restart, the checkpoint is loaded again. The session has had no batch.

    def _is_provisional(self, cursor: Cursor) -> bool:
        """Return whether a recovery may yet replace the cursor from which the session started."""
        return cursor.session is not None and cursor.session.is_provisional and not self._node.is_ready

    def _export_committed(self, cursor: Cursor) -> Checkpoint:
        """Return the checkpoint that the process presents if the site loses its session."""
        checkpoint = self._export_checkpoint(cursor.agent, cursor.committed)
        if self._is_provisional(cursor):
            checkpoint.cursor = PROVISIONAL_PREFIX + checkpoint.cursor
        return checkpoint

    @contextlib.contextmanager
    def _reserve_name(self, agent_name: str) -> Iterator[None]:
        """Count a name toward the limit while its cursor is being stored."""
        names = self._cursors.by_agent.keys() | self._reserved_names
        if agent_name not in names and len(names) >= MAX_AGENT_COUNT:
            raise LimitExceededError(
                f"{self._node.name} already has {MAX_AGENT_COUNT} agent names, which is the limit. "
                "Retire one with 'replayhub agent remove'."
            )
        self._reserved_names.add(agent_name)
        try:
            yield
        finally:
            self._reserved_names.remove(agent_name)

    async def _open_session(self, cursor: Cursor, request: OpenAgent) -> Cursor:
        short_id = shorten_session_id(request.session)
        if request.previous_session and short_id != cursor.owner_id:  # Otherwise, this is a retry after a recovery.
            self._check_not_fenced(cursor, request.previous_session)
            self._check_follows_removal(cursor)
            self._cursors.check_not_removed(request.agent, request.previous_session)
            self._check_open_number(cursor, request.previous_session, request.previous_number)
        if cursor.has_fenced(request.session):
            raise self._create_fenced_error(request.agent)
        if request.yielded_ids or request.yielded:
            self._node.check_ready()  # A rolled-back catalog has no positions for them.
        has_own_cursor = request.checkpoint is not None and not request.checkpoint.cursor.startswith(PROVISIONAL_PREFIX)
        is_provisional = not has_own_cursor and not self._node.is_ready
        if request.checkpoint and (has_own_cursor or request.agent not in self._cursors.by_agent):
            committed = await self._import_checkpoint(request.agent, request.checkpoint)
        elif request.agent in self._cursors.by_agent:
            committed = cursor.committed
        elif request.start != "all" and self._may_apply_start(request.agent):
            committed = await self._select_skipped(request.start)
        else:
            committed = DotSet()
        if request.agent not in self._cursors.by_agent:
            cursor = replace(cursor, creation_id=short_id)
        if request.previous_number:
            cursor = cursor.with_alias(request.previous_number.creation_id)
        cursor, committed = self._apply_reserved_keys(cursor, committed)
        if has_own_cursor or request.agent not in self._cursors.by_agent:
            cursor = cursor.with_committed(committed, request.session)
        if request.rejected_ids:
            rejections = merge_rejected_ids(self._catalog, cursor.rejections, request.rejected_ids)
            cursor = replace(cursor, rejections=rejections)
        # R15: what is handed but not committed leaves `delivered` and stays in `handed`, so it comes as redelivered.
        delivered = committed | DotSet(self._find_positions(request.yielded_ids))
        if self._cursors.is_presuming:  # Q5: the adds of some may be only on absent hubs.
            delivered |= self._own_segments.resolve_ids(
                request.agent, DotSet(segment_ids=frozenset(request.yielded_ids))
            )
        if request.yielded:
            yielded = await self._import_checkpoint(request.agent, request.yielded)
            cursor, yielded = self._apply_reserved_keys(cursor, yielded)
            delivered |= yielded
        return replace(
            cursor,
            handed=cursor.handed | delivered.without_positions(cursor.handed.by_task.get(SKIPPED_KEY, BitMap64())),
            delivered=delivered,
            session=self._create_session(cursor.session, request, is_provisional=is_provisional),
            owner_id=short_id,
            open_count=cursor.open_count + 1,
            fenced_session_ids=tuple(key for key in cursor.list_session_ids() if key != short_id),
        )

    def _check_open_number(self, cursor: Cursor, session_id: str, number: OpenNumber | None) -> None:
        """R17: fence a session that is too old for `fenced_session_ids`. One that no hub has stored is newer."""
        is_owner = shorten_session_id(session_id) == cursor.owner_id
        if not is_owner and is_displaced(number, cursor.creation_id, cursor.open_count):
            raise self._create_fenced_error(cursor.agent)

    def _create_session(self, replaced: Session | None, request: OpenAgent, *, is_provisional: bool) -> Session:
        """R17: a recovery may yet reveal that the process which sent `request`, or loaded its cursor, was fenced."""
        continued_id = continued_number = None
        if request.previous_session is not None and not self._node.is_ready:
            continued_id, continued_number = shorten_session_id(request.previous_session), request.previous_number
            if replaced and replaced.continued_id:
                continued_id, continued_number = replaced.continued_id, replaced.continued_number
        return Session(
            request.session,
            is_provisional=is_provisional,
            continued_id=continued_id,
            continued_number=continued_number,
            inherited_load=replaced.get_unchecked_load() if replaced and is_provisional else None,
            rejecter_ids=replaced.rejecter_ids if replaced and not self._node.is_ready else {},
        )

    def _may_apply_start(self, agent_name: str) -> bool:
        """P3: `start` would make an agent whose cursor was lost skip what it has not learned."""
        registration, disk = self._catalog.settings.get(SiteRegistration, self._node.name), self._node.disk
        if registration and registration.disk_generation != disk.generation and not disk.recovery_count:
            raise UnavailableError(f"{self._node.name} must recover its agents' names before it can apply start.")
        return not self._cursors.has_lost_cursor(agent_name)

    def _apply_reserved_keys(self, cursor: Cursor, dot_set: DotSet) -> tuple[Cursor, DotSet]:
        """Remove the entries with reserved keys from `dot_set`, and apply them to the agent of `cursor`."""
        by_task, unlearned = dict(dot_set.by_task), BitMap64()
        if rejected_key := next((key for key in by_task if key.startswith(REJECTED_KEY_PREFIX)), None):
            rejected, creation_id = by_task.pop(rejected_key), rejected_key.removeprefix(REJECTED_KEY_PREFIX)
            if self._is_predecessor(cursor, creation_id):  # Its pulls have added the rejected dots that they passed.
                unlearned = self._find_positions(list(merge_rejections(self._catalog, {}, rejected)))
                unlearned |= rejected - self._catalog.add_positions
            else:
                cursor = cursor.with_alias(creation_id)
                cursor = replace(cursor, rejections=merge_rejections(self._catalog, cursor.rejections, rejected))
        any_task = dot_set.any_task | by_task.pop(REPEATED_KEY, BitMap64())
        if skipped := by_task.pop(SKIPPED_KEY, None):
            cursor = replace(cursor, handed=cursor.handed | DotSet(by_task={SKIPPED_KEY: skipped}))
        return cursor, DotSet(any_task, by_task, dot_set.segment_ids).without_positions(unlearned)

    def _is_predecessor(self, cursor: Cursor, creation_id: str) -> bool:
        """Return whether `creation_id` identifies a removed agent that had the name of `cursor`."""
        if creation_id == (cursor.creation_id or ""):
            return False
        return creation_id in self._cursors.read_removed_ids(cursor.agent).creation_ids

    def _get_wildcard(self) -> str:
        """Return the element of `fenced_session_ids` that matches every session until the site's next recovery."""
        return f"{WILDCARD_PREFIX}{self._node.disk.recovery_count}"

    def _check_follows_removal(self, cursor: Cursor) -> None:
        """An unknown session is one that a recovery forgot. It precedes a removal that no recovery has followed."""
        if self._get_wildcard() in cursor.fenced_session_ids and self._cursors.is_removed(cursor.agent):
            self._node.check_ready()  # A recovery may be about to follow.
            raise self._create_fenced_error(cursor.agent)

    async def handle_remove(self, _principal: Principal, request: RemoveAgent) -> Empty:
        async with self._cursors.locks.hold(request.agent):
            cursor = self._cursors.by_agent.get(request.agent)
            if cursor is None:
                raise NotFoundError(f"{self._node.name} has no agent {request.agent}. See 'replayhub agent list'.")
            fenced_ids = *cursor.list_session_ids(), self._get_wildcard()
            await self._cursors.remove(replace(cursor, fenced_session_ids=fenced_ids))
            self._latest_opens.pop(request.agent, None)
            return Empty()

    async def handle_get_initial_checkpoint(self, _principal: Principal, request: GetInitialCheckpoint) -> Checkpoint:
        return self._export_checkpoint(request.agent, await self._select_skipped(request.start))

    async def _select_skipped(self, start: Start) -> DotSet:
        """Return what a new agent does not need to learn."""
        if start == "all":
            return DotSet()  # This is right on any old disk, so it needs no rollback check.
        if not self._mirror.has_caught_up:
            raise UnavailableError(f"{self._node.name} must mirror the catalog before it can apply start={start!r}.")
        self._node.check_ready()
        if start == "now":
            skipped = self._catalog.add_positions.copy()
        else:
            skipped = await select_skipped(self._catalog, self._index, start, self._node.environment.random)
        return DotSet(skipped, {SKIPPED_KEY: skipped})

    async def handle_create_checkpoint(self, _principal: Principal, request: CreateCheckpoint) -> Checkpoint:
        if self._is_provisional(self.get_session(request)[0]):
            self._node.check_ready()
        return self._export_checkpoint(request.agent, self.get_learned(request))

    async def handle_commit(self, _principal: Principal, request: Commit) -> Checkpoint:
        async with self._cursors.locks.hold(request.agent):
            learned, cursor = self.get_learned(request), self._cursors.by_agent[request.agent]
            if learned != cursor.committed:
                await self._cursors.save([cursor.with_committed(learned, request.session)])
            # R15: `learned` is durable: it was just stored, or equals a `committed` that was stored before.
            return self._export_committed(replace(cursor, committed=learned))

    def get_learned(self, request: Commit | CreateCheckpoint | GetBacklog | SkipBacklog) -> DotSet:
        """R15: what this session was handed, except what the process did not receive or has not yielded."""
        cursor, session = self.get_session(request)
        unreceived_ids = list(session.batch) if session.batch_number == request.batch_number else []
        unyielded_ids = [] if isinstance(request, SkipBacklog) else request.unyielded_ids
        unlearned = self._find_positions(unyielded_ids + unreceived_ids, must_exist=True)
        learned = cursor.committed | cursor.delivered.without_positions(unlearned)
        return self._own_segments.resolve_ids(request.agent, learned)

    async def apply_progress(self, request: ReportProgress) -> None:
        """R15: publishing a segment counts as yielding it. The caller holds the lock of the cursor."""
        cursor, session = self.get_session(request)
        # If the batch `batch_number` exists, this may be a delayed copy of a request that preceded it.
        later_ids = session.batch if session.batch_number == request.batch_number else {}
        returned = self._find_positions([key for key in request.returned_ids if key not in later_ids], must_exist=True)
        delivered = cursor.committed | cursor.delivered.without_positions(returned)
        published = DotSet(segment_ids=frozenset(request.published_ids))
        batch = {key: flag for key, flag in session.batch.items() if key not in published.segment_ids}
        cursor = replace(
            cursor,
            handed=self._own_segments.resolve_ids(request.agent, cursor.handed | published),
            delivered=self._own_segments.resolve_ids(request.agent, delivered | published),
            session=structs.replace(session, batch=batch),
        )
        await self._cursors.save([cursor])

    async def apply_skip(self, request: SkipBacklog, passed: DotSet, skipped: BitMap64) -> Checkpoint:
        """Count `passed` as yielded, of which the adds `skipped` were unlearned. The caller holds the cursor's lock."""
        cursor, session = self.get_session(request)
        if self._is_provisional(cursor):
            self._node.check_ready()
        batch_adds = self._catalog.look_up(session.batch).adds
        batch = {
            key: flag for key, flag in session.batch.items() if not passed.contains_segment(batch_adds.get(key, {}))
        }
        cursor = replace(
            cursor,
            handed=cursor.handed | DotSet(by_task={SKIPPED_KEY: skipped}),  # R14: after a load, they come as unseen.
            delivered=cursor.delivered | passed,
            session=structs.replace(session, batch=batch),
        )
        await self._cursors.save([cursor])
        return self._export_checkpoint(request.agent, self.get_learned(request))

    async def handle_reject(self, _principal: Principal, request: RejectSegment) -> Empty:
        async with self._cursors.locks.hold(request.agent):
            cursor, session = self.get_session(request)
            rejections = drop_pruned_rejections(self._catalog, cursor.rejections | {request.id: request.reason})
            if len(rejections) > MAX_REJECTION_COUNT and request.id not in cursor.rejections:
                raise LimitExceededError(
                    f"Agent {request.agent} has rejected {MAX_REJECTION_COUNT} live segments, which is the limit. "
                    "Filter with pull(tasks=...), or have an operator prune them."
                )
            if not self._node.is_ready:  # R17: a recovery may yet reveal that this process was fenced.
                rejecter_id = session.continued_id or shorten_session_id(session.id)
                session = structs.replace(session, rejecter_ids=session.rejecter_ids | {request.id: rejecter_id})
            await self._cursors.save([replace(cursor, rejections=rejections, session=session)])
            return Empty()

    def _find_positions(self, segment_ids: list[str], *, must_exist: bool = False) -> BitMap64:
        lookup = self._catalog.look_up(segment_ids)
        if must_exist and (unknown_ids := set(segment_ids).difference(lookup.adds, lookup.prunes)):
            raise UnavailableError(
                f"Segment {min(unknown_ids)} is not in the catalog index of {self._node.name}. "
                "Finish the pull and retry, or restart the site, which repairs the index."
            )
        return BitMap64([position for adds in lookup.adds.values() for position in adds])

    def _export_checkpoint(self, agent_name: str, dot_set: DotSet) -> Checkpoint:
        if (stored := self._cursors.by_agent.get(agent_name)) and stored.rejections:
            rejected = find_rejected_positions(self._catalog, stored.rejections)
            rejected_key = REJECTED_KEY_PREFIX + (stored.creation_id or "")
            dot_set = replace(dot_set, by_task=dot_set.by_task | {rejected_key: rejected})
        cursor = base64.b64encode(export_dot_set(self._catalog, dot_set)).decode()
        return Checkpoint(CHECKPOINT_VERSION, self._network_id, self._node.name, agent_name, cursor)

    async def _import_checkpoint(self, agent_name: str, checkpoint: Checkpoint) -> DotSet:
        version = 1 if checkpoint.version == 1 else CHECKPOINT_VERSION
        expected = Checkpoint(version, self._network_id, self._node.name, agent_name, checkpoint.cursor)
        for key in Checkpoint.__struct_fields__:
            if (actual_value := getattr(checkpoint, key)) != (expected_value := getattr(expected, key)):
                raise InvalidCheckpointError(
                    f"The checkpoint is for {key} {actual_value!r:.100}, not {expected_value!r}."
                )
        try:
            data = base64.b64decode(checkpoint.cursor.removeprefix(PROVISIONAL_PREFIX), validate=True)
        except ValueError as error:
            raise InvalidCheckpointError(f"The cursor is damaged: {error}.") from error
        if self._cursors.is_presuming:
            await reserve_unknown_dots(self._catalog, data)
        dot_set, is_covered = import_dot_set(self._catalog, data)
        if version == 1:
            dot_set |= self._own_segments.read_implied(agent_name)
        if is_covered:
            return dot_set
        # R14: this site once listed records that it now lacks, so its disk may have been rolled back.
        uncovered_cursors = self._uncovered_cursors.get(agent_name, [])
        if checkpoint.cursor in uncovered_cursors:
            self._node.check_ready()
            # The recovery has not found them, so they were lost with two hubs. Omitting them skips no segment.
            return dot_set
        self._uncovered_cursors[agent_name] = [checkpoint.cursor, *uncovered_cursors[:1]]
        await self._node.disk.begin_recovery(f"agent {agent_name} has a checkpoint that is newer than its catalog")
        raise UnavailableError(f"{self._node.name} must recover its catalog before it can load this checkpoint.")

    def _check_not_fenced(self, cursor: Cursor, session_id: str) -> None:
        if cursor.has_fenced(session_id):
            raise self._create_fenced_error(cursor.agent)
        if cursor.session and cursor.session.id != session_id:
            self._node.check_ready()  # After a rollback, an unknown session may be newer than the stored one.
            raise self._create_fenced_error(cursor.agent)

    def _create_fenced_error(self, agent_name: str) -> AgentFencedError:
        if agent_name not in self._cursors.by_agent:
            return AgentFencedError(f"Agent {agent_name} was removed from {self._node.name}.")
        return AgentFencedError(
            f"Another process has opened agent {agent_name} at {self._node.name}. Give each process its own name."
        )
