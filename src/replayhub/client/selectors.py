"""Refuses a misspelled task or agent name, with which a recall or its confirmation would select nothing and succeed."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

from replayhub.catalog.vectors import Heads
from replayhub.client.connection import NodeConnection
from replayhub.client.listing import FetchPage, iterate_pages
from replayhub.client.network import HubConnection
from replayhub.errors import NotFoundError
from replayhub.transport.messages.access import AuditEvent, ListAuditEvents
from replayhub.transport.messages.agent import ListPruned
from replayhub.transport.messages.safety import ListOutbox
from replayhub.transport.messages.status import ListSegments, SegmentPage


class UsedNames(NamedTuple):
    tasks: Iterable[str | None]
    agents: Iterable[str]


def check_names(tasks: Iterable[str], agents: Iterable[str], used_names: Iterator[UsedNames]) -> None:
    """Raise NotFoundError unless `used_names`, which is read only as far as needed, has all `tasks` and `agents`."""
    unknown_tasks, unknown_agents = set(tasks), set(agents)
    while unknown_tasks or unknown_agents:
        if (names := next(used_names, None)) is None:
            selector = f"--task {min(unknown_tasks)}" if unknown_tasks else f"--agent {min(unknown_agents)}"
            raise NotFoundError(f"No segment, live or pruned, is known to match {selector}. Check its spelling.")
        unknown_tasks.difference_update(names.tasks)
        unknown_agents.difference_update(names.agents)


def iterate_hub_names(hub: HubConnection) -> Iterator[UsedNames]:
    """Prunes are read last, so that a concurrent prune cannot hide a name."""
    yield from _iterate_listed_names(hub.call)
    if hub.connection.channel.kit.role == "agent":  # It may not read the audit log.
        yield from _iterate_pruned_names(hub.connection)
    else:
        yield from (UsedNames(event.tasks, event.agents) for event in iterate_audit_events(hub))


def iterate_site_names(site: NodeConnection) -> Iterator[UsedNames]:
    for page in iterate_pages(site.call, ListOutbox()):
        yield from (UsedNames([entry.task], entry.agents) for entry in page.segments)
    yield from _iterate_listed_names(site.call)
    yield from _iterate_pruned_names(site)


def iterate_audit_events(hub: HubConnection) -> Iterator[AuditEvent]:
    heads: Heads | None = {}
    while heads is not None:
        page = hub.call(ListAuditEvents(heads))
        yield from page.events
        heads = page.next_heads


def _iterate_listed_names(call: FetchPage[SegmentPage]) -> Iterator[UsedNames]:
    for page in iterate_pages(call, ListSegments()):
        yield UsedNames([entry.task for entry in page.segments], [entry.agent for entry in page.segments])


def _iterate_pruned_names(site: NodeConnection) -> Iterator[UsedNames]:
    position, is_complete = None, False
    while not is_complete:
        page = site.call(ListPruned(position))
        yield from (UsedNames(prune.tasks, prune.agents) for prune in page.prunes)
        position, is_complete = page.position, page.is_complete
