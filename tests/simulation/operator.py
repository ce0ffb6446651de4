"""An operator who prunes, changes caps, and adds and removes hubs, without waiting for one change before the next."""

import asyncio
import contextlib
import math
import re
from dataclasses import replace

from replayhub.catalog.settings import HubMember
from replayhub.errors import ConflictError, ReplayHubError
from replayhub.transport.messages.admin import AddHub, PruneSegments, RemoveHub
from replayhub.transport.messages.quorum import ConfirmChanges
from replayhub.transport.tokens import hash_token
from tests.simulation.network import SimulatedChannel

OPERATOR_TOKEN = "admin"
RETRY_SECONDS = 0.5


class SimulatedOperator:
    def __init__(self, world):
        self.joining_names = set()
        self.drained_names = set()  # Every hub whose drain was requested, whatever the outcome.
        self._dead_removals = []
        self._running_dead_removals = []
        self._world = world
        self._oracle = world.oracle

    @property
    def _generator(self):
        return self._world.get_fault_generator()

    async def _call_hub(self, request, hub=None):
        hub = hub or self._world.get_generator("operator").choice(self._world.hubs)
        await SimulatedChannel(self._world, self._world.client_process, OPERATOR_TOKEN, hub.name).call(request)

    async def _request_change(self, request):
        """Repeat `request` until a hub decides it, and return the refusal or None."""
        request.allow_shrink = self._world.allow_shrink
        while True:
            try:
                return await self._call_hub(request)
            except ConflictError as error:
                self._world.counts["R13: change refused"] += 1
                self._world.log("refused:", error)
                return str(error)
            except ReplayHubError:
                await asyncio.sleep(RETRY_SECONDS)

    async def _repeat_until_accepted(self, request):
        while await self._request_change(request):
            await asyncio.sleep(RETRY_SECONDS)

    def _list_observers(self, name, *states):
        """Return the running hub nodes in whose catalog the member `name` has one of `states`."""
        members = [(hub.node, hub.node.catalog.settings.get(HubMember, name)) for hub in self._world.hubs if hub.node]
        return [node for node, member in members if member and member.state in states]

    async def prune_segments(self, hub=None):
        if segment_ids := list(self._oracle.payloads)[-self._generator.choice([2, 100]) :]:
            request = PruneSegments(self._generator.choices(segment_ids, k=self._generator.randint(1, 3)), "simulation")
            self._world.record_fault("operator prune", request.ids)
            with contextlib.suppress(ReplayHubError):
                await self._call_hub(request, hub)
                await self._call_hub(ConfirmChanges(), hub)

    def restart_with_caps(self, caps):
        """Restart each hub named in `caps` with that `storage_cap`, at nearly the same time."""
        world, spread_seconds = self._world, self._generator.choice([0, 0.3, 3])
        for hub in world.hubs:
            if hub.name in caps:
                world.hub_options[hub.name] = replace(
                    world.hub_options[hub.name], storage_cap=caps[hub.name], allow_shrink=self._world.allow_shrink
                )
                hub.crash()
                world.schedule(self._generator.uniform(0, spread_seconds), hub.start)

    async def add_hub(self):
        name = f"hub-{self._generator.getrandbits(24):06x}"
        self._world.record_fault("hub added", name)
        self.joining_names.add(name)
        await self._repeat_until_accepted(AddHub(name, f"https://{name}", hash_token(name)))
        while not (observers := self._list_observers(name, "active")):
            await asyncio.sleep(0.2)
        machine = self._world.create_hub(name, observers[0].catalog.settings.list_settings())
        machine.disk.is_stale = True
        self.joining_names.remove(name)
        return machine

    async def drain_hub(self, hub):
        self._world.record_fault("hub drained", hub.name)
        self.drained_names.add(hub.name)
        await self._request_change(RemoveHub(hub.name))

    async def remove_dead_hub(self, hub):
        self._world.record_fault("dead hub removed", hub.name)
        is_forced = self._generator.random() < 0.7  # Otherwise hubs refuse while another member is offline.
        request = RemoveHub(hub.name, is_dead=True, abandon_last_copies=is_forced)
        self._dead_removals.append(request)
        self._running_dead_removals.append(request)
        start_time = self._world.loop.time()
        while refusal := await self._request_change(request):
            # Only a dead hub could end these refusals.
            if match := re.search(r"starting or recovering: (.+?)\. So", refusal):
                request.abandon_last_copies |= any(
                    not item.abandon_last_copies and item.name in match[1].split(", ")
                    for item in self._running_dead_removals
                )
            sealed = [other.node for other in self._world.hubs if other.node and other.node.follower.is_sealed]
            request.abandon_last_copies |= any(hub.name in node.catch_up.list_awaited_hubs() for node in sealed)
            recovering = [other.node for other in self._world.hubs if other.node and other.node.disk.is_recovering]
            request.abandon_last_copies |= any(hub.name in node.readiness.list_awaited_hubs() for node in recovering)
            if match := re.search(r"has not answered since the start of (.+?), which", refusal):
                request.assume_no_rollback |= self._check_unanswered_refusal(hub, match[1].split(", "), start_time)
            if "removed without a check" in refusal:
                was_forced = any(item.abandon_last_copies and item is not request for item in self._dead_removals)
                self._oracle.require(was_forced, f"R13: no other removal was forced, but {refusal}")
                request.abandon_last_copies = True
            await asyncio.sleep(RETRY_SECONDS)
            start_time = self._world.loop.time()
        self._running_dead_removals.remove(request)

    def _check_unanswered_refusal(self, dead_hub, names, request_time):
        """Require that the hubs `names` were unconfirmed. Return whether one of them still awaits `dead_hub`."""
        for name in names:
            is_justified = self._oracle.unconfirmed_end_times.get(name, -math.inf) >= request_time
            self._oracle.require(is_justified, f"R13: the removal of {dead_hub.name} awaits {name}, which is confirmed")
        catch_ups = [hub.node.catch_up for hub in self._world.hubs if hub.node and hub.name in names]
        return any(dead_hub.name in catch_up.list_awaited_hubs() for catch_up in catch_ups)

    def restore_capacity(self):
        """Raise the caps to make up for hubs that were removed without consent. Return whether any hub restarts."""
        world = self._world
        if world.allow_shrink or not world.storage_cap or len(world.hubs) == len(world.hub_options):
            return False
        total_bytes = sum(options.storage_cap for options in world.hub_options.values())
        share_bytes = total_bytes // (len(world.hubs) - 1)
        self.restart_with_caps(
            {hub.name: max(share_bytes, world.hub_options[hub.name].storage_cap) for hub in world.hubs}
        )
        return True

    def list_leaving_names(self):
        return [name for name in sorted(self.drained_names) if self._list_observers(name, "leaving")]

    async def destroy_removed_hubs(self):
        """Destroy each drained hub as soon as any hub lists it as removed."""
        while True:
            await asyncio.sleep(0.05)
            for hub in self._world.hubs:
                if hub.name in self.drained_names and self._list_observers(hub.name, "removed"):
                    self._world.destroy_machine(hub)
                    self._world.counts["R13: hub left"] += 1
                    is_safe = self._oracle.get_lowest_copy_count() >= self._oracle.required_copy_count
                    self._oracle.require(is_safe, f"R13: {hub.name} left with one of two copies")
