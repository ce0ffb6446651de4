"""A disk failure that ends a node gives one message, and no traceback."""

import subprocess
import sys

import pytest

PROGRAM = """
import errno, os, sys
from replayhub.cli import main

function_name, file_name, error_name = sys.argv[1:4]
function = getattr(os, function_name)

def fail_for_file(descriptor, *arguments):
    if os.readlink(f"/proc/self/fd/{descriptor}").endswith(file_name):
        raise OSError(getattr(errno, error_name), os.strerror(getattr(errno, error_name)))
    return function(descriptor, *arguments)

setattr(os, function_name, fail_for_file)
main(sys.argv[4:])
"""


@pytest.mark.parametrize(
    ("fault", "is_damaged"),
    [
        (("pwrite", "catalog.db-wal", "EIO"), False),
        (("fsync", "marker.next", "EIO"), False),
        (("pwrite", "catalog.db-wal", "ENOSPC"), True),
    ],
)
def test_disk_failure_ends_a_hub_with_one_message(start_network, fault, is_damaged):
    hub = start_network(2, 0).hubs[0]
    if is_damaged:
        hub.damage_database()
    hub.stop()

    command = [sys.executable, "-c", PROGRAM, *fault, "hub", "serve", str(hub.config_path)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)

    assert result.returncode == 1
    assert "Traceback" not in result.stderr
    assert f"The disk of {hub.data_path} is full or failing" in result.stderr
    hub.restart()
