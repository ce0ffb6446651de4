"""An open fault of `flush` after a site has lost its disk."""

import pytest

from replayhub import NotFoundError
from tests.harness import create_arrays


@pytest.mark.parametrize(
    "is_reopened",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="NF2: only the first Agent object has the receipts"
            ),
        ),
    ],
)
def test_flush_in_the_publishing_process_reports_a_lost_outbox(world, is_reopened):
    agent = world.open_agent()
    world.advance_time(7)
    world.partition_machines([world.site])
    agent.publish(create_arrays(), "liver")
    world.reconnect_wiped_site()
    world.advance_time(30)
    if is_reopened:
        agent = world.open_agent()
    with pytest.raises(NotFoundError):
        agent.flush()
