"""Reads and writes the TOML files that people edit."""

import difflib
import tomllib
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from replayhub.errors import ConfigurationError
from replayhub.names import NAME_PATTERN, NAME_RULE
from replayhub.store.atomic_write import delete_abandoned_files, write_file_atomically
from replayhub.units import parse_duration, parse_rate, parse_size

S = TypeVar("S", bound=msgspec.Struct)


class Size(int):
    """Bytes, written as in "27 TB"."""


class Duration(float):
    """Seconds, written as in "10min"."""


class Rate(float):
    """Bytes per second, written as in "100 Mbit/s"."""


_PARSERS: dict[type, Callable[[str], float]] = {Size: parse_size, Duration: parse_duration, Rate: parse_rate}


def _decode_quantity(quantity_type: type, value: object) -> object:
    quantity = _PARSERS[quantity_type](str(value))
    if quantity <= 0:
        raise ValueError(f"Expected more than zero, got {value!r}")
    return quantity_type(quantity)


def read_text(path: Path) -> str:
    try:
        return path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise ConfigurationError(f"Cannot read {path}: {error.strerror}.") from error
    except UnicodeDecodeError as error:
        raise ConfigurationError(f"{path} is not UTF-8 text. Save it with the encoding UTF-8.") from error
    except ValueError as error:
        raise ConfigurationError(f"Cannot read {str(path)!r}: a path cannot contain a NUL character.") from error


def load_toml(path: Path, config_type: type[S]) -> S:
    text = read_text(path)
    try:
        table: dict[str, Any] = tomllib.loads(text)
    except tomllib.TOMLDecodeError as error:
        remedy = 'Quote text, as in key = "27 TB".'
        if text.lstrip().startswith("```"):
            remedy = "Delete the lines with ```, which were pasted with the content."
        if not text.isascii():
            remedy += " Retype any pasted no-break spaces or curly quotes."
        raise ConfigurationError(f"{path} is not valid TOML: {error}. {remedy}") from error
    known_keys = config_type.__struct_fields__
    for key in table:
        if key not in known_keys:
            similar = difflib.get_close_matches(key, known_keys, n=1)
            remedy = f"Did you mean {similar[0]!r}?" if similar else f"Valid keys: {', '.join(known_keys)}."
            raise ConfigurationError(f"{path} has the unknown key {key!r}. {remedy}")
    for field in msgspec.structs.fields(config_type):
        if field.required and field.name not in table:
            raise ConfigurationError(f"{path} lacks the required key {field.name!r}.")
    try:
        return msgspec.convert(table, config_type, dec_hook=_decode_quantity)
    except msgspec.ValidationError as error:
        message = str(error).replace(f"`str` matching regex {NAME_PATTERN.pattern!r}", NAME_RULE)
        raise ConfigurationError(f"{path}: {message.replace('`$.', 'the key `')}") from error


def write_private_file(path: Path, text: str) -> None:
    """Replace `path` atomically with a file that only its owner can read."""
    delete_abandoned_files(path.parent)
    write_file_atomically(path, text.encode(), 0o600)
