"""What a hub believes of a peer beyond its token, which may belong to a hub whose removal has not arrived yet."""

import math
from collections import defaultdict

import msgspec

from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.node.environment import HubSigner
from replayhub.node.links import HubLink, HubLinks
from replayhub.transport.messages.sync import HubSignature, Sync

FIRST_RESPONSES_TIMEOUT_SECONDS = 1.0
MAX_PROCESS_COUNT = 16
REMOVAL_REPORT_LIFETIME_SECONDS = 5.0


def _encode_challenge(sender_name: str, receiver_name: str, session: int) -> bytes:
    return msgspec.msgpack.encode(["replayhub sync session", sender_name, receiver_name, session])


def repeats_nonce(link: HubLink, request: Sync) -> bool:
    """`link.remote_session` came from the member's address under its certificate, so only that process knows it."""
    return bool(link.remote_session) and request.sender_session == link.remote_session


class PeerAuthenticator:
    def __init__(self, own_name: str, links: HubLinks, signer: HubSigner) -> None:
        self._own_name = own_name
        self._links = links
        self._signer = signer
        self._reported_removals: dict[HubLink, list[str]] = {}
        self._pushed_removals: dict[HubLink, tuple[float, list[str]]] = {}  # The expiry time, and `Sync.removed_hubs`.
        self._first_responses_deadline: float | None = None
        # For each recent process that polled as a member, the `exchange_count` of the link at its first poll.
        self._first_polls: defaultdict[HubLink, dict[int, int]] = defaultdict(dict)
        self._dialled_processes: dict[HubLink, tuple[int, int]] = {}  # The latest exchange number and its incarnation.

    def record_process(self, link: HubLink, exchange_number: int, incarnation: int) -> None:
        """Store which process answered at `link.url`."""
        self._dialled_processes[link] = max(self._dialled_processes.get(link, (0, 0)), (exchange_number, incarnation))

    def check_process(self, link: HubLink, incarnation: int) -> None:
        """R2: refuse a clone, which is a process since whose first poll another one has answered at `link.url`."""
        first_polls = self._first_polls[link]
        exchange_count = first_polls[incarnation] = first_polls.pop(incarnation, link.exchange_count)
        if len(first_polls) > MAX_PROCESS_COUNT:
            del first_polls[next(iter(first_polls))]
        exchange_number, dialled_incarnation = self._dialled_processes.get(link, (0, 0))
        if exchange_number > exchange_count and dialled_incarnation != incarnation:
            raise UnavailableError(f"Another process answers as hub {link.name} at {link.url}. Stop this copy.")

    def sign_session(self, link: HubLink) -> HubSignature | None:
        return self._signer.sign_message(_encode_challenge(self._own_name, link.name, link.remote_session))

    def verify_sender(self, link: HubLink, request: Sync, *, is_recovering: bool) -> bool:
        """Store the removals that `request` reports, and return whether its sender may supply settings and prunes.

        A removed hub keeps its key, so a signature also needs evidence of membership. Two hubs store a confirmed
        removal. Unless this hub is one, any set of all other members but one includes one of them. If this hub
        `is_recovering`, it may have lost its own copy, and needs them all.
        """
        if not self._holds_key(link, request):
            return False
        self._pushed_removals[link] = get_time() + REMOVAL_REPORT_LIFETIME_SECONDS, request.removed_hubs
        if repeats_nonce(link, request):
            return True
        reports = [self._get_recent_removals(other) for other in self._links if other is not link]
        is_removed = any(link.name in names for names in reports if names)
        return not is_removed and reports.count(None) <= (0 if is_recovering else 1)

    def _get_recent_removals(self, link: HubLink) -> list[str] | None:
        """Return the hubs that a peer has recently reported as removed, whichever side dialled, or None if unknown."""
        if link.state is None or link.state.is_recovering:
            return None
        age_seconds = math.inf if link.last_success_time is None else get_time() - link.last_success_time
        if link.is_up and link.completed_sync and age_seconds < REMOVAL_REPORT_LIFETIME_SECONDS:
            return self._reported_removals.get(link)
        expiry_time, names = self._pushed_removals.get(link, (-math.inf, []))
        return names if get_time() < expiry_time else None

    def _holds_key(self, link: HubLink, request: Sync) -> bool:
        """Return whether the sender of `request` holds a key that the network's CA has certified for `link.url`.

        Each proof contains a nonce that ends with either process, so none can be replayed later.
        """
        if request.session != link.session:
            return False
        if repeats_nonce(link, request):
            return True
        challenge = _encode_challenge(link.name, self._own_name, link.session)
        return request.signature is not None and self._signer.verify_signature(request.signature, challenge, link.url)

    def record_removals(self, link: HubLink, removed_names: list[str]) -> None:
        """Store the outcome of an exchange with `link`. A failed one reports no names, so no report outlives a hub."""
        if self._reported_removals.get(link) != removed_names:
            self._reported_removals[link] = removed_names
            self._links.changed.notify()

    def get_reported_removals(self) -> set[str]:
        """Return the hubs whose removal is in effect at a member that this hub has dialled."""
        return {name for link in self._links for name in self._reported_removals.get(link, ())}

    async def check_membership(self, hub_name: str) -> None:
        """Refuse a hub that a peer has removed. At a start, wait for the others: the removed one may answer first.

        A report only delays the exchange with `hub_name`. The member list still changes by records alone.
        """
        others = [link for link in self._links if link.name != hub_name]
        if self._first_responses_deadline is None:
            self._first_responses_deadline = get_time() + FIRST_RESPONSES_TIMEOUT_SECONDS
        if (timeout_seconds := self._first_responses_deadline - get_time()) > 0:
            await self._links.changed.wait_until(lambda: self._reported_removals.keys() >= set(others), timeout_seconds)
        for link in self._links:
            if hub_name in self._reported_removals.get(link, ()):
                raise UnavailableError(f"Hub {link.name} reports that hub {hub_name} was removed from the network.")
