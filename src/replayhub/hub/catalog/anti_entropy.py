"""A hub's side of anti-entropy: it answers sites and peers, and keeps one exchange open to each peer."""

import asyncio
import math
from collections.abc import Callable

from replayhub.catalog.delta import read_delta
from replayhub.catalog.records import Kind, Run, get_kind
from replayhub.catalog.validation import validate_run
from replayhub.catalog.vectors import Heads, count_missing, covers
from replayhub.concurrency import Signal, gather_all, get_time, repeat_forever
from replayhub.errors import InvalidRequestError, PermissionDeniedError, UnavailableError
from replayhub.hub.catalog.peer_authentication import PeerAuthenticator, repeats_nonce
from replayhub.hub.catalog.relay_schedule import RelaySchedule
from replayhub.hub.catalog.witnesses import PeerWitnesses
from replayhub.node.base import Node
from replayhub.node.follower import POLL_SECONDS, SYNC_ID_LIMIT
from replayhub.node.links import HubLink
from replayhub.transport.messages.sync import HubState, Sync, SyncResponse
from replayhub.transport.service import Principal

STARTUP_POLL_SECONDS = 0.1
PEER_SILENCE_SECONDS = 2 * POLL_SECONDS
POLL_ID_LIMIT = 128
BACKLOG_TAKEOVER_SECONDS = 2.0


def _select_adds(request: Sync) -> list[Run]:
    """A token alone supplies no setting or prune: it may belong to a hub whose removal has not arrived yet."""
    if any(get_kind(run.stream) == Kind.PRUNE for run in request.runs):
        return []  # R9: the adds may have gaps that only these prunes explain.
    return [run for run in request.runs if get_kind(run.stream) == Kind.ADD]


class AntiEntropy:
    def __init__(
        self,
        node: Node,
        get_state: Callable[[], HubState],
        check_serving: Callable[[], None],
        needs_confirmations: Callable[[], bool],
    ) -> None:
        self.site_heads: dict[str, Heads] = {}
        self._node = node
        self._catalog = node.catalog
        self._get_state = get_state
        self._check_serving = check_serving
        self._trust = node.follower.peer_checks = PeerAuthenticator(node.name, node.links, node.environment.signer)
        self._relays = RelaySchedule(node.catalog, node.links, node.environment.random, needs_confirmations)
        node.follower.report_missed_records = self._relays.broadcast_records
        self._witnesses = PeerWitnesses(node.database, node.links, node.disk)
        node.follower.check_witness = self._witnesses.check_version
        self._last_poll_times: dict[str, float] = {}
        self._backlog_link: HubLink | None = None
        self._backlog_request_time = 0.0
        self._has_synced = False
        self._backlog_ended = Signal()

    def get_stored_heads(self) -> Heads:
        """Return the vector that is offered to peers, which includes pending records."""
        return self._catalog.vector.heads | self._catalog.pending_heads

    def get_reported_removals(self) -> set[str]:
        return self._trust.get_reported_removals()

    def has_peer(self) -> bool:
        """Return whether records can reach a second hub, whichever of the two dials."""
        return any(link.is_up or self._is_polling(link) for link in self._node.links)

    def has_synced(self) -> bool:
        """Until this process has caught up with a peer, it accepts tokens that were withdrawn while it was down."""
        self._has_synced = self._has_synced or any(link.completed_sync for link in self._node.links)
        return self._has_synced

    def check_synced(self) -> None:
        if not self.has_synced():
            raise UnavailableError(
                f"Hub {self._node.name} is starting, and has not yet synced with another hub. Nothing was changed."
            )

    async def check_peer_access(self, principal: Principal) -> None:
        """A hub's token reads and stores segments only once this hub could have learned of its removal."""
        if principal.role == "hub":
            self.check_synced()
            await self._trust.check_membership(principal.name)

    def _is_polling(self, link: HubLink) -> bool:
        return get_time() - self._last_poll_times.get(link.name, -math.inf) < PEER_SILENCE_SECONDS

    async def handle_sync(self, principal: Principal, request: Sync) -> SyncResponse:
        if principal.role == "hub":
            return await self._answer_peer(self._node.links.get_link(principal.name), request)
        await self._node.disk.check_witness(request.witnessed_disk, principal.name)
        if request.sender or request.runs:
            raise PermissionDeniedError("Only a hub may supply catalog records.")
        self._node.clock.record_site_time(principal.name, request.time)
        return await self._answer_site(principal.name, request)

    async def _answer_site(self, site_name: str, request: Sync) -> SyncResponse:
        self._check_serving()
        effective_heads = self._catalog.vector.heads  # R2: a site is never shown a pending record.
        heads = self._catalog.vector.expand(request.summary)
        if heads is not None:
            self.site_heads[site_name] = heads
            await self._catalog.changed.wait_until(lambda: not covers(heads, effective_heads), request.wait_seconds)
            self._check_serving()
        return self._create_response(effective_heads, heads, request.received_heads, request.id_limit)

    async def _answer_peer(self, link: HubLink, request: Sync) -> SyncResponse:
        if request.sender is None or request.sender.name != link.name:
            raise InvalidRequestError(f"A sync request with the token of {link.name} must name it as its sender.")
        if request.session:  # A first request must not wait: its sender's own check waits for the response.
            await self._trust.check_membership(link.name)
        await self._witnesses.check_version(link, request.witnessed_disk)
        self._trust.check_process(link, request.sender.disk.incarnation)
        link.observe_state(request.sender)
        self._last_poll_times[link.name] = get_time()
        session, witnessed_disk = link.session, link.witnessed_disk
        if request.session == session and not link.is_up:  # It has had the earlier version in a response.
            link.witnessed_disk = request.sender.disk
        heads = self._catalog.vector.expand(request.summary)
        link.heads = link.heads if heads is None else heads
        is_verified = self._trust.verify_sender(link, request, is_recovering=self._node.disk.is_recovering)
        if request.session != session:
            # R12: whatever an earlier process of this peer sent is either committed now or will be ignored.
            await self._node.database.wait_for_writes()
        elif is_verified or self.has_synced():
            await self._merge_pushed_runs(request, heads, is_verified=is_verified)
        elif request.id_limit:
            self.check_synced()  # The sender is not verified. It would repeat an incomplete exchange at once.
        overdue_heads: Heads = {}
        id_limit = 0  # Until this hub has synced, a token alone gets the vector and the nonce to sign, but no record.
        if is_verified or self.has_synced():
            id_limit = request.id_limit
            await self._catalog.confirm_pending(request.summary.heads)
            if heads is not None:
                overdue_heads = await self._relays.hold_poll(request.sender, heads, request.wait_seconds)
        response = self._create_response(self.get_stored_heads(), heads, request.received_heads, id_limit)
        response.summary = self._catalog.vector.summarize(in_full=request.summary.remainder_hash is None)
        response.session, response.overdue_heads = session, overdue_heads
        response.witnessed_disk = None if request.session == session else witnessed_disk
        response.pause_seconds = self._relays.schedule_next_poll(link, response.runs)
        response.needs_signature = not repeats_nonce(link, request)
        response.removed_hubs = self._catalog.settings.list_removed_hub_names()
        return response

    async def _merge_pushed_runs(self, request: Sync, peer_heads: Heads | None, *, is_verified: bool) -> None:
        if self._node.follower.is_sealed:
            return
        for run in request.runs:
            validate_run(run)
        await self._catalog.merge_runs(request.runs if is_verified else _select_adds(request))
        if is_verified and peer_heads is not None and covers(self._catalog.vector.heads, peer_heads):
            self._has_synced = True  # It has every withdrawal in effect at that peer, as if it had dialled it.

    def _create_response(
        self, offered_heads: Heads, stored_heads: Heads | None, received_heads: Heads, id_limit: int
    ) -> SyncResponse:
        """`stored_heads` and `received_heads` are the requester's."""
        if stored_heads is None:
            return SyncResponse(self._get_state(), needs_full_vector=True)
        heads = stored_heads | {key: head for key, head in received_heads.items() if head > stored_heads.get(key, 0)}
        runs, is_complete = read_delta(self._catalog, offered_heads, heads, id_limit)
        backlog_count = 0 if is_complete else count_missing(heads, offered_heads) - sum(len(run.bodies) for run in runs)
        pending_heads = dict(self._catalog.pending_heads)
        return SyncResponse(self._get_state(), runs, is_complete, backlog_count, pending_heads=pending_heads)

    async def maintain_link(self, link: HubLink) -> None:
        await gather_all(
            self._node.follower.follow_hub(link, self._poll_peer),
            repeat_forever(lambda: self._push_to_silent_peer(link)),
            self._witnesses.track_peer(link),
        )

    async def _poll_peer(self, link: HubLink) -> None:
        follower = self._node.follower
        if follower.is_sealed:
            await follower.exchange_records(link, id_limit=0)
            await asyncio.sleep(POLL_SECONDS)
        else:
            wait_seconds = POLL_SECONDS if self._node.is_ready else STARTUP_POLL_SECONDS
            pause_seconds = await link.pause_polls()
            if not await follower.exchange_records(link, max(0.0, wait_seconds - pause_seconds), POLL_ID_LIMIT):
                await self._fetch_backlog(link)

    async def _fetch_backlog(self, link: HubLink) -> None:
        """Fetch large batches from one peer at a time, since all would send the same records. Replace a slow peer."""
        if self._backlog_link and get_time() - self._backlog_request_time < BACKLOG_TAKEOVER_SECONDS:
            await self._backlog_ended.wait(POLL_SECONDS / 2)
            return
        self._backlog_link, follower = link, self._node.follower

        def renew_claim() -> bool:
            if self._backlog_link is not link or follower.is_sealed:
                return False
            self._backlog_request_time = get_time()
            return True

        try:
            while renew_claim():
                if self._node.is_ready:  # Large batches would delay uploads.
                    is_complete = await follower.exchange_records(link, id_limit=SYNC_ID_LIMIT)
                else:
                    is_complete = await follower.copy_backlog(link, lambda: not self._node.is_ready and renew_claim())
                if is_complete:
                    return
        finally:
            if self._backlog_link is link:
                self._backlog_link = None
                self._backlog_ended.notify()

    async def _push_to_silent_peer(self, link: HubLink) -> None:
        """Send records to a peer that cannot dial this hub, so that one connection syncs both ways."""
        if self._is_polling(link) or not link.is_up:
            await self._node.links.changed.wait_until(lambda: link.is_up)
            await asyncio.sleep(POLL_SECONDS)  # After an outage, the peer needs this long to dial again.
            return
        if await self._push_records(link, self.get_stored_heads()):
            return
        # A peer that cannot verify this hub takes no prune, and no add behind one. R9 allows omitting a pending prune:
        # it has not taken effect at this hub, so it explains no gap.
        add_heads = {key: head for key, head in self._catalog.pending_heads.items() if get_kind(key) == Kind.ADD}
        has_other_records = len(add_heads) < len(self._catalog.pending_heads)
        if not (has_other_records and await self._push_records(link, self._catalog.vector.heads | add_heads)):
            await self._catalog.changed.wait(POLL_SECONDS)

    async def _push_records(self, link: HubLink, offered_heads: Heads) -> bool:
        """Offer the records up to `offered_heads` that the peer lacks, and return whether its vector has changed."""
        peer_heads = link.heads
        if peer_heads is None or covers(peer_heads, offered_heads):
            return False
        runs, _ = read_delta(self._catalog, offered_heads, peer_heads, SYNC_ID_LIMIT)
        await self._node.follower.exchange_records(link, id_limit=0, runs=runs)
        return link.heads != peer_heads
