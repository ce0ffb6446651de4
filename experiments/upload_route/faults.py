"""Times saves while one of six hubs fails, and counts their hedges. See journal/upload-hedging.md."""

import contextlib
import itertools
import json
import random
import signal
import statistics
import tempfile
import threading
import time
from pathlib import Path

import click
import msgspec
import numpy as np

from experiments.upload_route.namespaces import Topology
from replayhub import Agent
from replayhub.deployment.inventory import DEFAULT_BASE_PORT, HubEntry, Inventory, SiteEntry
from replayhub.deployment.local_network import LocalNetwork
from replayhub.deployment.provision import provision_network
from replayhub.node.placement import Placement
from replayhub.segment.encoding import encode_segment
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.base import Upload

INSTRUMENTATION = "experiments.upload_route.trace experiments.upload_route.slow_disk"
HUB_NAMES = [f"hub-{number}" for number in range(1, 7)]
PLACEMENT = Placement(dict.fromkeys(HUB_NAMES, 1))
ROLES = {"first": (0, 0), "second": (1, 0), "peer": (1, -1)}  # The failing hub's index, and its rank for each segment.
LATER_SAVE_COUNT = 2
WARM_UP_ROW_COUNT = 1_000_000
SMALL_ROW_COUNT = 130_000
CONNECTION_SECONDS = 1.5  # A ready node may not have reached all hubs yet.
REPAIR_SECONDS = 3.0  # The previous segment moves to its home, and would halve the rate of one link.
SAVE_TIMEOUT_SECONDS = 500.0


class Testbed:
    def __init__(self, network, topology, role, variant):
        self._network, self._topology, self._variant = network, topology, f"{INSTRUMENTATION} {variant}"
        self._namespaces = dict(zip(network.nodes.values(), [*topology.hubs, topology.site], strict=True))
        hub_index, self._rank = ROLES[role]
        self._hub = network.nodes[HUB_NAMES[hub_index]]
        self._trace_path = network.directory / "trace"
        self._payload = np.random.default_rng(1).integers(0, 2**64, 5_000_000, np.uint64)
        self._nonces = filter(self._has_expected_rank, itertools.count())
        self._saved_ids = []
        self._start_nodes()
        self._warm_up_hubs()
        self._agent = Agent("agent", network.directory / "site/agent.toml")

    def _start_nodes(self):
        for node, namespace in self._namespaces.items():
            paths = {"REPLAYHUB_TRACE": self._trace_path, "REPLAYHUB_SLOW_DISK": node.directory / "slow"}
            namespace.call_function(node.start, environment={"REPLAYHUB_VARIANT": self._variant, **paths})
        for node in self._namespaces:
            node.wait_until_ready()
        time.sleep(CONNECTION_SECONDS)

    def _warm_up_hubs(self):
        """Upload through each standby, so that it has a throughput sample, as in a running network."""
        token = (self._network.directory / "site/token").read_text()
        for name in HUB_NAMES[1:]:
            channel = self._network.nodes[name].create_channel()
            channel = BlockingChannel(msgspec.structs.replace(channel.kit, token=token), channel.url)
            segment = encode_segment({"payload": self._payload[:WARM_UP_ROW_COUNT]}, name)
            namespace = self._namespaces[self._network.nodes[name]]  # The site's link may be too slow for this.
            namespace.call_function(channel.put_segment, Upload(segment.id, segment.size), segment.buffers)

    def _has_expected_rank(self, nonce):
        self._payload[0] = nonce
        return PLACEMENT.rank_hubs(encode_segment({"payload": self._payload}, "task").id)[self._rank] == self._hub.name

    def save_segment(self, timer=None):
        """Return the seconds until a new segment is saved, and the transfers beyond its two copies."""
        next(self._nonces)
        if timer:
            timer.start()
        start_time = time.monotonic()
        receipt = self._agent.publish({"payload": self._payload}, "task")
        receipt.wait(SAVE_TIMEOUT_SECONDS)
        seconds = time.monotonic() - start_time
        self._saved_ids.append(receipt.segment_id)
        spans = map(json.loads, self._trace_path.read_text().splitlines())
        transfer_count = sum((span["name"], span["id"]) == ("put_segment", receipt.segment_id) for span in spans)
        return seconds, transfer_count - 2

    def save_small_segments(self, segment_count):
        """Return the seconds until `segment_count` new segments of 1 MB are saved."""
        start_time, receipts = time.monotonic(), []
        for _ in range(segment_count):
            self._payload[1] += 1
            receipts.append(self._agent.publish({"payload": self._payload[:SMALL_ROW_COUNT]}, "task"))
        for receipt in receipts:
            receipt.wait(SAVE_TIMEOUT_SECONDS)
        return time.monotonic() - start_time

    def prune_segments(self):
        self._network.nodes[HUB_NAMES[-1]].create_channel().call(PruneSegments(self._saved_ids, "Free the disk"))
        self._saved_ids = []

    def start_fault(self, fault):
        {
            "killed": self._hub.kill,
            "frozen": lambda: self._hub.process.send_signal(signal.SIGSTOP),
            "cut": lambda: self._topology.cut_hub(self._namespaces[self._hub]),
            "slow-disk": (self._hub.directory / "slow").touch,
        }[fault]()


@contextlib.contextmanager
def start_testbed(topology, role, variant):
    addresses = [f"{hub.address}:{DEFAULT_BASE_PORT}" for hub in topology.hubs]
    hubs = [HubEntry(name=name, address=address) for name, address in zip(HUB_NAMES, addresses, strict=True)]
    site = SiteEntry(name="site", address=f"127.0.0.1:{DEFAULT_BASE_PORT}", preferred_hub=HUB_NAMES[0])
    with tempfile.TemporaryDirectory() as directory:
        provision_network(Path(directory), Inventory(hubs, [site]))
        with LocalNetwork(Path(directory)) as network:
            topology.set_rates()
            yield Testbed(network, topology, role, variant)
            for node in network.nodes.values():
                node.kill()  # A frozen hub would ignore SIGTERM.


def format_saves(saves):
    return f"{' '.join(f'{seconds:.2f}' for seconds, _ in saves)} s, {sum(count for _, count in saves)} extra"


@click.group(help=__doc__)
@click.option("--site-megabits", default=420.0, show_default=True)
@click.option("--hub-megabits", default=280.0, show_default=True)
@click.option("--queue-seconds", default=0.05, show_default=True)
@click.option("--variant", default="", help="A further module that patches every node.")
@click.pass_context
def main(context, variant, **link_options):
    context.obj = Topology(len(HUB_NAMES), **link_options), variant


@main.command("fail")
@click.argument("fault", type=click.Choice(["killed", "frozen", "cut", "slow-disk"]))
@click.argument("role", type=click.Choice(list(ROLES)))
@click.argument("delays", type=float, nargs=-1, required=True)
@click.pass_obj
def measure_fault(settings, fault, role, delays):
    """For each of DELAYS, start a network, and start FAULT that many seconds into a save."""
    topology, variant = settings
    usual, affected, later = [], [], []
    for delay_seconds in delays:
        with start_testbed(topology, role, variant) as testbed:
            usual += [testbed.save_segment() for _ in range(3)][1:]
            time.sleep(REPAIR_SECONDS)
            timer = threading.Timer(delay_seconds, testbed.start_fault, [fault])
            affected.append(testbed.save_segment(timer))
            timer.join()
            later += [testbed.save_segment() for _ in range(LATER_SAVE_COUNT)]
    click.echo(f"{fault} {role}: before {max(usual)[0]:.2f}; {format_saves(affected)}; later {format_saves(later)}")


@main.command("repeat")
@click.argument("save_count", type=click.IntRange(min=1))
@click.option("--sigma", default=0.0, help="Before each save, scale each node's links by a log-normal factor.")
@click.pass_obj
def measure_without_faults(settings, save_count, sigma):
    """Count the needless hedges of SAVE_COUNT saves."""
    (topology, variant), generator, saves = settings, random.Random(1), []
    with start_testbed(topology, "first", variant) as testbed:
        for _ in range(save_count):
            topology.set_rates(lambda: generator.lognormvariate(0, sigma))
            saves.append(testbed.save_segment())
            testbed.prune_segments()
    seconds, extra_counts = zip(*saves, strict=True)
    click.echo(f"median {statistics.median(seconds):.2f} s, maximum {max(seconds):.2f} s, {sum(extra_counts)} extra")


@main.command("small")
@click.pass_obj
def measure_small_segments(settings):
    """Time saves of 1 MB: 24 at once, one alone, and one after the first hub is cut off."""
    topology, variant = settings
    with start_testbed(topology, "first", variant) as testbed:
        *_, burst_seconds = map(testbed.save_small_segments, [1, 1, 24])
        time.sleep(15)  # The queue drains, and the syncs recover.
        usual_seconds = min(map(testbed.save_small_segments, [1, 1, 1]))
        testbed.start_fault("cut")
        cut_seconds = testbed.save_small_segments(1)
    click.echo(f"24 at once {burst_seconds:.1f} s, one {usual_seconds:.1f} s, one after the cut {cut_seconds:.1f} s")


if __name__ == "__main__":
    main()
