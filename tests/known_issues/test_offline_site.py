"""Open faults of a site that reaches too few hubs."""

import pytest

from replayhub.catalog.settings import SiteAccess
from replayhub.errors import UnavailableError
from tests.harness import create_arrays


def restart_site(world):
    world.site.crash()
    world.site.start()
    world.run_coroutine(world.wait_until(lambda: world.site.node))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Restarted site: uploads wait for the site's start")
@pytest.mark.parametrize("world", [4], indirect=True)
def test_restarted_site_saves_while_two_of_four_hubs_are_down(world):
    for hub in world.hubs[2:]:
        hub.crash()
    restart_site(world)
    receipt = world.open_agent().publish(create_arrays(), "liver")
    world.advance_time(60)
    assert receipt.status == "saved"


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="HI3: flush waits for the site's start")
def test_flush_of_saved_segments_returns_after_an_offline_restart(world):
    agent = world.open_agent()
    agent.publish(create_arrays(), "liver").wait()
    world.partition_machines([world.site])
    restart_site(world)
    agent.flush(timeout=10)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="HI3: each batch waits for the site's start")
def test_dataset_yields_batches_of_its_sample_after_an_offline_restart(world):
    pytest.importorskip("torch")
    from replayhub.adapters.torch import ReplayDataset

    world.add_segments(1)
    batches = iter(ReplayDataset(world.open_agent(timeout=10).create_reader(), batch_size=1, batch_count=2))
    next(batches)
    world.partition_machines([world.site])
    restart_site(world)
    tasks, _tensors = next(batches)
    assert tasks == ["liver"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DC7: only the site and the process had the rejection")
def test_offline_rejection_survives_the_loss_of_the_site_disk_and_the_process(world):
    agent, (rejected_id, kept_id) = world.open_agent(), world.add_segments(2)
    world.advance_time(7)
    world.partition_machines([world.site])
    agent.reject(rejected_id, "invalid")
    world.reconnect_wiped_site()
    assert [segment.id for segment in world.open_agent().pull()] == [kept_id]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="X4: hubs refuse a suspended site's start")
def test_suspended_site_delivers_its_cached_segments_after_a_restart(world):
    segment_ids = world.add_segments(1)
    list(world.open_agent("prefetcher").pull())
    world.publish_setting(world.hubs[0], SiteAccess(name=world.site.name, state="suspended"))
    world.advance_time(7)
    restart_site(world)
    world.advance_time(30)
    assert [segment.id for segment in world.open_agent().pull()] == segment_ids


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HI3: a close before the site's start commits nothing")
def test_automatic_commit_covers_a_publication_before_the_start(world):
    world.partition_machines([world.site])
    restart_site(world)
    with world.open_agent(auto_commit=True) as agent:
        receipt = agent.publish(create_arrays(), "liver")
    world.network.dropped_pairs.clear()
    receipt.wait()
    world.advance_time(7)
    assert not list(world.open_agent().pull())
