"""Sizes, durations and rates. A unit is required, because a guessed one could prune a thousand times too much."""

import re
from collections.abc import Mapping
from fractions import Fraction

from replayhub.errors import InvalidRequestError

_DECIMAL_PREFIXES = {prefix: 1000**power for power, prefix in enumerate(["", "k", "M", "G", "T", "P"])}
_DECIMAL_SIZES = {f"{prefix}B": factor for prefix, factor in _DECIMAL_PREFIXES.items()}
_SIZES = _DECIMAL_SIZES | {"KB": 1000} | {f"{prefix}iB": 1024 ** (power + 1) for power, prefix in enumerate("KMGTP")}
_RATES = {f"{unit}/s": Fraction(factor) for unit, factor in _SIZES.items()} | {
    prefix + suffix: Fraction(factor, 8) for prefix, factor in _DECIMAL_PREFIXES.items() for suffix in ("bit/s", "bps")
}
_SHORT_DURATIONS = {"s": 1, "min": 60, "h": 3600, "d": 86_400}
_LONG_DURATIONS = {"sec": 1, "second": 1, "min": 60, "minute": 60, "hour": 3600, "day": 86_400, "week": 604_800}
_DURATIONS: dict[str, int | Fraction] = {"ms": Fraction(1, 1000), "w": 604_800, **_SHORT_DURATIONS, **_LONG_DURATIONS}
_DURATIONS |= {f"{unit}s": factor for unit, factor in _LONG_DURATIONS.items()}


def _parse_quantity(text: str, factors: Mapping[str, int | Fraction], kind: str, examples: str) -> Fraction:
    match = re.fullmatch(r"\s*([0-9]{1,15}(?:\.[0-9]{1,15})?)\s*([A-Za-z/]+)\s*", text)
    if not match or match[2] not in factors or (quantity := Fraction(match[1]) * factors[match[2]]) >= 2**63:
        raise InvalidRequestError(f"Invalid {kind} {text!r:.100}: write a number and a unit, as in {examples}.")
    return quantity


def parse_size(text: str) -> int:
    """Return bytes. "gb" is accepted; "Gb", which may mean bits, is not."""
    factors = _SIZES | {unit.lower(): factor for unit, factor in _SIZES.items()}
    return int(_parse_quantity(text, factors, "size", '"27 TB" or "512 MiB"'))


def parse_duration(text: str) -> float:
    """Return seconds. "m", which may mean minutes or months, is not accepted."""
    return float(_parse_quantity(text.lower(), _DURATIONS, "duration", '"45s", "10min", "2h" or "30d"'))


def parse_rate(text: str) -> float:
    """Return bytes per second."""
    return float(_parse_quantity(text, _RATES, "rate", '"100 Mbit/s" or "50 MB/s"'))


def _format_quantity(quantity: float, factors: Mapping[str, int]) -> str:
    unit, *larger_units = factors
    for larger_unit in larger_units:
        if round(abs(quantity) / factors[unit], 1) * factors[unit] >= factors[larger_unit]:
            unit = larger_unit
    return f"{round(quantity / factors[unit], 1):g} {unit}"


def format_size(byte_count: float) -> str:
    return _format_quantity(byte_count, _DECIMAL_SIZES)


def format_duration(seconds: float) -> str:
    return _format_quantity(seconds, _SHORT_DURATIONS)


def format_age(timestamp: float | None, now: float) -> str:
    return "never" if timestamp is None else f"{format_duration(max(0, round(now - timestamp)))} ago"


def format_rate(bytes_per_second: float) -> str:
    return _format_quantity(8 * bytes_per_second, {f"{key}bit/s": factor for key, factor in _DECIMAL_PREFIXES.items()})


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
