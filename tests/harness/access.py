"""Joins sites, and calls nodes with chosen tokens."""

import msgspec

from replayhub.errors import AuthenticationError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.messages.sync import Ping
from tests.harness.commands import run_cli


def invite_site(network, name, *options):
    return network.run_admin_cli("site", "add", name, *options).stdout.strip()


def run_join(network, code, directory_name, *options, **run_options):
    location = "--directory", network.directory / directory_name, "--address", network.allocate_address()
    return run_cli("site", "join", "-", *location, *options, input_text=code, **run_options)


def start_joined_site(network, code, name, *options):
    run_join(network, code, name, *options)
    site = network.register_node(network.directory / name / "site.toml")
    site.restart()
    return site


def read_token(node):
    return (node.directory / "token").read_text()


def create_channel(node, token):
    return BlockingChannel(msgspec.structs.replace(node.channel.kit, token=token), node.channel.url)


def is_token_accepted(node, token):
    try:
        create_channel(node, token).call(Ping())
    except AuthenticationError:
        return False
    return True
