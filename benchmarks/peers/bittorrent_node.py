"""One node of a libtorrent swarm, with one torrent for each segment, and no TLS, authorization or fsync.

The conditions favor libtorrent. Every site accepts connections. Every node knows the schedule and the outages, so it
has each torrent and its connections before the round. An HTTP server takes the place of a tracker.
"""

import http.client
import http.server
import os
import socket
import sys
import threading
import time
from pathlib import Path

import libtorrent
import msgspec

from benchmarks.rounds.plan import Node, Plan
from benchmarks.rounds.probe import ProbeServer, get_listen_address
from benchmarks.rounds.records import RunClock

DOWNLOADS, TORRENTS, COMPLETE = DIRECTORY_NAMES = "downloads", "torrents", "complete"
ALERT_POLL_SECONDS = 0.01
JOIN_LEAD_SECONDS = 7.0
CONNECT_LEAD_SECONDS = 6.0
SECOND_HUB_DELAY_SECONDS = 2.0
DISABLED_FEATURES = ("dht", "lsd", "upnp", "natpmp", "outgoing_utp", "incoming_utp")
SETTINGS = {
    **{f"enable_{feature}": False for feature in DISABLED_FEATURES},
    "dht_bootstrap_nodes": "",
    "smooth_connects": False,
    "allow_multiple_connections_per_ip": True,
    "unchoke_slots_limit": -1,
    "min_reconnect_time": 1,  # A peer refuses a connection until it has the torrent.
    "max_failcount": 10,
    "out_enc_policy": int(libtorrent.enc_policy.disabled),
    "tick_interval": 50,
    "request_queue_time": 1,
    "send_buffer_watermark": 8 << 20,
    "max_queued_disk_bytes": 64 << 20,
    "alert_mask": libtorrent.alert.category_t.status_notification,
}


def get_control_port(plan: Plan, node: Node) -> int:
    return node.port + len(plan.nodes)


def call_node(plan: Plan, node: Node, path: str) -> bytes:
    connection = http.client.HTTPConnection(node.host, get_control_port(plan, node), plan.workload.timeout_seconds)
    try:
        connection.request("GET", path)
        return connection.getresponse().read()
    finally:
        connection.close()


class SwarmNode:
    def __init__(self, plan: Plan, node: Node, directory: Path) -> None:
        self._plan = plan
        self._node = node
        self._directory = directory
        self._complete_events = [threading.Event() for _ in plan.segments]
        self._publish_events = [threading.Event() for _ in plan.segments]
        listen_settings = {"listen_interfaces": "{}:{}".format(*get_listen_address(node.host, node.port))}
        self._session = libtorrent.session(libtorrent.high_performance_seed() | SETTINGS | listen_settings)

    def handle_request(self, path: str) -> bytes:
        match path.split("/")[1:]:
            case ["torrents"]:
                files = (self._directory / TORRENTS).iterdir()
                return msgspec.msgpack.encode({int(file.name): file.read_bytes() for file in files})
            case ["publish", index]:
                self._publish_events[int(index)].set()
            case ["wait", index]:
                self._complete_events[int(index)].wait()
        return b""

    def record_completions(self) -> None:
        while True:
            time.sleep(ALERT_POLL_SECONDS)
            for alert in self._session.pop_alerts():
                if isinstance(alert, libtorrent.torrent_finished_alert):
                    alert.handle.flush_cache()  # The last pieces may not be in the file yet.
                elif isinstance(alert, libtorrent.cache_flushed_alert):
                    index = int(alert.torrent_name)
                    is_own = self._plan.get_round(index).site == self._node.name
                    if not is_own and not self._complete_events[index].is_set():
                        self._record_completion(index)

    def join_torrents(self, site: Node, clock: RunClock) -> None:
        """Join each torrent of `site` in a thread of its own."""
        torrents = msgspec.msgpack.decode(call_node(self._plan, site, "/torrents"))
        function = self._prepare_seed if site == self._node else self._join_torrent
        for index, torrent in torrents.items():
            threading.Thread(target=function, args=(index, torrent, clock), daemon=True).start()

    def _join_torrent(self, index: int, torrent: bytes, clock: RunClock) -> None:
        entry, nodes = self._plan.get_round(index), self._plan.nodes
        clock.sleep_until(entry.end_time - JOIN_LEAD_SECONDS)
        handle = self._add_torrent(torrent, 0)
        clock.sleep_until(entry.end_time - CONNECT_LEAD_SECONDS)
        peers = nodes[: nodes.index(self._node)]  # Each pair needs one connection.
        if self._node.home_hub:
            neighbors = [peer for peer in peers if peer.home_hub == self._node.home_hub and peer.name != entry.site]
            peers = self._choose_hubs(entry.end_time) + neighbors
        for peer in peers:
            self._connect_peer(handle, peer)

    def _prepare_seed(self, index: int, torrent: bytes, clock: RunClock) -> None:
        """Connect before the round, because libtorrent takes seconds to connect. Send nothing until the round."""
        end_time = self._plan.get_round(index).end_time
        clock.sleep_until(end_time - CONNECT_LEAD_SECONDS)
        handle = self._add_torrent(torrent, libtorrent.torrent_flags.seed_mode)
        handle.set_upload_limit(1)
        first_hub, second_hub = self._choose_hubs(end_time)
        self._connect_peer(handle, first_hub)
        self._publish_events[index].wait()
        handle.set_upload_limit(-1)
        self._record_completion(index)
        clock.sleep_until(end_time + SECOND_HUB_DELAY_SECONDS)
        self._connect_peer(handle, second_hub)

    def _record_completion(self, index: int) -> None:
        (self._directory / COMPLETE / str(index)).hardlink_to(self._directory / DOWNLOADS / str(index))
        self._complete_events[index].set()

    def _choose_hubs(self, run_time: float) -> list[Node]:
        """Return two running hubs: the site's own if that is one, and others that differ between sites."""
        hubs = [hub for hub in self._plan.hubs if not self._plan.is_down(hub.name, run_time)]
        home, others = ([hub for hub in hubs if (hub.name == self._node.home_hub) == flag] for flag in (True, False))
        offset = self._plan.sites.index(self._node) % len(others)
        return (home + others[offset:] + others[:offset])[:2]

    def _add_torrent(self, torrent: bytes, flags: int) -> libtorrent.torrent_handle:
        parameters = libtorrent.load_torrent_buffer(torrent)
        parameters.save_path, parameters.flags = str(self._directory / DOWNLOADS), flags
        return self._session.add_torrent(parameters)

    def _connect_peer(self, handle: libtorrent.torrent_handle, peer: Node) -> None:
        handle.connect_peer((socket.gethostbyname(peer.host), peer.port))


def run_node(plan: Plan, node: Node, directory: Path) -> None:
    """Print a line once ready, read the start time from standard input, and run until that is closed."""
    swarm_node = SwarmNode(plan, node, directory)

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            body = swarm_node.handle_request(self.path)
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(body)

    server = ProbeServer(get_listen_address(node.host, get_control_port(plan, node)), Handler)
    for function in (server.serve_forever, swarm_node.record_completions):
        threading.Thread(target=function, daemon=True).start()
    print(flush=True)
    clock = RunClock(float(sys.stdin.readline()))
    for site in plan.sites:
        threading.Thread(target=swarm_node.join_torrents, args=(site, clock), daemon=True).start()
    sys.stdin.read()
    os._exit(0)  # A session waits for its peers when it is destroyed.


if __name__ == "__main__":
    shared_plan, node_directory = msgspec.json.decode(Path(sys.argv[1]).read_bytes(), type=Plan), Path(sys.argv[2])
    run_node(shared_plan, shared_plan.get_node(node_directory.name), node_directory)
