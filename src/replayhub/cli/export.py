"""`replayhub export`."""

import contextlib
import itertools
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Protocol

import click

from replayhub.cli.listing import iterate_selected_pages, selector_options
from replayhub.cli.options import DIRECTORY, agent_kit_option, create_timeout_option, hub_option, json_option
from replayhub.cli.output import Progress, print_result
from replayhub.client.connection import NodeConnection
from replayhub.errors import SegmentPrunedError, UnavailableError, UnreachableError
from replayhub.transport.messages.status import SegmentEntry
from replayhub.units import format_count, format_size

if TYPE_CHECKING:
    from replayhub.client.segments import Segment

READ_AHEAD_COUNT = 2
TIMEOUT_AFTER_FAILURE_SECONDS = 5.0


class SegmentWriter(Protocol):
    def needs_segment(self, entry: SegmentEntry) -> bool: ...

    def write_segment(self, entry: SegmentEntry, segment: "Segment") -> None: ...

    def finish_export(self) -> None: ...

    def close(self) -> None: ...


@click.command("export")
@agent_kit_option
@click.option("--format", "format_name", type=click.Choice(["parquet", "minari"]), required=True, help="What to write.")
@click.option("--output", "output_directory", type=DIRECTORY, required=True, help="Where to write the datasets.")
@hub_option
@selector_options
@create_timeout_option("60s", "each page and segment")
@json_option
def command(
    *,
    kit_path: Path,
    format_name: str,
    output_directory: Path,
    hub_name: str | None,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    agents: tuple[str, ...],
    since: float | None,
    until: float | None,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Write segments as Parquet files or Minari datasets.

    Selects as 'replayhub list' does, moves no cursor, and records each segment's ID, task, site, agent and time.
    Names each segment that is unreadable, writes the others, and then exits with status 1.
    """
    writer, reader = _create_writer(format_name, output_directory), _SegmentReader(kit_path, timeout_seconds)
    pages = iterate_selected_pages(kit_path, hub_name, tasks, sites, agents, since, until, timeout_seconds)
    # Listing first reports a bad selector before any download, and excludes what is saved during the export.
    selected = {entry.id: entry for entry in itertools.chain.from_iterable(pages)}
    entries = list(filter(writer.needs_segment, selected.values()))
    output_directory.mkdir(parents=True, exist_ok=True)
    result = {"segment_count": 0, "segment_bytes": 0, "existing_count": len(selected) - len(entries), "pruned_count": 0}
    errors: dict[str, UnavailableError] = {}  # By segment ID.
    with contextlib.closing(writer), Progress() as progress:
        for entry, future in reader.read_segments(entries):
            try:
                writer.write_segment(entry, future.result())
            except SegmentPrunedError:
                result["pruned_count"] += 1
                continue
            except UnreachableError:
                raise  # The site is down, so no other segment is readable either.
            except UnavailableError as error:
                errors[entry.id] = error
                continue
            result["segment_count"] += 1
            result["segment_bytes"] += entry.size
            progress.show_message(f"Exported {result['segment_count']:,} of {format_count(len(entries), 'segment')}")
        writer.finish_export()
    summary = f"{format_count(result['segment_count'], 'segment')} ({format_size(result['segment_bytes'])})"
    skipped = f"Skipped {result['existing_count']:,} already exported and {result['pruned_count']:,} pruned meanwhile."
    suffix = f" {skipped}" if result["existing_count"] or result["pruned_count"] else ""
    suffix += f" Could not read {format_count(len(errors), 'segment')}." if errors else ""
    for segment_id, reason in errors.items():
        click.echo(f"Cannot read segment {segment_id}: {reason}", err=True)
    message = f"Exported {summary} to {output_directory}.{suffix}"
    print_result(result | {"unreadable_ids": list(errors)}, message, as_json=as_json)
    sys.exit(1 if errors else 0)


def _create_writer(format_name: str, output_directory: Path) -> SegmentWriter:
    try:
        if format_name == "parquet":
            from replayhub.adapters.parquet import ParquetWriter

            return ParquetWriter(output_directory)
        from replayhub.adapters.minari import MinariWriter

        return MinariWriter(output_directory)
    except ImportError as error:
        raise click.ClickException(f"{error}. Install replayhub with its extra [{format_name}].") from error


class _SegmentReader:
    """Once a segment has been unreadable for the whole timeout, a later read fails sooner if it makes no progress."""

    def __init__(self, kit_path: Path, timeout_seconds: float) -> None:
        from replayhub.client.reader import Reader  # Deferred, because NumPy would slow down every command.

        self._reader, self._reader_after_failure = (
            Reader(kit_path, seconds, connection=NodeConnection.from_agent_kit(kit_path, seconds))
            for seconds in (timeout_seconds, min(timeout_seconds, TIMEOUT_AFTER_FAILURE_SECONDS))
        )

    def read_segments(self, entries: Iterable[SegmentEntry]) -> Iterator[tuple[SegmentEntry, Future["Segment"]]]:
        """Read the next segments while the caller writes one."""
        with ThreadPoolExecutor(READ_AHEAD_COUNT) as executor:
            reads: deque[tuple[SegmentEntry, Future[Segment]]] = deque()
            for entry in entries:
                reads.append((entry, executor.submit(self._read_segment, entry.id)))
                if len(reads) > READ_AHEAD_COUNT:
                    yield reads.popleft()
            yield from reads

    def _read_segment(self, segment_id: str) -> "Segment":
        try:
            return self._reader.get_listed_segment(segment_id)
        except UnavailableError:
            self._reader = self._reader_after_failure
            raise
