"""Join codes, and the reissue of credentials."""

import os
import textwrap
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.deployment.joining import JoinCode, decode_join_code, encode_join_code
from replayhub.errors import ConflictError, InvalidRequestError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.access import JoinSite
from replayhub.transport.messages.admin import ListSettings
from replayhub.transport.tokens import create_token, hash_token
from tests.harness import get_sorted_ids, publish_saved, pull_segments, run_cli, wait_until
from tests.harness.access import create_channel, invite_site, is_token_accepted, read_token, run_join, start_joined_site

SERVICE_USER_ID = 12345


def test_site_joins_once_with_a_code_that_a_mail_program_wrapped(start_network):
    network = start_network(2, 1)
    earlier_ids = publish_saved(network.open_agent("resident"))
    code = invite_site(network, "st-marys")
    assert "st-marys  invited" in network.run_admin_cli("site", "list").stdout

    start_joined_site(network, "\r\n".join(textwrap.wrap(code, 72)), "st-marys")

    agent = network.open_agent("newcomer", "st-marys")
    assert get_sorted_ids(pull_segments(agent, 1)) == earlier_ids
    publish_saved(agent)
    assert "already used" in run_join(network, code, "second", expected_exit_code=1).stderr
    assert "in use" in network.run_admin_cli("site", "add", "st-marys", expected_exit_code=1).stderr


def test_one_of_many_concurrent_uses_at_two_hubs_succeeds(start_network):
    network = start_network(2, 0)
    code = decode_join_code(invite_site(network, "st-marys"))
    for hub in network.hubs:
        wait_until(lambda hub=hub: any(setting.name == "st-marys" for setting in hub.channel.call(ListSettings())))
    attempts = [(hub, create_token()) for hub in network.hubs * 4]

    def try_join(attempt):
        try:
            return create_channel(attempt[0], code.token).call(JoinSite(hash_token(attempt[1]))) and attempt
        except ConflictError:
            return None

    with ThreadPoolExecutor(len(attempts)) as executor:
        [accepted] = filter(None, executor.map(try_join, attempts))

    assert try_join(accepted), "A retry after a lost response must succeed."
    assert [token for _, token in attempts if is_token_accepted(accepted[0], token)] == [accepted[1]]


def test_replaced_and_expired_codes_are_refused(start_network):
    network = start_network(2, 0)
    replaced_code = invite_site(network, "st-marys", "--hub", "hub-1")
    expired_code = invite_site(network, "st-marys", "--hub", "hub-1", "--expires-in", "0.001s")

    assert "does not know" in run_join(network, replaced_code, "st-marys", expected_exit_code=1).stderr
    assert "has expired" in run_join(network, expired_code, "st-marys", expected_exit_code=1).stderr


def test_every_truncation_of_a_code_is_refused():
    code = JoinCode("network", "st-marys", "https://hub.test:7400", "certificate", "token")
    text = encode_join_code(code)
    assert decode_join_code(text) == code
    for length in range(len(text)):
        with pytest.raises(InvalidRequestError):
            decode_join_code(text[:length])


def test_reissue_replaces_the_token_of_a_running_site(start_network):
    network = start_network(2, 1)
    old_token = read_token(network.sites[0])

    run_join(network, network.run_admin_cli("site", "reissue", "site-1", "--yes").stdout, "site-1")

    wait_until(lambda: not any(is_token_accepted(hub, old_token) for hub in network.hubs))
    publish_saved(network.open_agent("learner"))


def test_reissue_of_the_agent_kit_needs_no_restart(start_network):
    network = start_network(2, 1)
    site = network.sites[0]

    run_cli("kit", "reissue", "--kit", network.get_agent_kit(), "--yes")

    wait_until(lambda: not is_token_accepted(site, site.channel.kit.token))
    publish_saved(network.open_agent("learner"))


def test_reissue_of_the_operator_kit_resumes_after_an_interruption(start_network):
    network = start_network(2, 0)
    old_text, old_token = network.admin_kit.read_text(), load_kit(network.admin_kit).token
    network.run_admin_cli("kit", "reissue", "--yes")
    wait_until(lambda: not any(is_token_accepted(hub, old_token) for hub in network.hubs))
    network.admin_kit.rename(network.directory / "admin.toml.next")  # The state before the command's last step.
    network.admin_kit.write_text(old_text)

    network.run_admin_cli("kit", "reissue", "--yes")

    assert all(is_token_accepted(hub, load_kit(network.admin_kit).token) for hub in network.hubs)


def test_code_may_have_a_byte_order_mark():
    code = JoinCode("network", "st-marys", "https://hub.test:7400", "certificate", "token")
    assert decode_join_code(f"{encode_join_code(code)}\r\n".encode("utf-8-sig").decode()) == code


def test_reissue_of_the_agent_kit_keeps_memory_map_disabled(create_network):
    kit_path = create_network(2, 1).get_agent_kit()
    kit_path.write_text("memory_map = false\n" + kit_path.read_text())
    run_cli("kit", "reissue", "--kit", kit_path, "--yes")
    assert not load_kit(kit_path).memory_map


@pytest.mark.parametrize("has_old_token", [True, False])
def test_join_as_root_leaves_the_token_readable_by_the_node(start_network, has_old_token):
    network = start_network(2, 1)
    site = network.sites[0]
    site.kill()
    try:
        for path in [site.directory, *site.directory.rglob("*")]:
            os.chown(path, SERVICE_USER_ID, -1)
    except OSError:
        pytest.skip("Changing the owner of a file needs root.")
    if not has_old_token:
        (site.directory / "token").unlink()
    code = network.run_admin_cli("site", "reissue", site.name, input_text="y\n").stdout.split()[-1]
    run_join(network, code, site.name, expected_exit_code=None)
    assert (site.directory / "token").stat().st_uid == SERVICE_USER_ID
