"""What a recovering site takes from the reports of a credential that `site reissue` has replaced."""

import msgspec
import pytest
from msgspec.structs import replace

from replayhub.errors import ConflictError
from replayhub.transport.messages.access import InviteSite
from replayhub.transport.messages.replication import GetSiteReport, ReportCopy, StoreSiteReport
from replayhub.transport.messages.safety import RemoveAgent
from replayhub.transport.tokens import hash_token
from tests.harness import get_sorted_ids, pull_segments


def test_discard_sent_with_a_withdrawn_site_token_deletes_no_queued_segment(world, monkeypatch):
    site, upload = world.site, world.create_upload(0)
    monkeypatch.setattr(site.node.egress, "may_upload_to", lambda _link: False)
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(10)
    site.take_backup()  # A leaked backup has the site's token, and the publication that a discard must name.
    discards = [publication.create_discard() for publication in site.node.outbox.list_publications([upload.id])]
    site.crash()
    for hub in world.hubs:
        report = world.call_node(hub, GetSiteReport(), site.name)
        world.call_node(hub, StoreSiteReport(replace(report, discards=discards)), site.name)
    world.reissue_site_token()
    site.replace_disk(site.backup)
    site.start()
    world.advance_time(60)
    world.rebuild_site(site.backup)  # The site has reported the discard again, with its valid token.
    world.advance_time(60)
    assert upload.id in site.disk.durable.names
    assert not world.list_holders(upload.id)  # The discard may be genuine.
    world.run_coroutine(world.publish_segment(upload))
    world.advance_time(10)
    assert world.list_holders(upload.id)


@pytest.mark.parametrize("keep_flags", [[True], [True, True], [False, True], [True, False]])
def test_commits_and_rejections_stay_valid_only_if_every_reissue_keeps_cursors(world, keep_flags):
    agent, segment_ids = world.open_agent(auto_commit=True), world.add_segments(2)
    pull_segments(agent, 2)
    segment_ids += world.add_segments(1)
    world.advance_time(5)
    agent.reject(segment_ids[-1], "other columns")
    for should_keep_cursors in keep_flags:
        world.reissue_site_token(should_keep_cursors=should_keep_cursors)
    world.rebuild_site()
    assert get_sorted_ids(world.open_agent().pull()) == ([] if all(keep_flags) else sorted(segment_ids))


@pytest.mark.parametrize("keep_flags", [[True], [True, True], [False, True], [True, False]])
def test_report_of_0_1_0_for_a_reissued_site_stays_valid_only_if_every_reissue_keeps_cursors(world, keep_flags):
    site = world.site
    world.advance_time(10)
    site.crash()
    report = world.call_node(world.hubs[0], GetSiteReport(), site.name)
    world.reissue_site_token()
    reports = world.hubs[0].node.reports
    copy = ReportCopy(world.hubs[0].node.environment.get_wall_time(), msgspec.msgpack.encode(report))
    world.run_coroutine(reports.adopt_copy(site.name, copy), world.hubs[0])  # It has no `root_hash`.
    assert reports.list_sites()
    for should_keep_cursors in keep_flags:
        world.reissue_site_token(should_keep_cursors=should_keep_cursors)
    assert bool(reports.list_sites()) == all(keep_flags)


def test_site_add_does_not_replace_an_unused_join_code_that_keeps_cursors(world):
    hub, name, agent = world.hubs[0], world.site.name, world.open_agent(auto_commit=True)
    world.add_segments(2)
    pull_segments(agent, 2)
    world.advance_time(10)
    world.call_node(hub, InviteSite(name, hash_token("unused"), 600, is_reissue=True, should_keep_cursors=True))
    with pytest.raises(ConflictError, match="site reissue"):
        world.call_node(hub, InviteSite(name, hash_token("added"), 600))
    world.reissue_site_token(should_keep_cursors=True)
    world.rebuild_site()
    assert get_sorted_ids(world.open_agent().pull()) == []


def test_rejections_outlast_a_reissue_and_rebuild(world):
    agent, (rejected_id, other_id) = world.open_agent(), world.add_segments(2)
    agent.reject(rejected_id, "other columns")
    checkpoint = agent.state_dict()
    world.reissue_site_token()
    world.rebuild_site()
    agent = world.open_agent()
    agent.load_state_dict(checkpoint)
    assert get_sorted_ids(agent.pull()) == [other_id]


@pytest.mark.parametrize("start", ["now", 1])
def test_existing_name_skips_nothing_after_a_reissue_and_rebuild(world, start):
    world.open_agent(start=start).commit()
    segment_ids = world.add_segments(2)
    world.reissue_site_token()
    world.rebuild_site()
    assert get_sorted_ids(world.open_agent(start=start).pull()) == sorted(segment_ids)


def test_report_that_omits_a_name_does_not_make_its_agent_skip_segments(world):
    world.open_agent(start="now")
    segment_ids = world.add_segments(2)
    world.advance_time(10)
    world.site.crash()
    for hub in world.hubs:
        report = world.call_node(hub, GetSiteReport(), world.site.name)
        report = replace(report, status=replace(report.status, agents=[]), committed_cursors={}, known_agent_names=[])
        world.call_node(hub, StoreSiteReport(report), world.site.name)
    world.reissue_site_token()
    for _ in range(2):
        world.rebuild_site()
    assert get_sorted_ids(world.open_agent(start="now").pull()) == sorted(segment_ids)
    assert not list(world.open_agent("newcomer", start="now").pull())


def test_reused_name_skips_nothing_after_a_reissue_and_rebuild(world):
    world.open_agent()
    world.call_node(world.site, RemoveAgent("learner"))
    world.open_agent(start="now")
    segment_ids = world.add_segments(1)
    world.reissue_site_token()
    world.rebuild_site()
    assert get_sorted_ids(world.open_agent(start="now").pull()) == segment_ids
