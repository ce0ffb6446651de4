"""Q4: an unproven start replaces the agents' state on the disk with that of a later report."""

import contextlib
from dataclasses import replace

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.dot_sets import DotSet, import_dot_set, reserve_unknown_dots
from replayhub.errors import InvalidCheckpointError
from replayhub.site.agents.cursors import Cursor, CursorStore
from replayhub.site.agents.rejections import merge_rejections
from replayhub.site.reports.encoding import EMPTY_PORTABLE_SET
from replayhub.transport.messages.replication import AgentTickets, SiteReport


class ReportAdopter:
    def __init__(self, catalog: Catalog, cursors: CursorStore) -> None:
        self._catalog = catalog
        self._cursors = cursors

    async def end_sessions(self) -> None:
        """Q5: each running process then presents its ticket and restores its own cursor."""
        names = sorted(self._cursors.by_agent)
        async with self._cursors.locks.hold(*names):
            cursors = filter(None, map(self._cursors.by_agent.get, names))
            await self._cursors.save([replace(item, delivered=item.committed, session=None) for item in cursors])

    async def adopt_report(self, report: SiteReport, *, has_served: bool) -> None:
        """Call after `end_sessions`. The report has every confirmed operation, so the disk's are included or lost.

        A process that `has_served` has lost nothing, unless it is a clone or a resumed snapshot of memory. Its
        agents keep what they changed later than those of the report.
        """
        tickets, removed, cursors = report.collect_tickets(), [], []
        statuses = {agent.name: agent for agent in report.status.agents}
        await self._cursors.add_known_names(set(self._cursors.by_agent))
        for name in sorted({*self._cursors.by_agent, *tickets}):
            stored, reported = self._cursors.get_or_create(name), tickets.get(name, AgentTickets())
            if has_served and stored.tickets.revision > reported.revision:
                continue
            cursor = Cursor(name, stored.handed, tickets=reported)
            if name not in report.committed_cursors:
                removed.append(cursor)
                continue
            rejections = stored.rejections if stored.tickets.reset == reported.reset else {}  # It has all reasons.
            rejections = rejections | (statuses[name].rejections if name in statuses else {})
            rejected = await self._import_set(report.rejected_sets.get(name, EMPTY_PORTABLE_SET))
            committed = await self._import_set(report.committed_cursors[name])
            # R10: the caps prune last what an agent with a recent pull has yet to commit.
            pull_times = stored.last_pull_time, statuses[name].last_pull_time if name in statuses else None
            cursors.append(
                replace(
                    cursor,
                    committed=committed,
                    delivered=committed,
                    rejections=merge_rejections(self._catalog, rejections, rejected.any_task),
                    last_pull_time=max(filter(None, pull_times), default=None),
                )
            )
        await self._cursors.save(cursors, removed)

    async def apply_void_report(self, report: SiteReport, present_ticket: str) -> None:
        """A reissue has voided `report`, so it may be forged. It can only shrink cursors, which causes redeliveries."""
        removed, cursors = [], []
        for name, reported in report.tickets.items():
            cursor, reset = self._cursors.get_or_create(name), min(reported.reset, present_ticket)
            if reset > cursor.tickets.reset:
                if reset > cursor.tickets.revision:
                    cursor = replace(cursor, committed=DotSet(), rejections={})
                cursor = cursor.with_tickets(reset=reset)
                removed += [] if name in self._cursors.by_agent else [cursor]
            if name in self._cursors.by_agent:
                if reported.revision > cursor.tickets.revision:  # It may have been a load.
                    reported_set = await self._import_set(report.void_cursors.get(name, EMPTY_PORTABLE_SET))
                    cursor = replace(cursor, committed=cursor.committed & reported_set)
                cursors.append(replace(cursor, delivered=cursor.committed))
        await self._cursors.save(cursors, removed)

    async def _import_set(self, data: bytes) -> DotSet:
        with contextlib.suppress(InvalidCheckpointError):  # Omitted dots only cause redeliveries.
            if self._cursors.is_presuming:  # Q5: some adds may be only on absent hubs.
                await reserve_unknown_dots(self._catalog, data)
            return import_dot_set(self._catalog, data)[0]
        return DotSet()
