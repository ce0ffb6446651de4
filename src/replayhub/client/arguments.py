"""Validates the arguments that `Agent`, `Reader` and `ReplayBuffer` have in common."""

import contextlib
import os
from collections.abc import Iterable
from operator import index
from pathlib import Path
from typing import SupportsIndex, cast

from replayhub.errors import InvalidRequestError
from replayhub.names import validate_name
from replayhub.transport.messages.agent import MAX_START_COUNT, Sample, Start
from replayhub.transport.messages.reader import BalanceField

DEFAULT_BALANCE = ("task", "site")


def normalize_tasks(tasks: str | Iterable[str] | None) -> list[str] | None:
    return _normalize_names(tasks, "task")


def normalize_sites(sites: str | Iterable[str] | None) -> list[str] | None:
    return _normalize_names(sites, "site")


def _normalize_names(names: str | Iterable[str] | None, kind: str) -> list[str] | None:
    if names is None:
        return None
    if not isinstance(names, Iterable):
        raise InvalidRequestError(f"{kind}s must be a {kind} name or an iterable of them, not {names!r}.")
    return sorted({validate_name(name, kind) for name in ([names] if isinstance(names, str) else names)})


def validate_kit_path(kit: str | os.PathLike[str]) -> Path:
    if not isinstance(kit, str | os.PathLike):
        raise InvalidRequestError(f"kit must be the path of an agent.toml, not {kit!r}.")
    return Path(kit).expanduser().absolute()


def normalize_start(start: Start | None) -> Start:
    if isinstance(start, Sample):
        seed = None if start.seed is None else validate_count(start.seed, "seed", maximum=2**63 - 1)
        return Sample(validate_count(start.max_bytes, "max_bytes", maximum=2**63 - 1), seed)
    if start is None or (isinstance(start, str) and start in ("all", "now")):
        return start or "all"
    return validate_count(start, 'start, unless it is a Sample, "all" or "now",', maximum=MAX_START_COUNT)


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
