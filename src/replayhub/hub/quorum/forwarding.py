"""Forwards the requests of Q1 and R10 to hubs that the sender cannot dial, so any connected majority can answer."""

from collections.abc import Callable, Coroutine, Iterable, Sequence, Set
from typing import Any, TypeVar, cast

import msgspec

from replayhub.concurrency import Signal
from replayhub.node.links import HubLink, HubLinks, call_each
from replayhub.transport.messages.base import Request
from replayhub.transport.messages.quorum import JoinQuorum, QuorumAnswer, SiteState, SyncSiteState
from replayhub.transport.messages.replication import ForwardSiteReport, ReportReceipt
from replayhub.transport.messages.retention import (
    AcceptCapPrune,
    CapPruneConfirmation,
    CapPruneVote,
    CapsConfirmation,
    ConfirmCurrentCaps,
    PrepareCapPrune,
)

CONFIRMATION_TIMEOUT_SECONDS = 3.0
RELAY_PROBE_INTERVAL_SECONDS = 5.0
HEDGE_SECONDS = 0.25

Answer = TypeVar("Answer", CapsConfirmation, CapPruneVote, CapPruneConfirmation, QuorumAnswer, SiteState, ReportReceipt)
ForwardedRequest = (
    ConfirmCurrentCaps | PrepareCapPrune | AcceptCapPrune | JoinQuorum | SyncSiteState | ForwardSiteReport
)


async def collect_answers(
    links: Sequence[HubLink], request: Request[Answer], relay_names: Iterable[str]
) -> dict[str, Answer]:
    """Return the answers of `links`, and of those of `relay_names` that they reach. Each hub counts once."""
    # Every hop removes the names that it dials, so no request circulates.
    remaining_names = sorted(set(relay_names) - {link.name for link in links})
    request = msgspec.structs.replace(request, relay_names=remaining_names)
    answers = await call_each(links, request, CONFIRMATION_TIMEOUT_SECONDS)
    relayed = {name: item for answer in answers.values() for name, item in answer.relayed_answers.items()}
    return {name: item for name, item in relayed.items() if name in remaining_names} | answers


async def relay_request(all_links: HubLinks, request: ForwardedRequest, own_answer: Answer) -> Answer:
    """Return `own_answer` with the answers of the hubs in `request.relay_names`."""
    links = [link for link in all_links.list_reachable() if link.name in request.relay_names]
    answers = await collect_answers(links, cast("Request[Any]", request), request.relay_names) if links else {}
    return msgspec.structs.replace(own_answer, relayed_answers=answers)


class QuorumCaller:
    """Asks the nearest majority and one spare hub, and the others only if those are slow or do not suffice."""

    def __init__(self, links: HubLinks, start_task: Callable[[Coroutine[Any, Any, None]], object]) -> None:
        self._links = links
        self._start_task = start_task  # A call outlives its quorum, because its cancellation would close a connection.

    async def collect_quorum(
        self,
        links: Sequence[HubLink],
        request: Request[Answer],
        names: Set[str],
        is_sufficient: Callable[[dict[str, Answer]], bool],
    ) -> dict[str, Answer]:
        """Return answers of `names` once they suffice, or no more can come. `links` forward to those not among them."""
        answers: dict[str, Answer] = {}
        pending_links: list[HubLink] = []
        answered = Signal()

        async def call_hub(link: HubLink, relay_names: Set[str]) -> None:
            received = await collect_answers([link], request, relay_names)
            answers.update({name: item for name, item in received.items() if name in names and name not in answers})
            pending_links.remove(link)
            answered.notify()

        async def call_hubs(targets: Sequence[HubLink], relay_names: Set[str], timeout_seconds: float | None) -> None:
            for link in targets:
                pending_links.append(link)
                self._start_task(call_hub(link, relay_names))
            await answered.wait_until(lambda: not pending_links or is_sufficient(answers), timeout_seconds)

        direct = sorted((link for link in links if link.name in names), key=lambda link: link.round_trip_seconds)
        nearest = direct[: (len(list(self._links)) + 1) // 2 + 1]
        round_trip_seconds = max((link.round_trip_seconds for link in nearest), default=0.0)
        await call_hubs(nearest, set(), HEDGE_SECONDS + round_trip_seconds)
        if not is_sufficient(answers):
            relay_names = names - {link.name for link in links}
            await call_hubs(links if relay_names else direct[len(nearest) :], relay_names, None)
        return dict(answers)
