"""A chunked message counts towards its client's limit with the bytes that have arrived."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor, as_completed

import pytest

from replayhub.errors import OverloadedError
from replayhub.transport.request_limits import MAX_MESSAGE_BYTES, RequestLimiter
from tests.harness import create_arrays
from tests.harness.https import start_request


def test_five_small_chunked_polls_are_admitted(start_network):
    network = start_network(2, 1)
    site, agent = network.sites[0], network.open_agent("producer")
    network.hubs[0].kill()
    body = json.dumps({"ids": [agent.publish(create_arrays(), task="liver").segment_id], "wait_seconds": 30}).encode()
    with contextlib.ExitStack() as stack, ThreadPoolExecutor(5) as executor:
        polls = []
        for _ in range(5):
            connection = start_request(site.channel, "POST", "/v1/get-receipts", iter([body]))
            stack.callback(connection.close)
            polls.append(executor.submit(connection.getresponse))
        first_status = next(as_completed(polls)).result().status
        site.kill()
    assert first_status == 200


def test_growing_messages_are_limited_and_release_their_bytes():
    limiter = RequestLimiter()
    for _ in range(2):
        with contextlib.ExitStack() as stack:
            reservations = [stack.enter_context(limiter.admit_message("site-1", 0)) for _ in range(5)]
            for reserve_bytes in reservations[:4]:
                reserve_bytes(1)
                reserve_bytes(MAX_MESSAGE_BYTES)
            with pytest.raises(OverloadedError):
                reservations[4](1)
