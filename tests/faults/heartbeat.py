"""Runs beside a node on another machine, and reports its replica files and reachable peers to `tests.faults.remote`.

Start it whenever the node starts, and pause or kill it with the node. Datagrams have no authentication.
"""

import argparse
import contextlib
import itertools
import json
import os
import socket
import time
from pathlib import Path

HEARTBEAT_INTERVAL_SECONDS = 0.1
MAX_DATAGRAM_BYTES = 65_507


def parse_address(text):
    host, port = text.rsplit(":", 1)
    return socket.gethostbyname(host), int(port)


def receive_peer_names(endpoint):
    names = set()
    with contextlib.suppress(BlockingIOError):
        while True:
            names.add(endpoint.recv(MAX_DATAGRAM_BYTES, socket.MSG_DONTWAIT).decode())
    return sorted(names)


def list_replica_ids(volume_path):
    """Avoids `Path.glob`, which takes three times as long, and under emulation most of the interval."""
    with contextlib.suppress(FileNotFoundError):
        shards = [name for name in os.listdir(volume_path) if len(name) == 2]  # noqa: PTH208
        return [name for shard in shards for name in os.listdir(f"{volume_path}/{shard}")]  # noqa: PTH208
    return []


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="The node's directory, which has the node's name.")
    parser.add_argument("--listen", type=parse_address, required=True)
    parser.add_argument("--collector", type=parse_address, required=True)
    parser.add_argument("--peers", type=parse_address, nargs="+", required=True, help="Each node's --listen address.")
    options = parser.parse_args()
    endpoint = socket.socket(type=socket.SOCK_DGRAM)
    endpoint.bind(options.listen)
    name, install_time = options.directory.name, (options.directory / "ca.pem").stat().st_ctime
    for sequence in itertools.count():
        heartbeat = {
            "node": name,
            "time": time.time(),
            "sequence": sequence,
            "install_time": install_time,
            "peers": receive_peer_names(endpoint),
            "ids": list_replica_ids(f"{options.directory}/data/segments"),
        }
        datagrams = {options.collector: json.dumps(heartbeat)} | dict.fromkeys(options.peers, name)
        for address, text in datagrams.items():
            with contextlib.suppress(OSError):  # A partition may refuse the datagram.
                endpoint.sendto(text.encode(), address)
        time.sleep(HEARTBEAT_INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
