"""Q8: makes the voters follow the members, without consensus.

A hub proposes a set. From then on, every quorum sync needs a quorum of the installed set and of each later proposal.
Its first sync stores the proposal, and reads all that was confirmed without it. Its second one confirms that on the new
voters too. It then installs the set, which ends all earlier ones. Of two proposers, at least one sees the other.
"""

import asyncio
from collections.abc import Awaitable, Callable

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import VoterSet
from replayhub.hub.catalog.record_writer import RecordWriter
from replayhub.hub.quorum.quorum_sync import QuorumSync
from replayhub.node.placement import COPY_COUNT
from replayhub.node.voter_sets import (
    find_installed_set,
    has_quorum,
    is_sync_complete,
    list_eligible_names,
    list_voter_sets,
)
from replayhub.transport.messages.sync import VoterState

TAKEOVER_DELAY_SECONDS = 1.0  # For each voter with an earlier name.
RETRY_SECONDS = 2.0


class VoterChanges:
    def __init__(
        self,
        name: str,
        catalog: Catalog,
        quorum: QuorumSync,
        author: RecordWriter,
        create_nonce: Callable[[], int],
        transfer_site_states: Callable[[], Awaitable[dict[str, VoterState]]],
    ) -> None:
        self._name = name
        self._catalog = catalog
        self._settings = catalog.settings
        self._quorum = quorum
        self._author = author
        self._create_nonce = create_nonce
        self._transfer_site_states = transfer_site_states
        self._current_change_count = -1  # The settings' count at which no change was last found to be due.

    async def update_voters(self) -> None:
        """Wait until the voters differ from the eligible members, and attempt to replace them."""
        await self._catalog.changed.wait_until(self._is_change_due)
        await asyncio.sleep(TAKEOVER_DELAY_SECONDS * list_eligible_names(self._settings).index(self._name))
        if self._is_change_due() and not await self._replace_voters():
            await asyncio.sleep(RETRY_SECONDS)

    def _is_change_due(self) -> bool:
        if self._current_change_count == self._settings.change_count:
            return False
        names = list_eligible_names(self._settings)
        is_current = any(item.is_installed and item.hub_names == names for item in list_voter_sets(self._settings)[-1:])
        if is_current or self._name not in names or len(names) < COPY_COUNT:
            self._current_change_count = self._settings.change_count
            return False
        return True

    async def _replace_voters(self) -> bool:
        # A proposal without a quorum would stop every sync, so a trial comes first.
        trial, names = await self._quorum.run_rounds("transfer"), list_eligible_names(self._settings)
        if not (trial.is_complete and has_quorum(names, trial.states, "transfer") and self._is_change_due()):
            return False
        proposal = next(reversed(list_voter_sets(self._settings)), None)
        if proposal is None or proposal.hub_names != names:
            epoch = proposal.epoch + 1 if proposal else 1
            proposal = VoterSet(name=f"{self._create_nonce():016x}", epoch=epoch, hub_names=names)
        # An unfinished proposal is repeated, because this hub may know it only from node.json, which is in no batch.
        await self._author.publish_settings([proposal], self._name, "the members changed")
        for _ in range(2):
            if not (await self._quorum.run_rounds("transfer")).is_complete:
                return False
        initial_set = find_installed_set(self._settings)  # Sites now confirm on the proposal too.
        if not is_sync_complete(self._settings, initial_set, await self._transfer_site_states(), "transfer"):
            return False
        installed = msgspec.structs.replace(proposal, is_installed=True)
        await self._author.publish_settings([installed], self._name, "the new voters have every confirmed change")
        return True
