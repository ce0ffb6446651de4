"""The oracle rejects a cap prune whose only consent belongs to another change."""

import asyncio
import math

import pytest

from replayhub.errors import ConflictError
from replayhub.hub.retention import capacity
from replayhub.transport.messages.admin import RemoveHub
from tests.harness.caps import LARGE_CAP, SMALL_CAP, add_hub, get_limit, remove_dead_hub, restart_hubs
from tests.harness.scripted_world import run_script
from tests.simulation.oracle import ViolationError


async def lower_caps_again_after_a_raise(world, hub_options):
    await restart_hubs(world.hubs, hub_options, SMALL_CAP | {"allow_shrink": True})
    await restart_hubs(world.hubs, hub_options, LARGE_CAP)
    await world.save_segments(20)
    await restart_hubs(world.hubs, hub_options, SMALL_CAP)


async def remove_added_hub(world, hub_options):
    await restart_hubs(world.hubs, hub_options, SMALL_CAP)
    hub_options["hub-3"] = SMALL_CAP
    (await add_hub(world, "hub-3")).start()
    await asyncio.sleep(10)
    await world.save_segments(13)
    await remove_dead_hub(world, world.hubs[3])


async def remove_hub_after_a_refused_request_with_consent(world, hub_options):
    await restart_hubs(world.hubs, hub_options, SMALL_CAP)
    await world.save_segments(13)
    with pytest.raises(ConflictError, match="is running"):
        await world.create_channel(world.hubs[0]).call(RemoveHub("hub-3", is_dead=True, allow_shrink=True))
    await remove_dead_hub(world, world.hubs[3])


async def lower_caps_below_the_segments_after_a_harmless_removal(world, hub_options):
    await remove_dead_hub(world, world.hubs[2])
    await world.save_segments(13)
    await restart_hubs(world.hubs, hub_options, SMALL_CAP)


async def lower_caps_after_a_removal_that_lowered_the_limit(world, hub_options):
    await remove_dead_hub(world, world.hubs[3])
    await restart_hubs(world.hubs, hub_options, SMALL_CAP)
    await world.save_segments(13)


async def lower_a_cap_concurrently_with_a_removal(world, hub_options):
    """Either change alone leaves two uncapped hubs. No author applies the removal first, so hub-4 keeps its share."""
    await restart_hubs([world.hubs[0], *world.hubs[3:]], hub_options, {"storage_cap": None})
    await restart_hubs(world.hubs[1:3], hub_options, SMALL_CAP)
    world.partition_machines(world.hubs[:2])
    await remove_dead_hub(world, world.hubs[4], abandon_last_copies=True)
    await restart_hubs(world.hubs[3:], hub_options, SMALL_CAP)
    assert [get_limit(hub) for hub in world.hubs] == [None] * 4
    world.network.dropped_pairs.clear()
    await asyncio.sleep(20)
    await world.save_segments(20)


async def lower_a_cap_below_the_segments_while_a_raise_ends_a_share(world, hub_options):
    await restart_hubs([world.hubs[0], *world.hubs[3:]], hub_options, {"storage_cap": None})
    await restart_hubs(world.hubs[1:3], hub_options, SMALL_CAP)
    await world.save_segments(20)
    world.partition_machines(world.hubs[:2])
    await remove_dead_hub(world, world.hubs[4], abandon_last_copies=True)
    await restart_hubs(world.hubs[1:2], hub_options, SMALL_CAP | {"storage_cap": 11_000})
    await restart_hubs(world.hubs[3:], hub_options, SMALL_CAP)
    world.network.dropped_pairs.clear()
    await asyncio.sleep(20)


@pytest.mark.parametrize(
    ("apply_changes", "hub_count"),
    [
        (lower_caps_again_after_a_raise, 3),
        (remove_added_hub, 3),
        (remove_hub_after_a_refused_request_with_consent, 4),
        (lower_caps_below_the_segments_after_a_harmless_removal, 3),
        (lower_caps_after_a_removal_that_lowered_the_limit, 4),
        (lower_a_cap_concurrently_with_a_removal, 5),
        (lower_a_cap_below_the_segments_while_a_raise_ends_a_share, 5),
    ],
)
def test_oracle_rejects_a_prune_without_consent(hub_options, monkeypatch, apply_changes, hub_count):
    def compute_limit_without_consent(settings):
        return capacity.compute_limit(capacity.get_current_caps(settings)) or math.inf

    async def run_scenario(world):
        await apply_changes(world, hub_options)
        await asyncio.sleep(10)

    monkeypatch.setattr(capacity, "compute_prune_limit", compute_limit_without_consent)
    with pytest.raises(ViolationError, match="without consent"):
        run_script(run_scenario, hub_count=hub_count)
