"""Validates the arguments that `Agent`, `Reader` and `ReplayBuffer` have in common."""

import contextlib
from collections.abc import Iterable
from operator import index
from typing import SupportsIndex, cast

from replayhub.errors import InvalidRequestError
from replayhub.names import validate_name
from replayhub.transport.messages.reader import BalanceField

DEFAULT_BALANCE = ("task", "site")


def normalize_tasks(tasks: str | Iterable[str] | None) -> list[str] | None:
    if tasks is None:
        return None
    if not isinstance(tasks, Iterable):
        raise InvalidRequestError(f"tasks must be a task name or an iterable of them, not {tasks!r}.")
    return sorted({validate_name(task, "task") for task in ([tasks] if isinstance(tasks, str) else tasks)})


def normalize_segment_ids(segment_ids: str | Iterable[str]) -> set[str]:
    is_collection = isinstance(segment_ids, Iterable) and not isinstance(segment_ids, str)
    values = list(segment_ids) if is_collection else [segment_ids]
    if not all(isinstance(value, str) for value in values):  # They would silently match nothing.
        raise InvalidRequestError("segment_ids must hold strings. Pass each segment's id.")
    return set(cast("list[str]", values))


def normalize_balance(balance: str | Iterable[str]) -> tuple[BalanceField, ...]:
    fields = tuple(balance) if isinstance(balance, Iterable) and not isinstance(balance, str) else (balance,)
    if any(name not in DEFAULT_BALANCE or fields.count(name) > 1 for name in fields):
        raise InvalidRequestError(f'balance must hold "task", "site", both or neither, not {balance!r}.')
    return cast("tuple[BalanceField, ...]", fields)


def validate_count(value: object, name: str, minimum: int = 0, maximum: int = 2**64 - 1) -> int:
    with contextlib.suppress(TypeError):  # An array supports `index` only if it is an integer scalar.
        if isinstance(value, SupportsIndex) and not isinstance(value, bool) and minimum <= index(value) <= maximum:
            return index(value)
    raise InvalidRequestError(f"{name} must be an integer from {minimum} to {maximum}, not {value!r}.")
