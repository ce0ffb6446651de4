"""Opening, fencing, checkpoints and commits of agents (R15, Q5, Q10)."""

import base64
import contextlib
from collections.abc import Callable, Iterator
from dataclasses import replace
from typing import Any

from msgspec import structs

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, export_dot_set, import_dot_set, reserve_unknown_dots
from replayhub.catalog.group_index import GroupIndex
from replayhub.errors import (
    AgentFencedError,
    ConflictError,
    InvalidCheckpointError,
    LimitExceededError,
    NotFoundError,
    SiteStartingError,
    UnavailableError,
)
from replayhub.node.base import Node
from replayhub.site.agents.cursors import FIRST_TICKET, Cursor, CursorStore, Session
from replayhub.site.agents.initial_segments import select_skipped
from replayhub.site.agents.own_segments import OwnSegments
from replayhub.site.agents.pending_opens import PendingOpen, PendingOpenStore
from replayhub.site.agents.rejections import (
    drop_pruned_rejections,
    find_rejected_positions,
    merge_rejected_ids,
    merge_rejections,
)
from replayhub.transport.messages.agent import (
    Checkpoint,
    Commit,
    CreateCheckpoint,
    GetBacklog,
    GetDiskGeneration,
    GetInitialCheckpoint,
    OpenAgent,
    OpenedCheckpoint,
    Pull,
    RejectSegment,
    ReportProgress,
    SessionRequest,
    SkipBacklog,
    Start,
)
from replayhub.transport.messages.base import Empty
from replayhub.transport.messages.replication import AgentTickets
from replayhub.transport.messages.safety import RemoveAgent
from replayhub.transport.messages.status import MAX_AGENT_COUNT, MAX_REJECTION_COUNT
from replayhub.transport.service import Principal

CHECKPOINT_VERSION = 2  # Version 1 implies the agent's own segments.
# Keys of `DotSet.by_task` that match no task or site, so their positions are not members. 0.1.0 refuses them.
REJECTED_KEY_PREFIX = "//rejected/"  # In a checkpoint. The ticket of the rejecting process follows it.
SKIPPED_KEY = "//skipped"  # What was skipped instead of handed, in an initial checkpoint and in `handed`.
REPEATED_KEY = "//repeated"  # In version 1: own segments that another agent had published first.
PROVISIONAL_PREFIX = "provisional:"  # Releases before 0.3.0 put it before some cursors.


class Sessions:
    def __init__(
        self,
        node: Node,
        cursors: CursorStore,
        own_segments: OwnSegments,
        index: GroupIndex,
        pending_opens: PendingOpenStore,
        create_ticket: Callable[[], str],
        network_id: str,
    ) -> None:
        self._node = node
        self._catalog = node.catalog
        self._cursors = cursors
        self._own_segments = own_segments
        self._index = index
        self._create_ticket = create_ticket
        self._network_id = network_id
        self._pending_opens = pending_opens
        # By agent: the latest open whose first request came to this process. It is empty after a removal.
        self._direct_session_ids: dict[str, str] = {}
        self._reserved_names: set[str] = set()
        self._latest_opens: dict[str, tuple[str, Checkpoint | None]] = {}  # Each agent's session ID and checkpoint.

    def get_session(self, request: SessionRequest[Any]) -> tuple[Cursor, Session]:
        """Return the cursor and session of `request`, if it is from the process that owns the agent name."""
        self._node.check_ready()
        cursor = self._cursors.get_or_create(request.agent)
        session = cursor.session if cursor.session and cursor.session.id == request.session else None
        if session is None:
            self._check_not_fenced(cursor, request.session, request.ticket)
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

    async def handle_open(self, principal: Principal, request: OpenAgent) -> OpenedCheckpoint:
        if request.disk_generation not in {None, self._node.disk.generation}:
            reason = self._node.get_not_ready_reason() or "was rebuilt after disk_generation was read. Read it again"
            raise UnavailableError(f"{self._node.name} {reason}.")  # SiteStartingError would mean that it is pending.
        async with self._cursors.locks.hold(request.agent):
            try:
                self._node.check_ready()
            except SiteStartingError:
                await self._defer_open(principal, request)
                raise
            self._check_not_displaced(request)
            cursor = await self._apply_open(request)
            checkpoint = self._export_checkpoint(request.agent, cursor.committed)
        disk = self._node.disk.get_version()
        return OpenedCheckpoint(**structs.asdict(checkpoint), disk=disk, ticket=cursor.tickets.owner or FIRST_TICKET)

    async def _defer_open(self, principal: Principal, request: OpenAgent) -> None:
        """Q10: store the first request of a plain open. A repetition may be older than the stored opens."""
        plain = OpenAgent(request.agent, request.session, request.start, disk_generation=request.disk_generation)
        if request == plain and await self._pending_opens.add_open(request, principal.token_hash):
            self._direct_session_ids[request.agent] = request.session

    async def apply_pending_opens(self, revoked_hashes: list[str]) -> None:
        """Call at the end of a start, and become ready without an await in between."""
        while self._pending_opens.due_names:
            name = min(self._pending_opens.due_names)
            async with self._cursors.locks.hold(name):
                cursor = self._cursors.get_or_create(name)
                opens = [
                    item
                    for item in self._pending_opens.get_opens(name)
                    if item.token_hash not in revoked_hashes and not cursor.has_retired(item.session_id)
                ]
                await self._pending_opens.replace_opens(name, opens)
                # P3: an open that would skip segments waits for its retry, because its call may have failed instead.
                skips_segments = self._is_new_name(name) and all(item.start != "all" for item in opens)
                if opens and self._pending_opens.is_current(opens[-1]) and not skips_segments:
                    with contextlib.suppress(AgentFencedError, LimitExceededError):  # The process's retry gets it.
                        await self._apply_open(OpenAgent(name, opens[-1].session_id, "all", was_pending=True))
                elif opens:
                    await self._fence_predecessors(cursor, opens)
                self._pending_opens.due_names.remove(name)

    async def _fence_predecessors(self, cursor: Cursor, opens: list[PendingOpen]) -> None:
        """Q10: the disk may be a restored one, so the last of `opens` fences only what provably precedes it."""
        cursor = cursor.with_retired([item.session_id for item in opens[:-1]])
        if cursor.tickets.owner < opens[-1].ticket_bound:
            cursor = replace(cursor.with_owner(opens[-1].ticket_bound, None), delivered=cursor.committed, session=None)
        if cursor.agent in self._cursors.by_agent:
            await self._cursors.save([cursor])
        else:
            await self._cursors.save([], [cursor])

    async def _apply_open(self, request: OpenAgent) -> Cursor:
        cursor = self._cursors.get_or_create(request.agent)
        if not self._is_applied(cursor, request):
            is_new_process = not (request.previous_session or cursor.is_owned_by(request.session))
            cursor = await self._open_session(cursor, request)
            cursor = self._retire_opens(cursor) if is_new_process else cursor
            with self._reserve_name(request.agent):
                await self._cursors.save([cursor])
            self._latest_opens[request.agent] = request.session, request.checkpoint
            if is_new_process:
                if not request.was_pending:
                    self._direct_session_ids[request.agent] = request.session
                await self._pending_opens.replace_opens(request.agent, [])
        return cursor

    def _check_not_displaced(self, request: OpenAgent) -> None:
        """Q10: an open that was pending in an earlier process precedes all that this process has received first."""
        is_displaced = self._direct_session_ids.get(request.agent, request.session) != request.session
        is_owner = self._cursors.get_or_create(request.agent).is_owned_by(request.session)
        if request.was_pending and is_displaced and not (is_owner or request.previous_session):
            raise self._create_fenced_error(request.agent)

    def _retire_opens(self, cursor: Cursor) -> Cursor:
        return cursor.with_retired([item.session_id for item in self._pending_opens.get_opens(cursor.agent)])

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
        is_retry = cursor.is_owned_by(request.session)  # A start has ended the session that this request opened.
        if request.previous_session and not is_retry:
            self._check_not_fenced(cursor, request.previous_session, request.ticket)
        if cursor.has_fenced(request.session):
            raise self._create_fenced_error(request.agent)
        if request.checkpoint:
            committed = await self._import_checkpoint(request.agent, request.checkpoint)
        elif not self._is_new_name(request.agent):
            committed = cursor.committed  # P3: `start` would make an agent whose cursor was lost skip segments.
        else:
            committed = await self._select_skipped(request.start)
        # Q5: a process that resumes or retries keeps its ticket, so a successor whose open was lost still outranks it.
        is_resumed = request.is_resumed and request.previous_session and request.ticket
        keeps_ticket = is_resumed or (is_retry and cursor.tickets.owner)
        ticket = max(request.ticket, cursor.tickets.owner) if keeps_ticket else self._create_ticket()
        cursor, committed = self._apply_reserved_keys(cursor.with_owner(ticket, request.session), committed)
        if request.checkpoint or request.agent not in self._cursors.by_agent:
            cursor = self._revise_cursor(replace(cursor, committed=committed))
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
            session=Session(request.session),
        )

    def _is_new_name(self, agent_name: str) -> bool:
        return not (agent_name in self._cursors.by_agent or self._cursors.has_lost_cursor(agent_name))

    def _revise_cursor(self, cursor: Cursor) -> Cursor:
        return cursor.with_tickets(revision=self._create_ticket())

    def _apply_reserved_keys(self, cursor: Cursor, dot_set: DotSet) -> tuple[Cursor, DotSet]:
        """Remove the entries with reserved keys from `dot_set`, and apply them to the agent of `cursor`."""
        by_task, unlearned = dict(dot_set.by_task), BitMap64()
        if rejected_key := next((key for key in by_task if key.startswith(REJECTED_KEY_PREFIX)), None):
            rejected, ticket = by_task.pop(rejected_key), rejected_key.removeprefix(REJECTED_KEY_PREFIX)
            if self._cursors.is_reset_since(cursor, ticket):  # Its pulls have added the rejected dots that they passed.
                unlearned = self._find_positions(list(merge_rejections(self._catalog, {}, rejected)))
                unlearned |= rejected - self._catalog.add_positions
            else:
                cursor = replace(cursor, rejections=merge_rejections(self._catalog, cursor.rejections, rejected))
        any_task = dot_set.any_task | by_task.pop(REPEATED_KEY, BitMap64())
        if skipped := by_task.pop(SKIPPED_KEY, None):
            cursor = replace(cursor, handed=cursor.handed | DotSet(by_task={SKIPPED_KEY: skipped}))
        return cursor, DotSet(any_task, by_task, dot_set.segment_ids).without_positions(unlearned)

    async def handle_remove(self, _principal: Principal, request: RemoveAgent) -> Empty:
        async with self._cursors.locks.hold(request.agent):
            self._node.check_ready()
            cursor = self._cursors.by_agent.get(request.agent)
            if cursor is None:
                raise NotFoundError(f"{self._node.name} has no agent {request.agent}. See 'replayhub agent list'.")
            ticket = self._create_ticket()
            tickets = AgentTickets(ticket, ticket, ticket, ticket, retired_ids=cursor.tickets.retired_ids)
            await self._cursors.save([], [self._retire_opens(replace(cursor, tickets=tickets))])
            self._latest_opens.pop(request.agent, None)
            self._direct_session_ids[request.agent] = ""
            await self._pending_opens.replace_opens(request.agent, [])
            return Empty()

    async def handle_get_initial_checkpoint(self, _principal: Principal, request: GetInitialCheckpoint) -> Checkpoint:
        return self._export_checkpoint(request.agent, await self._select_skipped(request.start))

    async def _select_skipped(self, start: Start) -> DotSet:
        """Return what a new agent does not need to learn."""
        if start == "all":
            return DotSet()
        if start == "now":
            skipped = self._catalog.add_positions.copy()
        else:
            skipped = await select_skipped(self._catalog, self._index, start, self._node.environment.random)
        return DotSet(skipped, {SKIPPED_KEY: skipped})

    async def handle_create_checkpoint(self, _principal: Principal, request: CreateCheckpoint) -> Checkpoint:
        return self._export_checkpoint(request.agent, self.get_learned(request))

    async def handle_commit(self, _principal: Principal, request: Commit) -> Checkpoint:
        async with self._cursors.locks.hold(request.agent):
            learned, cursor = self.get_learned(request), self._cursors.by_agent[request.agent]
            if learned != cursor.committed:
                await self._cursors.save([self._revise_cursor(replace(cursor, committed=learned))])
            # R15: `learned` is durable: it was just stored, or equals a `committed` that was stored before.
            return self._export_checkpoint(request.agent, learned)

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
            cursor, _ = self.get_session(request)
            rejections = drop_pruned_rejections(self._catalog, cursor.rejections | {request.id: request.reason})
            if len(rejections) > MAX_REJECTION_COUNT and request.id not in cursor.rejections:
                raise LimitExceededError(
                    f"Agent {request.agent} has rejected {MAX_REJECTION_COUNT} live segments, which is the limit. "
                    "Filter with pull(tasks=...), or have an operator prune them."
                )
            await self._cursors.save([self._revise_cursor(replace(cursor, rejections=rejections))])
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
            rejected_key = REJECTED_KEY_PREFIX + (stored.tickets.owner or FIRST_TICKET)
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
        dot_set, _ = import_dot_set(self._catalog, data)  # Otherwise two hubs lost them. Omitting them skips nothing.
        if version == 1:
            dot_set |= self._own_segments.read_implied(agent_name)
        return dot_set

    def _check_not_fenced(self, cursor: Cursor, session_id: str, ticket: str) -> None:
        """Q5: a process with an equal or higher ticket is the owner, even if this site has lost its open."""
        is_name_free = not (cursor.tickets.owner or cursor.tickets.session_id)
        is_owner = ticket >= cursor.tickets.owner if ticket else is_name_free
        if not (is_owner or cursor.is_owned_by(session_id)):
            raise self._create_fenced_error(cursor.agent)

    def _create_fenced_error(self, agent_name: str) -> AgentFencedError:
        if self._cursors.is_removed(agent_name):
            return AgentFencedError(f"Agent {agent_name} was removed from {self._node.name}.")
        return AgentFencedError(
            f"Another process has opened agent {agent_name} at {self._node.name}. Give each process its own name."
        )
