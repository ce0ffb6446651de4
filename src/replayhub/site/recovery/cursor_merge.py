"""Merges the cursors on a recovering site's disk with those of a report that the disk does not account for (R16)."""

import contextlib
import itertools
from dataclasses import replace

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.dot_sets import DotSet, import_dot_set, reserve_unknown_dots
from replayhub.concurrency import gather_all
from replayhub.errors import InvalidCheckpointError
from replayhub.node.disk_identity import DiskIdentity
from replayhub.site.agents.cursors import Cursor, CursorStore, is_displaced, merge_session_ids, shorten_session_id
from replayhub.site.agents.rejections import merge_rejections
from replayhub.site.reports.encoding import EMPTY_PORTABLE_SET
from replayhub.transport.messages.replication import MAX_FENCED_SESSION_COUNT, AgentHistory, SiteReport
from replayhub.transport.messages.status import AgentStatus


class CursorMerger:
    def __init__(self, catalog: Catalog, disk: DiskIdentity, cursors: CursorStore) -> None:
        self._disk = disk
        self._catalog = catalog
        self._cursors = cursors
        self._initial_cursors = dict(cursors.by_agent)  # As this process found them on the disk.

    async def restore_cursors(self, report: SiteReport | None) -> None:
        """End all sessions, and adopt the mirrored cursors. An outdated `committed` only causes redeliveries."""
        statuses = {agent.name: agent for agent in report.status.agents} if report else {}
        reported_names = [*report.committed_cursors, *report.removed_agents] if report else []
        agent_names = sorted({*self._cursors.by_agent, *reported_names})
        for data in report.committed_cursors.values() if report and self._cursors.is_presuming else ():
            with contextlib.suppress(InvalidCheckpointError):  # Omitted dots only cause redeliveries.
                await reserve_unknown_dots(self._catalog, data)
        async with self._cursors.locks.hold(*agent_names):
            cursors = []
            for name in agent_names:
                cursor = self._cursors.get_or_create(name)
                if report is None or self._describes_predecessor(report, cursor):
                    cursors += [cursor] if name in self._cursors.by_agent else []
                    continue
                cursor = _drop_fenced_rejections(cursor, report)
                if name in statuses:
                    with contextlib.suppress(InvalidCheckpointError):  # An unusable cursor counts as not mirrored.
                        cursor = self._merge_progress(cursor, report, statuses[name])
                is_later = self._is_owner_later(cursor, report)
                cursor = self._merge_sessions(cursor, report)
                # Absence from a report proves no removal. An agent that has opened since this start is later than it.
                if name not in report.removed_agents:
                    cursors.append(cursor)
                elif is_later:
                    cursors.append(self._drop_inherited_progress(cursor, cursor.owner_id))
                else:
                    await self._cursors.remove(replace(cursor, fenced_session_ids=cursor.list_session_ids()))
            await self._cursors.save([replace(item, delivered=item.committed, session=None) for item in cursors])

    async def reset_replaced_agents(self, void_reports: list[SiteReport]) -> None:
        """Empty each cursor whose agent may have been removed. A forged report only causes redeliveries."""
        for report in void_reports:
            for name, history in report.histories.items():
                async with self._cursors.locks.hold(name):
                    cursor = self._cursors.by_agent.get(name)
                    if cursor is None or self._describes_predecessor(report, cursor):
                        continue
                    if name not in report.removed_agents and history.creation_id == cursor.creation_id:
                        continue
                    # If this disk records the removal of the reported agent, `cursor` belongs to a later one.
                    session_id = report.removed_agents.get(name) or history.creation_id
                    if session_id not in self._cursors.read_removed_session_ids(name):
                        await self._cursors.save([self._drop_inherited_progress(cursor, history.creation_id)])

    async def restore_rewinds(self, void_reports: list[SiteReport]) -> None:
        """Drop the commits that a later revision of the same cursor lacks. A forged report only causes redeliveries."""
        for report in void_reports:
            for name, history in report.histories.items():
                async with self._cursors.locks.hold(name):
                    cursor = self._cursors.by_agent.get(name)
                    if not cursor or cursor.creation_id != history.creation_id or history.revision <= cursor.revision:
                        continue
                    reported = DotSet()
                    with contextlib.suppress(InvalidCheckpointError):  # An unusable cursor may hide a rewind.
                        reported, _ = import_dot_set(self._catalog, report.void_cursors.get(name, b""))
                    committed = cursor.committed & reported
                    await self._cursors.save([replace(cursor, committed=committed, delivered=committed)])

    def _drop_inherited_progress(self, cursor: Cursor, creation_id: str | None) -> Cursor:
        """Give `cursor` to the agent `creation_id`, without the commits and rejections of the agent on the disk."""
        initial = self._initial_cursors.get(cursor.agent)
        if initial is None or initial.creation_id != cursor.creation_id:
            return cursor
        rejections = {key: reason for key, reason in cursor.rejections.items() if key not in initial.rejections}
        # `handed` stays, so what comes again is marked as redelivered. A running process presents its own checkpoint.
        return replace(
            cursor, committed=DotSet(), delivered=DotSet(), rejections=rejections, creation_id=creation_id, open_count=0
        )

    async def restore_names(self, reports: list[SiteReport]) -> None:
        await self._cursors.add_known_names({name for report in reports for name in report.known_agent_names})
        histories = [item for report in reports if not report.disk.generation for item in report.histories.items()]
        # A void report restores no cursor, but checkpoints have its creation IDs. A forged one only drops rejections.
        await self._cursors.add_reported_creation_ids((name, item.creation_id or "") for name, item in histories)
        removals = dict.fromkeys((name, item.removed) for report in reports for name, item in report.histories.items())
        await gather_all(*(self._cursors.add_removed_ids(name, removed) for name, removed in reversed(removals)))

    def _has_opened(self, cursor: Cursor, report: SiteReport) -> bool:
        """Return whether the session of `cursor` was opened after this disk was rolled back or copied."""
        if cursor.session is None:
            return False
        initial = self._initial_cursors.get(cursor.agent, Cursor(cursor.agent))
        if cursor.owner_id not in {initial.owner_id, initial.committer_id}:
            return True  # This process opened it.
        return self._is_unreported(cursor, report)  # An earlier process may have, before its rollback check.

    def _is_unreported(self, cursor: Cursor, report: SiteReport) -> bool:
        """Return whether `report` proves that the session of `cursor`, from an unchecked disk, follows the snapshot."""
        # If the snapshot had this session, the report lists it, unless a recovery has merged or lost that list since,
        # or later sessions have displaced it.
        session, history = cursor.session, report.histories.get(cursor.agent)
        if session is None or history is None or report.recovery_count != self._disk.recovery_count:
            return False
        if not self._disk.has_started_with(report.disk.generation):  # A rebuild can repeat this disk's count.
            return False
        reported_ids = {history.owner_id, *history.fenced_ids}
        is_full = len(history.fenced_ids) == MAX_FENCED_SESSION_COUNT
        if cursor.owner_id in reported_ids or (is_full and reported_ids.isdisjoint(cursor.fenced_session_ids)):
            return False
        return session.is_provisional or session.continued_id is not None

    def _is_owner_later(self, cursor: Cursor, report: SiteReport) -> bool:
        return self._has_opened(cursor, report) and not _continues_fenced_session(cursor, report)

    def _has_loaded(self, cursor: Cursor, report: SiteReport) -> bool:
        """Return whether `cursor` is a checkpoint that the name's rightful owner loaded before the rollback check."""
        if cursor.session is None or (load := cursor.session.get_unchecked_load()) is None:
            return False
        if (owner_id := shorten_session_id(load.id)) == cursor.owner_id:
            return self._is_owner_later(cursor, report)
        # Later opens without a checkpoint have changed only the sessions, so judge those that `load` left.
        fenced_ids = tuple(itertools.dropwhile(lambda key: key != owner_id, cursor.fenced_session_ids))[1:]
        loaded = replace(cursor, session=load, owner_id=owner_id, fenced_session_ids=fenced_ids)
        # If the loading process opened before this start, only a complete list shows that nothing had replaced it.
        initial_ids = self._initial_cursors.get(cursor.agent, Cursor(cursor.agent)).list_session_ids()
        is_new = load.continued_id in fenced_ids and load.continued_id not in initial_ids
        return (is_new or self._is_unreported(loaded, report)) and self._is_owner_later(loaded, report)

    def _describes_predecessor(self, report: SiteReport, cursor: Cursor) -> bool:
        """Return whether this site has removed the agent that `report` lists under the name of `cursor`."""
        initial, history = self._initial_cursors.get(cursor.agent), report.histories.get(cursor.agent)
        if history and any(key and cursor.has_fenced(key) for key in (history.owner_id, history.creation_id)):
            return cursor.agent not in self._cursors.by_agent or cursor.creation_id != history.creation_id
        if not (initial and history and history.owner_id and initial.creation_id == history.creation_id):
            return False
        return cursor.agent not in self._cursors.by_agent or cursor.creation_id != initial.creation_id

    def _merge_progress(self, cursor: Cursor, report: SiteReport, status: AgentStatus) -> Cursor:
        name, history, rejections = cursor.agent, report.histories.get(cursor.agent), cursor.rejections
        committed, _ = import_dot_set(self._catalog, report.committed_cursors.get(name, b""))
        rejected, _ = import_dot_set(self._catalog, report.rejected_sets.get(name, EMPTY_PORTABLE_SET))
        if history:
            if history.creation_id != cursor.creation_id:  # The disk's agent was removed, and its name reused.
                removed_ids = self._initial_cursors.get(name, Cursor(name)).rejections
                if _continues_fenced_session(cursor, report):  # The removed process has presented its own.
                    removed_ids = rejections
                rejections = {key: reason for key, reason in rejections.items() if key not in removed_ids}
                cursor = replace(cursor, open_count=0)
            if _has_later_commit(cursor, history) or self._has_loaded(cursor, report):
                committed = cursor.committed
                # The merge ends the session that records a load. A repeated recovery needs the later revision instead.
                cursor = replace(cursor, revision=max(cursor.revision, history.revision + 1))
            else:
                cursor = replace(cursor, committer_id=history.committer_id)
            cursor = replace(cursor, open_count=max(cursor.open_count, history.open_count))
            cursor = replace(cursor, creation_id=history.creation_id, revision=max(cursor.revision, history.revision))
        return replace(
            cursor,
            committed=committed,
            rejections=merge_rejections(self._catalog, rejections | status.rejections, rejected.any_task),
            # R10: the caps prune last what an agent with a recent pull has yet to commit.
            last_pull_time=max(filter(None, [cursor.last_pull_time, status.last_pull_time]), default=None),
        )

    def _merge_sessions(self, cursor: Cursor, report: SiteReport) -> Cursor:
        """R17: fence each session that either side knows to be replaced. Any other may be of the only process."""
        history = report.histories.get(cursor.agent, AgentHistory())
        replaced_ids: list[str | None] = [shorten_session_id(report.removed_agents.get(cursor.agent) or "")]
        owner_ids = [history.owner_id, cursor.owner_id]
        if _continues_fenced_session(cursor, report):
            replaced_ids.append(cursor.owner_id)
        elif self._has_opened(cursor, report) and cursor.owner_id not in {history.owner_id, *history.fenced_ids}:
            replaced_ids.append(history.owner_id)
        replaced_ids += itertools.chain(*itertools.zip_longest(history.fenced_ids, cursor.fenced_session_ids))
        owner_id = next((key for key in owner_ids if key and key not in replaced_ids), None)
        return replace(cursor, owner_id=owner_id, fenced_session_ids=merge_session_ids(replaced_ids))


def _has_later_commit(cursor: Cursor, history: AgentHistory) -> bool:
    """Return whether `history` is from a clone of this site, at which no session has changed or loaded the cursor."""
    is_known = not {history.owner_id, history.committer_id}.isdisjoint(cursor.list_session_ids())
    return is_known and history.creation_id == cursor.creation_id and history.revision < cursor.revision


def _drop_fenced_rejections(cursor: Cursor, report: SiteReport) -> Cursor:
    """Undo what replaced or removed processes rejected on an unchecked disk. `report` has their earlier rejections."""
    history = report.histories.get(cursor.agent, AgentHistory())
    if cursor.session is None or history.owner_id in cursor.list_session_ids():  # This disk knows the latest open.
        return cursor
    removed_id = shorten_session_id(report.removed_agents.get(cursor.agent) or "")
    fenced_ids = {*history.fenced_ids, *history.removed.session_ids, removed_id}
    rejecter_ids = cursor.session.rejecter_ids
    rejections = {key: reason for key, reason in cursor.rejections.items() if rejecter_ids.get(key) not in fenced_ids}
    return replace(cursor, rejections=rejections)


def _continues_fenced_session(cursor: Cursor, report: SiteReport) -> bool:
    """Return whether the process that owns `cursor` had been replaced or removed before it reopened its session."""
    history = report.histories.get(cursor.agent, AgentHistory())
    if (session := cursor.session) is None:
        return False
    number, removed = session.continued_number, history.removed
    is_removed = number is not None and number.creation_id in set(removed.creation_ids) - {history.creation_id}
    is_unlisted = is_removed or is_displaced(number, history.creation_id, history.open_count)
    if session.continued_id not in {*history.fenced_ids, *removed.session_ids} and not is_unlisted:
        return False
    return history.owner_id not in cursor.list_session_ids()  # Otherwise, that process replaced its own session.
