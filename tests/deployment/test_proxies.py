"""A site that reaches hubs only through a hospital's proxy."""

import asyncio
import contextlib
import shutil
import socket
import ssl
import subprocess
import threading

import pytest

from replayhub.deployment.certificates import create_authority, issue_server_certificate
from replayhub.deployment.hub_client import HubDialer
from replayhub.errors import ConfigurationError
from replayhub.names import parse_address
from tests.harness import compute_sorted_hashes, publish_saved, pull_segments, wait_until
from tests.harness.access import invite_site, run_join, start_joined_site

PASSWORD = "correct-horse-battery"


def is_listening(address):
    with socket.socket() as connection:
        return connection.connect_ex(parse_address(address)) == 0


@contextlib.contextmanager
def run_tinyproxy(network):
    """Yield the address of a proxy that needs a password, and allows only the hubs' ports."""
    address, config_path = network.allocate_address(), network.directory / "tinyproxy.conf"
    lines = [
        f"Port {parse_address(address)[1]}",
        "Listen 127.0.0.1",
        f"BasicAuth hospital {PASSWORD}",
        "LogLevel Error",
    ]
    lines += [f"ConnectPort {hub.channel.url.rpartition(':')[2]}" for hub in network.hubs]
    config_path.write_text("\n".join([*lines, ""]))
    with subprocess.Popen(["tinyproxy", "-d", "-c", config_path]) as process:
        try:
            wait_until(lambda: is_listening(address))
            yield address
        finally:
            process.kill()


async def copy_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while chunk := await reader.read(65_536):
            writer.write(chunk)
            await writer.drain()


@contextlib.contextmanager
def run_terminating_proxy(network):
    """Yield the URL and CA file of a proxy that decrypts each tunnel, and encrypts it again for the hub."""
    authority = create_authority("Hospital inspection CA")
    server = issue_server_certificate(authority, "proxy", ["127.0.0.1"])
    ca_path, chain_path = network.directory / "hospital-ca.pem", network.directory / "proxy.pem"
    ca_path.write_text(f"Exported on Windows\n{authority.certificate_pem}", encoding="utf-8-sig", newline="\r\n")
    chain_path.write_text(server.chain_pem + server.key_pem)
    server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    server_context.load_cert_chain(chain_path)
    client_context = ssl.create_default_context(cadata=network.hubs[0].channel.kit.ca_certificate)

    async def handle_tunnel(reader, writer):
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            _, port = parse_address((await reader.readuntil(b"\r\n\r\n")).split()[1].decode())
            hub_reader, hub_writer = await asyncio.open_connection("127.0.0.1", port, ssl=client_context)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await writer.start_tls(server_context)
            await asyncio.gather(copy_stream(reader, hub_writer), copy_stream(hub_reader, writer))

    async def serve_until_stopped():
        async with await asyncio.start_server(handle_tunnel, *parse_address(address)):
            await asyncio.to_thread(stop_requested.wait)

    address, stop_requested = network.allocate_address(), threading.Event()
    threading.Thread(target=asyncio.run, args=[serve_until_stopped()], daemon=True).start()
    try:
        wait_until(lambda: is_listening(address))
        yield f"http://{address}", ca_path
    finally:
        stop_requested.set()


def assert_sites_exchange_segments(network):
    agents = network.open_agent("resident"), network.open_agent("newcomer", "st-marys")
    for publisher, learner in (agents, agents[::-1]):
        segment_ids = publish_saved(publisher, size_bytes=4_000_000)
        assert compute_sorted_hashes(pull_segments(learner, 1)) == segment_ids


@pytest.mark.skipif(not shutil.which("tinyproxy"), reason="Needs tinyproxy, from Debian's package tinyproxy-bin.")
def test_site_works_through_an_authenticating_proxy(start_network):
    network = start_network(2, 1)
    code = invite_site(network, "st-marys")
    with run_tinyproxy(network) as address:
        wrong_url = f"http://intruder:{PASSWORD}@{address}"
        refusal = run_join(network, code, "st-marys", "--proxy-url", wrong_url, expected_exit_code=1).stderr

        site = start_joined_site(network, code, "st-marys", "--proxy-url", f"http://hospital:{PASSWORD}@{address}")
        assert_sites_exchange_segments(network)

        site.update_config(proxy_url=wrong_url)
        site.kill()
        site.start()
        link_error = wait_until(lambda: site.get_status().links[0].error)
    assert "proxy" in refusal
    assert PASSWORD not in refusal + link_error + site.log_path.read_text()


def test_site_works_through_a_proxy_that_terminates_tls(start_network):
    network = start_network(2, 1)
    code = invite_site(network, "st-marys")
    with run_terminating_proxy(network) as (url, ca_path):
        assert "ca_bundle" in run_join(network, code, "st-marys", "--proxy-url", url, expected_exit_code=1).stderr

        start_joined_site(network, code, "st-marys", "--proxy-url", url, "--ca-bundle", ca_path)

        assert_sites_exchange_segments(network)


def test_ca_bundle_with_a_nul_character_is_refused(tmp_path):
    with pytest.raises(ConfigurationError, match="NUL character"):
        HubDialer("", "token", ca_bundle=tmp_path / "a\0b")
