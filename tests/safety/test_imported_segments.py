"""A cursor from before `hub import` covers the imported segments at a site that has lost their first adds."""

import pytest
from msgspec.structs import replace

from tests.harness import get_sorted_ids, pull_segments

pytestmark = pytest.mark.parametrize("world", [4], indirect=True)


def save_at_last_hubs(world, index):
    """Return the upload with which `hub import` would bring back a new segment."""
    upload, catalog = world.create_upload(index), world.site.node.catalog
    world.run_coroutine(world.publish_segment(upload))
    world.run_coroutine(world.wait_until(lambda: catalog.get_add(upload.id)))
    [(position, add)] = catalog.look_up([upload.id]).adds[upload.id].items()
    stream, sequence = catalog.get_dot(position)
    return replace(upload, site=add.site, save_time=add.time, replaced_stream=stream, replaced_sequence=sequence)


@pytest.fixture
def abandoned(world):
    """The uploads of a learned, a rejected and an unseen segment, and a checkpoint that is also committed."""
    world.advance_time(10)
    world.partition_machines([world.site, *(dead_hubs := world.hubs[2:])])
    uploads = [save_at_last_hubs(world, 0), save_at_last_hubs(world, 1)]
    pull_segments(agent := world.open_agent(), 2)
    agent.reject(uploads[1].id, "bad labels")
    agent.commit()
    checkpoint = agent.state_dict()
    uploads.append(save_at_last_hubs(world, 2))
    for hub in dead_hubs:
        world.destroy_machine(hub)
        world.remove_hub(hub)
    world.network.dropped_pairs.clear()
    world.advance_time(30)
    return uploads, checkpoint


def import_segments(world, uploads):
    for upload in uploads:
        world.run_coroutine(world.create_channel(world.hubs[0]).put_segment(upload, world.read_chunks(upload)))
    world.advance_time(30)


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_rebuilt_site_delivers_only_the_imported_segment_that_the_cursor_lacks(world, abandoned, has_checkpoint):
    uploads, checkpoint = abandoned
    import_segments(world, uploads)
    world.rebuild_site()
    agent = world.open_agent()
    if has_checkpoint:
        agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == [uploads[2].id]


def test_checkpoint_covers_an_import_that_followed_the_rebuild(world, abandoned):
    uploads, checkpoint = abandoned
    world.rebuild_site()
    import_segments(world, uploads)
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == [uploads[2].id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GO6: a rebuilt site drops the dots that no hub has")
def test_import_after_the_rebuild_repeats_nothing(world, abandoned):
    uploads, checkpoint = abandoned
    world.rebuild_site()
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    import_segments(world, uploads)
    assert get_sorted_ids(agent.pull()) == [uploads[2].id]
