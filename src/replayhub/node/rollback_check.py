"""Asks the hubs whether they have seen a later state of this node's disk, and has them store the present one.

A snapshot or a directory that was moved back looks intact from the inside, so only another node can reveal it.
Hubs copy each stored state to their peers, so a site needs the answers of all hubs but one.
Hubs relay the answers that it cannot get directly.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from replayhub.concurrency import gather_all, repeat_forever
from replayhub.errors import ReplayHubError
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.recovery import DiskState, RelayDiskInquiry, SwapDiskState, WitnessedDisk

ANSWER_TIMEOUT_SECONDS = 2.0
RECONNECTION_TIMEOUT_SECONDS = 0.5
REACHABLE_HUB_TIMEOUT_SECONDS = 5.0
INQUIRY_INTERVAL_SECONDS = 0.25
PACED_INQUIRY_DELAY_SECONDS = 15.0  # An inquiry passes between all pairs of hubs, so many hubs make it costly.
PROGRESS_INTERVAL_SECONDS = 1.0


class RollbackCheck:
    def __init__(self, disk: DiskIdentity, links: HubLinks) -> None:
        self.is_complete = False  # Every reachable hub, and at least one, has answered. A recovery may have begun.
        self.is_confirmed = False  # So have enough hubs to reveal any rollback that can be revealed.
        self.hub_checks: list[Callable[[HubLink], Awaitable[None]]] = []  # Further evidence, read once from each hub.
        self.is_witness: Callable[[HubLink], bool] = lambda _link: True  # False for a hub that refuses to answer.
        self._disk = disk
        self._links = links
        self._stored_states: dict[HubLink, DiskState] = {}
        self._witness_names: set[str] = set()  # The hubs whose direct or relayed answers this process has checked.
        self._has_attempted = False

    async def run(self, needs_progress: Callable[[HubLink], bool], max_unanswered_count: int) -> None:
        """Every hub learns of each process and generation. One that `needs_progress` also learns of later commits."""
        await gather_all(
            self._complete_check(max_unanswered_count),
            self._links.run_for_each(lambda link: repeat_forever(lambda: self._update_hub(link, needs_progress))),
        )

    async def wait_for_first_attempt(self) -> None:
        await self._links.changed.wait_until(lambda: self._has_attempted, ANSWER_TIMEOUT_SECONDS)

    async def wait_for_reachable_hubs(self) -> None:
        """The wait is bounded, because a hub with a stalled disk is reachable and cannot store a state."""
        await self._links.changed.wait_until(
            lambda: not any(map(self._is_answer_due, self._links.list_reachable())), REACHABLE_HUB_TIMEOUT_SECONDS
        )

    def list_unanswered_hubs(self) -> list[str]:
        """Return the hubs whose answers this node lacks, until it has enough."""
        if self.is_confirmed:
            return []
        return [link.name for link in self._links if link.name not in self._witness_names]

    def confirm_by_majority(self) -> None:
        """Q3: await no further hub. The caller has had a complete read, and has proven or recovered the disk."""
        self.is_confirmed = True
        self._links.changed.notify()

    async def relay_inquiries(
        self, send_inquiry: Callable[[RelayDiskInquiry], Awaitable[dict[str, WitnessedDisk]]]
    ) -> None:
        """If the direct answers do not suffice, collect the others with `send_inquiry`."""
        await self._links.changed.wait_until(lambda: self._has_attempted)
        if delay_seconds := PACED_INQUIRY_DELAY_SECONDS * (self._links.get_pacing_factor() - 1):
            await self._links.changed.wait_until(lambda: self.is_confirmed, delay_seconds)
        while not self.is_confirmed:
            with contextlib.suppress(ReplayHubError):  # The hub is unavailable.
                answers = await send_inquiry(RelayDiskInquiry(self._disk.get_version().incarnation))
                for hub_name, witnessed in answers.items():
                    await self._check_answer(witnessed, hub_name)
                    self._witness_names.add(hub_name)
                self._links.changed.notify()
            await asyncio.sleep(INQUIRY_INTERVAL_SECONDS * self._links.get_pacing_factor() ** 2)

    async def relay_through_hub(self, link: HubLink) -> None:
        async def send_inquiry(request: RelayDiskInquiry) -> dict[str, WitnessedDisk]:
            return await link.channel.call(request, REACHABLE_HUB_TIMEOUT_SECONDS) if link.is_up else {}

        await self.relay_inquiries(send_inquiry)

    def _has_answered(self, link: HubLink) -> bool:
        return link in self._stored_states

    def _is_answer_due(self, link: HubLink) -> bool:
        return not self._has_answered(link) and self.is_witness(link)

    async def _complete_check(self, max_unanswered_count: int) -> None:
        links, changed = self._links, self._links.changed
        await changed.wait_until(
            lambda: all(link.error or not self._is_answer_due(link) for link in links), ANSWER_TIMEOUT_SECONDS
        )
        if not self._witness_names:
            self._has_attempted = True
            changed.notify()
            await changed.wait_until(lambda: self._witness_names)
            # After an outage the links return one by one, and the first hub may know the least.
            await changed.wait_until(lambda: all(map(self._has_answered, links)), RECONNECTION_TIMEOUT_SECONDS)
        await self.wait_for_reachable_hubs()
        self.is_complete = self._has_attempted = True
        changed.notify()
        if len(self.list_unanswered_hubs()) > max_unanswered_count:
            await changed.wait_until(lambda: len(self.list_unanswered_hubs()) <= max_unanswered_count)
            await self.wait_for_reachable_hubs()
        self.is_confirmed = True
        changed.notify()

    async def _update_hub(self, link: HubLink, needs_progress: Callable[[HubLink], bool]) -> None:
        """Store this disk's state at a hub, and return when it must be stored again."""
        await self._links.changed.wait_until(lambda: link.is_up and self.is_witness(link))
        session = link.session  # It changes when the hub restarts, which it may do with an empty or old disk.
        if not self._has_answered(link):
            await gather_all(*(check_hub(link) for check_hub in self.hub_checks))
        state = self._stored_states[link] = await self._swap_state(link)
        self._witness_names.add(link.name)
        self._links.changed.notify()
        while link.session == session and self._disk.generation == state.version.generation:
            await asyncio.sleep(PROGRESS_INTERVAL_SECONDS)
            if needs_progress(link) and self._disk.get_version() != state.version:
                return

    async def _swap_state(self, link: HubLink) -> DiskState:
        """A hub replaces only a state that this node has checked, so no lost response can erase the evidence."""
        expected = self._stored_states.get(link)
        while True:
            state = self._disk.get_state()
            witnessed = await link.channel.call(SwapDiskState(state, expected))
            await self._check_answer(witnessed, link.name)
            if witnessed.stored is None or witnessed.stored == expected:
                return state
            expected = witnessed.stored

    async def _check_answer(self, witnessed: WitnessedDisk, hub_name: str) -> None:
        await self._disk.check_witness(witnessed.synced, hub_name)
        for state in filter(None, [witnessed.stored, *witnessed.copies]):
            await self._disk.check_stored_state(state, hub_name)
