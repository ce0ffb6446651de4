"""With over six hubs, relays and standby polls are paced, and every site still learns of a save promptly."""

import asyncio
import itertools
from collections import Counter

from benchmarks.scale.simulated_mesh import measure_delay, measure_delay_after_death, run_mesh, save_segment
from replayhub.concurrency import get_time
from replayhub.transport.messages.replication import CopySiteReport, StoreSiteReport
from replayhub.transport.messages.sync import Sync

HUB_COUNT = 10
SITE_COUNT = 3


async def measure_steady_saves(world, hubs):
    saves = []
    for hub in itertools.islice(itertools.cycle(hubs), 16):
        saves.append(asyncio.create_task(measure_delay(world, hub)))
        await asyncio.sleep(0.25)
    return await asyncio.gather(*saves)


def test_requests_are_paced_without_delaying_a_save():
    async def run_scenario(world):
        counts = Counter()
        world.observe_messages(
            lambda item: isinstance(item, Sync) and counts.update(["hub" if item.sender else "site"])
        )
        await asyncio.sleep(4)
        counts.clear()
        await asyncio.sleep(8)
        assert counts["site"] / 8 / SITE_COUNT < 3.7  # Unpaced: 4.5.
        counts.clear()
        assert max(await measure_steady_saves(world, world.hubs)) < 0.25
        assert counts["hub"] / 4 / HUB_COUNT < 23  # Unpaced: 25.

    run_mesh(run_scenario, 0, HUB_COUNT, SITE_COUNT)


def test_add_at_one_peer_reaches_every_site_after_its_origin_has_vanished():
    async def run_scenario(world):
        await asyncio.sleep(4)
        for site in world.sites:
            origin = world.machines[site.node.mirror.rank_hubs()[0].name]
            peer = world.machines[site.node.mirror.rank_hubs()[-1].name]
            assert await measure_delay_after_death(world, origin, peer) < 0.55
            await asyncio.sleep(3.37)

    run_mesh(run_scenario, 0, HUB_COUNT, SITE_COUNT)


def test_hub_that_missed_an_add_relays_it_to_all_peers_at_once():
    async def run_scenario(world):
        await asyncio.sleep(4)
        origin, peer, relay, *others = world.hubs
        delay = asyncio.create_task(measure_delay_after_death(world, origin, peer))
        await world.wait_until(lambda: origin.node.catalog.pending_heads)
        world.network.dropped_pairs |= {(peer.name, hub.name) for hub in others}
        await world.wait_until(lambda: relay.node.catalog.add_positions)
        await asyncio.sleep(0.1)  # The shortest delay of a batched relay.
        assert sum(bool(hub.node.catalog.add_positions) for hub in others) >= len(others) - 1
        await delay

    run_mesh(run_scenario, 0, HUB_COUNT, SITE_COUNT)


def test_site_polls_the_hubs_that_its_best_hub_cannot_reach():
    async def run_scenario(world):
        await asyncio.sleep(4)
        site, hubs = world.sites[0], [world.machines[link.name] for link in world.sites[0].node.mirror.rank_hubs()]
        pairs = {(inner.name, outer.name) for inner in hubs[-2:] for outer in hubs[:-2]}
        world.network.dropped_pairs |= pairs | {pair[::-1] for pair in pairs}
        await asyncio.sleep(5)
        links = [site.node.links.get_link(hub.name) for hub in hubs[-2:]]
        exchange_counts = [link.exchange_count for link in links]
        await asyncio.sleep(7)
        assert all(link.exchange_count >= count + 2 for link, count in zip(links, exchange_counts, strict=True))
        assert await measure_delay(world, hubs[-1]) < 3.5

    run_mesh(run_scenario, 0, HUB_COUNT, SITE_COUNT)


def test_routine_reports_rotate_over_all_hubs():
    async def run_scenario(world):
        await asyncio.sleep(4)
        messages, start_time = [], world.hubs[0].node.environment.get_wall_time()
        world.observe_messages(lambda item: isinstance(item, StoreSiteReport) and messages.append(item))
        for _ in range(5):  # Each save makes the site commit, and so report within 5 s.
            await measure_delay(world, world.hubs[0])
            await asyncio.sleep(5)
        assert len(messages) <= 3 * 6  # To all hubs: 50.
        assert all(hub.node.reports.list_sites()[0].time > start_time for hub in world.hubs)

    run_mesh(run_scenario, 0, HUB_COUNT, 1)


def test_restarted_hub_copies_no_report_that_it_has():
    async def run_scenario(world):
        await asyncio.sleep(12)
        for site in world.sites:
            site.crash()
        await asyncio.sleep(1)
        for hub in world.hubs:  # One may have missed a site's last report.
            await hub.node.report_copier.restore_reports()
        messages, hub = [], world.hubs[0]
        world.observe_messages(lambda item: isinstance(item, CopySiteReport) and messages.append(item))
        hub.crash()
        hub.start()
        await world.wait_until(lambda: hub.node and hub.node.report_copier.get_voter_state() == "started")
        assert not messages

    run_mesh(run_scenario, 0, 4, SITE_COUNT)


def test_frequent_adds_share_syncs_and_no_save_waits_for_a_pause():
    async def run_scenario(world):
        world.network.latency_seconds = 0.001
        await asyncio.sleep(4)
        messages, end_time = [], get_time() + 1

        async def save_repeatedly(hub):
            durations = []
            while (start_time := get_time()) < end_time:
                await save_segment(world, hub)
                durations.append(get_time() - start_time)
            return durations

        world.observe_messages(lambda item: isinstance(item, Sync) and item.sender and messages.append(item))
        durations = list(itertools.chain(*await asyncio.gather(*map(save_repeatedly, world.hubs[:3]))))
        assert len(messages) < 7 * len(durations)  # Without pauses: 9.5.
        assert max(durations) < 0.08  # A pause lasts 0.18 s.

    run_mesh(run_scenario, 0, HUB_COUNT, 1)


def test_site_polls_a_hub_whose_unavailable_segments_have_changed():
    async def run_scenario(world):
        await asyncio.sleep(4)
        link = world.sites[0].node.mirror.rank_hubs()[-1]
        state = link.state
        await world.wait_until(lambda: link.state is not state)
        world.machines[link.name].node.replicas.index.count_missing = lambda *_partners: 1
        await asyncio.sleep(4)  # The next paced poll is at least 8 s away.
        assert link.state.unavailable_count == 1

    run_mesh(run_scenario, 0, HUB_COUNT, 1)
