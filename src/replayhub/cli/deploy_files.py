"""`replayhub deploy-files`."""

from pathlib import Path

import click

from replayhub.cli import options
from replayhub.cli.output import print_result, require_confirmation
from replayhub.store.atomic_write import write_file_atomically
from replayhub.units import format_count

SOURCE_DIRECTORY = Path(__file__).parents[1] / "deploy"  # In the repository, a symbolic link to its deploy/.


@click.command("deploy-files")
@click.argument("output_directory", metavar="DIRECTORY", type=options.DIRECTORY)
@options.yes_option
@options.json_option
def command(output_directory: Path, is_confirmed: bool, as_json: bool) -> None:
    """Write the systemd, sysctl and monitoring files of this release."""
    contents = {
        output_directory / path.relative_to(SOURCE_DIRECTORY): path.read_bytes()
        for path in sorted(SOURCE_DIRECTORY.glob("*/*"))
    }
    changed_paths = [str(path) for path, content in contents.items() if path.exists() and path.read_bytes() != content]
    if changed_paths and not is_confirmed:
        require_confirmation(f"Replace the different content of {', '.join(changed_paths)}?")
    for path, content in contents.items():
        path.parent.mkdir(parents=True, exist_ok=True)
        write_file_atomically(path, content)
    text = f"Wrote {format_count(len(contents), 'file')} to {output_directory}."
    print_result({"paths": list(map(str, contents))}, text, as_json=as_json)
