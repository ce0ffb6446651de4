"""The fault scenarios. Each starts on a healthy network under load, and adds requests that suit its fault."""

import contextlib
import shutil
import time

from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.base import MAX_BATCH_ID_COUNT
from tests.faults.replica_scan import ReplicaScanner, list_segment_files
from tests.faults.workload import PADDING_REASON, attempt_call, retry_call
from tests.harness.node import flip_bit

SLOW_LINK_BYTES_PER_SECOND = 300_000
PADDING_BATCH_COUNT = 6  # More IDs than one sync response holds.


def delete_catalog(hub):
    for path in hub.data_path.glob("catalog.db*"):
        path.unlink()


class Injector:
    def __init__(self, network, workload):
        self.network, self.workload = network, workload
        self.scanner = ReplicaScanner(network, workload)
        self.random = workload.create_random("faults")
        self.learners = {site.name: workload.create_learner(site.name) for site in network.sites}

    @property
    def hubs(self):
        return [self.network.nodes[name] for name in self.workload.list_hub_names()]

    def run_scenario(self, name):
        self.workload.record_event("fault", detail=name)
        hub, site = self.random.choice(self.hubs), self.random.choice(self.network.sites)
        getattr(self, f"inject_{name}")(hub, site)
        self.network.heal_links()
        for node in [*self.hubs, *self.network.sites]:
            node.wait_until_ready()

    def _hold_fault(self):
        time.sleep(self.random.uniform(1, 3))

    def save_segments(self, count=4, excluded_site=None, size_bytes=None, reachable_hubs=()):
        """Wait for "saved", or until one of the only two `reachable_hubs` is full, since R10 then forbids a save."""
        learner = self.learners[self.random.choice([s.name for s in self.network.sites if s is not excluded_site])]
        ids = []
        for _ in range(count):
            retry_call(lambda: ids.append(learner.publish_segment(size_bytes=size_bytes)))
        retry_call(lambda: attempt_call(learner.wait_for_receipts) or any(map(self._is_full, reachable_hubs)))
        return ids

    def _is_full(self, hub):
        status = hub.get_status()
        segment_bytes = self.workload.max_segment_bytes or self.workload.segment_bytes
        return status.storage_cap and status.storage_cap - status.replica_bytes < 2 * segment_bytes

    def _wait_until_listed(self, node, ids):
        retry_call(lambda: set(ids) <= self.workload.list_segments(node.name) | self.workload.pruned_ids)

    def _deliver_without_commit(self, site):
        self._wait_until_listed(site, self.save_segments(excluded_site=site))
        retry_call(self.learners[site.name].pull_segments)

    def _resume_learner(self, site):
        retry_call(self.learners[site.name].restart_agent)
        retry_call(self.learners[site.name].pull_segments)

    def _record_data_loss(self, node, ids=()):
        self.workload.record_event("data_loss", ids=ids, node=node.name)

    @contextlib.contextmanager
    def _lose_hub_state(self, hub, loses_files=True):
        """Kill `hub` for the block, and restart it where it reaches only a peer that has missed the latest records."""
        self.workload.wait_until_verified()
        stale_peer = self.random.choice([peer for peer in self.hubs if peer is not hub])
        self.network.partition_nodes([stale_peer])
        retry_call(self.workload.prune_segments, hub.name, self.workload.list_live_ids()[:1] or self.save_segments(1))
        self._wait_until_listed(hub, self.save_segments())
        hub.kill()
        self._record_data_loss(hub, list_segment_files(hub) if loses_files else ())
        yield
        self.network.partition_nodes([hub])
        for client, server in (hub, stale_peer), (stale_peer, hub):
            self.network.proxy.configure_link(client.name, server.name)
        hub.start(*([] if (hub.data_path / "catalog.db").exists() else ["--rebuild"]))
        retry_call(lambda: hub.check_running() or hub.get_status())
        self._hold_fault()
        self._heal_and_verify()

    def _heal_and_verify(self):
        self.network.heal_links()
        self.workload.wait_until_verified()

    def inject_crash(self, _hub, _site):
        """SIGKILL just after "saved": one node, both holders, or every node."""
        (segment_id,) = self.save_segments(1)
        nodes = [*self.hubs, *self.network.sites]
        targets = self.random.choice([[self.random.choice(nodes)], self.network.list_holders(segment_id), nodes])
        for node in targets:
            node.kill()
        self._hold_fault()
        for node in targets:
            node.start()

    def inject_site_crash(self, _hub, site):
        self._deliver_without_commit(site)
        site.restart()
        self._resume_learner(site)

    def inject_agent_crash(self, _hub, site):
        """An agent commits after the first segment of a batch, and crashes."""
        learner = self.learners[site.name]
        self._deliver_without_commit(site)  # Fills the cache, so that the next batch has several segments.
        retry_call(learner.restart_agent)
        attempt_call(learner.pull_segments, abandon_after=1)
        retry_call(learner.commit_progress)
        self._resume_learner(site)

    def inject_pause(self, hub, site):
        targets = self.random.choice([[hub], [site], self.random.sample(self.hubs, 2)])
        for node in targets:
            node.pause()
        self._hold_fault()
        for node in targets:
            node.resume()

    def inject_partition(self, _hub, _site):
        side = self.random.sample([*self.hubs, *self.network.sites], self.random.randint(1, 3))
        self.network.partition_nodes(side, one_way=self.random.random() < 0.3, silent=self.random.random() < 0.5)
        self._hold_fault()

    def inject_concurrent_saves(self, _hub, site):
        """Both sides of a partition save segments, so their hubs create records without knowledge of each other's."""
        self.network.partition_nodes([site, *(site_hubs := self.random.sample(self.hubs, 2))])
        for excluded_site in self.network.sites:
            hubs = [hub for hub in self.hubs if hub not in site_hubs] if excluded_site is site else site_hubs
            self.save_segments(excluded_site=excluded_site, reachable_hubs=hubs)
        self.network.heal_links()
        self.workload.record_catch_up()

    def inject_hub_isolation(self, hub, site):
        """`site` reaches only `hub`, which first cannot dial its peers, and then has no connection to them."""
        peers, learner = [peer for peer in self.hubs if peer is not hub], self.learners[site.name]
        self.network.partition_nodes([site], peers)
        self.network.partition_nodes([hub], peers, one_way=True)
        attempt_call(learner.publish_segment)
        attempt_call(learner.wait_for_receipts, 2)
        self.scanner.record_replica_counts()
        self.network.partition_nodes([hub], peers)
        start_time = time.time()
        attempt_call(learner.publish_segment)
        attempt_call(self.workload.prune_segments, hub.name, [self.random.randbytes(32).hex()])
        self.workload.record_event("isolation", start_time, node=hub.name)

    def inject_site_isolation(self, _hub, site):
        """Pull segments that the site lists and cannot download."""
        self._wait_until_listed(site, self.save_segments(12, excluded_site=site))
        self.network.partition_nodes([site])
        attempt_call(self.learners[site.name].pull_segments, timeout_seconds=2)
        attempt_call(self.learners[site.name].commit_progress)
        self.network.heal_links()
        self._resume_learner(site)

    def inject_concurrent_prune(self, _hub, site):
        """One side of a partition saves segments while the other prunes their IDs."""
        first, second, pruning_hub, *_ = self.random.sample(self.hubs, len(self.hubs))
        self.network.partition_nodes([first, second, *self.network.sites])
        ids = self.save_segments(2, excluded_site=site, reachable_hubs=[first, second])
        retry_call(self.workload.prune_segments, pruning_hub.name, ids)
        self._hold_fault()

    def inject_prune_backlog(self, hub, site):
        """`site` misses many prunes and then some adds, and catches up over a slow link."""
        self._wait_until_listed(site, ids := self.save_segments(2))
        self.network.partition_nodes([site])
        for _ in range(PADDING_BATCH_COUNT):
            padding_ids = [self.random.randbytes(32).hex() for _ in range(MAX_BATCH_ID_COUNT)]
            retry_call(hub.channel.call, PruneSegments(padding_ids, PADDING_REASON))
        retry_call(self.workload.prune_segments, hub.name, ids)
        retry_call(lambda: all(self.workload.list_segments(peer.name).isdisjoint(ids) for peer in self.hubs))
        start_time, later_ids = time.time(), self.save_segments(excluded_site=site)
        self.workload.record_event("prune_barrier", start_time, ids)
        self.network.throttle_links([site], self.hubs, SLOW_LINK_BYTES_PER_SECOND)
        self._wait_until_listed(site, later_ids)

    def inject_hub_wipe(self, hub, _site):
        with self._lose_hub_state(hub):
            hub.wipe_data()

    def inject_hub_restore(self, hub, _site):
        backup_path = hub.back_up_data()
        with self._lose_hub_state(hub):
            hub.restore_data(backup_path)
        shutil.rmtree(backup_path)

    def inject_catalog_loss(self, hub, _site):
        with self._lose_hub_state(hub, loses_files=False):
            delete_catalog(hub)

    def inject_catalog_loss_without_repair(self, hub, _site):
        """The peers of `hub` cannot reach each other, so its files remain the only second copies."""
        self.workload.wait_until_verified()
        peers = [peer for peer in self.hubs if peer is not hub]
        self.network.partition_nodes(peers, peers)
        hub.kill()
        self._record_data_loss(hub)
        delete_catalog(hub)
        self.network.throttle_links([hub], peers, SLOW_LINK_BYTES_PER_SECOND)
        hub.restart("--rebuild")
        self._hold_fault()
        self._heal_and_verify()

    def inject_site_data_loss(self, _hub, site):
        """Wipe or restore a site just after a hand-over."""
        backup_path = site.back_up_data() if self.random.random() < 0.5 else None
        self._deliver_without_commit(site)
        site.wipe_data()
        self._record_data_loss(site)
        if backup_path:
            shutil.copytree(backup_path, site.data_path)
        site.restart(*([] if backup_path else ["--rebuild"]))
        self._resume_learner(site)

    def inject_bit_rot(self, hub, site):
        """Damage files of `hub`, which is then the only source of a site that lacks some of them."""
        self.workload.wait_until_verified()
        self.network.partition_nodes([site])
        ids = {*self.save_segments(10, excluded_site=site), *self.workload.list_live_ids()[:10]}
        self._damage_files(hub, ids)
        self.network.proxy.configure_link(site.name, hub.name)
        self._resume_learner(site)
        self._hold_fault()
        self._heal_and_verify()

    def inject_offline_bit_rot(self, hub, _site):
        """`hub` returns with damaged replicas after its peers have replaced them, so that they hold a surplus."""
        self.workload.wait_until_verified()
        hub.kill()
        self._damage_files(hub, list_segment_files(hub))
        self._hold_fault()
        self._hold_fault()
        hub.restart()
        self._hold_fault()
        self._heal_and_verify()

    def _damage_files(self, hub, ids):
        self._record_data_loss(hub, ids)
        for volume in "segments", "cache":
            for segment_id, path in list_segment_files(hub, volume).items():
                if segment_id in ids:
                    self.scanner.damaged_paths.add(path)
                    with contextlib.suppress(FileNotFoundError):
                        flip_bit(path)

    def inject_hub_replacement(self, hub, _site):
        """Add a hub, and drain and remove another over slow links."""
        name = f"hub-{len(self.network.hubs) + 1}"
        address = self.network.allocate_address()
        self.network.proxy.node_names_by_address[address] = name
        self.network.run_admin_cli("hub", "add", name, "--address", address)
        self.network.register_node(self.network.directory / name / "hub.toml")
        self.workload.start_observers()
        self.network.nodes[name].restart()
        self.save_segments(8, size_bytes=4 * SLOW_LINK_BYTES_PER_SECOND)  # Each takes 4 s to move.
        self.network.throttle_links(self.hubs, self.hubs, SLOW_LINK_BYTES_PER_SECOND)
        self.network.run_admin_cli("hub", "remove", hub.name, "--yes")
        hub.kill()
        del self.workload.channels[hub.name]
        self.scanner.record_replica_counts()


SCENARIOS = tuple(name.removeprefix("inject_") for name in vars(Injector) if name.startswith("inject_"))
