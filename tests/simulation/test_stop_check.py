"""`hub check-stop` counts only the copies that their hubs can open."""

import pytest

from replayhub.transport.messages.admin import CountCopies
from tests.harness.scripted_world import run_script
from tests.simulation.test_single_copies import make_unopenable, raise_disk_error, save_uncached_segments


@pytest.mark.parametrize("queried_index", [0, 1])
def test_unopenable_copy_is_not_counted(queried_index):
    async def run_scenario(world):
        segment_ids, (stopping, other) = await save_uncached_segments(world, 2), world.hubs
        make_unopenable(other, segment_ids[:1])
        other.node.durable_files.volume.create_temporary_file = raise_disk_error  # A repaired copy would count.
        request = CountCopies(required_count=1, excluded_hub=stopping.name)
        assert (await world.create_channel(world.hubs[queried_index]).call(request)).faulty_ids == segment_ids[:1]

    run_script(run_scenario, hub_count=2)
