"""Forwards the requests of Q1 and R10 to hubs that the sender cannot dial, so any connected majority can answer."""

from collections.abc import Iterable, Sequence
from typing import Any, TypeVar, cast

import msgspec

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
