"""A site keeps stored files. Its agents map the decoded bytes from its memory, or else decode the files themselves."""

import contextlib
from pathlib import Path

import msgspec
import pytest
from xxhash import xxh3_128_hexdigest

from replayhub import Agent
from replayhub.client import read_ahead, segments
from replayhub.store import decoded_memory
from replayhub.store.zstd_contexts import create_compressor
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.reader import LocateSegment
from replayhub.transport.messages.status import SegmentEntry
from tests.harness import compute_sorted_hashes, pull_segments, wait_until
from tests.harness.https import send_request, start_request
from tests.harness.node import HOOK_DIRECTORY
from tests.harness.stored_files import build_stored_file, create_transitions, serialize_arrays
from tests.network.test_compression import save_transitions

SEGMENT_BYTES = 5_000_000


@pytest.fixture(autouse=True)
def fix_available_memory(monkeypatch):
    """Other programs on this host do not affect what the sites keep."""
    monkeypatch.setenv("PYTHONPATH", str(HOOK_DIRECTORY), prepend=":")
    monkeypatch.setenv("AVAILABLE_MEMORY_BYTES", str(10**9))


def count_memory_files(site):
    targets = []
    for path in Path(f"/proc/{site.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets.append(str(path.readlink()))
    return sum("memfd:replayhub-segment" in target for target in targets)


def save_and_prefetch(network, count):
    """Return the bytes of new segments by ID, once the second site has verified them."""
    contents = dict(save_transitions(network, SEGMENT_BYTES) for _ in range(count))
    network.wait_until_listed(list(contents))
    wait_until(lambda: all(network.sites[1].channel.call(LocateSegment(key)).changed_ns for key in contents))
    return contents


def test_agents_share_the_decoded_bytes_until_all_have_committed(start_network, monkeypatch):
    network = start_network(2, 2)
    site, agents = network.sites[1], [network.open_agent(name, "site-2") for name in ("first", "second")]
    contents = save_and_prefetch(network, 3)
    monkeypatch.setattr(decoded_memory, "REQUEST_TIMEOUT_SECONDS", 60)
    monkeypatch.setattr(segments, "decompress_into", None)

    for segment_id, data in contents.items():
        response = send_request(site.channel, "GET", f"/v1/segments/{segment_id}", headers={"Range": "bytes=7-999999"})
        assert (response.body, response.headers["etag"]) == (data[7:1_000_000], f'"{segment_id}"')
    for agent in agents:
        assert count_memory_files(site) == 3
        pulled = pull_segments(agent, 3)
        agent.commit()

    wait_until(lambda: not count_memory_files(site))
    assert {segment.id: segment.data for segment in pulled} == contents


@pytest.mark.parametrize("memory_cache_size", ["1 B", "1 GB"])
def test_segment_that_is_pruned_after_its_read_ahead_is_not_yielded(start_network, memory_cache_size):
    network = start_network(2, 2, site_config={"memory_cache_size": memory_cache_size})
    site, agent = network.sites[1], network.open_agent("learner", "site-2")
    contents = save_and_prefetch(network, 3)
    first = next(pull := agent.pull())
    pruned_id, last_id = contents.keys() - {first.id}

    network.run_admin_cli("prune", pruned_id, "--reason", "recalled", "--yes")

    wait_until(lambda: not site.find_segment_files(pruned_id))
    assert count_memory_files(site) == (2 if memory_cache_size == "1 GB" else 0)
    assert [(segment.id, segment.data) for segment in pull] == [(last_id, contents[last_id])]


def test_agents_decode_the_files_of_a_restarted_site_and_detect_their_damage(start_network, tmp_path):
    network = start_network(2, 2)
    site, agent = network.sites[1], network.open_agent("learner", "site-2")
    contents = save_and_prefetch(network, 3)
    site.kill()
    forged_id, data = next(iter(contents.items()))  # Its checksum is valid, and its last byte is wrong.
    forged = build_stored_file(data[:-1] + bytes([data[-1] ^ 1]), segment_id=forged_id)
    site.get_segment_path(forged_id, "cache").write_bytes(forged)
    site.restart()

    assert {segment.id: segment.data for segment in pull_segments(agent, 3)} == contents

    delivery = msgspec.structs.replace(site.channel.call(LocateSegment(forged_id)), memory=None)
    assert segments.load_cached_file(delivery) == data
    (path := tmp_path / "damaged").write_bytes(forged)  # As if a block had changed without the change time.
    delivery.path, delivery.changed_ns = str(path), path.stat().st_ctime_ns
    assert segments.load_cached_file(delivery) is None


def test_write_to_a_compressed_file_after_its_hash_does_not_reach_the_agent(tmp_path, monkeypatch):
    segment_id, data = serialize_arrays(create_transitions(SEGMENT_BYTES))
    (path := tmp_path / "stored").write_bytes(stored := build_stored_file(data, create_compressor().compress(data)))
    entry = SegmentEntry(segment_id, "liver", len(data), 1, "site", "agent", 0.0)
    delivery = Delivery(entry, False, str(path), path.stat().st_ctime_ns, xxh3=xxh3_128_hexdigest(stored))

    def hash_and_overwrite(content):
        digest = xxh3_128_hexdigest(content)
        with path.open("r+b") as file:
            file.seek(len(stored) // 2)
            file.write(bytes(1000))
        return digest

    monkeypatch.setattr(segments, "xxh3_128_hexdigest", hash_and_overwrite)
    assert segments.load_cached_file(delivery) == data


def test_remote_agent_downloads_the_stored_file(start_network, tmp_path):
    network = start_network(2, 2)
    site, contents = network.sites[1], save_and_prefetch(network, 1)
    kit = msgspec.structs.replace(load_kit(site.directory / "agent.toml"), memory_map=False)
    (kit_path := tmp_path / "remote.toml").write_bytes(msgspec.toml.encode(kit))

    with Agent("remote", kit_path) as agent:
        assert {segment.id: segment.data for segment in pull_segments(agent, 1)} == contents
    with site.channel.get_segment(*contents, as_stored=True) as (size, chunks):
        assert size == len(b"".join(chunks)) < SEGMENT_BYTES / 5


def test_slow_downloads_of_a_compressed_segment_do_not_exclude_others(start_network):
    network = start_network(2, 2, site_config={"memory_cache_size": "1 B"})
    site, (segment_id, data) = network.sites[1], save_transitions(network, 30_000_000)  # It exceeds the socket buffers.
    network.wait_until_listed([segment_id])
    path = f"/v1/segments/{segment_id}"

    with contextlib.ExitStack() as stack:
        connections = (
            stack.enter_context(contextlib.closing(start_request(site.channel, "GET", path))) for _ in range(6)
        )
        responses = [connection.getresponse() for connection in connections]
        assert [response.status for response in responses] == [200] * 6
        assert send_request(site.channel, "GET", path, headers={"Range": "bytes=7-99"}).body == data[7:100]
        assert all(response.read() == data for response in responses)
    wait_until(lambda: not site.list_temporary_files())


def test_compressed_cached_copy_restores_a_segment_that_all_hubs_have_lost(start_network):
    network = start_network(2, 2)
    [segment_id] = save_and_prefetch(network, 1)
    network.sites[0].kill()
    for hub in network.hubs:
        hub.kill()
        hub.get_segment_path(segment_id).unlink()
    for hub in network.hubs:
        hub.start()

    wait_until(lambda: all(hub.get_segment_path(segment_id).exists() for hub in network.hubs))


def test_abandoned_pulls_load_each_segment_once(start_network, monkeypatch):
    network = start_network(2, 2, site_config={"memory_cache_size": "1 B"})
    agent, loaded_ids = network.open_agent("learner", "site-2"), []
    contents = save_and_prefetch(network, 4)

    def record_load(delivery, allocate):
        loaded_ids.append(delivery.segment.id)
        return segments.load_cached_file(delivery, allocate)

    monkeypatch.setattr(read_ahead, "load_cached_file", record_load)
    pulled = [next(agent.pull()) for _ in contents]

    assert compute_sorted_hashes(pulled) == sorted(loaded_ids) == sorted(contents)
