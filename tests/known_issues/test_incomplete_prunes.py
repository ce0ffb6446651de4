"""A prune removes everything that it selected, or the checks say that it has not."""

import pytest

from replayhub.client.health import _find_node_problems
from replayhub.transport.messages.status import GetStatus
from tests.harness import pull_segments
from tests.network.test_hub_import import abandoned  # noqa: F401
from tests.simulation.test_disk_errors import raise_disk_error


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="RH5: a site reports no failed delete")
def test_site_reports_a_pruned_file_that_it_cannot_delete(world, monkeypatch):
    (segment_id,), volume = world.add_segments(1), world.site.node.cache.files.volume
    pull_segments(world.open_agent(), 1)
    monkeypatch.setattr(volume, "delete_files", raise_disk_error)
    world.apply_prune([segment_id])
    world.advance_time(70)

    if volume.get_status(segment_id) and not any(_find_node_problems(world.call_node(world.site, GetStatus()))):
        pytest.fail("The pruned file remains, and the site has no problem.")
