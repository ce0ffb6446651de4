"""`replayhub publish`."""

import contextlib
from pathlib import Path
from typing import TYPE_CHECKING

import click

from replayhub.cli.options import agent_kit_option, agent_option, create_name_type, create_timeout_option, json_option
from replayhub.cli.output import Progress, escape_text, print_result
from replayhub.client.connection import NodeConnection
from replayhub.errors import InvalidRequestError, NotFoundError, ReplayHubError, SegmentPrunedError, WaitTimeoutError
from replayhub.units import format_count

if TYPE_CHECKING:
    from replayhub.client.receipts import Receipt

_FAILURE_DESCRIPTIONS = {
    "invalid": "invalid, and not published",
    "queued": "not saved within the timeout; the site keeps retrying",
    "missing": "lost or discarded from the outbox, and not saved",
    "pruned": "pruned, and can never be published again",
}


@click.command("publish")
@click.argument("files", nargs=-1, required=True, type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.option("--task", type=create_name_type("task"), required=True, help="The task of every segment.")
@agent_option
@agent_kit_option
@create_timeout_option("60s", "each segment to be saved")
@json_option
def command(
    files: tuple[Path, ...], task: str, agent_name: str, kit_path: Path, timeout_seconds: float, as_json: bool
) -> None:
    """Publish npz or safetensors files, one segment each.

    Exits with 0 only once every segment is saved on two hubs. Publishing a file again changes nothing.
    """
    connection = NodeConnection.from_agent_kit(kit_path, timeout_seconds)
    with Progress() as progress:
        receipts, handled_count, queue_error = _queue_files(connection, agent_name, files, task, progress)
        wait_error = None
        try:
            for index, receipt in enumerate([] if queue_error else receipts.values()):
                progress.show_message(f"Saved {index:,} of {len(receipts):,} segments")
                with contextlib.suppress(SegmentPrunedError, NotFoundError):
                    receipt.wait(timeout_seconds)
        except ReplayHubError as error:
            wait_error = None if isinstance(error, WaitTimeoutError) else error
    receipt_statuses, has_statuses = dict.fromkeys(receipts, "queued"), False
    with contextlib.suppress(ReplayHubError):  # The site has acknowledged that much, even if requests fail now.
        for path, receipt in receipts.items():
            try:
                receipt_statuses[path] = receipt.status
            except NotFoundError:
                receipt_statuses[path] = "missing"
        has_statuses = True
    timings = {}
    with contextlib.suppress(ReplayHubError):
        # A site that did not answer for the statuses would delay the exit by another timeout.
        for path, receipt in receipts.items() if as_json and has_statuses else ():
            timings[path] = receipt.timings
    statuses = []
    for path in files[:handled_count]:
        segment_id, status = (
            (receipts[path].segment_id, receipt_statuses[path]) if path in receipts else (None, "invalid")
        )
        file_name = click.format_filename(path)
        text = f"{segment_id or '-'}  {status}  {escape_text(file_name)}"
        result = {"id": segment_id, "status": status, "file": file_name, "timings": timings.get(path)}
        print_result(result, text, as_json=as_json)
        statuses.append(status)
    failures = [
        f"{format_count(statuses.count(status), 'file')}: {description}."
        for status, description in _FAILURE_DESCRIPTIONS.items()
        if status in statuses
    ]
    if queue_error:
        failures.append(f"Stopped at {click.format_filename(files[handled_count])}: {queue_error}")
    if wait_error and failures:
        failures.append(f"Stopped waiting: {wait_error}")
    if failures:
        raise ReplayHubError(" ".join(failures))


def _queue_files(
    connection: NodeConnection, agent_name: str, paths: tuple[Path, ...], task: str, progress: Progress
) -> tuple[dict[Path, "Receipt"], int, ReplayHubError | None]:
    """Return the receipts, the number of handled `paths`, and the error at the next path, if any.

    An invalid file is reported, and does not block the others.
    """
    from replayhub.client.receipts import publish_segment
    from replayhub.segment.files import load_arrays

    receipts = {}
    for index, path in enumerate(paths):
        progress.show_message(f"Queued {index:,} of {len(paths):,} files")
        try:
            receipts[path] = publish_segment(connection, agent_name, load_arrays(path), task)
        except InvalidRequestError as error:
            click.echo(escape_text(f"Skipped {path.name}: {error}"), err=True)
        except ReplayHubError as error:
            if not receipts:
                raise
            return receipts, index, error
    return receipts, len(paths), None
