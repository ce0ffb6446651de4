import itertools
from dataclasses import replace

import pytest

from replayhub.transport.messages.base import Upload


@pytest.fixture
def save_segment(world):
    """Return a function that saves one segment of the given task and site, and returns its ID once it is listed."""
    indexes = itertools.count(1000)
    world.site.node.options = replace(world.site.node.options, cache_bytes=10**6)

    def save_segment(task="liver", site="site-0"):
        upload = world.create_upload(next(indexes), task)
        upload = Upload(upload.id, upload.size, "producer", site)
        hub = world.hubs[int(site[-1]) % len(world.hubs)]
        world.run_coroutine(hub.node.uploads.save_segment(upload, world.read_chunks(upload)), hub)
        world.run_coroutine(world.wait_until(lambda: world.site.node.catalog.get_add(upload.id)))
        return upload.id

    return save_segment


@pytest.fixture(params=["none", "restart", "rebuild", "rollback"])
def inject_site_fault(request, world):
    def inject_site_fault():
        if request.param == "restart":
            world.site.crash()
            world.site.start()
        elif request.param == "rebuild":
            world.rebuild_site()
        elif request.param == "rollback":
            world.roll_back_site()
        world.advance_time(20)

    world.site.take_backup()
    return inject_site_fault
