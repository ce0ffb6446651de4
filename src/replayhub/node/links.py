"""A node's links to the member hubs, and what it last heard from each."""

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable, Coroutine, Iterable, Iterator
from typing import Any, NamedTuple, NoReturn

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.settings import HubMember
from replayhub.catalog.vectors import Heads
from replayhub.concurrency import Signal, gather_all, get_time
from replayhub.errors import NotFoundError, ReplayHubError, UnavailableError, UnreachableError
from replayhub.node.environment import Environment
from replayhub.transport.messages.base import R, Request
from replayhub.transport.messages.sync import DiskVersion, HubState
from replayhub.transport.release import MISMATCH_REMEDY
from replayhub.transport.service import DEFAULT_CALL_TIMEOUT_SECONDS

logger = logging.getLogger(__name__)

ROUND_TRIP_SAMPLE_COUNT = 5
UNPACED_HUB_COUNT = 6  # In a larger network, nodes pace the work that would otherwise grow with each further hub.
CONTACT_NOTIFICATION_SECONDS = 0.2


class CompletedSync(NamedTuple):
    """An exchange after which this node held everything that the hub could show it."""

    exchange_number: int
    pending_heads: Heads
    is_hub_ready: bool
    is_hub_unconfirmed: bool
    may_hub_have_lost_records: bool
    is_hub_salvaging: bool


class LinkSignal(Signal):
    """Each notification wakes tasks of every link, and every exchange causes two. So those of exchanges are paced."""

    def __init__(self) -> None:
        super().__init__()
        self.is_paced = False
        self.change_count = 0  # It also counts the changes whose notification is still scheduled.
        self._is_scheduled = False

    def notify(self) -> None:
        self.change_count += 1
        super().notify()

    def notify_contact(self) -> None:
        """Notify of an exchange over a link that was up already, with a hub process that was known already."""
        self.change_count += 1
        if not self.is_paced:
            self.notify()
        elif not self._is_scheduled:
            self._is_scheduled = True
            asyncio.get_running_loop().call_later(CONTACT_NOTIFICATION_SECONDS, self._notify_scheduled)

    def _notify_scheduled(self) -> None:
        self._is_scheduled = False
        self.notify()


class HubLink:
    def __init__(self, environment: Environment, member: HubMember, changed: LinkSignal) -> None:
        self.name = member.name
        self.url = member.url
        self.channel = environment.create_channel(member.url)
        self.is_up = False  # This node's latest exchange with the hub succeeded.
        self.is_refusing_sync = False  # The hub answered that exchange, with `UnavailableError`.
        self.error: str | None = None
        self.state: HubState | None = None
        self.heads: Heads | None = None  # A vector that the hub's present process has reached.
        self.last_contact_time: float | None = None
        self.last_success_time: float | None = None  # Unlike `last_contact_time`, it excludes the hub's own requests.
        self.round_trip_samples: deque[float] = deque(maxlen=ROUND_TRIP_SAMPLE_COUNT)
        self.exchange_count = 0
        self.backlog_count = 0  # The hub's records that this node lacked after their latest exchange.
        self.pause_seconds = 0.0  # The hub's latest `SyncResponse.pause_seconds`.
        self.completed_sync: CompletedSync | None = None
        self.needs_full_vector = False
        self.witnessed_disk = environment.database.get_value(f"witness/{self.name}", DiskVersion)
        # R12: `session` changes whenever another process of the hub appears. Records and vouches count only within the
        # session in which they were requested, so nothing that a wiped hub sent earlier can arrive after its recovery.
        self.session = environment.create_nonce()
        self.remote_session = 0  # The hub's `session` for this node.
        self._create_nonce = environment.create_nonce
        self._changed = changed
        self._expedited_count = 0
        self._expedited = Signal()

    @property
    def is_accepting(self) -> bool:
        return self.is_up and self.state is not None and self.state.is_accepting

    @property
    def round_trip_seconds(self) -> float:
        """The shortest recent round trip, which excludes handshakes and queues."""
        return min(self.round_trip_samples, default=0.0)

    def get_sync_after(self, exchange_count: int) -> CompletedSync | None:
        """Return the latest completed sync, if it started after `exchange_count` was read from this link."""
        completed = self.completed_sync
        return completed if completed and completed.exchange_number > exchange_count else None

    def has_ready_sync_after(self, exchange_count: int) -> bool:
        """Only a sync with a ready hub proves that it has no further records: any other may have lost some (R12)."""
        completed = self.get_sync_after(exchange_count)
        return completed is not None and completed.is_hub_ready

    @contextlib.contextmanager
    def expedite_polls(self) -> Iterator[None]:
        """Suspend `pause_polls` while the caller waits for a record of the hub."""
        self._expedited_count += 1
        self._expedited.notify()
        try:
            yield
        finally:
            self._expedited_count -= 1

    async def pause_polls(self) -> float:
        """Wait as long as the hub has asked for, unless polls are expedited. Return the seconds waited."""
        if not self.pause_seconds:
            return 0.0
        start_time = get_time()
        await self._expedited.wait_until(lambda: self._expedited_count, self.pause_seconds)
        return get_time() - start_time

    def observe_state(self, state: HubState) -> None:
        is_new_process = self.state is None or self.state.disk.incarnation != state.disk.incarnation
        if is_new_process:
            self.session = self._create_nonce()
            self.heads = None
            self.remote_session = 0
        self.state = state
        self.last_contact_time = get_time()
        (self._changed.notify if is_new_process else self._changed.notify_contact)()

    def record_success(self) -> None:
        if self.error:
            logger.info("Hub %s is reachable.", self.name)
        was_up, self.is_up, self.error = self.is_up, True, None
        self.is_refusing_sync = False
        self.last_success_time = get_time()
        (self._changed.notify_contact if was_up else self._changed.notify)()

    def record_error(self, error: ReplayHubError) -> None:
        """Log the first error of an outage, and a release mismatch, which usually follows the outage of an upgrade."""
        if self.error is None or (MISMATCH_REMEDY in str(error) and MISMATCH_REMEDY not in self.error):
            logger.warning("Cannot sync with hub %s: %s", self.name, error)
        self.error = str(error)

    def record_failure(self, error: ReplayHubError) -> None:
        self.record_error(error)
        self.is_up = False
        self.is_refusing_sync = isinstance(error, UnavailableError) and not isinstance(error, UnreachableError)
        self._changed.notify()


class HubLinks:
    """One link for each member other than this node."""

    def __init__(self, environment: Environment, catalog: Catalog, own_name: str) -> None:
        self.changed = LinkSignal()
        self._environment = environment
        self._catalog = catalog
        self._own_name = own_name
        self._links: dict[str, HubLink] = {}
        self._settings_change_count = -1

    def __iter__(self) -> Iterator[HubLink]:
        return iter(self._get_links().values())

    def get_link(self, name: str) -> HubLink:
        if link := self._get_links().get(name):
            return link
        raise NotFoundError(f"{name!r} is not a member hub. Other members: {', '.join(self._get_links())}.")

    def list_reachable(self) -> list[HubLink]:
        return [link for link in self if link.is_up]

    def get_pacing_factor(self) -> float:
        """Return the factor for the interval of a repeated request to each hub, which bounds their total rate."""
        return max(1.0, len(self._get_links()) / UNPACED_HUB_COUNT)

    def get_backlog_count(self) -> int:
        """Return how many records this node has yet to copy from the hub that is furthest ahead."""
        return max((link.backlog_count for link in self.list_reachable()), default=0)

    def list_unreachable_names(self) -> list[str]:
        return sorted(link.name for link in self if not link.is_up)

    def _get_links(self) -> dict[str, HubLink]:
        settings = self._catalog.settings
        if self._settings_change_count != settings.change_count:
            self._settings_change_count = settings.change_count
            existing = {(link.name, link.url): link for link in self._links.values()}
            self._links = {
                member.name: existing.get((member.name, member.url)) or HubLink(self._environment, member, self.changed)
                for member in settings.list_members()
                if member.name != self._own_name
            }
            self.changed.is_paced = len(settings.list_members()) > UNPACED_HUB_COUNT
            self.changed.notify()
        return self._links

    async def run_for_each(self, maintain_link: Callable[[HubLink], Coroutine[Any, Any, None]]) -> NoReturn:
        """Keep one task running `maintain_link` for each link, as members come and go."""
        tasks: dict[HubLink, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                current = {link: tasks.get(link) or group.create_task(maintain_link(link)) for link in self}
                for link, task in tasks.items():
                    if link not in current:
                        task.cancel()
                tasks.clear()
                tasks.update(current)
                await self._catalog.changed.wait_until(lambda: list(self) != list(tasks))


async def call_each(
    links: Iterable[HubLink], request: Request[R], timeout_seconds: float = DEFAULT_CALL_TIMEOUT_SECONDS
) -> dict[str, R]:
    """Send `request` to all `links` concurrently, and return the successful responses by hub name."""
    responses: dict[str, R] = {}

    async def call_hub(link: HubLink) -> None:
        try:
            responses[link.name] = await link.channel.call(request, timeout_seconds)
        except ReplayHubError as error:
            logger.debug("%s failed at hub %s: %s", type(request).__name__, link.name, error)

    await gather_all(*map(call_hub, links))
    return responses
