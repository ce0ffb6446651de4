"""Asks the hubs whether they have seen a later state of this node's disk, and has them store the present one.

A snapshot or a directory that was moved back looks intact from the inside, so only another node can reveal it.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from replayhub.concurrency import gather_all, repeat_forever
from replayhub.errors import NotFoundError
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.recovery import DiskState, SwapDiskState, WitnessedDisk

ANSWER_TIMEOUT_SECONDS = 2.0
RECONNECTION_TIMEOUT_SECONDS = 0.5
PROGRESS_INTERVAL_SECONDS = 1.0


class RollbackCheck:
    def __init__(self, disk: DiskIdentity, links: HubLinks) -> None:
        self.is_complete = False  # Every reachable hub, and at least one, has answered. A recovery may have begun.
        self.hub_checks: list[Callable[[HubLink], Awaitable[None]]] = []  # Further evidence, read once from each hub.
        self._disk = disk
        self._links = links
        self._stored_states: dict[HubLink, DiskState] = {}
        self._is_offline = False  # No hub answered the first attempt.

    async def run(self, needs_progress: Callable[[HubLink], bool] = lambda _link: False) -> None:
        """Every hub learns of each process and generation. One that `needs_progress` also learns of later commits."""
        await gather_all(
            self._complete_check(),
            self._links.run_for_each(lambda link: repeat_forever(lambda: self._update_hub(link, needs_progress))),
        )

    async def wait_for_first_attempt(self) -> None:
        await self._links.changed.wait_until(lambda: self.is_complete or self._is_offline, ANSWER_TIMEOUT_SECONDS)

    async def wait_for_reachable_hubs(self) -> None:
        await self._links.changed.wait_until(lambda: all(map(self._has_answered, self._links.list_reachable())))

    def _has_answered(self, link: HubLink) -> bool:
        return link in self._stored_states

    async def _complete_check(self) -> None:
        links, changed = self._links, self._links.changed
        await changed.wait_until(
            lambda: all(self._has_answered(link) or link.error for link in links), ANSWER_TIMEOUT_SECONDS
        )
        if not self._stored_states:
            self._is_offline = True
            changed.notify()
            await changed.wait_until(lambda: self._stored_states)
            # After an outage the links return one by one, and the first hub may know the least.
            await changed.wait_until(lambda: all(map(self._has_answered, links)), RECONNECTION_TIMEOUT_SECONDS)
        await self.wait_for_reachable_hubs()
        self.is_complete = True
        changed.notify()

    async def _update_hub(self, link: HubLink, needs_progress: Callable[[HubLink], bool]) -> None:
        """Store this disk's state at a hub, and return when it must be stored again."""
        await self._links.changed.wait_until(lambda: link.is_up)
        session = link.session  # It changes when the hub restarts, which it may do with an empty or old disk.
        if not self._has_answered(link):
            await gather_all(*(check_hub(link) for check_hub in self.hub_checks))
        state = self._stored_states[link] = await self._swap_state(link)
        self._links.changed.notify()
        while link.session == session and self._disk.generation == state.version.generation:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            if needs_progress(link) and self._disk.get_version() != state.version:
                return

    async def _swap_state(self, link: HubLink) -> DiskState:
        """A hub replaces only a state that this node has checked, so no lost response can erase the evidence."""
        expected = self._stored_states.get(link)
        while True:
            state, witnessed = self._disk.get_state(), WitnessedDisk()
            with contextlib.suppress(NotFoundError):  # A hub that is not upgraded yet stores no states.
                witnessed = await link.channel.call(SwapDiskState(state, expected))
            await self._disk.check_witness(witnessed.synced, link.name)
            if witnessed.stored is None or witnessed.stored == expected:
                return state
            await self._disk.check_stored_state(witnessed.stored, link.name)
            expected = witnessed.stored
