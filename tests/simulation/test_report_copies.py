"""A site's last report outlasts the hubs' disks while the site is down."""

from unittest.mock import AsyncMock

import msgspec
import pytest

from replayhub.errors import UnavailableError
from replayhub.node.voter_sets import find_installed_set
from replayhub.transport.messages.admin import RemoveHub
from replayhub.transport.messages.quorum import Epoch, SyncSiteState
from replayhub.transport.messages.replication import CopySiteReport, GetSiteReport
from replayhub.transport.messages.safety import DiscardOutbox
from tests.harness import create_arrays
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


def discard_without_hubs(world, monkeypatch, absent_hubs):
    """Discard a segment while no node can dial `absent_hubs`, and stop the site."""
    monkeypatch.setattr("replayhub.site.outbox.uploader.Uploader._list_hubs", lambda _self: [])
    segment_id = world.open_agent().publish(create_arrays(), "liver").segment_id
    world.advance_time(MIRROR_SECONDS)
    world.network.refused_pairs.update((name, hub.name) for name in world.machines for hub in absent_hubs)
    has_majority = 2 * len(absent_hubs) < len(world.hubs)
    result = world.call_node(world.site, DiscardOutbox([segment_id]))
    assert (result.discarded_ids, result.needs_prune_ids) == ([segment_id], [] if has_majority else [segment_id])
    world.site.crash()
    world.network.refused_pairs.clear()
    assert not any(get_report(world, hub).discards for hub in absent_hubs)


def drain_hub(world, hub):
    survivor = world.hubs[-1]
    world.call_node(survivor, RemoveHub(hub.name))
    world.run_coroutine(world.wait_until(lambda: hub.name in survivor.node.catalog.settings.list_removed_hub_names()))
    world.destroy_machine(hub)


@pytest.mark.parametrize("world", [4], indirect=True)
@pytest.mark.parametrize("follows_peers", [True, False])
def test_discard_outlasts_the_drains_of_both_hubs_that_store_it(world, monkeypatch, follows_peers):
    discard_without_hubs(world, monkeypatch, world.hubs[2:])
    if not follows_peers:  # Only the transfers of the drains and voter changes remain.
        for hub in world.hubs:
            monkeypatch.setattr(hub.node.report_copier, "copy_reports", AsyncMock(return_value=True))
    for hub in world.hubs[:2]:
        drain_hub(world, hub)
    world.advance_time(10)
    assert all(get_report(world, hub).discards for hub in world.hubs)


@pytest.mark.parametrize("world", [5], indirect=True)
def test_new_voters_hold_the_reports_and_epochs_that_the_old_ones_confirmed(world, monkeypatch):
    site_name, epoch = world.site.name, Epoch(100, 1)
    discard_without_hubs(world, monkeypatch, world.hubs[3:])
    for hub in world.hubs:
        monkeypatch.setattr(hub.node.report_copier, "copy_reports", AsyncMock(return_value=True))
    for hub in world.hubs[:3]:
        world.call_node(hub, SyncSiteState(site_name, new_epochs=[epoch]), site_name)
    world.destroy_machine(dead_hub := world.hubs[2])
    world.remove_hub(dead_hub)
    world.run_coroutine(
        world.wait_until(lambda: len(find_installed_set(world.hubs[0].node.catalog.settings).hub_names) == 4)
    )
    for hub in world.hubs:
        assert get_report(world, hub).discards
        assert epoch in world.call_node(hub, SyncSiteState(site_name), site_name).epochs


@pytest.mark.parametrize("world", [4], indirect=True)
def test_invalid_report_of_another_site_does_not_stop_the_handover(world, monkeypatch):
    discard_without_hubs(world, monkeypatch, world.hubs[2:])
    for hub in world.hubs:
        monkeypatch.setattr(hub.node.catalog.settings, "list_site_names", lambda: ["other", world.site.name])
        world.run_coroutine(hub.node.database.execute("INSERT INTO site_reports VALUES ('other', 0, x'c1')"), hub)
    for hub in world.hubs[:2]:
        drain_hub(world, hub)
    world.advance_time(10)
    assert all(get_report(world, hub).discards for hub in world.hubs)


@pytest.mark.parametrize("world", [4], indirect=True)
def test_discard_outlasts_the_drains_of_hubs_that_only_dial_out(world, monkeypatch):
    discard_without_hubs(world, monkeypatch, world.hubs[2:])
    world.network.refused_pairs.update((hub.name, peer.name) for hub in world.hubs[2:] for peer in world.hubs[:2])
    for hub in world.hubs[:2]:
        drain_hub(world, hub)
    world.advance_time(10)
    assert any(get_report(world, hub).discards for hub in world.hubs)


@pytest.mark.parametrize("world", [4], indirect=True)
def test_drain_waits_while_the_other_hubs_fail_to_store_its_reports(world, monkeypatch):
    discard_without_hubs(world, monkeypatch, world.hubs[2:])
    leaving_hub, survivor = world.hubs[0], world.hubs[-1]
    with monkeypatch.context() as patch:
        for hub in world.hubs[2:]:
            patch.setattr(hub.node.reports, "adopt_copy", AsyncMock(side_effect=UnavailableError("Disk error.")))
        world.call_node(survivor, RemoveHub(leaving_hub.name))
        world.advance_time(60)
        assert not survivor.node.catalog.settings.list_removed_hub_names()
    world.run_coroutine(world.wait_until(survivor.node.catalog.settings.list_removed_hub_names))
    assert all(get_report(world, hub).discards for hub in world.hubs[1:])


def test_restarted_hub_copies_a_later_report_of_the_same_version(world):
    hub, peer = world.hubs[:2]
    world.advance_time(120)
    earlier = get_report(world, hub)
    hub.crash()
    world.run_coroutine(world.site.node.reporter.confirm_report(), world.site)
    world.site.crash()
    later = get_report(world, peer)
    assert (later.version, later.time > earlier.time) == (earlier.version, True)
    hub.start()
    world.advance_time(20)
    assert get_report(world, hub).time == later.time


def restart_hubs(world):
    for hub in world.hubs:
        hub.crash()
        hub.start()
        world.advance_time(20)


def copy_stored_report(world, hub):
    return world.run_coroutine(hub.node.reports.handle_copy(None, CopySiteReport(world.site.name)), hub)


def write_stored_report(world, hub, copy, **changes):
    """Replace the row of `hub` with `copy`, with `changes` to the report's fields. A restart loads it."""
    data = msgspec.msgpack.encode(msgspec.msgpack.decode(copy.data) | changes)
    world.run_coroutine(hub.node.database.execute("UPDATE site_reports SET time = ?, report = ?", copy.time, data), hub)


def test_void_report_of_an_earlier_credential_does_not_replace_a_discard(world, monkeypatch):
    world.rebuild_site()
    world.advance_time(MIRROR_SECONDS)
    earlier = copy_stored_report(world, world.hubs[0])
    world.reissue_site_token()
    world.rebuild_site()
    discard_without_hubs(world, monkeypatch, [])
    world.reissue_site_token()
    write_stored_report(world, world.hubs[0], earlier, recovery_count=2**63 - 1)
    restart_hubs(world)
    assert all(get_report(world, hub, "reissued-again").discards for hub in world.hubs[1:])
