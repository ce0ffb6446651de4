"""Q1 for a site. Hubs forward its requests to those that it cannot dial, so any connected majority can answer."""

from collections.abc import Callable, Collection, Mapping
from typing import NamedTuple

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import VoterSet
from replayhub.catalog.vectors import covers
from replayhub.node.links import HubLinks, call_each
from replayhub.node.voter_sets import (
    SMALL_VOTER_COUNT,
    Purpose,
    find_installed_set,
    is_sync_complete,
    list_eligible_names,
    list_voter_sets,
)
from replayhub.transport.messages.quorum import Epoch, SiteState, SyncSiteState
from replayhub.transport.messages.replication import SiteReport
from replayhub.transport.messages.sync import DiskVersion, VoterState

ROUND_TIMEOUT_SECONDS = 3.0
FORWARDED_TIMEOUT_SECONDS = 5.0  # Above the time for which a hub waits for its peers.
MERGE_TIMEOUT_SECONDS = 3.0


class SiteRead(NamedTuple):
    is_complete: bool  # The catalog has every confirmed record, and this every confirmed report and epoch.
    states: dict[str, VoterState]
    reports: list[SiteReport]
    epochs: set[Epoch]
    seals: list[DiskVersion]


async def collect_site_states(
    links: HubLinks, request: SyncSiteState, hub_names: Collection[str]
) -> dict[str, SiteState]:
    """Return the answers of `hub_names`. Each hub that this site dials forwards `request` to the others."""
    dialled = [link for link in links.list_reachable() if link.name in hub_names]
    request.relay_names = sorted(set(hub_names) - {link.name for link in dialled})
    timeout_seconds = FORWARDED_TIMEOUT_SECONDS if request.relay_names else ROUND_TIMEOUT_SECONDS
    answers = await call_each(dialled, request, timeout_seconds)
    relayed = [item for answer in answers.values() for item in answer.relayed_answers.items()]
    relayed.sort(key=lambda item: item[1].report is not None)  # Of two answers of one hub, keep that with its report.
    return {name: answer for name, answer in relayed if name in request.relay_names} | answers


class SiteSync:
    """One start or confirmation. Create it before its first request."""

    def __init__(self, site_name: str, catalog: Catalog, links: HubLinks) -> None:
        self._site_name = site_name
        self._catalog = catalog
        self._links = links
        self._initial_set = find_installed_set(catalog.settings)

    async def read_hubs(self) -> SiteRead:
        request = SyncSiteState(self._site_name, "start")
        answers = await self._run_round(request, [link.name for link in self._links.list_reachable()])
        if not self._is_complete(answers, "read") and self._links.list_unreachable_names():
            answers = await self._run_round(request, [link.name for link in self._links]) or answers
        return SiteRead(
            self._is_complete(answers, "read"),
            {name: answer.state for name, answer in answers.items()},
            [answer.report for answer in answers.values() if answer.report],
            {epoch for answer in answers.values() for epoch in answer.epochs},
            [answer.seal for answer in answers.values() if answer.seal],
        )

    def lacks_one_of_few(self, states: Mapping[str, VoterState], *, has_known_loss: bool) -> bool:
        """Q3: with 2 or 3 hubs, all but one suffice. So they do until an upgraded network has its first voters."""
        accepted_states = {"started"} if has_known_loss else {"started", "starting"}
        names = {name for name, state in states.items() if state in accepted_states}
        settings, initial_set = self._catalog.settings, self._initial_set
        if initial_set is None:
            return bool(names) and len(set(list_eligible_names(settings)) - names) <= 1
        name_sets = [set(item.hub_names) for item in list_voter_sets(settings) if item.order >= initial_set.order]
        return all(len(voters) <= SMALL_VOTER_COUNT and len(voters - names) <= 1 for voters in name_sets)

    async def confirm_epoch(self, epoch: Epoch, read: SiteRead) -> bool:
        """Return whether as many hubs as `read` needed have stored `epoch`."""
        first = await self._run_round(SyncSiteState(self._site_name, new_epochs=[epoch]), read.states)
        incarnations = {name: answer.incarnation for name, answer in first.items()}
        holders = await self._run_second_round(incarnations, lambda answer: epoch in answer.epochs)
        if read.is_complete:
            return self._is_complete(holders, "confirm")
        return self.lacks_one_of_few({name: answer.state for name, answer in holders.items()}, has_known_loss=False)

    async def confirm_report(self, version: tuple[int, int], incarnations: Mapping[str, int]) -> bool:
        """Run the second round at the processes that stored the report. A later one of its epoch includes it."""

        def has_report(answer: SiteState) -> bool:
            return answer.report_version is not None and version <= answer.report_version < (version[0] + 1, 0)

        return self._is_complete(await self._run_second_round(incarnations, has_report), "confirm")

    async def _run_second_round(
        self, incarnations: Mapping[str, int], has_batch: Callable[[SiteState], bool]
    ) -> dict[str, SiteState]:
        answers = await self._run_round(SyncSiteState(self._site_name), incarnations)
        return {key: item for key, item in answers.items() if item.incarnation == incarnations[key] and has_batch(item)}

    async def _run_round(self, request: SyncSiteState, hub_names: Collection[str]) -> dict[str, SiteState]:
        """Return the answers whose records the mirror has brought. Those include all voter sets."""
        catalog, answers = self._catalog, await collect_site_states(self._links, request, hub_names)
        for first_voters in filter(None, (answer.first_voters for answer in answers.values())):
            self._initial_set = self._initial_set or first_voters
            if catalog.settings.get(VoterSet, first_voters.name) is None:
                catalog.settings.apply(first_voters)

        def select_merged() -> dict[str, SiteState]:
            return {name: answer for name, answer in answers.items() if covers(catalog.vector.heads, answer.heads)}

        await catalog.changed.wait_until(lambda: len(select_merged()) == len(answers), MERGE_TIMEOUT_SECONDS)
        return {} if catalog.has_damaged_settings else select_merged()

    def _is_complete(self, answers: Mapping[str, SiteState], purpose: Purpose) -> bool:
        states = {name: answer.state for name, answer in answers.items()}
        return is_sync_complete(self._catalog.settings, self._initial_set, states, purpose)
