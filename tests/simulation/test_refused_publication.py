"""A publication that no eviction can admit leaves the site's cache unchanged."""

import pytest

from replayhub.errors import LimitExceededError, StorageFullError
from replayhub.transport.messages.base import Upload
from tests.harness.scripted_world import run_script
from tests.simulation.agent import yield_once
from tests.simulation.test_prefetch import save_segment


def test_publication_larger_than_the_disk_evicts_nothing():
    async def run_scenario(world):
        cached_id, site = await save_segment(world), world.sites[0]
        site.node.outbox.capacity_bytes = 50 * 10**9
        for files in (site.node.cache.files, site.node.durable_files):
            files.volume.get_free_bytes = lambda: 10**9
        with pytest.raises((StorageFullError, LimitExceededError)):
            await world.create_channel(site).put_segment(Upload("0" * 64, 2 * 10**9, "producer"), yield_once(b""))
        return cached_id in site.node.cache

    assert run_script(run_scenario)
