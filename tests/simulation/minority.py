"""A run in which two of six hubs stay down while the other nodes crash, lose their disks and are rolled back."""

import asyncio
import contextlib

from replayhub.errors import NotFoundError, UnavailableError
from tests.simulation.faults import FaultInjector
from tests.simulation.operator import SimulatedOperator
from tests.simulation.oracle import list_live_adds
from tests.simulation.world import CONVERGENCE_SECONDS, REPAIR_SECONDS, World, run_simulation

DOWN_COUNT = 2
START_SECONDS = 20  # From the end of the last fault, whose timeouts may still be running.
FAULT_NAMES = ["crash", "power_loss", "pause", "full_partition", "partial_partition", "wipe", "restore", "prune"]


class MinorityFaults(FaultInjector):
    def __init__(self, world, operator):
        super().__init__(world, operator)
        self._enabled = [getattr(self, f"inject_{name}") for name in FAULT_NAMES] + [self._inject_unseen_rollback] * 3

    def _choose_machine(self):
        return self._generator.choice([item for item in self._world.machines.values() if not item.is_disabled])

    async def stop_minority(self):
        """For a while, only the minority and one site see what they save, prune and deliver."""
        world = self._world
        hubs, site = self._generator.sample(world.hubs, DOWN_COUNT), self._generator.choice(world.agents).site
        pairs = self._list_boundary_pairs([site, *hubs], world.machines.values())
        world.network.refused_pairs.update(pairs)
        await self._operator.prune_segments(hubs[0])
        await asyncio.sleep(self._generator.uniform(0, 5))
        world.record_fault("minority down", [hub.name for hub in hubs])
        for hub in hubs:
            hub.is_disabled = True
            hub.crash()
        world.network.refused_pairs.difference_update(pairs)
        return hubs

    async def _inject_unseen_rollback(self):
        """Unlike `inject_rollback`, it waits for no witness."""
        machine = self._choose_machine()
        if not machine.node:
            return
        machine.take_backup()
        snapshot = machine.backup
        await self._wait_randomly()
        if self._losses.begin_loss(machine):
            self._world.record_fault("rollback", machine.name)
            machine.crash(loses_power=self._generator.random() < 0.3)
            machine.replace_disk(snapshot, keeps_seal=True)
            machine.disk.is_stale = False
            if machine.is_hub:
                self._world.oracle.undetected_rollback_names.add(machine.name)
            await self._restart_later(machine)


class MinorityWorld(World):
    async def run_minority_scenario(self):
        generator, injector = self.get_generator("scenario"), MinorityFaults(self, SimulatedOperator(self))
        for machine in self.machines.values():
            machine.start()
        workloads = [self.client_process.start_task(agent.run_workload()) for agent in self.agents]
        await asyncio.sleep(generator.uniform(3, 8))
        down_hubs = await injector.stop_minority()
        faults = self.client_process.start_task(injector.run_faults())
        await asyncio.sleep(generator.choice([10, 20, 40]))
        self.is_under_load = False
        await faults
        await self._wait_until(self._find_unstarted_nodes, START_SECONDS)
        await asyncio.gather(*workloads)
        await self._check_new_segments_are_learned()
        self.log("the minority returns")
        for hub in down_hubs:
            hub.is_disabled = False
            hub.start()
        await self._wait_until(self._find_unfinished_work, REPAIR_SECONDS)
        await self._wait_until(self._find_presuming_sites, CONVERGENCE_SECONDS)
        for agent in self.agents:
            await self.check_learning_is_complete(agent)

    def _find_unstarted_nodes(self):
        for machine in self.machines.values():
            node = machine.node
            if not machine.is_disabled and not (node and (node.may_list if machine.is_hub else node.is_ready)):
                yield f"Q3: {machine.name} has not started with a majority"

    def _find_presuming_sites(self):
        for agent in self.agents:
            if agent.site.node.cursors.is_presuming:
                yield f"Q6: the presumption of {agent.site.name} has not ended"

    async def _check_new_segments_are_learned(self):
        earlier_ids = set(self.oracle.payloads)
        await self._save_new_segments(self.agents)
        new_ids = self.oracle.payloads.keys() - earlier_ids
        for agent in self.agents:
            await self._wait_until(lambda agent=agent: new_ids - list_live_adds(agent.site.node).keys(), START_SECONDS)
            end_time = self.loop.time() + CONVERGENCE_SECONDS
            while not new_ids <= agent.learned_ids and self.loop.time() < end_time:
                with contextlib.suppress(NotFoundError, UnavailableError):
                    await agent.pull_segments()
                await asyncio.sleep(0.1)
            self.oracle.require(new_ids <= agent.learned_ids, f"Q3: {agent.name} gets no segment from a majority")


def run_minority_simulation(seed, **parameters):
    return run_simulation(
        seed, MinorityWorld.run_minority_scenario, MinorityWorld, hub_count=6, storage_cap=None, **parameters
    )
