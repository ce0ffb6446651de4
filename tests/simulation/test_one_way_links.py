"""Records and second copies cross a link on which only one hub can dial."""

import contextlib
import logging

import pytest

from replayhub.catalog.settings import SchemaPolicy
from replayhub.errors import UnavailableError
from replayhub.transport.messages.safety import ListSchemas
from tests.harness.scripted_world import list_segment_ids
from tests.simulation.world import run_simulation


@pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")
@pytest.mark.parametrize("seed", range(30))
def test_promises_hold_under_lasting_one_way_cuts(caplog, seed):
    caplog.set_level(logging.CRITICAL)
    run_simulation(seed, site_count=2, storage_cap=None, hub_count=2, has_one_way_cuts=True)


@pytest.mark.parametrize("world", [2], indirect=True)
@pytest.mark.parametrize("restarted_indexes", [[0], [1], [0, 1]])
def test_changes_take_effect_after_a_restart(world, restarted_indexes):
    pruned_ids, (dialler, listener) = world.add_segments(1), world.hubs
    world.network.refused_pairs.add((listener.name, dialler.name))
    for index in restarted_indexes:
        world.hubs[index].crash()
        world.hubs[index].start()
    world.advance_time(10)
    world.apply_prune(pruned_ids)
    upload = world.create_upload(100)
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(10)
    assert [list_segment_ids(machine) for machine in world.machines.values()] == [{upload.id}] * 3
    world.publish_setting(dialler, SchemaPolicy(name="policy", is_required=True))
    world.advance_time(5)
    assert world.call_node(world.site, ListSchemas()).is_required


@pytest.mark.parametrize(
    ("world", "dialled_indexes"),
    [
        pytest.param(3, {0: [1, 2]}, id="single dialler"),
        pytest.param(3, {0: [1]}, id="third hub unreachable"),
        pytest.param(4, {0: [3], 1: [3]}, id="two diallers and one listener"),
        pytest.param(5, {index: [(index + 1) % 5] for index in range(5)}, id="ring"),
    ],
    indirect=["world"],
)
def test_prune_reaches_every_connected_hub_after_a_restart(world, dialled_indexes):
    segment_ids, hubs = world.add_segments(1), world.hubs
    open_pairs = {(hubs[index], hubs[other]) for index, others in dialled_indexes.items() for other in others}
    for hub in hubs:
        world.network.refused_pairs |= {(hub.name, other.name) for other in hubs if (hub, other) not in open_pairs}
        hub.crash()
        hub.start()
    world.advance_time(15)
    world.apply_prune(segment_ids)
    assert not any(list_segment_ids(hub) for pair in open_pairs for hub in pair)


@pytest.mark.parametrize("world", [4], indirect=True)
def test_saving_continues_while_no_listener_takes_a_prune(world):
    segment_ids, hubs = world.add_segments(1), world.hubs
    world.network.refused_pairs |= {(hub.name, other.name) for hub in hubs[1:] for other in hubs}
    world.network.refused_pairs |= {(world.site.name, hub.name) for hub in hubs[1:]}
    hubs[0].crash()  # The listeners have dialled its present process, and would trust that.
    hubs[0].start()
    world.advance_time(15)
    with contextlib.suppress(UnavailableError):
        world.apply_prune(segment_ids)
    upload = world.create_upload(100)
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(10)
    assert upload.id in list_segment_ids(world.site)
    world.network.refused_pairs.clear()
    world.advance_time(15)
    assert [list_segment_ids(machine) for machine in world.machines.values()] == [{upload.id}] * 5
