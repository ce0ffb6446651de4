"""Q3: a hub is *complete* once it has caught up with every other member since its start.

R2: each record that an earlier process of this hub acknowledged is also on another member. So a complete hub has them
all, whether or not its disk was rolled back. A removal leaves every record on two members, or abandons it (R13).

A hub that cannot dial a member adds an inquiry to its `HubState`, which the other hubs repeat in theirs. That member
answers with its vector, and anti-entropy brings the records. So any connected graph suffices, at no further request.
"""

import asyncio
from collections.abc import Callable, Set

from msgspec.structs import replace

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.vectors import Heads, covers
from replayhub.concurrency import get_time
from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.drain_seal import DrainSeal
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.sync import MAX_INQUIRY_COUNT, VectorInquiry

INQUIRY_INTERVAL_SECONDS = 0.25
STATE_LIFETIME_SECONDS = 5.0


class CatchUp:
    def __init__(
        self,
        name: str,
        catalog: Catalog,
        links: HubLinks,
        disk: DiskIdentity,
        seal: DrainSeal,
        get_reported_removals: Callable[[], Set[str]],
    ) -> None:
        self.inquiries: list[VectorInquiry] = []
        self._name = name
        self._catalog = catalog
        self._links = links
        self._seal = seal
        self._get_reported_removals = get_reported_removals
        self._incarnation = disk.get_version().incarnation
        self._relayed_heads: dict[str, Heads] = {}  # By hub: its first answer to this process's inquiry.
        self._is_complete = False

    @property
    def is_complete(self) -> bool:
        """It stays true when a member is added, which has no record from before this hub's start that others lack."""
        self._is_complete = not self.list_awaited_hubs()
        return self._is_complete

    def list_awaited_hubs(self) -> list[str]:
        return [] if self._is_complete else [link.name for link in self._links if not self._has_caught_up(link)]

    def _has_caught_up(self, link: HubLink) -> bool:
        heads = self._relayed_heads.get(link.name)
        if self._seal.is_sealed:  # It was complete at its seal, and takes no records, not even those of removals.
            return bool(link.last_success_time) or heads is not None or link.name in self._get_reported_removals()
        return link.completed_sync is not None or (heads is not None and covers(self._catalog.vector.heads, heads))

    async def relay_inquiries(self) -> None:
        """Collect the answers for this hub, and rebuild `inquiries` from the latest states of its peers."""
        was_complete, inquiries = self._is_complete, self._merge_peer_inquiries()
        if own_inquiry := inquiries.get((self._name, self._incarnation)):
            self._relayed_heads = own_inquiry.answers | self._relayed_heads
        relayed = [self._answer_inquiry(item) for item in inquiries.values() if item.hub_name != self._name]
        if not self.is_complete and any(link.error and not self._has_caught_up(link) for link in self._links):
            relayed.insert(0, VectorInquiry(self._name, self._incarnation))
        self.inquiries = relayed[:MAX_INQUIRY_COUNT]
        if self._is_complete != was_complete:
            self._links.changed.notify()
        await asyncio.sleep(INQUIRY_INTERVAL_SECONDS)

    def _merge_peer_inquiries(self) -> dict[tuple[str, int], VectorInquiry]:
        """An inquiry that its hub no longer repeats gains a hop in each exchange, and so expires."""
        links = list(self._links)
        received = [item for link in links if link.state and _is_connected(link) for item in link.state.inquiries]
        merged: dict[tuple[str, int], VectorInquiry] = {}
        for item in sorted(received, key=lambda item: item.hop_count):
            if inquiry := merged.get((item.hub_name, item.incarnation)):
                inquiry.answers.update(item.answers)
            elif item.hop_count <= len(links):
                merged[item.hub_name, item.incarnation] = replace(
                    item, hop_count=item.hop_count + 1, answers=dict(item.answers)
                )
        return merged

    def _answer_inquiry(self, inquiry: VectorInquiry) -> VectorInquiry:
        """The inquiry names a process, so this vector follows its start. A hub that dials here needs none."""
        for link in self._links:
            if link.name == inquiry.hub_name and not (
                link.is_up and link.state and self._name not in link.state.unreachable_hubs
            ):
                inquiry.answers[self._name] = self._catalog.vector.heads | self._catalog.pending_heads
        return inquiry


def _is_connected(link: HubLink) -> bool:
    """Return whether `link.state` is recent, whichever hub dials."""
    return link.is_up or get_time() - (link.last_contact_time or 0.0) < STATE_LIFETIME_SECONDS
