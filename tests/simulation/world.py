"""One run: load with faults, then a fault-free period in which the network must converge."""

import asyncio
import contextlib
import contextvars
import functools
import itertools
import logging
import math
import random
import tempfile
from collections import Counter
from dataclasses import replace
from pathlib import Path
from unittest.mock import patch

from replayhub.catalog.settings import Credential, HubMember, VoterSet
from replayhub.errors import NotFoundError, UnavailableError
from replayhub.hub.hub import Hub, HubOptions
from replayhub.hub.replication import repair
from replayhub.site.site import Site, SiteOptions
from replayhub.transport.tokens import hash_token
from tests.simulation.agent import AGENT_TOKEN, SimulatedAgent
from tests.simulation.cap_oracle import PRUNE_THRESHOLD_FACTOR, compute_limit
from tests.simulation.faults import STORAGE_CAP_BYTES, FaultInjector, current_fault_index
from tests.simulation.loop import Process, SimulatedLoop
from tests.simulation.machine import Machine
from tests.simulation.network import Network
from tests.simulation.operator import OPERATOR_TOKEN, SimulatedOperator
from tests.simulation.oracle import Oracle, ViolationError, list_live_adds
from tests.simulation.payloads import vary_compression
from tests.simulation.relays import get_relay_address
from tests.simulation.scale import scale_constants

logger = logging.getLogger(__name__)

CONVERGENCE_SECONDS = 60  # P4
REPAIR_SECONDS = 180
IDLE_SECONDS = 12  # Longer than the interval at which repair retries a small backlog.
AMPLE_SPACE_BYTES = STORAGE_CAP_BYTES // 5
MAX_STEP_COUNT = 3_000_000
BLOCK_SIZES = [None, 256, 256, 512]


class World:
    def __init__(
        self,
        seed,
        directory,
        *,
        block_bytes=None,
        relay_count=0,
        has_one_way_cuts=False,
        has_partly_seen_rollbacks=False,
        **fixed_parameters,
    ):
        """Each `has_*` parameter adds a fault. `block_bytes` is the value that `scale_constants` has applied."""
        self.block_bytes = block_bytes
        self.has_partly_seen_rollbacks = has_partly_seen_rollbacks
        self._has_one_way_cuts = has_one_way_cuts
        self._fixed_parameters = fixed_parameters
        self.generator = random.Random(seed)  # For the machines' options, and for scripts.
        self._seed = seed
        self._generators = {}
        self.directory = directory
        self.counts = Counter()
        self.loop = SimulatedLoop()
        self.network = Network(self)
        self.oracle = Oracle(self)
        self.client_process = Process(self.loop, "clients")
        self.machines = {}
        self.hub_options = {}  # For each hub's next start.
        self.site_options = {}
        self.is_under_load = True
        self.allow_shrink = True  # Whether the operator consents to changes that prune.
        self.storage_cap = self._draw_parameter("storage_cap", [None, None, STORAGE_CAP_BYTES])
        hub_names = [f"hub-{index}" for index in range(self._draw_parameter("hub_count", [3, 3, 4, 4, 6]))]
        site_names = [f"site-{index}" for index in range(self._draw_parameter("site_count", [2, 3]))]
        members = [HubMember(name=name, url=f"https://{name}") for name in hub_names]
        roles = dict.fromkeys(hub_names, "hub") | dict.fromkeys(site_names, "site") | {OPERATOR_TOKEN: "operator"}
        self.relay_addresses = {name: get_relay_address(name) for name in site_names[len(site_names) - relay_count :]}
        credentials = [
            Credential(
                name=name, role=role, token_hashes=(hash_token(name),), relay_address=self.relay_addresses.get(name)
            )
            for name, role in roles.items()
        ]
        for name in hub_names:
            self.create_hub(name, [*members, VoterSet.create_first(members), *credentials])
        sites = [self._create_site(name, members) for name in site_names]
        self.agents = [SimulatedAgent(self, site, f"agent-{index}") for index, site in enumerate([*sites, sites[0]])]

    def get_generator(self, *key):
        """Return the generator of the part of the world that `key` names. No draw from another one affects it."""
        if key not in self._generators:
            self._generators[key] = random.Random(repr((self._seed, key)))
        return self._generators[key]

    def get_fault_generator(self):
        """Return the generator of the fault that the calling task injects."""
        return self.get_generator("fault", current_fault_index.get())

    def _draw_parameter(self, name, choices):
        return self._fixed_parameters.get(name, self.generator.choice(choices))

    @property
    def hubs(self):
        return [machine for machine in self.machines.values() if machine.is_hub]

    def create_hub(self, name, settings):
        self.hub_options[name] = HubOptions(
            name,
            settings,
            storage_cap=self.storage_cap,
            allow_shrink=self.allow_shrink,
            repair_delay_seconds=self._draw_parameter("repair_delay_seconds", [1, 5, 600]),
            cache_bytes=self.generator.choice([3000, 10**6]),
            scrub_interval_seconds=20,
        )

        def create_node(environment, bootstrap_settings):
            return Hub(environment, replace(self.hub_options[name], initial_settings=bootstrap_settings))

        self.machines[name] = Machine(self, name, create_node, settings)
        return self.machines[name]

    def _create_site(self, name, members):
        self.site_options[name] = SiteOptions(
            name,
            "network",
            members,
            hash_token(AGENT_TOKEN),
            preferred_hub=self.generator.choice(members).name,
            cache_bytes=self.generator.choice([5000, 10**6]),
            outbox_bytes=self.generator.choice([8000, 10**6]),
            is_relay=name in self.relay_addresses,
        )

        def create_node(environment, bootstrap_settings):
            return Site(environment, replace(self.site_options[name], initial_hubs=bootstrap_settings))

        self.machines[name] = Machine(self, name, create_node, members)
        return self.machines[name]

    def destroy_machine(self, machine):
        self.machines.pop(machine.name).crash()

    def schedule(self, delay_seconds, callback):
        """Run `callback` outside every process, so that no pause or crash affects it."""
        self.loop.call_later(delay_seconds, callback, context=contextvars.Context())

    def log(self, *details):
        logger.info(" ".join(["%s"] * len(details)), *details)

    def record_fault(self, name, *details):
        self.counts[f"fault: {name}"] += 1
        self.log(name, *details)

    async def run_scenario(self):
        generator = self.get_generator("scenario")
        self.allow_shrink = generator.random() < 0.3
        for name, options in self.hub_options.items():
            self.hub_options[name] = replace(options, allow_shrink=False)
        operator = SimulatedOperator(self)
        self.client_process.start_task(operator.destroy_removed_hubs())
        for machine in self.machines.values():
            machine.start()
        self.network.fault_probability = generator.choice([0, 0.003, 0.03])
        workloads = [self.client_process.start_task(agent.run_workload()) for agent in self.agents]
        faults = self.client_process.start_task(FaultInjector(self, operator).run_faults())
        await asyncio.sleep(generator.choice([10, 20, 40]))
        self.is_under_load, self.network.fault_probability = False, 0.0

        def find_stalled_changes():
            if not faults.done() or operator.list_leaving_names():
                yield "R13: a membership change or the recovery from a rollback has stalled"

        await self._wait_until(find_stalled_changes, REPAIR_SECONDS)
        self.log("faults have stopped")
        await self._wait_until(functools.partial(self._find_unlisted, set(self.oracle.saved_ids)), CONVERGENCE_SECONDS)
        await asyncio.gather(*workloads)
        await self._wait_until(find_stalled_changes, REPAIR_SECONDS)  # A pending removal may have taken effect.
        if operator.restore_capacity():
            await self._wait_until(functools.partial(self._find_unlisted, set()), CONVERGENCE_SECONDS)
        if generator.random() < 0.5:
            await self._check_partial_connectivity()
        if self._has_one_way_cuts:
            await self._check_one_way_connectivity(operator)
        await self._save_new_segments(self.agents)
        await self._wait_until(self._find_unfinished_work, REPAIR_SECONDS)
        for agent in self.agents:
            await self.check_learning_is_complete(agent)
        if not any(agent.learned_ids for agent in self.agents):
            raise ViolationError("Liveness: no agent was handed any segment")
        await self._wait_until_idle()

    async def _check_partial_connectivity(self):
        """Cut random pairs of nodes. A site that reaches a hub with a peer must still save, and copying must end."""
        generator = self.get_generator("partial connectivity")
        pairs = [pair for pair in itertools.combinations(self.machines, 2) if generator.random() < 0.3]
        self.record_fault("lasting partial partition", pairs)
        cut_pairs = generator.choice([self.network.dropped_pairs, self.network.refused_pairs])
        cut_pairs.update(pairs, (pair[::-1] for pair in pairs))
        hub_names = [hub.name for hub in self.hubs]

        def list_peers(machine):
            return [hub for hub in self.hubs if hub is not machine and (machine.name, hub.name) not in cut_pairs]

        def is_full(hub, size):
            stored_bytes = sum(len(inode.data) for inode in hub.disk.durable.names.values())
            return size and stored_bytes + size > (self.hub_options[hub.name].storage_cap or math.inf)

        def can_offload(hub):
            """Return whether a replica's other holder and a hub with ample space reach `hub` and each other."""
            return any(
                target in list_peers(holder)
                and not is_full(target, AMPLE_SPACE_BYTES)
                and hub.disk.durable.names.keys() & holder.disk.durable.names.keys() - target.disk.durable.names.keys()
                for holder, target in itertools.permutations(list_peers(hub), 2)
            )

        def must_prune(hub):
            limit_bytes = compute_limit({name: self.hub_options[name].storage_cap or math.inf for name in hub_names})
            has_majority = len(list_peers(hub)) >= len(self.hubs) // 2
            return has_majority and hub.node.catalog.get_totals().live_bytes > PRUNE_THRESHOLD_FACTOR * limit_bytes

        def can_save(agent, size):
            """No outage causes a prune, so a site waits for the heal if it reaches no pair of hubs with space."""
            is_prune_due = any(must_prune(hub) for hub in self.hubs if hub.node)
            full = [hub for hub in self.hubs if is_full(hub, size) and not is_prune_due and not can_offload(hub)]
            return any(
                peer not in full for hub in list_peers(agent.site) if hub not in full for peer in list_peers(hub)
            )

        await self._save_new_segments([agent for agent in self.agents if can_save(agent, 0)], can_save)
        await self._wait_until_idle()
        cut_pairs.clear()
        self.log("the partition has healed")

    async def _check_one_way_connectivity(self, operator):
        """Let only one hub of random pairs dial the other, and restart some hubs. Listings must still converge."""
        generator = self.get_generator("one-way connectivity")
        await self._wait_until(self._find_unfinished_work, REPAIR_SECONDS)
        pairs = [tuple(generator.sample(pair, 2)) for pair in itertools.combinations(self.hubs, 2)]
        pairs = generator.sample(pairs, generator.randint(1, len(pairs)))
        self.network.refused_pairs.update((dialler.name, listener.name) for dialler, listener in pairs)
        self.record_fault("lasting one-way cut", sorted(self.network.refused_pairs))
        for hub in generator.sample(self.hubs, generator.randint(0, len(self.hubs))):
            hub.crash()
            hub.start()
        await asyncio.sleep(generator.uniform(0, 10))
        await operator.prune_segments()
        # R11: a hub that can dial no peer may stay starting.
        cut_counts = Counter(dialler for dialler, _ in pairs)
        exempt_hubs = [hub for hub in self.hubs if cut_counts[hub] == len(self.hubs) - 1]

        def find_divergent():
            for machine in self.machines.values():
                if machine.node and machine.node.is_ready:
                    listed_ids, pruned_ids = list_live_adds(machine.node).keys(), self.oracle.pruned_ids
                    if listed_ids & pruned_ids or self.oracle.saved_ids - pruned_ids - listed_ids:
                        yield f"P4: {machine.name} lacks an add or a prune"
                    if machine.node.catalog.pending_heads:
                        yield f"P4: no peer stores a record of {machine.name}"
                elif machine not in exempt_hubs:
                    yield f"P4: {machine.name} is not ready"

        try:
            await self._save_new_segments(self.agents)
            await self._wait_until(find_divergent, CONVERGENCE_SECONDS)
        except ViolationError as error:
            raise ViolationError(f"{error}, with the one-way cuts {sorted(self.network.refused_pairs)}") from None
        self.network.refused_pairs.clear()
        self.log("the one-way cuts have healed")

    async def _save_new_segments(self, agents, can_save=lambda _agent, _size: True):
        publishers = {agent.create_segment(): agent for agent in agents}
        for segment_id, agent in publishers.items():
            self.client_process.start_task(agent.publish_until_queued(segment_id))

        def find_unsaved(*, needs_space):
            for segment_id in sorted(publishers.keys() - self.oracle.saved_ids - self.oracle.pruned_ids):
                sizes = self.oracle.upload_sizes[segment_id] or [len(self.oracle.payloads[segment_id])]
                if can_save(publishers[segment_id], sizes[-1] if needs_space else 0):
                    yield f"Liveness: {segment_id} of {publishers[segment_id].name} is not saved"

        try:
            await self._wait_until(functools.partial(find_unsaved, needs_space=False), REPAIR_SECONDS)
        except ViolationError:
            if any(find_unsaved(needs_space=True)):  # A lack of space is an excuse only if it lasts until the timeout.
                raise

    async def _wait_until_idle(self):
        """Wait until no node has written a segment file for `IDLE_SECONDS`. No client may be active."""
        first_seen_times = {}

        def find_writers():
            now = self.loop.time()
            return [
                f"Quiescence: {name} keeps copying segments"
                for name, machine in self.machines.items()
                if now < first_seen_times.setdefault((name, machine.disk.written_file_count), now) + IDLE_SECONDS
            ]

        await self._wait_until(find_writers, REPAIR_SECONDS)

    async def _wait_until(self, find_problems, timeout_seconds):
        end_time = self.loop.time() + timeout_seconds
        while True:
            try:
                problem = next(iter(find_problems()), None)
            except UnavailableError as error:
                problem = str(error)
            if problem is None:
                return
            if self.loop.time() > end_time:
                raise ViolationError(f"{problem}, {timeout_seconds} s after the faults stopped")
            await asyncio.sleep(0.5)

    def _find_unlisted(self, segment_ids):
        for machine in self.machines.values():
            if not (machine.node and machine.node.is_ready):
                yield f"P4: {machine.name} is not ready"
            elif segment_ids - self.oracle.pruned_ids - list_live_adds(machine.node).keys():
                yield f"P4: {machine.name} does not list every saved segment"

    def _find_unfinished_work(self):
        oracle = self.oracle
        queued_ids = {
            segment_id
            for agent in self.agents
            for segment_id, loss_count in agent.queued_ids.items()
            if loss_count == agent.site.disk_loss_count
        }
        stored_ids = {segment_id for hub in self.hubs for segment_id in hub.disk.durable.names}
        sql = "SELECT lower(hex(id)) FROM replicas WHERE (site = 'unknown') = ?"
        attributed_ids, adopted_ids = ({row[0] for hub in self.hubs for row in hub.query(sql, flag)} for flag in (0, 1))
        # A file whose site no hub knows must stay unlisted, unless it was saved or a site still has it queued.
        yield from self._find_unlisted(oracle.saved_ids | queued_ids | (stored_ids - (adopted_ids - attributed_ids)))
        if oracle.get_lowest_copy_count() < 2:
            yield "P2: a segment or record has fewer than two copies"
        for segment_id in sorted(stored_ids):
            if oracle.count_copies(segment_id) > 2:
                yield f"R6: {segment_id} keeps a surplus copy"
        for machine in self.machines.values():
            files = machine.disk.durable.names
            if oracle.pruned_ids & (files.keys() | machine.disk.cache.names.keys()):
                yield f"P5: {machine.name} keeps pruned bytes"
            if files and not machine.is_hub:
                yield f"P1: the outbox of {machine.name} is not empty"
            cap_bytes = machine.is_hub and machine.node and machine.node.options.storage_cap
            if cap_bytes and sum(len(inode.data) for inode in files.values()) > cap_bytes:
                yield f"R10: {machine.name} exceeds its cap"

    async def check_learning_is_complete(self, agent):
        expected_ids = set(list_live_adds(agent.site.node))
        end_time = self.loop.time() + CONVERGENCE_SECONDS
        while self.loop.time() < end_time:
            with contextlib.suppress(NotFoundError, UnavailableError):
                if await agent.pull_segments():
                    break
        if skipped_ids := expected_ids - agent.learned_ids - self.oracle.pruned_ids:
            raise ViolationError(f"R17: {agent.name} was never handed {min(skipped_ids)}")


def run_simulation(seed, run_scenario=World.run_scenario, world_class=World, **fixed_parameters):
    """Run one seed and return its event counts, or raise the first violation."""
    if run_scenario is World.run_scenario:  # A script's sizes assume the constants of production.
        fixed_parameters.setdefault("block_bytes", random.Random(f"{seed}/block").choice(BLOCK_SIZES))
    block_bytes = fixed_parameters.get("block_bytes")
    # Simulated segments are small. With an odd seed, they move to their homes as large ones do.
    with (
        scale_constants(block_bytes),
        vary_compression(random.Random(f"{seed}/compression")) if block_bytes else contextlib.nullcontext(),
        patch.object(repair, "MIN_DEFERRABLE_BYTES", 0 if seed % 2 else repair.MIN_DEFERRABLE_BYTES),
        tempfile.TemporaryDirectory(prefix="replayhub-simulation-", dir="/dev/shm") as directory,
    ):
        world = world_class(seed, Path(directory), **fixed_parameters)
        scenario = world.client_process.start_task(run_scenario(world))
        try:
            world.loop.run_until(lambda: scenario.done() or world.loop.step_count > MAX_STEP_COUNT)
            if not scenario.done():
                raise ViolationError(f"A task spins or hangs at {world.loop.time():.3f} s")
            scenario.result()
            return world.counts + Counter({"steps": world.loop.step_count, "seconds": round(world.loop.time())})
        finally:
            world.client_process.kill()
            for machine in list(world.machines.values()):
                world.destroy_machine(machine)
            with contextlib.suppress(ViolationError):
                world.loop.run_until(lambda: world.loop.step_count > 2 * MAX_STEP_COUNT)
