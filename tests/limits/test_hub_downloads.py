"""A hub's limit on the downloads of all sites together, in simulated time."""

import contextlib

import pytest

from replayhub.concurrency import get_time
from replayhub.errors import BusyError, OverloadedError
from replayhub.transfer import flow_control
from replayhub.transport.service import Principal, ReadRequest
from tests.harness.scripted_world import run_script

HUB_DOWNLOAD_LIMIT, REFUSAL_SECONDS = 48, 2
SITE_COUNT = 12  # Four downloads each, so that the limit of 8 for one site causes no refusal.


def test_hub_admits_48_downloads_and_then_only_the_first_of_a_site():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        hub = world.list_holders(segment_id)[0].node

        def open_download(site_index):
            return hub.open_segment(Principal("site", f"site-{site_index}"), segment_id)

        async def assert_refused(site_index):
            start_time = get_time()
            with pytest.raises(OverloadedError, match="Too many downloads"):
                await downloads.enter_async_context(open_download(site_index))
            assert round(get_time() - start_time, 3) <= REFUSAL_SECONDS

        async with contextlib.AsyncExitStack() as downloads:
            for index in range(1, HUB_DOWNLOAD_LIMIT):
                await downloads.enter_async_context(open_download(index % SITE_COUNT))
            async with open_download(0):
                await assert_refused(1)
                async with open_download(SITE_COUNT):
                    await assert_refused(SITE_COUNT)
            async with open_download(1):  # The slot that site-0 released.
                await assert_refused(0)

    run_script(run_scenario)


def test_hub_admits_the_ranges_of_40_sites_and_refuses_an_excess_one_quickly():
    async def run_scenario(world):
        (segment_id,) = await world.save_segments(1)
        hub = world.list_holders(segment_id)[0].node

        def open_range(site_index):
            request = ReadRequest(as_stored=True, range_time=get_time())
            return hub.open_segment(Principal("site", f"site-{site_index}"), segment_id, request)

        async with contextlib.AsyncExitStack() as ranges:
            for site_index in [*range(40), 0] * flow_control.MAX_REQUEST_COUNT:
                await ranges.enter_async_context(open_range(site_index))
            start_time = get_time()
            with pytest.raises(BusyError):
                await ranges.enter_async_context(open_range(0))
            assert get_time() - start_time == pytest.approx(flow_control.REFUSAL_SECONDS)

    run_script(run_scenario)
