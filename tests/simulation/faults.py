"""The faults of a run. Each run enables a random subset, so that rare combinations get time."""

import asyncio
import contextvars
import itertools

from tests.simulation.losses import LossLimiter
from tests.simulation.page_damage import flip_catalog_bit
from tests.simulation.relays import RELAY_FAULTS

MAX_CONCURRENT_MEMBERSHIP_CHANGES = 2
STORAGE_CAP_BYTES = 20_000

current_fault_index = contextvars.ContextVar("current_fault_index", default=None)


class FaultInjector:
    """Each `inject_*` coroutine applies one fault and, unless it is permanent, ends it."""

    def __init__(self, world, operator):
        self._world = world
        self._operator = operator
        self._losses = LossLimiter(world)
        self._is_changing_caps = False
        self._is_hiding_state = False
        self._membership_change_count = 0
        names = [name for name in vars(FaultInjector) if name.startswith("inject_")]
        enabled_names = [name for name in names if world.get_generator("enabled", name).random() < 0.6]
        self._enabled = [getattr(self, name) for name in enabled_names] or [self.inject_crash]
        if world.relay_addresses:
            self._enabled += [self._inject_relay_fault] * 2
        if world.has_partly_seen_rollbacks:
            self._enabled += [self._inject_partly_seen_rollback] * len(self._enabled)

    @property
    def _generator(self):
        return self._world.get_fault_generator()

    async def run_faults(self):
        tasks, schedule = [], self._world.get_generator("fault schedule")
        mean_gap_seconds = schedule.choice([0.4, 1.0, 2.0])
        while self._world.is_under_load:
            await asyncio.sleep(schedule.expovariate(1 / mean_gap_seconds))
            self._losses.end_repaired_loss()
            fault = self._run_fault(len(tasks), schedule.choice(self._enabled))
            tasks.append(self._world.client_process.start_task(fault))
        await asyncio.gather(*tasks)

    async def _run_fault(self, index, inject_fault):
        current_fault_index.set(index)
        await inject_fault()

    def _choose_machine(self):
        return self._generator.choice(list(self._world.machines.values()))

    async def _wait_randomly(self):
        await asyncio.sleep(self._generator.choice([0.02, 0.5, 3, 10]) * self._generator.random())

    async def _restart_later(self, *machines):
        await self._wait_randomly()
        for machine in machines:
            machine.start()

    async def _cut_links(self, name, pair_set, pairs):
        self._world.record_fault(name, pairs)
        pair_set.update(pairs)
        await self._wait_randomly()
        await self._wait_randomly()
        pair_set.difference_update(pairs)

    def _list_boundary_pairs(self, inside, machines):
        pairs = itertools.permutations(machines, 2)
        return [(first.name, second.name) for first, second in pairs if (first in inside) != (second in inside)]

    def _destroy_hub(self, hub):
        """Destroy `hub` if two others will remain, which its removal needs, and return whether it was destroyed."""
        remaining_names = {other.name for other in self._world.hubs} - self._operator.drained_names - {hub.name}
        if is_allowed := len(remaining_names) >= 2 and self._losses.begin_loss(hub):
            self._world.destroy_machine(hub)
        return is_allowed

    async def inject_crash(self):
        machine = self._choose_machine()
        self._world.record_fault("crash", machine.name)
        machine.crash()
        await self._restart_later(machine)

    async def inject_power_loss(self):
        machines = list(self._world.machines.values())
        machines = self._generator.sample(machines, self._generator.choice([1, 1, 2, len(machines)]))
        self._world.record_fault("power loss", [machine.name for machine in machines])
        for machine in machines:
            machine.crash(loses_power=True)
        await self._restart_later(*machines)

    async def inject_pause(self):
        if process := self._choose_machine().process:
            self._world.record_fault("pause", process.name)
            duration_seconds = self._generator.uniform(0, 8)
            process.paused_until = max(process.paused_until, self._world.loop.time() + duration_seconds)
            await asyncio.sleep(duration_seconds)

    async def inject_full_partition(self):
        sides = {name: self._generator.random() < 0.5 for name in self._world.machines}
        pairs = [(first, second) for first, second in itertools.permutations(sides, 2) if sides[first] != sides[second]]
        await self._cut_links("full partition", self._world.network.dropped_pairs, pairs)

    async def inject_partial_partition(self):
        pairs = [pair for pair in itertools.combinations(self._world.machines, 2) if self._generator.random() < 0.4]
        pairs += [pair[::-1] for pair in pairs]
        await self._cut_links("partial partition", self._world.network.dropped_pairs, pairs)

    async def inject_one_way_partition(self):
        network = self._world.network
        pairs = [pair for pair in itertools.permutations(self._world.machines, 2) if self._generator.random() < 0.3]
        pair_set = self._generator.choice([network.dropped_pairs, network.refused_pairs])
        await self._cut_links("one-way partition", pair_set, pairs)

    async def inject_slow_link(self):
        machine = self._choose_machine()
        link = self._generator.choice(self._world.network.get_links(machine.name))
        self._world.record_fault("slow link", machine.name)
        link.slowdown_factor = self._generator.choice([5, 30])
        await self._wait_randomly()
        await self._wait_randomly()
        link.slowdown_factor = 1

    async def _inject_relay_fault(self):
        machine = self._world.machines[self._generator.choice(list(self._world.relay_addresses))]
        machine.relay_fault = self._generator.choice(RELAY_FAULTS)
        self._world.record_fault(f"relay {machine.relay_fault}", machine.name)
        await self._wait_randomly()
        machine.relay_fault = None

    async def inject_full_disk(self):
        machine = self._choose_machine()
        self._world.record_fault("full disk", machine.name)
        machine.disk.is_full = True
        await self._wait_randomly()
        machine.disk.is_full = False

    async def inject_full_cache(self):
        """Leave a node able to serve reads, but only by passing the hubs' bytes through."""
        machine = self._choose_machine()
        self._world.record_fault("full cache", machine.name)
        machine.disk.is_cache_full = True
        await asyncio.sleep(self._generator.uniform(2, 12))
        machine.disk.is_cache_full = False

    async def inject_failing_fsync(self):
        machine = self._choose_machine()
        self._world.record_fault("failing fsync", machine.name)
        machine.disk.sync_failure_probability = 0.5
        await self._wait_randomly()
        machine.disk.sync_failure_probability = 0.0

    async def inject_wipe(self):
        if self._losses.begin_loss(machine := self._choose_machine()):
            self._world.record_fault("wiped disk", machine.name)
            machine.replace_disk()
            await self._restart_later(machine)

    async def inject_wipe_of_isolated_pair(self):
        """Let two hubs create records that only they hold, then wipe one while the other stays unreachable."""
        wiped, other = self._generator.sample(self._world.hubs, 2)
        dropped_pairs, hubs = self._world.network.dropped_pairs, self._world.hubs
        await self._cut_links("partial partition", dropped_pairs, self._list_boundary_pairs([wiped, other], hubs))
        if self._losses.begin_loss(wiped):
            self._world.record_fault("wiped disk", wiped.name)
            wiped.replace_disk()
            wiped.start()
            await self._cut_links("partial partition", dropped_pairs, self._list_boundary_pairs([other], hubs))

    async def inject_loss_of_isolated_region(self):
        """Isolate a site with two hubs. Then one hub is destroyed, the other goes offline, and the site is wiped."""
        world, site = self._world, self._generator.choice(self._world.agents).site
        lost, offline = self._generator.sample(world.hubs, 2)
        pairs = self._list_boundary_pairs([site, lost, offline], world.machines.values())
        world.record_fault("isolated region", site.name, lost.name, offline.name)
        world.network.refused_pairs.update(pairs)
        await self._operator.prune_segments(lost)
        await asyncio.sleep(self._generator.uniform(0, 4))
        world.network.refused_pairs.difference_update(pairs)
        if self._destroy_hub(lost):
            world.record_fault("lost region", site.name, lost.name, offline.name)
            offline.crash()
            site.replace_disk()
            site.start()
            removal = world.client_process.start_task(self._operator.remove_dead_hub(lost))
            await asyncio.sleep(self._generator.uniform(0, 15))
            offline.start()
            await removal

    async def inject_restore(self):
        machine = self._choose_machine()
        if machine.backup is None or self._generator.random() < 0.5:
            machine.take_backup()
            await asyncio.sleep(self._generator.uniform(0, 8))
        if self._losses.begin_loss(machine):
            self._world.record_fault("restored disk", machine.name)
            machine.replace_disk(machine.backup)
            await self._restart_later(machine)

    async def inject_rollback(self):
        """Return a node to a snapshot that looks current, once every hub has stored a state of a later process."""
        machine = self._choose_machine()
        if not machine.node:
            return
        machine.take_backup()
        snapshot = machine.backup
        await self._wait_randomly()
        if self._generator.random() < 0.5 and not machine.is_hub:
            machine.replace_disk()  # The snapshot stands for the directory that an operator moved aside.
        machine.crash()
        machine.start()
        await asyncio.sleep(self._generator.uniform(0, 6))
        while not (self._is_known_to_hubs(machine, self._world.hubs) and self._losses.begin_loss(machine)):
            if not self._world.is_under_load:
                return
            await asyncio.sleep(0.5)
        await self._roll_back_disk(machine, snapshot)

    async def _inject_partly_seen_rollback(self):
        """Roll back a node whose later state one hub has missed. At first, the node reaches only that hub."""
        world, machine = self._world, self._choose_machine()
        hubs = [hub for hub in world.hubs if hub is not machine]
        if self._is_hiding_state or len(hubs) < 2 or not (machine.node and machine.node.is_ready):
            return
        self._is_hiding_state = True
        uninformed_hub = hubs.pop(self._generator.randrange(len(hubs)))
        pairs = self._list_boundary_pairs([uninformed_hub], world.machines.values())
        world.network.refused_pairs.update(pairs)
        machine.take_backup()
        snapshot = machine.backup
        machine.crash()
        machine.start()
        await asyncio.sleep(self._generator.uniform(2, 8))
        world.network.refused_pairs.difference_update(pairs)
        if self._is_known_to_hubs(machine, hubs) and self._losses.begin_loss(machine):
            pairs = self._list_boundary_pairs([machine, uninformed_hub], world.machines.values())
            cut = self._cut_links("partly seen rollback", world.network.refused_pairs, pairs)
            await asyncio.gather(cut, self._roll_back_disk(machine, snapshot, is_partly_seen=True))
        self._is_hiding_state = False

    async def _roll_back_disk(self, machine, snapshot, *, is_partly_seen=False):
        self._world.record_fault("rollback", machine.name)
        self._losses.unchecked_rollback_count += 1
        machine.replace_disk(snapshot)
        machine.disk.is_stale = False
        if is_partly_seen and machine.is_hub:
            self._world.oracle.undetected_rollback_names.add(machine.name)
        await self._restart_later(machine)
        while machine.name in self._world.machines and (
            not (machine.node and machine.node.is_ready) or machine.name in self._world.oracle.undetected_rollback_names
        ):
            await asyncio.sleep(0.1)
        self._losses.unchecked_rollback_count -= 1

    def _is_known_to_hubs(self, machine, hubs):
        """Return whether each of `hubs` can reveal a rollback of `machine`. A site needs no witness."""
        if not machine.is_hub:
            return True
        if not machine.node or self._operator.joining_names:
            return False
        incarnation = machine.node.disk.get_version().incarnation.to_bytes(8)
        key = f"witness/{machine.name}"
        sql = "SELECT 1 FROM node_state WHERE key = ? AND instr(value, ?)"
        return all(hub.query(sql, key, incarnation) for hub in hubs if hub is not machine)

    async def inject_lost_catalog(self):
        if self._losses.begin_loss(machine := self._choose_machine()):
            self._world.record_fault("lost catalog file", machine.name)
            machine.replace_disk((machine.disk.durable, machine.disk.cache, b""))
            await self._restart_later(machine)

    async def inject_bit_rot(self):
        hub = self._generator.choice(self._world.hubs)
        directory = self._generator.choice([hub.disk.durable, hub.disk.cache])
        if directory.names and (directory is hub.disk.cache or self._losses.begin_loss(hub)):
            for name in self._generator.choices(list(directory.names)[-4:], k=2):
                self._world.record_fault("bit rot or lost file", hub.name, name)
                if self._generator.random() < 0.3:
                    directory.names.pop(name, None)
                elif inode := directory.names.get(name):
                    inode.damage_byte(self._generator.choice([-1, self._generator.randrange(len(inode.data))]))

    async def inject_damaged_row(self):
        machine = self._choose_machine()
        if (rows := machine.query("SELECT position FROM records")) and self._losses.begin_loss(machine):
            statement = self._generator.choice(["DELETE FROM records", "UPDATE records SET body = x'00'"])
            if machine.query(f"{statement} WHERE position = ? RETURNING 1", *self._generator.choice(rows)):
                self._world.record_fault("damaged catalog row", machine.name)

    async def inject_page_damage(self):
        """Flip a bit of a catalog. Damage that the node has not read within 10 s ends with a rebuild of the catalog."""
        machine = self._choose_machine()
        if not (machine.node and self._losses.begin_loss(machine)):
            return
        loss_count, state = machine.disk_loss_count, self._generator.choice(["running", "stopped", "killed"])
        self._world.record_fault("damaged catalog page", state, flip_catalog_bit(self._world, machine, state))
        machine.disk_loss_count += state == "killed" and machine.disk.is_stale  # The WAL lost its last commits.
        machine.start()
        await asyncio.sleep(10)
        if machine.disk_loss_count == loss_count:
            machine.replace_disk((machine.disk.durable, machine.disk.cache, b""))
            machine.start()

    async def inject_clock_jump(self):
        machine = self._choose_machine()
        self._world.record_fault("clock jump", machine.name)
        machine.clock_offset = self._generator.uniform(-10, 10) * 86_400

    async def inject_prune(self):
        await self._operator.prune_segments()

    async def inject_cap_change(self):
        """Raise the caps of some or all hubs, or lower them by mistake and revert that."""
        if self._is_changing_caps:
            return
        self._is_changing_caps, world = True, self._world
        hubs = self._generator.sample(world.hubs, self._generator.choice([1, 2, len(world.hubs), len(world.hubs)]))
        caps = {hub.name: world.hub_options[hub.name].storage_cap for hub in hubs}
        factor = self._generator.choice([0.1, 0.3, 0.6, 1.5] if world.storage_cap else [0.1, 0.3])
        world.record_fault(f"cap change {'with' if world.allow_shrink else 'without'} consent", factor, caps)
        self._operator.restart_with_caps({name: int((cap or STORAGE_CAP_BYTES) * factor) for name, cap in caps.items()})
        await asyncio.sleep(self._generator.uniform(1, 8))
        if factor < 1:
            world.log("caps reverted")
            self._operator.restart_with_caps(caps)
        await asyncio.sleep(self._generator.uniform(3, 8))
        self._is_changing_caps = False

    async def inject_membership_change(self):
        """Start one change, or two at once."""
        await asyncio.gather(*(self._change_members() for _ in range(self._generator.choice([1, 1, 2]))))

    async def _change_members(self):
        change_count = self._membership_change_count + len(self._operator.list_leaving_names())
        if change_count >= MAX_CONCURRENT_MEMBERSHIP_CHANGES:
            return
        self._world.counts["fault: concurrent membership change"] += change_count
        self._membership_change_count += 1
        hub = self._generator.choice(self._world.hubs)
        if len(self._world.hubs) <= self._generator.choice([2, 3, 4]):
            await self._restart_later(await self._operator.add_hub())
        elif self._generator.random() < 0.4 and self._destroy_hub(hub):
            await self._operator.remove_dead_hub(hub)
        else:
            await self._operator.drain_hub(hub)
        self._membership_change_count -= 1
