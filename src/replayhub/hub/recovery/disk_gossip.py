"""Spreads disk states, and the inquiries of starting nodes, over any connected graph of hubs (R11).

A request and its response have the same contents, so a link that only one side can dial suffices.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field

from replayhub.catalog.settings import Credential
from replayhub.concurrency import Signal, gather_all, get_time, repeat_forever
from replayhub.errors import ReplayHubError
from replayhub.hub.recovery.disk_states import DiskStates
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.recovery import (
    MAX_INQUIRY_LIFETIME_SECONDS,
    DiskEvidence,
    DiskInquiry,
    DiskState,
    ExchangeDiskEvidence,
    RelayDiskInquiry,
    WitnessedDisk,
)
from replayhub.transport.service import Principal

EXCHANGE_INTERVAL_SECONDS = 1.0
COPY_PEER_COUNT = 2
EXCHANGE_TIMEOUT_SECONDS = 5.0
BATCHING_DELAY_SECONDS = 0.1
HOP_SECONDS = 1.0  # Deducted from an inquiry's lifetime, so that hubs cannot keep it alive between them.
MAX_INQUIRIES_PER_NODE = 2


@dataclass
class _Inquiry:
    deadline: float = 0.0
    answers: dict[str, WitnessedDisk] = field(default_factory=dict)


class DiskGossip:
    def __init__(self, node: Node, check_peer: Callable[[Principal], Awaitable[None]]) -> None:
        self.states = DiskStates(node.database, node.links)
        self._node = node
        self._check_peer = check_peer
        self._inquiries: dict[tuple[str, int], _Inquiry] = {}  # By node name and nonce.
        self._change_count = 0  # Of inquiries and their answers.
        self._changed = Signal()

    async def run(self) -> None:
        await gather_all(
            self._node.links.run_for_each(self._follow_peer),
            repeat_forever(self.states.copies.write_changes, EXCHANGE_INTERVAL_SECONDS),
        )

    async def handle_inquiry(self, principal: Principal, request: RelayDiskInquiry) -> dict[str, WitnessedDisk]:
        answers = await self._collect_answers(principal.name, request)
        return {link.name: WitnessedDisk() for link in self._node.links if self._has_never_started(link)} | answers

    def _has_never_started(self, link: HubLink) -> bool:
        """R12: an added hub serves no site before it has synced with every member, which includes this hub."""
        credential = self._node.catalog.settings.get(Credential, link.name)
        is_unannounced = credential is not None and credential.authorization is not None and not credential.has_started
        is_unseen = link.state is None and self.states.get_witnessed(link.name) == WitnessedDisk()
        return is_unannounced and is_unseen and self._node.is_ready

    def _is_joining(self) -> bool:
        """Return whether this is an added hub in its first recovery, which has no earlier states to lose."""
        node = self._node
        credential = node.catalog.settings.get(Credential, node.name)
        is_added = credential is not None and credential.authorization is not None
        is_first_disk = any(link.last_success_time for link in node.links) and not node.disk.has_replaced_disk()
        return is_added and is_first_disk and node.disk.recovery_count == 0

    async def handle_exchange(self, principal: Principal, request: ExchangeDiskEvidence) -> DiskEvidence:
        await self._check_peer(principal)
        link = self._node.links.get_link(principal.name)
        self._merge_evidence(request.evidence)
        evidence = self._create_evidence(self._read_states() if request.needs_states or not link.is_up else {})
        if request.needs_states:
            names = self._node.catalog.settings.get_all(Credential)
            evidence.copies = {name: self.states.copies.list_states(name) for name in names}
        return evidence

    async def _collect_answers(self, node_name: str, request: RelayDiskInquiry) -> dict[str, WitnessedDisk]:
        answers = self._merge_inquiry(DiskInquiry(node_name, request.nonce, MAX_INQUIRY_LIFETIME_SECONDS, {})).answers
        await self._changed.wait_until(
            lambda: all(link.name in answers for link in self._node.links if link.name != node_name),
            EXCHANGE_INTERVAL_SECONDS,
        )
        return dict(answers)

    async def restore_states(self) -> None:
        """A recovering hub may have lost states. It reads those of its peers before it counts as a witness again."""

        async def read_peer(link: HubLink) -> None:
            with contextlib.suppress(ReplayHubError):
                await self._exchange_evidence(link, {}, needs_states=True)

        await gather_all(*map(read_peer, self._node.links))

    async def _follow_peer(self, link: HubLink) -> None:
        while True:
            await self._node.links.changed.wait_until(lambda: link.is_up)
            try:
                await self._follow_session(link)
            except ReplayHubError:  # The peer is starting or unreachable.
                await asyncio.sleep(EXCHANGE_INTERVAL_SECONDS)

    async def _follow_session(self, link: HubLink) -> None:
        """Send changes until the peer restarts. Poll it only if it cannot send its own."""
        session = link.session
        sent_states: dict[str, DiskState] = {}
        while link.session == session:
            change_count, states = self._change_count, self._read_states() if self._is_copy_peer(link) else {}
            changed_states = {name: state for name, state in states.items() if sent_states.get(name) != state}
            if changed_states or self._inquiries or (link.state and self._node.name in link.state.unreachable_hubs):
                await self._exchange_evidence(link, changed_states)
                sent_states = states
            await asyncio.sleep(BATCHING_DELAY_SECONDS)
            if change_count == self._change_count:
                await self._changed.wait(EXCHANGE_INTERVAL_SECONDS)

    def _is_copy_peer(self, link: HubLink) -> bool:
        """A site asks all hubs but one, so one copy of its state suffices. The next hubs by name get one."""
        links = sorted(self._node.links.list_reachable(), key=lambda item: (item.name < self._node.name, item.name))
        return link in links[:COPY_PEER_COUNT]

    async def _exchange_evidence(
        self, link: HubLink, states: dict[str, DiskState], *, needs_states: bool = False
    ) -> None:
        request = ExchangeDiskEvidence(self._create_evidence(states), needs_states)
        self._merge_evidence(await link.channel.call(request, EXCHANGE_TIMEOUT_SECONDS))

    def _read_states(self) -> dict[str, DiskState]:
        names = self._node.catalog.settings.get_all(Credential)
        return {name: state for name in names if (state := self.states.get_state(name))}

    def _create_evidence(self, states: dict[str, DiskState]) -> DiskEvidence:
        time = get_time() + HOP_SECONDS
        self._inquiries = {key: item for key, item in self._inquiries.items() if item.deadline > time}
        inquiries = [
            DiskInquiry(*key, item.deadline - time, dict(item.answers)) for key, item in self._inquiries.items()
        ]
        return DiskEvidence(states, inquiries)

    def _merge_evidence(self, evidence: DiskEvidence) -> None:
        for name, states in evidence.copies.items():
            self.states.copies.restore_states(name, states)
        for name, state in evidence.states.items():
            self.states.copies.add_state(name, state)
        for inquiry in evidence.inquiries:
            self._merge_inquiry(inquiry)

    def _merge_inquiry(self, received: DiskInquiry) -> _Inquiry:
        node, key = self._node, (received.node, received.nonce)
        if is_new := key not in self._inquiries:
            node_keys = [item for item in self._inquiries if item[0] == received.node]
            if len(node_keys) >= MAX_INQUIRIES_PER_NODE:
                first_key = min(node_keys, key=lambda item: self._inquiries[item].deadline)
                if self._inquiries[first_key].deadline >= get_time() + received.lifetime_seconds:
                    return _Inquiry()
                del self._inquiries[first_key]
        inquiry = self._inquiries.setdefault(key, _Inquiry())
        inquiry.deadline = max(inquiry.deadline, get_time() + received.lifetime_seconds)
        answers = received.answers | inquiry.answers
        # A site may skip one hub, so one that has lost its states must not count.
        if node.name not in {received.node, *answers} and (not node.disk.is_recovering or self._is_joining()):
            answers[node.name] = self.states.get_witnessed(received.node)
        if is_new or len(answers) > len(inquiry.answers):
            inquiry.answers.update(answers)
            self._change_count += 1
            self._changed.notify()
        return inquiry
