"""A site can reveal that a hub's disk was rolled back (R12), but cannot invent a rollback."""

import stat

from msgspec.structs import replace

from replayhub.transport.messages.sync import Sync
from tests.harness.scripted_world import run_script


def test_hub_ignores_a_version_that_it_did_not_issue():
    async def send_false_versions(world):
        hub, site = world.hubs[0], world.sites[0]
        earlier = hub.node.disk.get_version()
        hub.crash()
        hub.start()
        await world.save_segments(1)
        present = hub.node.disk.get_version()
        for version in (
            earlier,
            present,
            replace(earlier, commit_count=2**40),
            replace(present, incarnation=earlier.incarnation),
            replace(world.hubs[1].node.disk.get_version(), generation=present.generation),
        ):
            request = Sync(site.node.catalog.vector.summarize(in_full=True), 0, witnessed_disk=version)
            response = await site.node.links.get_link(hub.name).channel.call(request)
            assert response.hub.disk.generation == earlier.generation

    run_script(send_false_versions)


def test_site_alone_reveals_a_rollback_and_only_once():
    async def roll_back_hub(world):
        hub, site = world.hubs[0], world.sites[0]
        link = site.node.links.get_link(hub.name)
        hub.take_backup()
        await world.save_segments(1)
        lost = hub.node.disk.get_version()
        await world.wait_until(lambda: link.witnessed_disk.commit_count >= lost.commit_count)
        world.partition_machines([hub, site])
        hub.replace_disk(hub.backup)
        hub.disk.is_stale = False  # A block-level snapshot preserves the marker.
        hub.start()
        await world.wait_until(lambda: hub.node and hub.node.disk.is_recovering)

        world.network.dropped_pairs.clear()
        await world.wait_until_settled()
        await link.channel.call(Sync(site.node.catalog.vector.summarize(in_full=True), 0, witnessed_disk=lost))
        assert (hub.node.disk.is_recovering, hub.node.disk.recovery_count) == (False, 1)

    run_script(roll_back_hub)


def test_only_its_owner_can_read_the_catalog_that_holds_the_key(start_network):
    paths = start_network(2, 1).hubs[0].data_path.glob("catalog.db*")
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
