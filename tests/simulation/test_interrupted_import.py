"""No holder lists an interrupted import, because it does not know the segment's save time."""

import pytest
from msgspec.structs import replace

from replayhub.errors import UnavailableError
from replayhub.transport.messages.status import GetStatus


def test_import_that_fails_before_its_add_keeps_its_times_when_it_is_repeated(world, monkeypatch):
    hub = world.hubs[0]
    upload = replace(world.create_upload(0), site=world.site.name, save_time=2000.0, earliest_save_time=1000.0)

    def import_segment():
        world.run_coroutine(world.create_channel(hub).put_segment(upload, world.read_chunks(upload)))

    async def fail_add(*_arguments):
        raise UnavailableError("The test interrupts the import.")

    with monkeypatch.context() as patch:
        patch.setattr(hub.node.author, "publish_add", fail_add)
        with pytest.raises(UnavailableError):
            import_segment()
    world.advance_time(120)
    assert hub.node.catalog.get_add(upload.id) is None

    import_segment()

    add = hub.node.catalog.get_add(upload.id)
    assert (add.site, add.agent, add.time, add.earliest_time) == (world.site.name, "producer", 2000.0, 1000.0)
    world.advance_time(30)
    assert not any(world.call_node(member, GetStatus()).unlisted_count for member in world.hubs)
