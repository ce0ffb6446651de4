"""Lag in seconds, as `status`, `doctor` and the metrics derive it from the reports at the hubs."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from replayhub.client.fan_out import Outcomes
from replayhub.client.health import collect_status
from replayhub.client.lag import suggest_link_remedy
from replayhub.monitoring.status_metrics import generate_samples
from replayhub.transport.messages.status import GetStatus
from tests.harness import pull_segments
from tests.harness.scripted_world import run_script


async def fetch_network_status(world, monkeypatch, max_lag_seconds):
    hubs = {hub.name: await world.create_channel(hub).call(GetStatus()) for hub in world.hubs}
    first = world.hubs[0].node
    monkeypatch.setattr("replayhub.client.health.time", SimpleNamespace(time=first.environment.get_wall_time))
    client = SimpleNamespace(
        fetch_statuses=lambda: Outcomes(hubs, {}), site_status=None, settings=first.catalog.settings
    )
    return collect_status(client, max_lag_seconds)


async def fetch_lag_metric(world, site):
    hub = world.hubs[0]
    samples = generate_samples(await world.create_channel(hub).call(GetStatus()), hub.node.environment.get_wall_time())
    [value] = [
        value for name, value, labels in samples if (name, labels["node"]) == ("download_lag_seconds", site.name)
    ]
    return value


def list_lag_problems(status):
    return [problem for problem in status.problems if "behind." in problem or "behind," in problem]


@pytest.mark.parametrize("offset_seconds", [0, -7200, 7200])
@pytest.mark.parametrize("segment_count", [1, 9])
def test_download_lag_follows_a_blocked_download(monkeypatch, offset_seconds, segment_count):
    async def check_lag(world):
        publisher, slow_site = world.sites
        slow_site.clock_offset, is_released = offset_seconds, asyncio.Event()
        fetch_segment = slow_site.node.fetcher.fetch_segment

        async def fetch_after_release(*arguments, **options):
            await is_released.wait()
            await fetch_segment(*arguments, **options)

        monkeypatch.setattr(slow_site.node.fetcher, "fetch_segment", fetch_after_release)
        await world.save_segments(segment_count)
        await asyncio.sleep(50)
        status = await fetch_network_status(world, monkeypatch, 30)
        lags = {site.name: site.download_lag_seconds for site in status.sites}
        assert lags == {publisher.name: 0, slow_site.name: pytest.approx(50, abs=7)}
        assert status.sites[1].download_backlog_bytes == status.sites[1].stored_bytes
        assert [problem.split()[0] for problem in list_lag_problems(status)] == [slow_site.name]
        assert not list_lag_problems(await fetch_network_status(world, monkeypatch, 70))
        assert await fetch_lag_metric(world, slow_site) == pytest.approx(50, abs=7)

        is_released.set()
        await asyncio.sleep(8)
        assert not list_lag_problems(await fetch_network_status(world, monkeypatch, 1))

    run_script(check_lag)


def test_stopped_site_falls_behind_and_an_idle_one_does_not(monkeypatch):
    async def check_lag(world):
        idle_site, stopped_site = world.sites
        await asyncio.sleep(10)
        stopped_site.crash()
        start_time = world.loop.time()
        for elapsed_seconds in (20, 50, 130, 400):
            await asyncio.sleep(start_time + elapsed_seconds - world.loop.time())
            status = await fetch_network_status(world, monkeypatch, 10)
            assert list(status.silent_sites) == [stopped_site.name]
            assert [problem.split()[0] for problem in status.problems] == [stopped_site.name]
            assert elapsed_seconds - 1 <= await fetch_lag_metric(world, stopped_site) <= elapsed_seconds + 12
            assert await fetch_lag_metric(world, idle_site) == 0

    run_script(check_lag)


def test_agent_lag_is_the_age_of_its_oldest_live_segment(world):
    agent = world.open_agent()

    def get_lag():
        return world.call_node(world.site, GetStatus()).agents[0].lag_seconds

    assert list(agent.pull()) == []
    recalled_ids = world.add_segments(2)
    world.advance_time(100)
    world.add_segments(1)
    world.advance_time(20)
    assert get_lag() == pytest.approx(120, abs=3)
    world.apply_prune(recalled_ids)
    assert get_lag() == pytest.approx(27, abs=3)
    pull_segments(agent, 1)
    assert get_lag() == 0


def test_backlog_reveals_a_slow_link_that_the_mean_of_a_day_hides(world):
    site = msgspec.structs.replace(
        world.call_node(world.site, GetStatus()), output_bytes_per_second=1e6, download_bytes_per_second=6.25e6
    )
    site.download_backlog_bytes, site.download_lag_seconds = 1_500_000_000, 2
    assert not site.is_link_too_slow
    site.download_lag_seconds = 60
    assert site.is_link_too_slow
    assert "above 200 Mbit/s" in suggest_link_remedy(site)
    assert "under 25%" in suggest_link_remedy(site)
