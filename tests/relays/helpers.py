"""Finds relays and their tickets, and exchanges segments that are large enough for relays."""

import msgspec

from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.relay import ListRelays
from tests.harness import compute_sorted_hashes, create_arrays, pull_segments, wait_until
from tests.harness.https import send_request

SEGMENT_BYTES = 3_000_000


def list_relays(network, site, hub=None):
    return network.create_site_channel(site, hub or network.hubs[0]).call(ListRelays("hub-1"))


def wait_for_relays(site, count=1):
    """Wait until `site` has discovered `count` other relays, and reaches them."""
    wait_until(lambda: [link.is_up for link in site.get_status().relay.links] == [True] * count)


def create_relay_channel(network, entry):
    kit = msgspec.structs.replace(network.hubs[0].channel.kit, token=entry.ticket, ca_certificate=entry.certificate)
    return BlockingChannel(kit, f"https://{entry.address}")


def request_range(channel, segment_id, start=0, stop=1_000_000, **options):
    headers = {"Range": f"bytes={start}-{stop - 1}"}
    return send_request(channel, "GET", f"/v1/segments/{segment_id}?form=stored", headers=headers, **options)


def exchange_segment(publisher, learner, arrays=None):
    """Return the ID of a new segment, which `learner` has received intact."""
    receipt = publisher.publish(arrays or create_arrays(SEGMENT_BYTES), "liver")
    receipt.wait(60)
    assert compute_sorted_hashes(pull_segments(learner, 1)) == [receipt.segment_id]
    return receipt.segment_id


def exchange_until_relayed(publisher, learner, site, create_arrays=lambda: None):
    """A relay on a busy machine may refuse every range of one segment, so repeat until `site` has got some from it."""
    initial_bytes = site.get_status().relay.received_bytes

    def exchange_and_check():
        segment_id = exchange_segment(publisher, learner, create_arrays())
        return site.get_status().relay.received_bytes > initial_bytes and segment_id

    return wait_until(exchange_and_check)
