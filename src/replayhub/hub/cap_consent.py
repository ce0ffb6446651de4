"""Publishes this hub's storage cap, and decides when a lower cap or a removal may lower the prune limit (R10)."""

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import CapConsent, Setting, StorageCap
from replayhub.catalog.view import Totals
from replayhub.hub import capacity
from replayhub.hub.author import RecordAuthor
from replayhub.hub.usage_index import UsageIndex
from replayhub.node.links import HubLinks, call_each
from replayhub.node.placement import get_cap_bytes
from replayhub.transport.messages.retention import ConfirmCaps

CONFIRMATION_TIMEOUT_SECONDS = 3.0


class CapPublisher:
    def __init__(
        self,
        catalog: Catalog,
        links: HubLinks,
        author: RecordAuthor,
        index: UsageIndex,
        cap: StorageCap,
        *,
        allow_shrink: bool,
    ) -> None:
        self._catalog = catalog
        self._settings = catalog.settings
        self._links = links
        self._author = author
        self._index = index
        self._cap = cap
        self._allow_shrink = allow_shrink

    def is_published(self) -> bool:
        return get_cap_bytes(self._settings, self._cap.name) == self._cap.cap_bytes

    def check_configured_cap(self) -> None:
        """Raise ConflictError if the configured cap would prune at once, and the operator has not allowed that."""
        if not self._allow_shrink:
            capacity.check_no_shrink(self._catalog, self._cap.name, self._cap.cap_bytes)

    async def publish_own_cap(self) -> None:
        name = self._cap.name
        cap_bytes = capacity.get_current_caps(self._settings)[name] if self.is_published() else self._cap.cap_bytes
        consented_bytes = previous_bytes = capacity.get_consented_caps(self._settings)[name]
        # R10: --allow-shrink covers this hub's cap alone. A raise prunes nothing, and a first cap that precedes
        # all segments is the one under which the network started. A later one may just be partitioned from them.
        is_initial = not self._catalog.add_positions and self._settings.get(StorageCap, name) is None
        is_raised = capacity.get_bound(cap_bytes) > capacity.get_bound(previous_bytes)
        if is_raised or (cap_bytes and (self._allow_shrink or is_initial)):
            consented_bytes = cap_bytes
        # The consent comes first, because a cap without any counts as consented.
        changes: list[Setting] = [CapConsent(name=name, cap_bytes=consented_bytes)]
        if not self.is_published():
            changes.append(self._cap)
        elif consented_bytes == previous_bytes:
            return
        await self._author.publish_settings(changes, name, "storage_cap in hub.toml")

    def list_unconsented_hubs(self) -> list[str]:
        """Return the hubs whose lower cap or removal has no consent."""
        consented = capacity.get_consented_caps(self._settings)
        caps = capacity.get_current_caps(self._settings).items()
        return sorted(name for name, cap in caps if capacity.get_bound(cap) < capacity.get_bound(consented[name]))

    def needs_operator_consent(self, totals: Totals) -> bool:
        old_caps, new_caps = capacity.get_consented_caps(self._settings), capacity.get_current_caps(self._settings)
        return capacity.compute_shrinkage(totals, old_caps, new_caps) > 0

    async def adopt_harmless_changes(self) -> None:
        """Give consent to the current caps and members, if every active hub finds that they prune nothing now."""
        names, request = self.list_unconsented_hubs(), ConfirmCaps(capacity.get_current_caps(self._settings))
        peers = [link for link in self._links if request.caps[link.name] != 0]
        is_proposer = all(link.is_up and link.name > self._cap.name for link in peers)
        if names and is_proposer and await self.are_harmless(request.caps):
            # R10: each segment and each concurrent change is known to the hub that recorded it, and none objects.
            answers = await call_each(peers, request, CONFIRMATION_TIMEOUT_SECONDS)
            if sum(answers.values()) == len(peers) and await self.are_harmless(request.caps):
                consents = [CapConsent(name=name, cap_bytes=request.caps[name]) for name in names]
                await self._author.publish_settings(consents, self._cap.name, "the change prunes nothing")

    async def are_harmless(self, caps: capacity.Caps) -> bool:
        async with self._index.hold_current() as totals:
            is_current = self.is_published() and caps == capacity.get_current_caps(self._settings)
            return is_current and not self.needs_operator_consent(totals)
