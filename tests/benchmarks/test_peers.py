import json
import subprocess
import sys
from pathlib import Path

import pytest


def test_libtorrent_delivers_every_segment():
    pytest.importorskip("libtorrent")
    options = "--hubs 2 --sites 2 --agents 3 --segment-size 100kB --segments-per-hour 9000 --warmup 0s --duration 3s"
    command = [sys.executable, "-m", "benchmarks.rounds", "local", "--loopback", "--json", *options.split()]
    command += ["--system", "benchmarks.peers.bittorrent:BitTorrentSystem"]
    (run,) = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))["runs"]
    assert (run["verified deliveries"], run["unfinished"]) == (2 * run["rounds"], 0)
