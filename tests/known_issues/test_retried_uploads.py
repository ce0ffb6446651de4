"""An open fault of a recall by time, for uploads that a site repeats."""

import time

import pytest

from replayhub.transport.messages.admin import ListUnlistedReplicas
from replayhub.transport.messages.base import Upload
from tests.cli.test_unlisted_replicas import store_unlisted_replicas


@pytest.mark.parametrize(
    "is_retried",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="MH5: a retry replaces the file")
        ),
    ],
)
def test_unlisted_upload_matches_a_time_range_in_which_it_first_arrived(start_network, is_retried):
    network = start_network(2, 1)
    segment, until = store_unlisted_replicas(network), time.time()
    if is_retried:
        time.sleep(0.1)  # File times come from a coarse clock.
        upload = Upload(segment.id, segment.size, "writer", "site-1", is_replica=True)
        network.create_site_channel(*network.hubs).put_segment(upload, segment.buffers)
        network.create_site_channel(*network.hubs[::-1]).put_segment(upload, segment.buffers)

    request = ListUnlistedReplicas(["site-1"], until=until)
    assert segment.id in {item for hub in network.hubs for item in hub.create_channel().call(request)}
