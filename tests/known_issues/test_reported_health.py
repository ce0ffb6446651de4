"""The status of a network shows its faults, and no others."""

from types import SimpleNamespace

import pytest

from replayhub.client.health import collect_status
from replayhub.transport.messages.status import MAX_REPORT_AGE_SECONDS, GetStatus
from tests.harness import publish_saved, pull_segments


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="OT11: a site without a valid report is not checked")
def test_status_names_a_site_that_cannot_finish_its_recovery(world, monkeypatch):
    site, hub_node = world.site, world.hubs[0].node
    world.reissue_site_token()
    world.network.refused_pairs.update((site.name, hub.name) for hub in world.hubs[1:])
    site.replace_disk()
    site.start()
    world.advance_time(MAX_REPORT_AGE_SECONDS + 60)
    statuses = {hub.name: world.call_node(hub, GetStatus()) for hub in world.hubs}
    client = SimpleNamespace(
        fetch_statuses=lambda: (statuses, {}), site_status=None, settings=hub_node.catalog.settings
    )
    monkeypatch.setattr("replayhub.client.health.time", SimpleNamespace(time=hub_node.environment.get_wall_time))
    assert site.name in " ".join(collect_status(client).problems)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K44: segments of other tasks count as uncommitted")
def test_filtered_pull_counts_only_its_segments_as_uncommitted(world):
    world.add_segments(3)
    publish_saved(world.open_agent("writer"), task="spleen")
    pull_segments(world.open_agent(), 1, tasks="spleen")
    learner_status, _ = world.call_node(world.site, GetStatus()).agents
    assert learner_status.uncommitted_count == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K44: an agent's own segments count as its backlog")
def test_agent_that_only_publishes_has_no_backlog(world):
    publish_saved(world.open_agent(), 2)
    world.run_coroutine(world.wait_until_settled())
    [status] = world.call_node(world.site, GetStatus()).agents
    assert status.backlog_count == 0
