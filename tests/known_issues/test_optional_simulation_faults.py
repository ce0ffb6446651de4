"""The promises hold under the faults that the random simulation draws only on request.

Any change of the protocol shifts the schedules, so each test runs seeds until the first violation.
"""

import logging
import re

import pytest

from tests.simulation.oracle import ViolationError
from tests.simulation.world import run_simulation

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")

SEED_COUNT = 30


def run_seeds(caplog, violation_pattern, **parameters):
    """Fail at the first violation that matches `violation_pattern`. Any other one stays a ViolationError."""
    caplog.set_level(logging.CRITICAL)
    for seed in range(SEED_COUNT):
        try:
            run_simulation(seed, site_count=2, storage_cap=None, **parameters)
        except ViolationError as error:
            if re.search(violation_pattern, str(error)):
                pytest.fail(f"seed={seed}: {error}")
            raise


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K7: an uninformed hub ends the rollback check")
def test_promises_hold_under_rollbacks_that_only_some_hubs_can_reveal(caplog):
    run_seeds(caplog, "^(P3|P5|R15): ", hub_count=3, has_partly_seen_rollbacks=True)
