"""A queue that gives every task an equal turn, and within a task every site."""

from collections import deque
from collections.abc import Iterator
from typing import Generic, TypeVar

T = TypeVar("T")


class BalancedQueue(Generic[T]):
    def __init__(self, max_group_length: int | None = None) -> None:
        """With `max_group_length`, each (task, site) keeps only that many of its newest items."""
        self._groups: dict[str, dict[str, deque[T]]] = {}  # Both levels are ordered by whose turn is next.
        self._max_group_length = max_group_length

    def __bool__(self) -> bool:
        return bool(self._groups)

    def __len__(self) -> int:
        return sum(len(items) for sites in self._groups.values() for items in sites.values())

    def push(self, task: str, site: str, item: T) -> None:
        self._groups.setdefault(task, {}).setdefault(site, deque(maxlen=self._max_group_length)).append(item)

    def peek(self) -> T:
        return next(iter(next(iter(self._groups.values())).values()))[0]

    def pop(self) -> T:
        sites = self._groups.pop(task := next(iter(self._groups)))
        items = sites.pop(site := next(iter(sites)))
        item = items.popleft()
        if items:
            sites[site] = items
        if sites:
            self._groups[task] = sites
        return item

    def drain(self) -> Iterator[T]:
        while self:
            yield self.pop()
