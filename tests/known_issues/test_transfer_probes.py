"""A slow link looks like a slow hub until another hub has carried a range. These tests allow no such range."""

import pytest

from tests.harness.coroutines import run_simulated
from tests.harness.upload_model import ModelSite, set_later
from tests.simulation.test_transfers import SIZE, TRANSFERS, FakeSite, transfer_segments

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="TP1: a slow link probes another hub")


@pytest.mark.parametrize("transfer", TRANSFERS)
@pytest.mark.parametrize("megabits_per_second", [4, 30])
@run_simulated
async def test_preferred_hub_carries_every_byte_of_a_slow_link_once(transfer, megabits_per_second):
    site = await transfer_segments(transfer, megabits_per_second)
    assert site.hubs[0].transferred_bytes == site.get_transferred_bytes() == 13 * SIZE


@run_simulated
async def test_upload_that_progresses_after_a_failed_sync_repeats_no_byte():
    site = FakeSite(30)
    await site.upload_segment()
    site.hubs[0].is_up = False
    await site.upload_segment()
    assert site.get_transferred_bytes() == 2 * SIZE


@pytest.mark.parametrize("is_standby_late", [False, True])
@run_simulated
async def test_progressing_upload_with_lost_syncs_repeats_no_byte(is_standby_late):
    site = ModelSite(4)
    for standby in site.hubs[1:]:
        standby.is_up = not is_standby_late
        set_later(60, standby, is_up=True)
    set_later(30, site.hubs[0], is_up=False)
    await site.time_upload()
    assert site.sent_bytes == site.hubs[0].received_bytes
