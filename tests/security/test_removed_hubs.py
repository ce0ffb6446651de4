"""A hub that was down during a removal exchanges nothing with the removed hub when it starts."""

import pytest

from replayhub.catalog.records import Dot, Kind, Prune, create_stream_id, pack_ids
from replayhub.catalog.settings import SchemaPolicy
from replayhub.catalog.vectors import VectorSummary
from replayhub.errors import AuthenticationError, UnavailableError
from replayhub.transport.messages.replication import ReadSmallReplicas
from replayhub.transport.messages.safety import ListSchemas
from replayhub.transport.messages.sync import GetRecords, Sync
from tests.harness.scripted_world import list_segment_ids

pytestmark = pytest.mark.parametrize("world", [4], indirect=True)


def start_uninformed_holder(world):
    """Return a segment's ID, an isolated and starting holder, and the last state of a hub that was removed."""
    [segment_id] = world.add_segments(1)
    starting_hub = world.list_holders(segment_id)[-1]
    removed_hub = next(hub for hub in world.hubs[1:] if hub is not starting_hub)
    removed_state = starting_hub.node.links.get_link(removed_hub.name).state
    starting_hub.crash()
    world.destroy_machine(removed_hub)
    world.remove_hub(removed_hub)
    world.partition_machines([starting_hub])
    starting_hub.start()
    world.run_coroutine(world.wait_until(lambda: starting_hub.node))
    return segment_id, starting_hub, removed_state


def test_removed_hub_reads_no_segment_from_a_starting_hub(world):
    segment_id, starting_hub, removed_state = start_uninformed_holder(world)

    async def request_segment():
        async with world.create_channel(starting_hub, removed_state.name).get_segment(segment_id):
            pass

    with pytest.raises((AuthenticationError, UnavailableError)):
        world.run_coroutine(request_segment())
    with pytest.raises(UnavailableError, match="is starting"):
        world.call_node(starting_hub, ReadSmallReplicas([segment_id]), removed_state.name)


def test_removed_hub_reads_no_record_from_a_starting_hub(world):
    _, starting_hub, removed_state = start_uninformed_holder(world)
    sync = Sync(VectorSummary({}), 100, sender=removed_state)
    response = world.call_node(starting_hub, sync, removed_state.name)
    assert not response.runs
    sync.session = response.session
    for request in (sync, GetRecords([Dot(stream, 1) for stream in response.summary.heads])):
        with pytest.raises(UnavailableError, match="is starting"):
            world.call_node(starting_hub, request, removed_state.name)


def test_starting_hub_takes_no_setting_from_a_removed_hub_that_answers_first(world):
    *informed_hubs, starting_hub, removed_hub = world.hubs
    starting_hub.crash()
    for hub in informed_hubs:
        world.network.dropped_pairs |= {(hub.name, removed_hub.name), (removed_hub.name, hub.name)}
    world.remove_hub(removed_hub)
    setting = SchemaPolicy(name="policy", is_required=True)
    world.run_coroutine(
        removed_hub.node.catalog.append_records(create_stream_id(7, Kind.SETTING), [setting]), removed_hub
    )
    for hub in informed_hubs:
        hub.process.paused_until = world.loop.time() + 0.8
    starting_hub.start()
    world.advance_time(60)
    assert starting_hub.node.is_ready
    assert not world.call_node(world.site, ListSchemas()).is_required


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("is_dialled_by_informed_hub", [False, True])
def test_removed_hub_that_no_hub_dials_writes_no_prune_or_setting(world, is_restarted, is_dialled_by_informed_hub):
    segment_ids, (*informed_hubs, listener, removed_hub) = world.add_segments(2), world.hubs
    removed_hub.crash()
    world.partition_machines([listener, removed_hub])
    world.network.refused_pairs |= {(listener.name, hub.name) for hub in world.hubs}
    world.remove_hub(removed_hub)
    world.advance_time(10)
    if is_restarted:
        listener.crash()
        listener.start()
    removed_hub.start()
    world.advance_time(10)
    prune = Prune(pack_ids(sorted(segment_ids)), "operator", "test", 0.0, (), ())
    for kind, record in (Kind.PRUNE, prune), (Kind.SETTING, SchemaPolicy(name="policy", is_required=True)):
        world.run_coroutine(removed_hub.node.catalog.append_records(create_stream_id(7, kind), [record]), removed_hub)
    if is_dialled_by_informed_hub:
        names = informed_hubs[0].name, listener.name
        world.network.dropped_pairs -= {names, names[::-1]}
    world.advance_time(20)
    world.destroy_machine(removed_hub)
    world.network.dropped_pairs.clear()
    world.network.refused_pairs.clear()
    world.advance_time(30)
    assert list_segment_ids(world.site) == set(segment_ids)
    assert not world.call_node(world.site, ListSchemas()).is_required
