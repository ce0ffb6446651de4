"""A network of real processes that starts with a long history, and measurements of those processes."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
import tomllib
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import apsw
import msgspec
import tomli_w
import urllib3

from benchmarks.scale.history import build_catalog
from replayhub.catalog.page_checksums import open_connection
from replayhub.client.network import NetworkClient
from replayhub.client.verification import run_check
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.inventory import Inventory, create_local_inventory
from replayhub.deployment.local_network import LocalNetwork, LocalNode, reserve_ports
from replayhub.deployment.provision import ADMIN_KIT_NAME, provision_network
from replayhub.errors import UnavailableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.admin import AuditCatalog, LookUpSegments, ScrubReplicas
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from replayhub.transport.messages.status import GetStatus, HubStatus, SiteStatus

WAIT_TIMEOUT_SECONDS = 900.0


class VerificationError(Exception):
    """The network gave a wrong answer, which voids the run."""


def require(condition: object, expectation: str) -> None:
    if not condition:
        raise VerificationError(f"The run is void. Expected: {expectation}.")


def report_figure(name: str, value: float, unit: str = "") -> None:
    print(f"{name}: {value:,.{0 if value >= 100 else 2}f} {unit}".rstrip(), flush=True)


@contextlib.contextmanager
def report_duration(name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    report_figure(name, time.monotonic() - start_time, "s")


def wait_until(condition: Callable[[], object], expectation: str, interval_seconds: float = 0.05) -> None:
    end_time = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while True:
        with contextlib.suppress(UnavailableError):
            if condition():
                return
        require(time.monotonic() < end_time, f"{expectation} within {WAIT_TIMEOUT_SECONDS:g} s")
        time.sleep(interval_seconds)


@dataclass(frozen=True)
class Scale:
    hub_count: int
    segment_count: int
    stream_count: int
    cache_directory: Path


class ScaleNetwork(LocalNetwork):
    def list_nodes(self, role: str) -> list[LocalNode]:
        nodes = (node for node in self.nodes.values() if node.role == role)
        return sorted(nodes, key=lambda node: (len(node.name), node.name))

    def run_command(self, *arguments: str, should_succeed: bool = True) -> str:
        """Run an operator's command, and return its output."""
        command = [sys.executable, "-m", "replayhub", *arguments, "--kit", str(self.directory / ADMIN_KIT_NAME)]
        result = subprocess.run(command, capture_output=True, text=True)
        output = f"{result.stdout[-500:]}{result.stderr[-500:]}"
        require((result.returncode == 0) == should_succeed, f"another exit status of {arguments}, which said {output}")
        return result.stdout


@contextlib.contextmanager
def create_network(scale: Scale, site_count: int = 1, inventory: Inventory | None = None) -> Iterator[ScaleNetwork]:
    """Provision a network whose hubs list the history, without its payloads. No node is started."""
    catalog_path = build_catalog(scale.cache_directory, scale.segment_count, scale.stream_count)
    base_port, reservation = reserve_ports()
    with reservation, tempfile.TemporaryDirectory(prefix="replayhub-scale-") as directory:
        provision_network(Path(directory), inventory or create_local_inventory(scale.hub_count, site_count, base_port))
        with ScaleNetwork(Path(directory)) as network:
            for hub in network.list_nodes("hub"):  # Only the database is copied, so no disk counts as restored.
                shutil.copyfile(catalog_path, get_database_path(hub))
            os.sync()
            yield network
            for log_path in Path(directory).glob("*/node.log"):
                _, separator, traceback = log_path.read_text().partition("Traceback")
                require(not separator, f"no traceback in {log_path}, but found {traceback[:3000]}")


def configure_nodes(nodes: Iterable[LocalNode], **options: object) -> None:
    for node in nodes:
        node.config_path.write_text(tomli_w.dumps(tomllib.loads(node.config_path.read_text()) | options))


def start_nodes(nodes: Sequence[LocalNode]) -> None:
    for node in nodes:
        node.start()
    for node in nodes:
        node.wait_until_ready()


def get_database_path(node: LocalNode) -> Path:
    return NodeDirectory(node.directory).data_path / "catalog.db"


def execute_sql(hub: LocalNode, sql: str, *parameters: object) -> list[tuple]:
    """`hub` must be stopped: the page checksums of an open catalog are in its process's memory."""
    with contextlib.closing(open_connection(get_database_path(hub))) as database:
        return database.execute(sql, parameters).fetchall()


def query_running_hub(hub: LocalNode, sql: str, *parameters: object) -> list[tuple]:
    """Read without page checksums. A read-only connection writes no page."""
    with contextlib.closing(apsw.Connection(str(get_database_path(hub)), apsw.SQLITE_OPEN_READONLY)) as database:
        return database.execute(sql, parameters).fetchall()


def get_status(node: LocalNode) -> HubStatus | SiteStatus:
    return node.create_channel().call(GetStatus())


def has_repair_backlog(hub: LocalNode) -> bool:
    """Lost segments do not count: the history has no payloads, and a hub that finds so keeps them in its backlog."""
    status = get_status(hub)
    return status.repair_backlog_count > status.lost_count


def create_site_channel(site: LocalNode, hub: LocalNode) -> BlockingChannel:
    """Return a channel to `hub` with the token of `site`, which need not be running."""
    channel, token = hub.create_channel(), NodeDirectory(site.directory).load_token()
    return BlockingChannel(msgspec.structs.replace(channel.kit, token=token), channel.url)


def check_lookups(hub: LocalNode, live_ids: Iterable[str], pruned_ids: Iterable[str]) -> None:
    expected = dict.fromkeys(live_ids, "live") | dict.fromkeys(pruned_ids, "pruned")
    segment_ids, actual = list(expected), {}
    for start in range(0, len(segment_ids), MAX_BATCH_ID_COUNT):
        lookup = hub.create_channel().call(LookUpSegments(segment_ids[start : start + MAX_BATCH_ID_COUNT]))
        actual |= {entry.id: "live" for entry in lookup.live} | dict.fromkeys(lookup.pruned_ids, "pruned")
    require(actual == expected, f"{hub.name} lists every live segment, and refuses every pruned one")


def read_peak_megabytes(node: LocalNode) -> float:
    return int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]) * 1024 / 1e6


def read_cpu_seconds(node: LocalNode) -> float:
    fields = Path(f"/proc/{node.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_requests(hub: LocalNode) -> Counter[str]:
    """Return the number of requests that `hub` has answered, by route."""
    channel, counts = hub.create_channel(), Counter()
    with urllib3.PoolManager(ca_cert_data=channel.kit.ca_certificate) as pool:
        response = pool.request(
            "GET", f"{channel.url}/metrics", headers={"authorization": f"Bearer {channel.kit.token}"}
        )
    for route, count in re.findall(r'_requests_total\{.*route="([^"]+)".*\} (.+)', response.data.decode()):
        counts[route] += int(float(count))
    return counts


def count_faults(hub: LocalNode, request_type: type[AuditCatalog | ScrubReplicas]) -> int:
    """Run one complete audit or scrub at full speed, as `replayhub verify` does."""
    connection = NetworkClient(hub.create_channel().kit, WAIT_TIMEOUT_SECONDS).connect_to_hub(hub.name)
    return run_check(connection, request_type(), "item", lambda _progress: None).fault_count
