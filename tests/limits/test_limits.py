"""Each stated limit admits its value, and refuses the next one."""

import contextlib
import json

import numpy as np
import pytest

from replayhub import InvalidRequestError
from replayhub.errors import OverloadedError
from replayhub.transport import request_limits
from replayhub.transport.messages.agent import GetReceipts
from replayhub.transport.release import RELEASE_PREFIX
from tests.harness import create_arrays, run_cli, wait_until
from tests.harness.https import open_connection, send_request

COLUMN = np.zeros(1, np.uint8)
OPERATIONS = {
    "name": (64, lambda agent, count: agent.publish(create_arrays(), "t" * count)),
    "columns": (256, lambda agent, count: agent.publish({f"c{index}": COLUMN for index in range(count)}, "t")),
    "column_name": (200, lambda agent, count: agent.publish({"c" * count: COLUMN}, "t")),
    "nesting": (8, lambda agent, count: agent.publish({("c",) * count: COLUMN}, "t")),
    "dimensions": (16, lambda agent, count: agent.publish({"c": COLUMN.reshape([1] * count)}, "t")),
    "tasks": (256, lambda agent, count: list(agent.pull(tasks=[f"t{index}" for index in range(count)]))),
}


@pytest.fixture
def channel(shared_network):
    return shared_network.sites[0].channel


@pytest.mark.parametrize("name", OPERATIONS)
def test_limit_is_exact_and_named(shared_network, name):
    (limit, run_operation), agent = OPERATIONS[name], shared_network.open_agent("writer")
    run_operation(agent, limit)
    with pytest.raises(InvalidRequestError, match=str(limit)):
        run_operation(agent, limit + 1)


def test_batch_limit(channel):
    assert len(channel.call(GetReceipts(["a" * 64] * 4096))) == 4096
    with pytest.raises(InvalidRequestError, match="4096"):
        channel.call(GetReceipts(["a" * 64] * 4097))


@pytest.mark.parametrize(
    ("method", "path", "limit"), [("POST", "/v1/ping", 16 * 2**20), ("PUT", "/v1/segments/" + "a" * 64, 4 * 10**9)]
)
def test_size_limit_applies_before_the_body_is_sent(channel, method, path, limit):
    response = send_request(channel, method, path, headers={"Content-Length": str(limit + 1)})
    assert response.status == 413
    assert str(limit) in json.loads(response.body)["message"]


def test_size_limit_applies_to_a_chunked_message(channel):
    assert send_request(channel, "POST", "/v1/ping", iter([b"{", b"}"])).status == 200
    assert send_request(channel, "POST", "/v1/ping", iter([b" " * 2**20] * 17)).status == 413


def test_segment_header_limit_applies_to_its_length_prefix(channel):
    prefix = (128 * 1024).to_bytes(8, "little")
    response = send_request(channel, "PUT", "/v1/segments/" + "a" * 64, prefix, {"Content-Length": "50000000"})
    assert (response.status, b"the limit is 131072" in response.body) == (400, True)


def test_http_header_count_limit(channel):
    assert send_request(channel, "GET", "/healthz", headers={f"x-{index}": "1" for index in range(97)}).status == 200
    assert send_request(channel, "GET", "/healthz", headers={f"x-{index}": "1" for index in range(98)}).status == 431


def test_one_client_with_unfinished_messages_does_not_block_another(shared_network):
    first, second = (shared_network.create_site_channel(site, shared_network.hubs[2]) for site in shared_network.sites)
    headers = {"Authorization": f"Bearer {first.kit.token}", "Content-Length": str(16 * 2**20 - 10_000)}
    body = b"{}".ljust(50_000)
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(contextlib.closing(open_connection(first))).request(
                "POST", f"{RELEASE_PREFIX}/v1/ping", None, headers
            )
        wait_until(lambda: send_request(first, "POST", "/v1/ping", body).status == 429)
        assert send_request(second, "POST", "/v1/ping", body).status == 200
    wait_until(lambda: send_request(first, "POST", "/v1/ping", body).status == 200)


def test_concurrent_request_limit():
    limiter = request_limits.RequestLimiter()
    with contextlib.ExitStack() as stack:
        for _ in range(2048):
            stack.enter_context(limiter.admit_message("site-1", 10))
        stack.enter_context(limiter.admit_message("site-2", 10))
        with pytest.raises(OverloadedError, match="2048 concurrent requests"):
            stack.enter_context(limiter.admit_message("site-1", 10))


@pytest.mark.parametrize(
    ("arguments", "kit_name", "expected_message"),
    [
        ("doctor", "missing.toml", "Cannot read"),
        ("doctor", "site-1/site.toml", "unknown key"),
        ("status", "site-1/data/catalog.db", "catalog.db is not"),
        ("outbox list", "admin.toml", "agent.toml"),
        ("outbox discard", "site-1/agent.toml", "--all"),
        ("outbox discard abc", "site-1/agent.toml", "64 lowercase"),
        ("agent remove a/b", "site-1/agent.toml", "Invalid agent name"),
        ("schema policy required", "site-1/agent.toml", "admin.toml"),
        ("schema set liver missing.npz", "admin.toml", "Cannot read"),
    ],
)
def test_expected_errors_print_no_traceback(shared_network, arguments, kit_name, expected_message):
    result = run_cli(*arguments.split(), "--kit", shared_network.directory / kit_name, expected_exit_code=None)
    assert result.returncode in {1, 2}
    assert expected_message in result.stderr
