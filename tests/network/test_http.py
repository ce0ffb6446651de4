"""The segment routes of hubs and sites, through a plain HTTPS client."""

import json

import pytest
from blake3 import blake3

from tests.harness import create_segment, upload_segment, wait_until
from tests.harness.https import send_request, start_request

SEGMENTS_PATH = "/v1/segments/"


@pytest.fixture(params=["hub", "site"])
def channel(request, shared_network):
    site = shared_network.sites[0]
    return site.channel if request.param == "site" else shared_network.create_site_channel(site, shared_network.hubs[0])


def list_temporary_files(network):
    return [path for node in network.nodes.values() for path in node.list_temporary_files()]


def assert_not_stored(network, segment_id):
    wait_until(lambda: not list_temporary_files(network))
    for node in network.nodes.values():
        assert node.find_segment_files(segment_id) == []
        assert segment_id not in node.list_segment_ids()


def reformat_header(data):
    header_end = 8 + int.from_bytes(data[:8], "little")
    header = json.dumps(json.loads(data[8:header_end]), indent=1).encode()
    return len(header).to_bytes(8, "little") + header + data[header_end:]


INVALID_ENCODINGS = {
    "empty": lambda data: b"",
    "no_header": lambda data: data[-500:],
    "truncated": lambda data: data[:-1],
    "trailing_byte": lambda data: data + b"\0",
    "non_canonical": reformat_header,
    "invalid_task": lambda data: data.replace(b"liver", b"li/er", 1),
}


@pytest.mark.parametrize("encoding", INVALID_ENCODINGS)
def test_invalid_segment_stores_nothing(shared_network, channel, encoding):
    body = INVALID_ENCODINGS[encoding](b"".join(create_segment(3_000_000).buffers))
    segment_id = blake3(body).hexdigest()
    response = send_request(channel, "PUT", SEGMENTS_PATH + segment_id, body)
    assert (response.status, json.loads(response.body)["error"]) in {
        (400, "InvalidSegmentError"),
        (413, "LimitExceededError"),
    }
    assert_not_stored(shared_network, segment_id)


def test_wrong_hash_stores_nothing(shared_network, channel):
    segment, claimed_id = create_segment(3_000_000), create_segment().id
    assert send_request(channel, "PUT", SEGMENTS_PATH + claimed_id, b"".join(segment.buffers)).status == 422
    assert_not_stored(shared_network, claimed_id)
    assert_not_stored(shared_network, segment.id)


def test_oversized_upload_is_refused_before_its_body(channel):
    assert (
        send_request(
            channel, "PUT", SEGMENTS_PATH + create_segment().id, headers={"Content-Length": str(10**13)}
        ).status
        == 413
    )


def test_interrupted_upload_stores_nothing(shared_network, channel):
    segment = create_segment(3_000_000)
    body = b"".join(segment.buffers)[:-1]
    connection = start_request(channel, "PUT", SEGMENTS_PATH + segment.id, body, {"Content-Length": str(segment.size)})
    wait_until(lambda: list_temporary_files(shared_network))
    connection.close()
    assert_not_stored(shared_network, segment.id)


def test_invalid_token_and_unknown_ids_are_refused(shared_network, channel):
    segment, headers = create_segment(), {"Authorization": "Bearer invalid"}
    assert send_request(channel, "PUT", SEGMENTS_PATH + segment.id, b"".join(segment.buffers), headers).status == 401
    assert send_request(channel, "GET", SEGMENTS_PATH + segment.id, headers=headers).status == 401
    assert send_request(channel, "GET", SEGMENTS_PATH + segment.id).status == 404
    assert send_request(channel, "GET", SEGMENTS_PATH + segment.id[:-1]).status == 400
    assert_not_stored(shared_network, segment.id)


def test_range_requests(channel):
    segment = create_segment(3_000_000)
    data = b"".join(segment.buffers)
    upload_segment(channel, segment)
    wait_until(lambda: send_request(channel, "GET", SEGMENTS_PATH + segment.id).body == data)

    size = segment.size
    ranges = {
        "0-0": (0, 1),
        "7-2500000": (7, 2_500_001),
        "9-": (9, size),
        "-5": (size - 5, size),
        f"3-{size}": (3, size),
    }
    for text, (start, stop) in ranges.items():
        response = send_request(channel, "GET", SEGMENTS_PATH + segment.id, headers={"Range": f"bytes={text}"})
        assert (response.status, response.headers["Content-Range"]) == (206, f"bytes {start}-{stop - 1}/{size}")
        assert response.body == data[start:stop]
    assert send_request(channel, "GET", SEGMENTS_PATH + segment.id, headers={"Range": f"bytes={size}-"}).status == 416
