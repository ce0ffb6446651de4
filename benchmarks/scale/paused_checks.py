"""Pauses the hubs' replica checks, which would otherwise search for the absent payloads of a catalog-only history."""

import contextlib
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

HOOKS_DIRECTORY = Path(__file__).parents[2] / "tests" / "harness" / "process_hooks"


@contextlib.contextmanager
def pause_replica_checks() -> Iterator[None]:
    """It applies to the hubs that start within the context."""
    import_path = os.pathsep.join(filter(None, [str(HOOKS_DIRECTORY), os.environ.get("PYTHONPATH")]))
    with (
        tempfile.TemporaryDirectory() as directory,
        patch.dict(os.environ, PYTHONPATH=import_path, CHECK_CONTROL_DIRECTORY=directory),
    ):
        Path(directory, "paused").touch()
        yield
