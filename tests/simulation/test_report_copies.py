"""A site's last report outlasts the hubs' disks while the site is down."""

from replayhub.transport.messages.replication import GetSiteReport
from tests.harness.blocking_world import MIRROR_SECONDS


def restore_hub(world, hub, backup=None):
    hub.replace_disk(backup)
    hub.start()
    world.run_coroutine(world.wait_until(lambda: hub.node and hub.node.is_ready))


def get_report(world, hub, token="site-0"):
    return world.call_node(hub, GetSiteReport(), token)


def test_restored_hub_replaces_its_old_report(world):
    hub = world.hubs[0]
    world.advance_time(MIRROR_SECONDS)
    hub.take_backup()
    world.open_agent("learner")
    world.advance_time(MIRROR_SECONDS)
    world.site.crash()
    restore_hub(world, hub, hub.backup)
    assert list(get_report(world, hub).committed_cursors) == ["learner"]
    assert hub.node.reports.list_sites()[0].time in {peer.node.reports.list_sites()[0].time for peer in world.hubs[1:]}


def test_copy_of_a_void_report_stays_void(world):
    world.open_agent("learner")
    world.advance_time(MIRROR_SECONDS)
    world.site.crash()
    world.reissue_site_token()
    restore_hub(world, world.hubs[0])
    report = get_report(world, world.hubs[0], "reissued")
    assert (report.committed_cursors, report.known_agent_names) == ({}, ["learner"])


def test_hub_without_a_report_copies_it_without_a_recovery(world):
    hub = world.hubs[0]
    world.advance_time(MIRROR_SECONDS)
    world.site.crash()
    world.run_coroutine(hub.node.database.execute("DELETE FROM site_reports"), hub)
    hub.crash()
    hub.start()
    world.advance_time(20)
    assert get_report(world, hub).status.name == world.site.name
