"""No combination of cap and member changes prunes without the operator's consent (R10)."""

import asyncio
import itertools

import msgspec
import pytest

from replayhub.catalog.records import Kind, get_kind
from replayhub.catalog.settings import CapConsent, HubMember, Settings, StorageCap
from replayhub.catalog.view import Totals
from replayhub.hub.retention.capacity import compute_excess, compute_limit, compute_prune_limit, create_limit_record
from replayhub.transport.messages.admin import ListSettings, RemoveHub
from replayhub.transport.messages.sync import Sync, SyncResponse
from tests.harness.caps import LARGE_CAP, SMALL_CAP, add_hub, get_limit, remove_dead_hub, restart_hubs, save_at_site
from tests.harness.scripted_world import ScriptedWorld, list_segment_ids, run_script
from tests.simulation.operator import SimulatedOperator
from tests.simulation.world import run_simulation

SEGMENT_COUNT = 60  # About 55 kB.


@pytest.mark.parametrize("seed", range(2))
def test_concurrently_lowered_caps_prune_only_once_each_has_consent(hub_options, seed):
    async def run_scenario(world):
        await world.save_segments(SEGMENT_COUNT)
        await restart_hubs(world.hubs, hub_options, SMALL_CAP)
        await restart_hubs(world.hubs[:1], hub_options, SMALL_CAP | {"allow_shrink": True})
        assert not world.oracle.pruned_ids
        assert world.hubs[0].node.retention.get_status().unconsented_hubs

        await restart_hubs(world.hubs[1:], hub_options, SMALL_CAP | {"allow_shrink": True})
        assert 12_500 < world.hubs[0].node.catalog.get_totals().live_bytes <= 13_500

    run_script(run_scenario, seed, hub_count=4)


def test_removal_of_a_dead_hub_keeps_the_limit_until_it_has_consent(hub_options):
    async def run_scenario(world):
        await world.save_segments(SEGMENT_COUNT)
        await restart_hubs(world.hubs, hub_options, LARGE_CAP | {"storage_cap": 50_000})
        hub, dead_hub = world.hubs[0], world.hubs[-1]
        assert hub.node.retention.get_status().limit_bytes == 67_500  # A change that prunes nothing needs no consent.
        await world.wait_until_settled()
        dead_hub.crash()
        await asyncio.sleep(20)
        await world.create_channel(hub).call(RemoveHub(dead_hub.name, is_dead=True))
        await asyncio.sleep(20)
        assert not world.oracle.pruned_ids

        await world.create_channel(hub).call(RemoveHub(dead_hub.name, is_dead=True, allow_shrink=True))
        await world.wait_until(lambda: hub.node.catalog.get_totals().live_bytes <= 45_000)

    run_script(run_scenario, hub_count=4)


@pytest.mark.usefixtures("hub_options")
def test_hub_that_miscounts_its_usage_gets_no_confirmation():
    async def run_scenario(world):
        segment_ids = await world.save_segments(10)
        await asyncio.sleep(3)
        [usage] = world.hubs[0].node.retention._index.sites.values()
        usage.byte_count += 2**40
        await asyncio.sleep(20)
        assert list_segment_ids(world.hubs[0]) == set(segment_ids)

    run_script(run_scenario)


def test_more_capacity_never_lowers_the_limit():
    sizes = [0, 1, 5, 6, 100, None]
    for others in itertools.product(sizes[1:], sizes[1:], sizes, sizes):
        limits = [compute_limit(dict(enumerate([size, *others]))) for size in sizes]
        assert limits == sorted(limits)


def test_partitioned_hubs_that_list_no_segment_give_no_consent_to_a_lower_cap(hub_options):
    async def run_scenario(world):
        await asyncio.sleep(5)
        world.partition_machines(world.hubs[2:])
        for index in range(100):  # Within the limit of four hubs, and above that of two.
            await world.publish_segment(world.create_upload(index))
        await world.wait_until(lambda: len(list_segment_ids(world.hubs[0])) == 100)

        await restart_hubs(world.hubs[2:], hub_options, SMALL_CAP)
        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)

        assert not world.oracle.pruned_ids
        assert world.hubs[0].node.retention.get_status().unconsented_hubs == [hub.name for hub in world.hubs[2:]]

    run_script(run_scenario, hub_count=4)


def test_first_cap_of_partitioned_hubs_that_list_no_segment_has_no_consent(hub_options):
    async def run_scenario(world):
        world.partition_machines(world.hubs[2:])
        await save_at_site(world, world.sites[0], 30)

        await restart_hubs(world.hubs[2:], hub_options, SMALL_CAP | {"storage_cap": 1000})
        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)

        assert not world.oracle.pruned_ids
        assert world.hubs[0].node.retention.get_status().unconsented_hubs

    caps = [28_000, 28_000, None, None]
    hub_options.update({f"hub-{index}": LARGE_CAP | {"storage_cap": cap} for index, cap in enumerate(caps)})
    run_script(run_scenario, hub_count=4)


def test_hubs_give_no_consent_before_they_have_merged_all_adds(hub_options):
    def withhold_adds(message):
        if isinstance(message, Sync | SyncResponse) and is_withholding:
            message.runs = [run for run in message.runs if get_kind(run.stream) != Kind.ADD]

    async def run_scenario(world):
        nonlocal is_withholding
        await world.wait_until(lambda: all(map(get_limit, world.hubs)))
        world.partition_machines([*world.hubs[2:], world.sites[1]])
        for site in world.sites:
            await save_at_site(world, site, 10)  # Each side fits the lower limit, and their union does not.
        await restart_hubs(world.hubs, hub_options, SMALL_CAP)

        world.observe_messages(withhold_adds)
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: all(len(hub.node.links.list_reachable()) == 3 for hub in world.hubs))
        await asyncio.sleep(3)
        is_withholding = False
        await asyncio.sleep(20)

        assert len(list_segment_ids(world.hubs[0])) == 20

    is_withholding = True
    run_script(run_scenario, hub_count=4)


def test_death_of_a_hub_while_a_smaller_one_joins_keeps_the_limit(hub_options):
    async def run_scenario(world):
        await world.save_segments(20)
        hub_options["hub-2"] = SMALL_CAP
        new_hub = await add_hub(world, "hub-2")
        new_hub.start()
        await remove_dead_hub(world, world.hubs[1], abandon_last_copies=True)

        assert new_hub.node.is_ready
        assert (get_limit(new_hub), world.oracle.pruned_ids) == (90_000, set())

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize(("segment_count", "new_cap"), [(3, 10_000), (14, 7000)])
def test_replacement_of_a_dead_hub_neither_lowers_nor_raises_the_limit(hub_options, segment_count, new_cap):
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]) == 13_500)
        await world.save_segments(segment_count)
        await remove_dead_hub(world, world.hubs[3])
        assert get_limit(world.hubs[0]) == 13_500

        hub_options["hub-4"] = SMALL_CAP | {"storage_cap": new_cap}
        (await add_hub(world, "hub-4")).start()
        await asyncio.sleep(20)
        assert (get_limit(world.hubs[0]), world.oracle.pruned_ids) == (13_500, set())

    hub_options.update({f"hub-{index}": SMALL_CAP for index in range(4)})
    run_script(run_scenario, hub_count=4)


@pytest.mark.usefixtures("hub_options")
def test_commands_receive_no_setting_type_of_the_limit():
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]))
        return {type(item).__name__ for item in await world.create_channel(world.hubs[0]).call(ListSettings())}

    assert run_script(run_scenario) <= {"HubMember", "VoterSet", "StorageCap", "Credential", "SiteRegistration"}


def create_settings(caps):
    members = [HubMember(name=name, url=f"https://{name}") for name in caps]
    return Settings([*members, *(StorageCap(name=name, cap_bytes=cap) for name, cap in caps.items())])


def test_upgrade_keeps_the_limit_of_the_earlier_consents():
    settings = create_settings({"a": 100, "b": 1000})
    assert compute_prune_limit(settings) == 90
    settings.apply(CapConsent(name="a", cap_bytes=1000))
    assert compute_prune_limit(settings) == 900


def test_delayed_consent_does_not_replace_a_limit_that_it_has_not_seen():
    first = create_limit_record("first", {"a": 1000, "b": 1000})
    lowered = create_limit_record("lowered", {"a": 100, "b": 100}, ("first",))
    raised = create_limit_record("raised", {"a": 2000, "b": 2000}, ("first",))
    for records in itertools.permutations([first, lowered, raised]):
        assert compute_prune_limit(Settings([*create_settings(lowered.caps).list_settings(), *records])) == 1800


def test_cap_change_of_a_leaving_hub_keeps_the_consent_to_its_drain(hub_options):
    async def run_scenario(world):
        await world.wait_until(lambda: all(map(get_limit, world.hubs)))
        world.partition_machines(world.hubs[2:])
        for cap_bytes in 11_000, 12_000:
            await restart_hubs(world.hubs[3:], hub_options, SMALL_CAP | {"storage_cap": cap_bytes})
        await world.create_channel(world.hubs[0]).call(RemoveHub("hub-3", allow_shrink=True))
        world.hubs[2].crash()  # So the hubs cannot give the consent themselves.
        world.network.dropped_pairs.clear()
        await asyncio.sleep(20)
        assert get_limit(world.hubs[0]) == 9000

    hub_options.update({f"hub-{index}": SMALL_CAP for index in range(4)})
    run_script(run_scenario, hub_count=4)


def test_outdated_cap_of_a_recovered_hub_does_not_lower_the_limit(hub_options):
    async def run_scenario(world):
        await world.wait_until(lambda: all(map(get_limit, world.hubs)))
        world.hubs[1].crash()
        world.hubs[1].disk.is_stale = True
        await restart_hubs(world.hubs[1:], hub_options, SMALL_CAP)
        assert world.hubs[0].node.catalog.settings.get(StorageCap, "hub-1").cap_bytes == 10_000
        assert get_limit(world.hubs[0]) == 90_000

    run_script(run_scenario, hub_count=2)


@pytest.mark.parametrize("hub_count", [3, 4, 6])
def test_upgrade_keeps_what_the_first_release_tolerated_on_each_hub(hub_count):
    cap_bytes, segment_bytes = 25 * 10**12, 40 * 10**6
    replicas_per_hub = int(0.9 * cap_bytes * (1 - 1 / hub_count) / segment_bytes) + 256
    live_count = hub_count * replicas_per_hub // 2
    limit_bytes = compute_prune_limit(create_settings({f"hub-{index}": cap_bytes for index in range(hub_count)}))
    assert compute_excess(Totals(live_count, live_count * segment_bytes), limit_bytes) == 0


def test_consent_to_one_removal_does_not_cover_the_removal_of_its_replacement(hub_options):
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]) == 135_000)
        await remove_dead_hub(world, world.hubs[3])
        hub_options["hub-4"] = LARGE_CAP | {"storage_cap": 98_000}
        (await add_hub(world, "hub-4")).start()
        await asyncio.sleep(20)
        await remove_dead_hub(world, world.machines["hub-4"])

        for name, expected_bytes in ("hub-3", 134_100), ("hub-4", 90_000):
            await world.create_channel(world.hubs[0]).call(RemoveHub(name, is_dead=True, allow_shrink=True))
            await asyncio.sleep(10)
            assert get_limit(world.hubs[0]) == expected_bytes

    run_script(run_scenario, hub_count=4)


def test_raised_cap_does_not_wait_for_an_added_hub_to_start(hub_options):
    async def run_scenario(world):
        await world.wait_until(lambda: get_limit(world.hubs[0]))
        await add_hub(world, "hub-2")
        await restart_hubs(world.hubs[:2], hub_options, LARGE_CAP | {"storage_cap": 200_000})
        assert get_limit(world.hubs[0]) == 180_000

    run_script(run_scenario, hub_count=2)


def test_first_caps_with_consent_do_not_wait_for_every_hub_to_start():
    async def run_scenario(world):
        for hub in world.hubs[:2]:
            hub.start()
        await asyncio.sleep(30)
        assert get_limit(world.hubs[0]) == 9000

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=3, storage_cap=10_000)


@pytest.mark.parametrize("dead_cap_bytes", [100_000, None])
def test_dead_removal_of_the_previous_release_keeps_the_limit(hub_options, dead_cap_bytes):
    async def run_scenario(world):
        hub, dead_hub = world.hubs[0], world.hubs[3]
        await world.wait_until(lambda: get_limit(hub) == 135_000)
        world.destroy_machine(dead_hub)
        member = hub.node.catalog.settings.get(HubMember, dead_hub.name)
        released_records = [
            CapConsent(name=member.name, cap_bytes=dead_cap_bytes),
            msgspec.structs.replace(member, state="removed", successors=("hub-0", "hub-1", "hub-2")),
        ]
        await hub.process.start_task(hub.node.retention._author.publish_settings(released_records, "operator", ""))
        await asyncio.sleep(30)
        assert get_limit(hub) == 135_000

    hub_options["hub-3"] = {"storage_cap": dead_cap_bytes}
    run_script(run_scenario, hub_count=4, storage_cap=100_000)


def test_full_network_keeps_saving_if_a_hub_stopped_before_another_first_started():
    async def run_scenario(world):
        for machine in world.hubs[0], world.hubs[2], world.sites[0]:
            machine.start()
        await asyncio.sleep(30)
        world.hubs[2].crash()
        world.hubs[1].start()
        await asyncio.sleep(30)
        for index in range(14):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(60)
        assert len(world.oracle.saved_ids) == 14

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=3, storage_cap=10_000)


def test_first_caps_of_copied_hubs_become_the_limit(hub_options):
    async def run_scenario(world):
        for hub in world.hubs:
            hub.crash()
            hub.disk.is_stale = True
            await restart_hubs([hub], hub_options, SMALL_CAP)
        assert get_limit(world.hubs[0]) == 9_000

    hub_options.update({f"hub-{index}": {"storage_cap": None, "allow_shrink": False} for index in range(2)})
    run_script(run_scenario, hub_count=2)


def test_recovering_hub_does_not_check_its_cap_against_its_outdated_catalog(hub_options):
    async def run_scenario(world):
        await world.save_segments(SEGMENT_COUNT)
        hub = world.hubs[1]
        world.partition_machines([hub])
        hub.crash()
        hub.disk.is_stale = True
        await restart_hubs([hub], hub_options, SMALL_CAP)
        assert hub.node.disk.is_recovering
        await hub.node.retention.check_configured_cap()

    run_script(run_scenario, hub_count=2)


def test_rolled_back_hub_accepts_the_cap_in_force(hub_options):
    async def run_scenario(world):
        segment_ids, hub = await world.save_segments(60), world.hubs[1]
        hub.take_backup()
        await world.prune_segments(hub, segment_ids)
        await restart_hubs(world.hubs, hub_options, SMALL_CAP)
        hub.replace_disk(hub.backup)
        hub.disk.is_stale = False
        hub.start()
        await world.wait_until(lambda: hub.node)
        await hub.node.retention.check_configured_cap()

    run_script(run_scenario, hub_count=2)


def test_new_network_that_fills_before_its_last_hub_has_connected_keeps_saving():
    async def run_scenario(world):
        world.allow_shrink = False
        world.partition_machines(world.hubs[2:])
        SimulatedOperator(world).restart_with_caps({hub.name: 10_000 for hub in world.hubs})
        world.sites[0].start()
        await asyncio.sleep(30)
        for index in range(14):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(30)

        world.network.dropped_pairs.clear()
        await asyncio.sleep(30)
        for index in range(14, 22):
            await world.publish_segment(world.create_upload(index))
        await asyncio.sleep(120)
        assert len(world.oracle.saved_ids) == 22

    run_simulation(0, run_scenario, ScriptedWorld, hub_count=3, storage_cap=10_000)


def test_first_limit_awaits_an_offline_hub_that_can_reveal_a_rollback(hub_options):
    async def run_scenario(world):
        await asyncio.sleep(5)
        world.partition_machines(world.hubs[:1])
        world.hubs[1].take_backup()
        await save_at_site(world, world.sites[0], 12)
        await asyncio.sleep(5)
        for machine in world.hubs[2], *world.sites:
            machine.crash()
        world.oracle.has_unrepaired_loss = True
        world.oracle.undetected_rollback_names.add("hub-1")
        world.hubs[1].replace_disk(world.hubs[1].backup)
        world.hubs[1].disk.is_stale = False
        world.network.dropped_pairs.clear()
        await restart_hubs(world.hubs[:2], hub_options, SMALL_CAP)
        world.hubs[2].start()
        await asyncio.sleep(30)
        assert len(list_segment_ids(world.hubs[0])) == 12

    hub_options.update({f"hub-{index}": {"storage_cap": None, "allow_shrink": False} for index in range(3)})
    run_script(run_scenario)
