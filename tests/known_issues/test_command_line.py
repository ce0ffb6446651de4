"""Commands do what the manual says, or refuse with a reason."""

import os

import click
import numpy as np
import pytest

from replayhub.cli import listing, outbox
from tests.cli.test_exchange import run_publish
from tests.harness import create_arrays, wait_until
from tests.harness.access import run_join

SERVICE_USER_ID = 12345


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="CN14: a full outbox ends the command without statuses")
def test_publish_reports_queued_files_when_the_outbox_fills(start_network, tmp_path):
    network = start_network(2, 1, site_config={"outbox_size": "1.5 MB"})
    network.hubs[0].kill()
    paths = [tmp_path / "first.npz", tmp_path / "second.npz"]
    for path in paths:
        np.savez(path, **create_arrays(1_000_000))
    results = run_publish(network, "liver", *paths, "--timeout", "1s", expected_exit_code=None)
    assert [result["status"] for result in results[:1]] == ["queued"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K43: the new token belongs to root")
def test_join_as_root_leaves_the_token_readable_by_the_node(start_network):
    network = start_network(2, 1)
    site = network.sites[0]
    site.kill()
    try:
        for path in [site.directory, *site.directory.rglob("*")]:
            os.chown(path, SERVICE_USER_ID, -1)
    except OSError:
        pytest.skip("Changing the owner of a file needs root.")
    code = network.run_admin_cli("site", "reissue", site.name, input_text="y\n").stdout.split()[-1]
    run_join(network, code, site.name, expected_exit_code=None)
    assert (site.directory / "token").stat().st_uid == SERVICE_USER_ID


@pytest.mark.xfail(strict=True, raises=click.NoSuchOption, reason="K45: only prune has all selectors of a recall")
@pytest.mark.parametrize("command", [listing.command, outbox.command.commands["discard"]], ids=["list", "discard"])
def test_recall_commands_accept_the_selectors_of_the_runbook(command):
    arguments = ["--task", "liver", "--agent", "producer", "--since", "2025-01-01", "--until", "2025-02-01"]
    options, _, _ = command.make_parser(click.Context(command)).parse_args(arguments)
    assert len(options) >= 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K46: an unknown preferred_hub is ignored silently")
def test_unknown_preferred_hub_is_reported(create_network):
    network = create_network(2, 1, site_config={"preferred_hub": "misspelled"})
    site = network.sites[0]
    for node in network.nodes.values():
        node.start()
    wait_until(lambda: not site.is_running or not site.get_status().is_catching_up)
    assert "preferred_hub" in site.log_path.read_text()
