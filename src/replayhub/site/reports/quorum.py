"""Q1 for a site: which of the hubs' answers form a quorum for its reports. It counts only the hubs that it can dial."""

from collections.abc import Iterable
from typing import NamedTuple

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.settings import VoterSet
from replayhub.catalog.vectors import covers
from replayhub.node.links import HubLink, HubLinks, call_each
from replayhub.node.voter_sets import Purpose, find_installed_set, is_sync_complete
from replayhub.transport.messages.quorum import ReadSiteState, SiteState
from replayhub.transport.messages.replication import Discard, SiteReport
from replayhub.transport.messages.sync import DiskVersion, VoterState

READ_TIMEOUT_SECONDS = 3.0
MERGE_TIMEOUT_SECONDS = 3.0


class MajorityRead(NamedTuple):
    reports: list[SiteReport]
    seals: list[DiskVersion]


class SiteSync:
    """One read or confirmation. Create it before its first request."""

    def __init__(self, catalog: Catalog, links: HubLinks) -> None:
        self._catalog = catalog
        self._links = links
        self._initial_set = find_installed_set(catalog.settings)
        self._incarnations = {link.name: link.state.disk.incarnation for link in links if link.state}

    async def read_majority(self) -> MajorityRead | None:
        """Return None unless the catalog has every confirmed record, and the result every confirmed report."""
        links = self._links.list_reachable()
        if self._initial_set and not self._is_complete({link.name: "started" for link in links}, "read"):
            return None
        answers = await self._collect_answers(links, set(Kind))
        if not self._is_complete({name: answer.state for name, answer in answers.items()}, "read"):
            return None
        reports = [answer.report for answer in answers.values() if answer.report]
        return MajorityRead(reports, [answer.seal for answer in answers.values() if answer.seal])

    async def find_confirmed(self, links: list[HubLink], discards: Iterable[Discard]) -> set[Discard]:
        """Run the second round, at the `links` that answered the first. A hub may have kept a later report."""
        answers = await self._collect_answers(links, {Kind.SETTING})
        stored = {
            name: set(answer.report.discards)
            for name, answer in answers.items()
            if answer.report and answer.incarnation == self._incarnations.get(name)
        }
        return {
            discard
            for discard in discards
            if self._is_complete({name: answers[name].state for name in stored if discard in stored[name]}, "confirm")
        }

    async def _collect_answers(self, links: list[HubLink], kinds: set[Kind]) -> dict[str, SiteState]:
        """Return no answer unless the mirror has brought their records of `kinds`, which include all voter sets."""
        catalog, answers = self._catalog, await call_each(links, ReadSiteState(), READ_TIMEOUT_SECONDS)
        for first_voters in filter(None, (answer.first_voters for answer in answers.values())):
            self._initial_set = self._initial_set or first_voters
            if catalog.settings.get(VoterSet, first_voters.name) is None:
                catalog.settings.apply(first_voters)
        vectors = [
            {stream: head for stream, head in answer.heads.items() if get_kind(stream) in kinds}
            for answer in answers.values()
        ]
        has_merged = await catalog.changed.wait_until(
            lambda: all(covers(catalog.vector.heads, heads) for heads in vectors), MERGE_TIMEOUT_SECONDS
        )
        return answers if has_merged and not catalog.has_damaged_settings else {}

    def _is_complete(self, states: dict[str, VoterState], purpose: Purpose) -> bool:
        return is_sync_complete(self._catalog.settings, self._initial_set, states, purpose)
