"""`replayhub pull`."""

import signal
import sys
from pathlib import Path

import click

from replayhub.cli.options import (
    DIRECTORY,
    DURATION,
    agent_kit_option,
    agent_option,
    create_timeout_option,
    json_option,
    sites_option,
    tasks_option,
)
from replayhub.cli.output import Progress, print_result
from replayhub.errors import WaitTimeoutError
from replayhub.store.atomic_write import delete_abandoned_files, write_file_atomically
from replayhub.store.disk import sync_path
from replayhub.transport.messages.agent import PullOrder
from replayhub.units import format_count, format_size


@click.command("pull")
@agent_option
@agent_kit_option
@click.option("--output", "output_directory", type=DIRECTORY, required=True, help="Where to write the segments.")
@tasks_option
@sites_option
@click.option("--limit", type=click.IntRange(min=0), help="Write at most this many segments.")
@click.option("--max-time", "max_seconds", type=DURATION, help="Begin no segment after this time.")
@click.option(
    "--order",
    type=click.Choice(["oldest", "newest"]),
    default="oldest",
    show_default=True,
    help="Which segments of each task and site come first.",
)
@click.option("--wait", "wait_seconds", type=DURATION, default="0s", help="How long to wait for a first segment.")
@click.option("--include-own", is_flag=True, help="Also write what was published under this agent's name.")
@create_timeout_option("30s", "the next segment")
@json_option
def command(
    agent_name: str,
    kit_path: Path,
    output_directory: Path,
    tasks: tuple[str, ...],
    sites: tuple[str, ...],
    limit: int | None,
    max_seconds: float | None,
    order: PullOrder,
    wait_seconds: float,
    include_own: bool,
    timeout_seconds: float,
    as_json: bool,
) -> None:
    """Write an agent's unlearned segments as ID.safetensors.

    Each segment is committed once its file is durable, so an interrupted pull resumes where it stopped.
    """
    from replayhub.client.agent import Agent

    # The default action would leave a temporary file with segment data.
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:  # nohup ignores SIGHUP.
            signal.signal(signal_number, lambda number, _frame: sys.exit(128 + number))
    segment_count = segment_bytes = 0
    with Agent(agent_name, kit_path, timeout=timeout_seconds) as agent, Progress() as progress:
        agent._session.include_own = include_own
        _create_durable_directory(output_directory.absolute())
        delete_abandoned_files(output_directory)
        segments = agent.pull(
            limit,
            tasks or None,
            timeout_seconds,
            max_seconds=max_seconds,
            order=order,
            sites=sites or None,
            wait_seconds=wait_seconds,
        )
        for segment in segments:
            write_file_atomically(output_directory / f"{segment.id}.safetensors", segment.data, 0o600)
            # R15: a commit covers only yielded segments, and the file and directory entry of each one are synced.
            agent.commit()
            segment_count, segment_bytes = segment_count + 1, segment_bytes + segment.size
            progress.show_message(f"Pulled {format_count(segment_count, 'segment')} ({format_size(segment_bytes)})")
    print_result(
        {
            "segment_count": segment_count,
            "segment_bytes": segment_bytes,
            "pending_count": segments.pending_count,
            "timings": segments.timings,
        },
        f"Wrote {format_count(segment_count, 'segment')} ({format_size(segment_bytes)}) to {output_directory}.",
        as_json=as_json,
    )
    if segments.pending_count:
        raise WaitTimeoutError(
            f"{format_count(segments.pending_count, 'segment')} did not arrive within {timeout_seconds:g} s. "
            "Nothing was skipped: run the command again."
        )


def _create_durable_directory(path: Path) -> None:
    if not path.exists():
        _create_durable_directory(path.parent)
        path.mkdir(exist_ok=True)
        sync_path(path.parent)
