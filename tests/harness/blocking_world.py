"""Runs the public, blocking `Agent` against the simulator. Each call advances the simulated clock."""

import asyncio
import contextlib
from dataclasses import dataclass
from types import SimpleNamespace

import tomli_w

from replayhub import Agent
from replayhub.catalog.settings import HubMember
from replayhub.transport.kit import Kit
from replayhub.transport.messages.access import InviteSite, JoinSite
from replayhub.transport.tokens import hash_token
from tests.harness.scripted_world import ScriptedWorld
from tests.simulation.agent import AGENT_TOKEN
from tests.simulation.network import SimulatedChannel
from tests.simulation.oracle import ViolationError

MIRROR_SECONDS = 7  # Every reachable hub then stores the site's latest report.


class BlockingWorld(ScriptedWorld):
    """Agents use `site`. The oracle is disabled, so only a test's own assertions raise AssertionError."""

    def __init__(self, directory, monkeypatch, hub_count):
        super().__init__(0, directory, hub_count=hub_count, site_count=1, storage_cap=None, repair_delay_seconds=600)
        [self.site] = self.sites
        self.oracle.require = lambda _condition, _message: None
        self._reissued_tokens = {}  # By node name.
        self._kit_path = directory / "agent.toml"
        kit = {"version": 1, "role": "agent", "network_id": "network", "token": AGENT_TOKEN, "ca_certificate": "-"}
        self._kit_path.write_text(tomli_w.dumps(kit | {"memory_map": False, "urls": {"site-0": "https://site-0:1"}}))
        clock = SimpleNamespace(monotonic=self.loop.time, sleep=self.advance_time)
        monkeypatch.setattr("replayhub.client.connection.time", clock)
        monkeypatch.setattr("replayhub.client.pull.time", clock)
        monkeypatch.setattr("replayhub.client.connection.BlockingChannel", lambda kit, _url: _AgentChannel(self, kit))
        monkeypatch.setattr("tests.simulation.machine.SimulatedChannel", self._create_node_channel)

    def _create_node_channel(self, world, process, name, url):
        return SimulatedChannel(world, process, self._reissued_tokens.get(name, name), url)

    def close(self):
        self.client_process.kill()
        for machine in list(self.machines.values()):
            self.destroy_machine(machine)
        self.loop.run_until(lambda: False)

    def run_coroutine(self, coroutine, machine=None):
        """Return the result of `coroutine`, which runs in the process of `machine`, or else in the clients'."""

        async def capture_outcome():
            return await asyncio.gather(coroutine, return_exceptions=True)

        task = (machine.process if machine else self.client_process).start_task(capture_outcome())
        self.loop.run_until(task.done)
        [outcome] = task.result()
        if isinstance(outcome, ViolationError):
            raise TimeoutError(str(outcome)) from outcome
        if isinstance(outcome, BaseException):
            raise outcome
        return outcome

    def advance_time(self, seconds):
        self.run_coroutine(asyncio.sleep(seconds))

    def call_node(self, machine, request, token=None):
        return self.run_coroutine(self.create_channel(machine, token).call(request))

    def open_agent(self, name="learner", **options):
        return Agent(name, self._kit_path, **options)

    def add_segments(self, count):
        """Save `count` new segments of the agent `producer`, and return their IDs."""
        return self.run_coroutine(self.save_segments(count))

    def apply_prune(self, segment_ids):
        self.run_coroutine(self.prune_segments(self.hubs[0], segment_ids))
        self.advance_time(MIRROR_SECONDS)

    def publish_setting(self, hub, setting):
        self.run_coroutine(hub.node.author.publish_settings([setting], "operator", "test"), hub)

    def remove_hub(self, hub):
        self.publish_setting(self.hubs[0], HubMember(name=hub.name, url=f"https://{hub.name}", state="removed"))

    def reissue_site_token(self, **options):
        """Do what `site reissue` and `site join` do. Only new channels of the site use the new token."""
        hub, name = self.hubs[0], self.site.name
        self.advance_time(MIRROR_SECONDS)
        token = f"{self._reissued_tokens[name]}-again" if name in self._reissued_tokens else "reissued"
        self.call_node(hub, InviteSite(name, hash_token(f"{token}-code"), 600, is_reissue=True, **options))
        self.call_node(hub, JoinSite(hash_token(token)), f"{token}-code")
        self._reissued_tokens[name] = token
        self.advance_time(MIRROR_SECONDS)

    def rebuild_site(self, backup=None):
        """Let the site mirror its state, and then recover from an empty disk or from `backup`."""
        self.advance_time(MIRROR_SECONDS)
        self.site.replace_disk(backup)
        self.site.start()
        self.run_coroutine(self.wait_until(lambda: self.site.node and not self.site.node.get_status().is_catching_up))

    def reconnect_wiped_site(self):
        """Replace the disk of the partitioned site before it can mirror its state, and start it with all links."""
        self.site.replace_disk()
        self.network.dropped_pairs.clear()
        self.site.start()

    def roll_back_site(self, offline_seconds=8):
        """Let the site mirror its state, and start it from the snapshot `site.backup`, at first without any link."""
        self.advance_time(MIRROR_SECONDS)
        self.site.replace_disk(self.site.backup)
        self.site.disk.is_stale = False
        self.network.refused_pairs.update((self.site.name, hub.name) for hub in self.hubs)
        self.schedule(offline_seconds, self.network.refused_pairs.clear)
        self.site.start()
        self.run_coroutine(self.wait_until(lambda: self.site.node))


@dataclass
class _AgentChannel:
    """Replaces `BlockingChannel`."""

    world: BlockingWorld
    kit: Kit
    url: str = "https://site-0:1"

    def _create_channel(self):
        return self.world.create_channel(self.world.site, self.kit.token)

    def call(self, *arguments):
        return self.world.run_coroutine(self._create_channel().call(*arguments))

    def put_segment(self, upload, chunks, _timeout_seconds=None):
        self.world.oracle.payloads[upload.id] = b"".join(chunks)
        return self.world.run_coroutine(self._create_channel().put_segment(upload, self.world.read_chunks(upload)))

    def get_segment(self, segment_id, _timeout_seconds, **_options):
        async def download_segment():
            async with self._create_channel().get_segment(segment_id) as download:
                return download.size, [chunk async for chunk in download.chunks]

        return contextlib.nullcontext(self.world.run_coroutine(download_segment()))
