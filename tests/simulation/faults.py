"""The faults and operator actions of a run. Each run enables a random subset, so that rare combinations get time."""

import asyncio
import contextlib
import itertools

from replayhub.catalog.settings import HubMember
from replayhub.errors import ReplayHubError
from replayhub.transport.messages.admin import AddHub, PruneSegments, RemoveHub
from replayhub.transport.tokens import hash_token
from tests.simulation.network import SimulatedChannel

OPERATOR_TOKEN = "admin"


class FaultInjector:
    """Each `inject_*` coroutine applies one fault and, unless it is permanent, ends it."""

    def __init__(self, world):
        self.is_changing_members = False
        self._world = world
        self._generator = world.generator
        self._oracle = world.oracle
        self._loss_time = 0.0
        names = [name for name in vars(FaultInjector) if name.startswith("inject_")]
        self._enabled = [getattr(self, name) for name in names if self._generator.random() < 0.6] or [self.inject_crash]

    async def run_faults(self):
        tasks = []
        mean_gap_seconds = self._generator.choice([0.4, 1.0, 2.0])
        while self._world.is_under_load:
            await asyncio.sleep(self._generator.expovariate(1 / mean_gap_seconds))
            self._update_loss_state()
            tasks.append(self._world.client_process.start_task(self._generator.choice(self._enabled)()))
        await asyncio.gather(*tasks)

    def _update_loss_state(self):
        """An upload that counted the lost copy may complete a little later, so the state lasts a minimum time."""
        world = self._world
        if self._oracle.has_unrepaired_loss and world.loop.time() > self._loss_time + 12:
            self._oracle.has_unrepaired_loss = not (
                all(hub.node and hub.node.is_ready and not hub.node.catalog.pending_heads for hub in world.hubs)
                and not any(
                    hub.node.catalog.damaged_positions or hub.node.upload_pool.active_count for hub in world.hubs
                )
                and self._oracle.get_lowest_copy_count() >= 2
            )

    def _begin_loss(self, machine):
        """Return whether `machine` may lose data now without exceeding what the promises tolerate."""
        if not machine.is_hub:
            return True
        if self._oracle.has_unrepaired_loss:
            return False
        self._oracle.has_unrepaired_loss, self._loss_time = True, self._world.loop.time()
        return True

    def _record(self, name, *details):
        self._world.counts[f"fault: {name}"] += 1
        self._world.log(name, *details)

    def _choose_machine(self):
        return self._generator.choice(list(self._world.machines.values()))

    async def _wait_randomly(self):
        await asyncio.sleep(self._generator.choice([0.02, 0.5, 3, 10]) * self._generator.random())

    async def _restart_later(self, *machines):
        await self._wait_randomly()
        for machine in machines:
            machine.start()

    async def _cut_links(self, name, pair_set, pairs):
        self._record(name, pairs)
        pair_set.update(pairs)
        await self._wait_randomly()
        await self._wait_randomly()
        pair_set.difference_update(pairs)

    async def _call_as_operator(self, request):
        hub = self._generator.choice(self._world.hubs)
        with contextlib.suppress(ReplayHubError):
            await SimulatedChannel(self._world, self._world.client_process, OPERATOR_TOKEN, hub.name).call(request)
            return True
        return False

    async def _repeat_as_operator(self, request):
        while not await self._call_as_operator(request):
            await asyncio.sleep(0.5)

    async def inject_crash(self):
        machine = self._choose_machine()
        self._record("crash", machine.name)
        machine.crash()
        await self._restart_later(machine)

    async def inject_power_loss(self):
        machines = list(self._world.machines.values())
        machines = self._generator.sample(machines, self._generator.choice([1, 1, 2, len(machines)]))
        self._record("power loss", [machine.name for machine in machines])
        for machine in machines:
            machine.crash(loses_power=True)
        await self._restart_later(*machines)

    async def inject_pause(self):
        if process := self._choose_machine().process:
            self._record("pause", process.name)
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

    async def inject_full_disk(self):
        machine = self._choose_machine()
        self._record("full disk", machine.name)
        machine.disk.is_full = True
        await self._wait_randomly()
        machine.disk.is_full = False

    async def inject_failing_fsync(self):
        machine = self._choose_machine()
        self._record("failing fsync", machine.name)
        machine.disk.sync_failure_probability = 0.5
        await self._wait_randomly()
        machine.disk.sync_failure_probability = 0.0

    async def inject_wipe(self):
        if self._begin_loss(machine := self._choose_machine()):
            self._record("wiped disk", machine.name)
            machine.replace_disk()
            await self._restart_later(machine)

    async def inject_wipe_of_isolated_pair(self):
        """Let two hubs create records that only they hold, then wipe one while the other stays unreachable."""
        wiped, other = self._generator.sample(self._world.hubs, 2)
        dropped_pairs = self._world.network.dropped_pairs

        def list_pairs(*inside):
            pairs = itertools.permutations(self._world.hubs, 2)
            return [(first.name, second.name) for first, second in pairs if (first in inside) != (second in inside)]

        await self._cut_links("partial partition", dropped_pairs, list_pairs(wiped, other))
        if self._begin_loss(wiped):
            self._record("wiped disk", wiped.name)
            wiped.replace_disk()
            wiped.start()
            await self._cut_links("partial partition", dropped_pairs, list_pairs(other))

    async def inject_restore(self):
        machine = self._choose_machine()
        if machine.backup is None or self._generator.random() < 0.5:
            machine.take_backup()
            await asyncio.sleep(self._generator.uniform(0, 8))
        if self._begin_loss(machine):
            self._record("restored disk", machine.name)
            machine.replace_disk(machine.backup)
            await self._restart_later(machine)

    async def inject_lost_catalog(self):
        if self._begin_loss(machine := self._choose_machine()):
            self._record("lost catalog file", machine.name)
            machine.replace_disk((machine.disk.durable, machine.disk.cache, b""))
            await self._restart_later(machine)

    async def inject_bit_rot(self):
        hub = self._generator.choice(self._world.hubs)
        directory = self._generator.choice([hub.disk.durable, hub.disk.cache])
        if directory.names and (directory is hub.disk.cache or self._begin_loss(hub)):
            for name in self._generator.choices(list(directory.names)[-4:], k=2):
                self._record("bit rot or lost file", hub.name, name)
                if self._generator.random() < 0.3:
                    directory.names.pop(name, None)
                elif inode := directory.names.get(name):
                    inode.data = inode.data[:-1] + bytes([(inode.data[-1] + 1) % 256])

    async def inject_damaged_row(self):
        machine = self._choose_machine()
        if (rows := machine.query("SELECT position FROM records")) and self._begin_loss(machine):
            statement = self._generator.choice(["DELETE FROM records", "UPDATE records SET body = x'00'"])
            if machine.query(f"{statement} WHERE position = ? RETURNING 1", *self._generator.choice(rows)):
                self._record("damaged catalog row", machine.name)

    async def inject_clock_jump(self):
        machine = self._choose_machine()
        self._record("clock jump", machine.name)
        machine.clock_offset = self._generator.uniform(-10, 10) * 86_400

    async def inject_prune(self):
        if segment_ids := list(self._oracle.payloads)[-self._generator.choice([2, 100]) :]:
            request = PruneSegments(self._generator.choices(segment_ids, k=self._generator.randint(1, 3)), "simulation")
            self._record("operator prune", request.ids)
            await self._call_as_operator(request)

    async def inject_membership_change(self):
        if self.is_changing_members:
            return
        self.is_changing_members = True
        hub = self._generator.choice(self._world.hubs)
        if len(self._world.hubs) <= self._generator.choice([3, 4]):
            await self._add_hub()
        elif self._generator.random() < 0.4 and self._begin_loss(hub):
            self._record("dead hub removed", hub.name)
            self._world.destroy_machine(hub)
            await self._repeat_as_operator(RemoveHub(hub.name, is_dead=True, allow_shrink=True))
        else:
            await self._drain_hub(hub)
        self.is_changing_members = False

    async def _add_hub(self):
        name = f"hub-{self._generator.getrandbits(24):06x}"
        self._record("hub added", name)
        await self._repeat_as_operator(AddHub(name, f"https://{name}", hash_token(name), allow_shrink=True))
        while not (informed := [hub.node for hub in self._world.hubs if self._get_member_state(hub, name)]):
            await asyncio.sleep(0.2)
        machine = self._world.create_hub(name, informed[0].catalog.settings.list_settings())
        machine.disk.is_stale = True
        await self._restart_later(machine)

    async def _drain_hub(self, hub):
        self._record("hub drained", hub.name)
        await self._repeat_as_operator(RemoveHub(hub.name, allow_shrink=True))
        while not any(self._get_member_state(other, hub.name) == "removed" for other in self._world.hubs):
            await asyncio.sleep(0.05)
        self._world.destroy_machine(hub)
        self._world.counts["R13: hub left"] += 1
        is_safe = self._oracle.get_lowest_copy_count() >= self._oracle.required_copy_count
        self._oracle.require(is_safe, f"R13: {hub.name} left with one of two copies")

    def _get_member_state(self, observer, name):
        member = observer.node and observer.node.catalog.settings.get(HubMember, name)
        return member and member.state
