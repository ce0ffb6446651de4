"""Expiry and renewal of tokens and certificates. Shifted wall clocks stand in for the months that pass."""

import shutil
import ssl
import time

from replayhub.config_files import write_private_file
from replayhub.deployment.certificates import renew_server_certificate
from replayhub.deployment.config import NodeDirectory
from replayhub.names import parse_address
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, publish_saved, wait_until
from tests.harness.access import is_token_accepted, read_token

DAY_SECONDS = 86_400


def get_remaining_days(node):
    return round((node.get_status().credential_expiry_time - time.time()) / DAY_SECONDS)


def start_after_days(nodes, day_count):
    for node in nodes:
        node.kill()
        node.set_clock_offset(day_count * DAY_SECONDS)
        node.start()


def wait_until_renewed(nodes, day_count):
    for node in nodes:
        wait_until(lambda node=node: "Renewed the token" in node.log_path.read_text())
        wait_until(lambda node=node: get_remaining_days(node) == day_count + 825)


def fetch_certificate(node):
    return ssl.get_server_certificate(parse_address(node.channel.url.removeprefix("https://")))


def test_nodes_renew_and_a_backup_from_before_the_renewal_still_works(create_network, tmp_path):
    network = create_network(2, 1)
    nodes, restored_nodes = list(network.nodes.values()), [network.hubs[0], network.sites[0]]
    for node in restored_nodes:
        shutil.copytree(node.directory, tmp_path / node.name)

    start_after_days(nodes, 100)
    wait_until_renewed(nodes, 100)
    segment_ids = publish_saved(network.open_agent("first"))

    for node in restored_nodes:
        node.kill()
        shutil.rmtree(node.directory)
        shutil.copytree(tmp_path / node.name, node.directory)
        node.restart()
    wait_until_renewed(restored_nodes, 100)
    network.wait_until_listed(segment_ids + publish_saved(network.open_agent("second")))


def test_node_keeps_its_token_until_every_hub_accepts_the_next_one(create_network):
    network = create_network(3, 0)
    hub, absent_hub = network.hubs[0], network.hubs[2]
    old_token, next_path = read_token(hub), NodeDirectory(hub.directory).next_token_path
    start_after_days(network.hubs[:2], 100)
    next_token = wait_until(lambda: next_path.exists() and next_path.read_text())
    wait_until(lambda: is_token_accepted(hub, next_token))

    hub.restart()  # A crash during the renewal.
    assert (read_token(hub), get_remaining_days(hub)) == (old_token, 825)

    start_after_days([absent_hub], 100)
    wait_until(lambda: read_token(hub) == next_token)


def test_expired_tokens_are_refused_until_the_operator_lets_them_renew(create_network):
    network = create_network(2, 1)
    nodes = list(network.nodes.values())
    start_after_days(nodes, 830)
    wait_until(lambda: all("has expired" in (link.error or "") for link in network.sites[0].get_status().links))

    for hub in network.hubs:
        hub.update_config(accept_expired_tokens=True)
    start_after_days(network.hubs, 830)

    wait_until_renewed(nodes, 830)


def test_upload_continues_while_the_certificate_is_replaced(start_network):
    network = start_network(2, 1)
    hub, segment = network.hubs[0], create_segment(4_000_000)
    directory = NodeDirectory(hub.directory)

    def renew_during_upload():
        data = b"".join(segment.buffers)
        yield data[:-1]
        wait_until(hub.list_temporary_files)
        chain = renew_server_certificate(directory.certificate_path.read_text(), directory.issuer_key_path.read_text())
        write_private_file(directory.certificate_path, chain)
        wait_until(lambda: "Loaded a renewed TLS certificate" in hub.log_path.read_text())
        wait_until(lambda: chain.startswith(fetch_certificate(hub)))
        yield data[-1:]

    channel = network.create_site_channel(network.sites[0], hub)
    assert channel.put_segment(Upload(segment.id, segment.size), renew_during_upload()).status == "saved"
