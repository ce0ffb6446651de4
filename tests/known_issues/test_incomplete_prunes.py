"""A prune removes everything that it selected, or the checks say that it has not."""

import pytest

from replayhub.client.health import _find_node_problems
from replayhub.transport.messages.status import GetStatus
from tests.harness import create_segment, pull_segments, upload_segment
from tests.network.test_hub_import import abandoned  # noqa: F401
from tests.network.test_removal_safety import import_directory
from tests.simulation.test_disk_errors import raise_disk_error


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="RH3: a prune does not record its selectors")
def test_import_omits_segments_that_a_prune_without_a_suspension_selected(abandoned):  # noqa: F811
    network, hub, _ = abandoned
    upload_segment(network.create_site_channel(network.sites[0], network.hubs[0]), create_segment())
    network.run_admin_cli("prune", "--site", network.sites[0].name, "--reason", "recall", "--yes")

    if import_directory(network, hub, expected_exit_code=None)["imported_count"]:
        pytest.fail("The import listed a segment of the recalled site.")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="RH5: a site reports no failed delete")
def test_site_reports_a_pruned_file_that_it_cannot_delete(world, monkeypatch):
    (segment_id,), volume = world.add_segments(1), world.site.node.cache.files.volume
    pull_segments(world.open_agent(), 1)
    monkeypatch.setattr(volume, "delete_files", raise_disk_error)
    world.apply_prune([segment_id])
    world.advance_time(70)

    if volume.get_status(segment_id) and not any(_find_node_problems(world.call_node(world.site, GetStatus()))):
        pytest.fail("The pruned file remains, and the site has no problem.")
