"""A site compresses a segment once. Hubs store and send that file, and everything that clients see is decoded."""

import contextlib
import json

import pytest
import zstandard

from replayhub.errors import InvalidSegmentError, SchemaMismatchError
from replayhub.segment.stored_file import MAGIC, decode_preamble
from replayhub.transport.messages.admin import RemoveHub, ScrubReplicas
from replayhub.transport.messages.base import Upload
from tests.harness import compute_sorted_hashes, create_arrays, pull_segments, wait_until
from tests.harness.access import create_channel
from tests.harness.https import send_request, start_request
from tests.harness.node import flip_bit
from tests.harness.stored_files import build_stored_file, create_transitions, serialize_arrays
from tests.network.test_full_disk import fill_disk, rebuild_on_small_disk  # noqa: F401
from tests.network.test_removal_safety import import_directory, wait_for_links


def save_transitions(network, size_bytes=400_000, agent_name="producer", **options):
    """Return the ID and the decoded bytes of a new, saved segment."""
    arrays = create_transitions(size_bytes, **options)
    with network.open_agent(agent_name) as agent:
        agent.publish(arrays, "liver").wait(60)
    return serialize_arrays(arrays)


def upload_file(network, hub, segment_id, content):
    channel = network.create_site_channel(network.sites[0], hub)
    return channel.put_segment(Upload(segment_id, len(content), "uploader"), [content]).status


def test_hubs_store_and_send_one_compressed_file(start_network):
    network = start_network(3, 2, use_proxy=True)
    learner = network.open_agent("learner", "site-2")
    segment_id, data = save_transitions(network, 20_000_000)

    [segment] = pull_segments(learner, 1)

    assert (segment.id, segment.size, bytes(segment.data)) == (segment_id, len(data), data)
    network.wait_until_settled([segment_id])
    [stored] = {hub.get_segment_path(segment_id).read_bytes() for hub in network.list_holders(segment_id)}
    assert stored.startswith(MAGIC) and len(stored) < len(data) / 5
    for site, cached in zip(network.sites, (data, stored), strict=True):  # The publisher's file is from its outbox.
        assert site.get_segment_path(segment_id, "cache").read_bytes() == cached
        wire_bytes = sum(
            link.forwarded_bytes for (client, _), link in network.proxy.links.items() if client == site.name
        )
        assert len(stored) < wire_bytes < len(data) / 2
        assert not site.list_temporary_files()
    assert len(stored) <= network.sites[1].get_status().downloaded_bytes < wire_bytes  # Exact in the next test.
    hub_statuses = json.loads(network.run_admin_cli("status", "--json").stdout)["hubs"]
    assert {(hub["segment_bytes"], hub["stored_bytes"]) for hub in hub_statuses} == {(len(data), len(stored))}
    assert sum(hub["replica_bytes"] for hub in hub_statuses) == 2 * len(stored)
    assert "The live segments have 20 MB. One stored copy of them has 3" in network.run_admin_cli("status").stdout

    network.run_admin_cli("prune", segment_id, "--reason", "recalled", "--yes")
    wait_until(lambda: not any(node.find_segment_files(segment_id) for node in network.nodes.values()))


def test_site_downloads_exactly_the_stored_file(start_network):
    """With one reachable hub, no stall of this machine can start a race. The simulator checks it with three."""
    network = start_network(2, 2, use_proxy=True)
    site, learner = network.sites[1], network.open_agent("learner", "site-2")
    network.partition_nodes([site], network.hubs[:1])
    segment_id, data = save_transitions(network, 20_000_000)

    assert bytes(pull_segments(learner, 1)[0].data) == data

    assert site.get_status().downloaded_bytes == network.hubs[1].get_segment_path(segment_id).stat().st_size


def test_plain_http_clients_get_decoded_bytes_and_ranges(shared_network):
    segment_id, data = save_transitions(shared_network, 6_000_000)
    shared_network.wait_until_settled([segment_id])
    for node in shared_network.nodes.values():
        response = wait_until(lambda node=node: get_if_found(node, segment_id))
        assert (response.body, response.headers["etag"]) == (data, f'"{segment_id}"')
        for header, expected in {
            "8-47": data[8:48],
            "2000000-4999999": data[2_000_000:5_000_000],
            "-5": data[-5:],
        }.items():
            response = send_request(
                node.channel, "GET", f"/v1/segments/{segment_id}", headers={"Range": f"bytes={header}"}
            )
            assert (response.status, response.body) == (206, expected)
    response = send_request(shared_network.hubs[0].channel, "GET", f"/v1/segments/{segment_id}?form=stored")
    assert response.headers["etag"] == f'"{decode_preamble(response.body).checksum}"'


@pytest.mark.parametrize(("query", "is_compressed"), [("", True), ("&is_incompressible=true", False)])
def test_site_compresses_a_plain_http_publication_unless_it_is_told_not_to(shared_network, query, is_compressed):
    segment_id, data = serialize_arrays(create_transitions())
    response = send_request(
        shared_network.sites[0].channel, "PUT", f"/v1/segments/{segment_id}?agent=curl{query}", data
    )
    assert response.status == 200
    shared_network.wait_until_settled([segment_id])
    sizes = [hub.get_segment_path(segment_id).stat().st_size for hub in shared_network.list_holders(segment_id)]
    assert [size < len(data) for size in sizes] == [is_compressed] * 2


def get_if_found(node, segment_id):
    response = send_request(node.channel, "GET", f"/v1/segments/{segment_id}")
    return response if response.status == 200 else None


@pytest.mark.parametrize("is_second_copy", [False, True])
def test_each_hub_of_a_save_hashes_the_decoded_bytes(shared_network, is_second_copy):
    segment_id, data = serialize_arrays(create_transitions())
    forged = build_stored_file(data, zstandard.compress(data[:-1] + bytes([data[-1] ^ 1])))
    hub, peer = shared_network.hubs[:2]
    with pytest.raises(InvalidSegmentError, match="BLAKE3 hash"):
        if is_second_copy:
            channel = create_channel(hub, (peer.directory / "token").read_text().strip())
            channel.put_segment(Upload(segment_id, len(forged), "uploader", "site-1", is_replica=True), [forged])
        else:
            upload_file(shared_network, hub, segment_id, forged)
    assert not any(node.find_segment_files(segment_id) for node in shared_network.hubs)


def test_hub_checks_the_schema_of_a_compressed_upload(start_network, tmp_path):
    network = start_network(2, 1)
    (schema_path := tmp_path / "schema.toml").write_text('[columns]\nobservation = { dtype = "uint8" }')
    network.run_admin_cli("schema", "set", "liver", schema_path)
    segment_id, data = serialize_arrays(create_transitions())
    with pytest.raises(SchemaMismatchError, match="next_observation"):
        upload_file(network, network.hubs[0], segment_id, build_stored_file(data))


def test_damaged_compressed_replica_is_found_and_repaired(start_network):
    network = start_network(2, 1)
    segment_id, _ = save_transitions(network)
    path = network.hubs[0].get_segment_path(segment_id)
    stored = path.read_bytes()
    flip_bit(path)

    network.hubs[0].channel.call(ScrubReplicas())

    wait_until(lambda: path.exists() and path.read_bytes() == stored)


@pytest.mark.parametrize("reader", ["site", "operator"])
def test_file_that_matches_its_checksum_and_does_not_decode_is_replaced(start_network, reader):
    network = start_network(2, 2)
    network.sites[1].kill()
    segment_id, data = save_transitions(network)
    hub = network.hubs[1]  # The preferred hub of the reading site.
    stored = (path := hub.get_segment_path(segment_id)).read_bytes()
    path.write_bytes(build_stored_file(data, bytes(len(stored) - len(build_stored_file(data, b"")))))

    if reader == "site":
        network.sites[1].restart()
        assert compute_sorted_hashes(pull_segments(network.open_agent("learner", "site-2"), 1)) == [segment_id]
    else:
        with pytest.raises(Exception, match=r"IncompleteRead|closed connection|Connection reset|EOF"):
            send_request(hub.channel, "GET", f"/v1/segments/{segment_id}")

    wait_until(lambda: path.exists() and path.read_bytes() == stored)


@pytest.mark.parametrize("other_form", ["longer", "shorter", "equal-size"])
def test_download_restarts_at_a_hub_with_another_stored_file(start_network, other_form):
    network = start_network(2, 2, use_proxy=True, site_config={"prefetch_tasks": ["other"]})
    site = network.sites[1]
    segment_id, data = save_transitions(network, 8_000_000, value_count=1 if other_form == "shorter" else 256)
    first_hub, other_hub = network.hubs[1], network.hubs[0]
    compressed = other_hub.get_segment_path(segment_id).read_bytes()
    frame = compressed[len(build_stored_file(data, b"")) :]
    padded = [build_stored_file(data, MAGIC + b"\1\0\0\0" + padding + frame) for padding in (b"a", b"b")]
    contents = {"longer": (compressed, data), "shorter": (data, compressed), "equal-size": padded}[other_form]
    for hub, content in zip((first_hub, other_hub), contents, strict=True):
        hub.get_segment_path(segment_id).write_bytes(content)
    network.wait_until_listed([segment_id])
    network.throttle_links([site], [first_hub], 600_000)
    # Else a stall of this machine starts a race. tests/simulation/test_download_sources.py needs no partition.
    network.partition_nodes([site], [other_hub], one_way=True, silent=True)

    with contextlib.closing(start_request(site.channel, "GET", f"/v1/segments/{segment_id}")) as connection:
        # The shorter file ends before the offset at which the download would resume.
        wait_until(lambda: site.get_status().downloaded_bytes > 100_000)
        network.partition_nodes([site], [first_hub])
        network.proxy.configure_link(site.name, other_hub.name)
        assert connection.getresponse().read() == data

    assert site.get_status().downloaded_bytes > len(contents[1])
    assert "damaged" not in site.log_path.read_text()


def test_upload_of_another_form_replaces_the_replicas_and_their_sizes(start_network):
    network = start_network(2, 1)
    segment_id, data = save_transitions(network)
    stored_bytes = network.hubs[0].get_status().stored_bytes

    assert upload_file(network, network.hubs[0], segment_id, data) == "saved"

    for hub in network.hubs:
        assert [path.read_bytes() for path in hub.find_segment_files(segment_id)] == [data]
        assert (hub.get_status().replica_bytes, hub.get_status().stored_bytes) == (len(data), stored_bytes)
    network.wait_until_verified()


def test_row_of_a_replaced_file_is_corrected_without_a_download(start_network):
    network = start_network(2, 1)
    segment_id, data = save_transitions(network)
    (hub := network.hubs[0]).kill()
    hub.get_segment_path(segment_id).write_bytes(data)  # As after a crash between the rename and the row's commit.
    hub.restart()

    wait_until(lambda: hub.get_status().replica_bytes == len(data))

    network.wait_until_verified()
    assert hub.get_segment_path(segment_id).read_bytes() == data


def test_caps_count_stored_bytes(start_network):
    network = start_network(2, 1, hub_config={"storage_cap": "4 MB"})
    segment_ids = [save_transitions(network, 2_000_000)[0] for _ in range(8)]
    network.wait_until_verified()
    network.wait_until_listed(segment_ids)
    assert network.hubs[0].get_status().segment_bytes > 16_000_000

    for _ in range(9):
        save_transitions(network, 2_000_000)
    limit_bytes = network.hubs[0].get_status().retention.limit_bytes
    wait_until(lambda: network.hubs[0].get_status().stored_bytes <= 1.025 * limit_bytes)
    assert network.hubs[0].get_status().stored_bytes > 0.7 * limit_bytes


def test_site_with_a_full_disk_decodes_without_a_file(start_network, rebuild_on_small_disk):  # noqa: F811
    network = start_network(2, 2)
    rebuild_on_small_disk(site := network.sites[1])
    fill_disk(site.data_path / "filler")
    segment_id, data = save_transitions(network, 6_000_000)

    assert wait_until(lambda: get_if_found(site, segment_id)).body == data

    assert not site.find_segment_files(segment_id)
    assert site.get_status().downloaded_bytes < len(data) / 2


def test_compressed_file_of_a_removed_hub_is_imported(start_network):
    network = start_network(4, 1, use_proxy=True)
    network.partition_nodes(removed := network.hubs[2:])
    wait_for_links(network.hubs, 1)
    segment_id, data = serialize_arrays(create_transitions())
    assert upload_file(network, removed[0], segment_id, stored := build_stored_file(data)) == "saved"
    for hub in removed:
        hub.kill()
        network.hubs[0].channel.call(RemoveHub(hub.name, is_dead=True, abandon_last_copies=True))

    assert import_directory(network, removed[0])["imported_count"] == 1

    assert [hub.get_segment_path(segment_id).read_bytes() for hub in network.hubs[:2]] == [stored] * 2
    assert compute_sorted_hashes(pull_segments(network.open_agent("learner"), 1)) == [segment_id]
    assert network.sites[0].get_status().stored_bytes == len(stored)


def test_raw_and_compressed_segments_are_repaired_together(start_network):
    network = start_network(2, 1)
    with network.open_agent("other") as agent:
        (receipt := agent.publish(create_arrays(400_000), "liver")).wait(60)
    # The second is small enough for a batch of repairs only when it is compressed.
    segment_ids = [receipt.segment_id, save_transitions(network, 60_000)[0], save_transitions(network)[0]]
    expected = [network.hubs[1].get_segment_path(segment_id).read_bytes() for segment_id in segment_ids]

    network.hubs[0].wipe_data()
    network.hubs[0].restart("--rebuild")

    network.wait_until_settled(segment_ids)
    assert [network.hubs[0].get_segment_path(segment_id).read_bytes() for segment_id in segment_ids] == expected
    assert [content.startswith(MAGIC) for content in expected] == [False, True, True]
