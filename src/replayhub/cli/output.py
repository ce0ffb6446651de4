"""Writes results to standard output, and progress and questions to standard error."""

import json
import re
import sys
import threading
import time
from collections.abc import Iterable, Sequence
from typing import Self

import click
import msgspec

TERMINAL_PROGRESS_INTERVAL_SECONDS = 0.1
LOG_PROGRESS_INTERVAL_SECONDS = 2.0

_ERASE_LINE = "\r\x1b[K"


def escape_text(text: str) -> str:
    """Replace control characters by escape sequences, so that text from a user or a node cannot drive the terminal."""
    return "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)


def format_problems(problems: Iterable[str]) -> str:
    return "\n".join(f"Problem: {escape_text(problem)}" for problem in problems) or "No problems."


def format_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> str:
    """Align cells in columns. Nothing is truncated, so that IDs and names can be copied and searched for."""
    lines = [[f"{cell:,}" if type(cell) is int else escape_text(str(cell)) for cell in row] for row in (headers, *rows)]
    widths = [max(len(line[index]) for line in lines if index < len(line)) for index in range(len(headers))]
    return "\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines)


def format_timestamp(unix_seconds: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(unix_seconds))


def format_json(value: object) -> str:
    text = msgspec.json.encode(value, enc_hook=click.format_filename).decode()  # The hook encodes paths.
    return re.sub("[^ -~]", lambda match: match[0] if match[0].isprintable() else json.dumps(match[0])[1:-1], text)


def print_result(value: object, text: str, *, as_json: bool) -> None:
    click.echo(format_json(value) if as_json else click.format_filename(text))  # A path need not be UTF-8.


def require_confirmation(question: str, script_options: str = "--yes") -> None:
    """Return only if the user answers yes. The end of standard input counts as no."""
    try:
        click.confirm(question, abort=True, err=True)
    except click.Abort:
        raise click.ClickException(f"Not confirmed; nothing was changed. In a script, pass {script_options}.") from None


class Progress:
    """A rate-limited, thread-safe progress line: rewritten on a terminal, appended to a log. Short work prints none."""

    def __init__(self) -> None:
        self._is_terminal = sys.stderr.isatty()
        self._interval_seconds = (
            TERMINAL_PROGRESS_INTERVAL_SECONDS if self._is_terminal else LOG_PROGRESS_INTERVAL_SECONDS
        )
        self._last_time = time.monotonic()
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_details: object) -> None:
        if self._is_terminal:
            click.echo(_ERASE_LINE, err=True, nl=False)

    def show_message(self, message: str) -> None:
        with self._lock:
            if time.monotonic() - self._last_time >= self._interval_seconds:
                self._last_time = time.monotonic()
                line = escape_text(message)
                click.echo(_ERASE_LINE + line if self._is_terminal else f"{line}\n", err=True, nl=False)
