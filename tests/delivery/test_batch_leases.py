"""A pull reads a cached batch without requests, but only while the site would confirm each of its segments."""

import contextlib

import pytest

from replayhub.client.segments import has_lease
from replayhub.errors import AgentFencedError, AuthenticationError
from replayhub.store.leases import DirectoryLeases, is_lease_held
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.admin import PruneSegments
from replayhub.transport.messages.reader import FindExcluded, LocateSegment
from replayhub.transport.messages.safety import RemoveAgent
from tests.harness import get_sorted_ids, publish_saved, pull_segments, wait_until

SEGMENT_COUNT = 4


def start_pull(network, name):
    """Return a pull that has yielded one segment, and the other deliveries of its batch."""
    segment_ids = publish_saved(network.open_agent(f"{name}-producer"), SEGMENT_COUNT, name)
    pull_segments(network.open_agent(f"{name}-first"), len(segment_ids), tasks=name)  # All are cached and verified.
    agent = network.open_agent(name)
    next(pull := agent.pull(tasks=name))
    deliveries = list(pull._session.unyielded.values())
    assert len(deliveries) == SEGMENT_COUNT - 1
    assert all(has_lease(network.sites[0].channel, delivery) for delivery in deliveries)
    return pull, deliveries


def test_lease_ends_with_its_release_or_its_holder(tmp_path):
    with contextlib.closing(DirectoryLeases(tmp_path)) as leases:
        assert [leases.acquire_lease(number) for number in (7, 2**62 - 1)] == [True, True]
        leases.release_lease(7)
        assert [is_lease_held(str(tmp_path), number) for number in (7, 8, 2**62 - 1)] == [False, False, True]
    assert not is_lease_held(str(tmp_path), 2**62 - 1)
    assert not is_lease_held(str(tmp_path / "absent"), 7)


def test_cached_batch_needs_no_request_for_each_segment(shared_network, unique_name, monkeypatch):
    pull, deliveries = start_pull(shared_network, unique_name)
    request_types, call = [], BlockingChannel.call

    def record_call(channel, request, *arguments):
        request_types.append(type(request))
        return call(channel, request, *arguments)

    monkeypatch.setattr(BlockingChannel, "call", record_call)
    assert get_sorted_ids(pull) == sorted(delivery.segment.id for delivery in deliveries)
    assert LocateSegment not in request_types


def test_lease_has_ended_once_the_site_shows_a_prune_of_its_batch(shared_network, unique_name):
    pull, (pruned, *others) = start_pull(shared_network, unique_name)
    _, other_batch = start_pull(shared_network, f"{unique_name}-other")
    channel = shared_network.sites[0].channel

    shared_network.hubs[0].channel.call(PruneSegments([pruned.segment.id], "consent withdrawn"))
    wait_until(lambda: channel.call(FindExcluded([pruned.segment.id])))

    assert (has_lease(channel, pruned), has_lease(channel, other_batch[0])) == (False, True)
    assert get_sorted_ids(pull) == sorted(delivery.segment.id for delivery in others)


def test_removed_agent_gets_no_further_segment_of_its_batch(shared_network, unique_name):
    pull, _ = start_pull(shared_network, unique_name)
    shared_network.sites[0].channel.call(RemoveAgent(unique_name))
    with pytest.raises(AgentFencedError):
        next(pull)


def test_lease_ends_with_the_token_and_with_the_site(start_network):
    network = start_network(2, 1)
    site, (pull, _) = network.sites[0], start_pull(network, "first")
    site.reissue_agent_kit()
    with pytest.raises(AuthenticationError):
        next(pull)

    _, (delivery, *_) = start_pull(network, "second")
    site.kill()
    assert not has_lease(site.channel, delivery)
