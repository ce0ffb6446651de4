"""A queue that serves tasks in round-robin order, and within a task its sites."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import Generic, TypeVar

from replayhub.catalog.records import Add

T = TypeVar("T")


class FairQueue(Generic[T]):
    def __init__(self, max_group_length: int | None = None) -> None:
        """With `max_group_length`, each (task, site) keeps only that many of its newest items."""
        self._groups: dict[str, dict[str, deque[T]]] = {}  # Both levels start with the key that is served next.
        self._max_group_length = max_group_length

    def __bool__(self) -> bool:
        return bool(self._groups)

    def __len__(self) -> int:
        return sum(len(items) for sites in self._groups.values() for items in sites.values())

    def push(self, task: str, site: str, item: T) -> None:
        self._groups.setdefault(task, {}).setdefault(site, deque(maxlen=self._max_group_length)).append(item)

    def pop(self, *, newest: bool = False) -> T:
        task = next(iter(self._groups))
        return self.pop_group(task, next(iter(self._groups[task])), newest=newest)

    def list_groups(self) -> list[deque[T]]:
        return [items for sites in self._groups.values() for items in sites.values()]

    def list_first_items(self) -> list[T]:
        return [items[0] for items in self.list_groups()]

    def pop_group(self, task: str, site: str, *, newest: bool = False) -> T:
        sites = self._groups.pop(task)
        items = sites.pop(site)
        item = items.pop() if newest else items.popleft()
        if items:
            sites[site] = items
        if sites:
            self._groups[task] = sites
        return item

    def drain(self) -> Iterator[T]:
        while self:
            yield self.pop()


class RoundRobin:
    """Continues that order from one pull to the next, so that short pulls do not all start with the same group."""

    def __init__(self) -> None:
        self._counter = itertools.count(1)
        self._task_numbers: dict[str, int] = {}  # The number of the latest delivery.
        self._group_numbers: dict[tuple[str, str], int] = {}

    def record_delivery(self, add: Add) -> None:
        self._task_numbers[add.task] = self._group_numbers[add.task, add.site] = next(self._counter)

    def interleave_groups(self, items: Iterable[T], get_add: Callable[[T], Add]) -> Iterator[T]:
        """The items of one task and site keep their order."""

        def get_rank(item: T) -> tuple[int, int]:
            add = get_add(item)
            return self._task_numbers.get(add.task, 0), self._group_numbers.get((add.task, add.site), 0)

        queue: FairQueue[T] = FairQueue()
        for item in sorted(items, key=get_rank):
            queue.push(get_add(item).task, get_add(item).site, item)
        return queue.drain()
