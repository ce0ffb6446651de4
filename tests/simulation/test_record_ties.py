"""Hubs that are split evenly on a record agree again, without losing a saved segment or undoing a prune."""

import asyncio

import pytest

from replayhub.catalog.records import Kind
from replayhub.catalog.settings import SchemaPolicy
from tests.harness.altered_records import alter_record, count_unresolved_records
from tests.harness.scripted_world import list_segment_ids, run_script


@pytest.fixture(autouse=True)
def disable_background_audit(monkeypatch):
    monkeypatch.setattr("replayhub.node.audit.FIRST_PASS_DELAY_SECONDS", 10**6)


def flip_last_bit(segment_id):
    return (int(segment_id, 16) ^ 1).to_bytes(32)


@pytest.mark.parametrize("hub_count", [2, 4])
@pytest.mark.parametrize(
    "changes", [{"task": "aorta"}, {"task": "spine"}, {"size": 10**6}, {"time": 1.0}, {"digest": b"\xff" * 32}]
)
def test_add_that_matches_its_segment_wins(hub_count, changes):
    async def run_scenario(world):
        [segment_id] = await world.save_segments(1)
        expected_add, holders = world.hubs[0].node.catalog.get_add(segment_id), world.list_holders(segment_id)
        for hub in sorted(world.hubs, key=holders.__contains__)[: hub_count // 2]:
            await alter_record(world, hub, Kind.ADD, expected_add.digest, **changes)

        assert await count_unresolved_records(world) == 0
        for hub in world.hubs:
            assert hub.node.catalog.list_page(0) == ([expected_add], None)
            assert hub.node.catalog.get_totals().live_bytes == expected_add.size
        assert world.list_holders(segment_id) == holders

    run_script(run_scenario, hub_count=hub_count)


def test_adds_of_two_stored_segments_both_stay_listed():
    async def run_scenario(world):
        segment_ids = await world.save_segments(2)
        first, second = map(world.hubs[0].node.catalog.get_add, segment_ids)
        await alter_record(world, world.hubs[1], Kind.ADD, first.digest, digest=second.digest, time=first.time + 1)

        assert await count_unresolved_records(world) == 0
        for hub in world.hubs:
            assert list_segment_ids(hub) == set(segment_ids)
            assert hub.node.catalog.get_totals().live_count == 2

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("create_digest", [flip_last_bit, lambda _: bytes(32), lambda _: b"\xff" * 32])
def test_prune_survives_whichever_version_wins(create_digest):
    async def run_scenario(world):
        pruned_id, live_id = await world.save_segments(2)
        await world.prune_segments(world.hubs[0], [pruned_id])
        await world.wait_until_settled()
        digest = bytes.fromhex(pruned_id)
        await alter_record(world, world.hubs[1], Kind.PRUNE, digest, packed_ids=create_digest(pruned_id))

        assert await count_unresolved_records(world) == 0
        for hub in world.hubs:
            assert pruned_id in hub.node.catalog.look_up([pruned_id]).prunes
            assert list_segment_ids(hub) == {live_id}

    run_script(run_scenario, hub_count=2)


def test_disputed_prune_of_a_stored_segment_waits_for_the_operator():
    async def run_scenario(world):
        pruned_id, disputed_id = await world.save_segments(2)
        await world.prune_segments(world.hubs[0], [pruned_id])
        await world.wait_until_settled()
        digest = bytes.fromhex(pruned_id)
        await alter_record(world, world.hubs[1], Kind.PRUNE, digest, packed_ids=bytes.fromhex(disputed_id))

        assert await count_unresolved_records(world) == 2
        assert list_segment_ids(world.hubs[0]) == {disputed_id}
        assert world.hubs[0] in world.list_holders(disputed_id)

        await world.prune_segments(world.hubs[0], [disputed_id])
        await asyncio.sleep(5)
        assert await count_unresolved_records(world) == 0
        for hub in world.hubs:
            assert len(hub.node.catalog.look_up([pruned_id, disputed_id]).prunes) == 2

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize(("changes", "expected_count"), [({"reason": "altered"}, 0), ({"is_required": True}, 2)])
def test_disputed_setting_never_spreads_and_is_resolved_by_setting_it_again(changes, expected_count):
    async def run_scenario(world):
        hub, policy = world.hubs[0], SchemaPolicy(name="policy", is_required=False)
        await hub.process.start_task(hub.node.author.publish_settings([policy], "operator", "original"))
        await alter_record(world, world.hubs[1], Kind.SETTING, b"original", **changes)

        assert await count_unresolved_records(world) == expected_count
        assert not hub.node.catalog.settings.get(SchemaPolicy, "policy").is_required
        await hub.process.start_task(hub.node.author.publish_settings([policy], "operator", "repeated"))
        assert await count_unresolved_records(world) == 0

    run_script(run_scenario, hub_count=2)
