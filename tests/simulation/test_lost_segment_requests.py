"""A site stops requesting a lost segment, whichever hubs it reaches."""

import asyncio
import contextlib
from unittest import mock

import pytest
from blake3 import blake3

from replayhub.catalog.records import Add, Kind
from replayhub.hub.replicas.index import LOST
from replayhub.site.delivery.pull_scan import PullScan
from replayhub.transport.messages.replication import ListUnavailableSegments
from tests.harness.scripted_world import run_script
from tests.simulation.test_prefetch import Learner
from tests.simulation.test_repair_scheduling import destroy_all_copies


@pytest.mark.parametrize("reaches_homes", [True, False])
def test_site_stops_requesting_a_lost_segment(reaches_homes):
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        await destroy_all_copies(world, segment_id)
        await world.wait_until(lambda: sum(hub.node.get_hub_state().lost_count for hub in world.hubs) >= 2)
        [other_hub] = [hub for hub in world.hubs if not hub.query("SELECT 1 FROM replicas")]
        site, learner = world.sites[0], Learner(world, "learner")
        for hub in world.hubs:
            if hub is not other_hub and not reaches_homes:
                world.network.dropped_pairs |= {(site.name, hub.name), (hub.name, site.name)}

        async def repeat_pulls(duration_seconds):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(duration_seconds):
                    while True:
                        await learner.pull_ids()
                        await asyncio.sleep(1)

        await repeat_pulls(120)
        with mock.patch.object(other_hub.node, "open_segment", wraps=other_hub.node.open_segment) as open_segment:
            await repeat_pulls(60)
        return open_segment.call_count

    if (request_count := run_script(run_scenario, site_count=1)) > 2:
        pytest.fail(f"The site requested the lost segment {request_count} times in 60 s.")


def list_segments_without_copies(world, count):
    """Return the IDs of `count` new segments, once their homes report them as lost."""
    hub = world.hubs[0]
    adds = [
        Add(blake3(index.to_bytes(4)).digest(), "liver", 1000, 1, "other", "producer", 1.8e9) for index in range(count)
    ]
    world.run_coroutine(hub.node.author.publish_records(Kind.ADD, adds), hub)

    def count_lost():
        return sum(hub.node.get_hub_state().lost_count for hub in world.hubs)

    world.run_coroutine(world.wait_until(lambda: count_lost() == 2 * count))
    return [add.id for add in adds]


def test_restarted_hub_gets_no_request_for_a_lost_segment(world):
    list_segments_without_copies(world, 3000)
    hub = world.hubs[0]
    world.network.refused_pairs.update((world.site.name, other.name) for other in world.hubs[1:])
    world.advance_time(10)
    agent = world.open_agent()
    hub.crash()
    world.advance_time(4)
    hub.start()
    world.run_coroutine(world.wait_until(world.site.node.links.list_reachable))
    with mock.patch.object(hub.node, "open_segment", wraps=hub.node.open_segment) as open_segment:
        assert not list(agent.pull(timeout=3))
    assert open_segment.call_count == 0


def test_requests_of_sites_share_one_read_of_the_list(world):
    list_segments_without_copies(world, 3000)
    hub = world.hubs[0]
    index = hub.node.replicas.index
    world.advance_time(2)
    with mock.patch.object(index, "list_unavailable", wraps=index.list_unavailable) as list_unavailable:
        pages = [world.call_node(hub, ListUnavailableSegments("0" * 64), world.site.name) for _ in range(5)]
    assert [len(page) for page in pages] == [index.count_missing(LOST)] * 5
    assert [call.args[0] for call in list_unavailable.call_args_list].count("0" * 64) == 1


def test_pull_examines_lost_segments_again_only_after_one_has_left_the_list(world):
    segment_ids, agent = list_segments_without_copies(world, 20), world.open_agent()
    world.advance_time(10)
    assert not list(agent.pull())
    with mock.patch.object(
        PullScan, "_classify_positions", autospec=True, side_effect=PullScan._classify_positions
    ) as classify:
        assert not list(pull := agent.pull())
    assert (pull.pending_count, classify.call_count) == (20, 0)
    world.apply_prune(segment_ids[:1])
    assert not list(pull := agent.pull())
    assert pull.pending_count == 19


def test_surveys_of_lost_segments_pause_during_uploads(world):
    list_segments_without_copies(world, 3000)
    hub = world.hubs[0]
    world.start_stalled_upload(hub, 0)
    world.advance_time(0.1)
    with mock.patch.object(hub.node.surveyor, "survey_hubs", wraps=hub.node.surveyor.survey_hubs) as survey_hubs:
        world.run_coroutine(hub.node.replicas.index.schedule_checks(hub.node.replicas.index.list_lost_ids(3000)), hub)
        world.advance_time(0.9)
    assert 1 <= survey_hubs.call_count <= 2
