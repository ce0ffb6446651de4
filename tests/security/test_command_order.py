"""The commands order their changes themselves, whatever the hubs have missed and whatever their clocks read."""

import shutil

import pytest

from replayhub.catalog.settings import Credential, SchemaPolicy, Settings
from replayhub.cli import site
from replayhub.client.network import NetworkClient
from replayhub.client.ordered_changes import reserve_version
from replayhub.deployment.joining import invite_site
from replayhub.deployment.membership import remove_hub
from replayhub.errors import UnavailableError
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.access import InviteSite
from replayhub.transport.messages.admin import ListSettings, RemoveHub
from tests.harness import wait_until
from tests.harness.access import create_channel, is_token_accepted, read_token, run_join
from tests.harness.commands import run_cli
from tests.harness.node import HOOK_DIRECTORY


def start_hubs(hubs):
    for hub in hubs:
        hub.start()
    wait_until(lambda: all(hub.get_status().state == "ready" for hub in hubs))


def start_connected_hubs(hubs):
    start_hubs(hubs)
    wait_until(lambda: all(sum(link.is_up for link in hub.get_status().links) == len(hubs) - 1 for hub in hubs))


def start_checked_hubs(hubs):
    start_connected_hubs(hubs)
    wait_until(lambda: not any(hub.get_status().unanswered_hubs for hub in hubs))


def run_unconfirmed_command(kit_path, *arguments):
    """Two of four hubs put the change into effect."""
    result = run_cli(*arguments, "--kit", kit_path, expected_exit_code=None)
    if "in effect, not confirmed" not in result.stderr or result.returncode != 1:
        pytest.fail(result.stderr)
    return result


def test_later_commands_win_at_hubs_that_missed_the_earlier_ones(create_network):
    network = create_network(4, 2)
    first_hubs, second_hubs = network.hubs[:2], network.hubs[2:]
    for hub in first_hubs:
        hub.set_clock_offset(86_400)
    start_hubs(first_hubs)
    run_join(network, run_unconfirmed_command(network.admin_kit, "site", "reissue", "site-1", "--yes").stdout, "site-1")
    run_unconfirmed_command(network.admin_kit, "site", "resume", "site-2", "--reason", "the longer reason")
    run_unconfirmed_command(network.admin_kit, "schema", "policy", "optional", "--reason", "the longer reason")
    network.run_admin_cli("site", "add", "first-marker")
    for hub in first_hubs:
        hub.kill()
    start_hubs(second_hubs)
    run_unconfirmed_command(network.admin_kit, "site", "reissue", "site-1", "--yes")
    run_unconfirmed_command(network.admin_kit, "site", "suspend", "site-2")
    run_unconfirmed_command(network.admin_kit, "schema", "policy", "required")
    network.run_admin_cli("site", "add", "second-marker")
    start_hubs(first_hubs)

    for hub in network.hubs:
        wait_until(lambda hub=hub: sum("marker" in item.name for item in hub.channel.call(ListSettings())) == 2)
        settings = Settings(hub.channel.call(ListSettings()))
        assert settings.get(SchemaPolicy, "network").is_required
        assert settings.get_access_state("site-2") == "suspended"
        assert not is_token_accepted(hub, read_token(network.sites[0]))


@pytest.mark.parametrize(
    "is_same_kit",
    [
        True,
        pytest.param(
            False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="RA4: only clocks order them.")
        ),
    ],
)
def test_later_command_wins_after_the_operator_clock_is_set_back(create_network, monkeypatch, is_same_kit):
    network = create_network(4, 1)
    start_connected_hubs(network.hubs[:2])
    with monkeypatch.context() as patch:
        patch.setenv("PYTHONPATH", str(HOOK_DIRECTORY), prepend=":")
        patch.setenv("CLOCK_OFFSET_SECONDS", "3600")
        run_unconfirmed_command(network.admin_kit, "site", "resume", "site-1", "--hub", "hub-1")
    earlier_settings = network.hubs[0].channel.call(ListSettings())
    for hub in network.hubs[:2]:
        hub.kill()
    start_connected_hubs(network.hubs[2:])
    kit_path = network.admin_kit if is_same_kit else shutil.copy(network.admin_kit, f"{network.admin_kit}.copy")
    run_unconfirmed_command(kit_path, "site", "suspend", "site-1", "--hub", "hub-3")
    settings = Settings([*earlier_settings, *network.hubs[2].channel.call(ListSettings())])
    assert settings.get_access_state("site-1") == "suspended"


def test_unwritable_version_directory_does_not_prevent_a_suspension(create_network):
    network = create_network(2, 1)
    start_connected_hubs(network.hubs)
    network.admin_kit.with_name("admin.toml.versions").touch()
    assert "Cannot update" in network.run_admin_cli("site", "suspend", "site-1", "--hub", "hub-1").stderr
    assert not is_token_accepted(network.hubs[0], read_token(network.sites[0]))


def test_change_with_an_unwritable_version_directory_is_confirmed_only_if_all_hubs_but_one_answer(create_network):
    network = create_network(4, 1)
    start_checked_hubs(network.hubs)
    network.hubs[3].kill()
    network.admin_kit.with_name("admin.toml.versions").touch()
    arguments = ["site-1", "--hub", "hub-1", "--kit", str(network.admin_kit)]
    site.command.main(["resume", *arguments], standalone_mode=False)
    network.hubs[2].kill()
    with pytest.raises(UnavailableError, match=r"made the change, but .* cannot be written"):
        site.command.main(["suspend", *arguments], standalone_mode=False)
    assert not is_token_accepted(network.hubs[0], read_token(network.sites[0]))


def test_kit_reissue_confirms_its_token(start_network):
    network = start_network(2, 0)
    network.run_admin_cli("kit", "reissue", "--yes")
    settings = Settings(create_channel(network.hubs[0], load_kit(network.admin_kit).token).call(ListSettings()))
    assert not settings.get(Credential, "admin").succession.is_provisional
    assert "operator reissue request" in network.run_admin_cli("audit").stdout


@pytest.mark.parametrize("content", [b"", b"\0\0", b"\xff", b"9" * 30])
def test_damaged_version_file_is_rewritten(tmp_path, monkeypatch, content):
    arguments = Settings(), tmp_path / "admin.toml", (SchemaPolicy, "policy")
    reserve_version(*arguments)
    [path] = tmp_path.glob("admin.toml.versions/*")
    path.write_bytes(content)
    version = reserve_version(*arguments)
    monkeypatch.setattr("time.time", lambda: 1.0)
    assert version < reserve_version(*arguments) < 2**62


def test_reissue_that_may_void_the_cursors_refuses_to_keep_them(create_network):
    network = create_network(2, 1)
    start_connected_hubs(network.hubs)
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)
    request = InviteSite("site-1", "", 600, is_reissue=True, should_keep_cursors=True)
    invite_site(client, network.admin_kit, request, "hub-1")
    network.hubs[1].kill()
    with pytest.raises(UnavailableError, match="needs two hubs"):
        invite_site(client, network.admin_kit, request, "hub-1")


def test_hubs_that_missed_a_reissue_do_not_keep_the_cursors_that_it_voided(create_network):
    network = create_network(4, 1, use_proxy=True)
    network.partition_nodes(network.hubs[2:])
    start_connected_hubs(network.hubs[:2])
    start_connected_hubs(network.hubs[2:])
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)
    invite_site(client, network.admin_kit, InviteSite("site-1", "", 600, is_reissue=True), "hub-1")
    request = InviteSite("site-1", "", 600, is_reissue=True, should_keep_cursors=True)
    with pytest.raises(UnavailableError, match="hub-3 lacks the latest reissue"):
        invite_site(client, network.admin_kit, request, "hub-3")
    for hub in network.hubs[:2]:
        hub.kill()
    with pytest.raises(UnavailableError, match="needs all hubs but one"):
        invite_site(client, network.admin_kit, request, "hub-3")


def test_hub_that_missed_a_join_does_not_void_the_cursors_that_it_is_asked_to_keep(create_network):
    network = create_network(4, 1, use_proxy=True)
    start_checked_hubs(network.hubs)
    code = network.run_admin_cli("site", "reissue", "site-1", "--yes", "--hub", "hub-3").stdout
    for hub in network.hubs:
        wait_until(lambda hub=hub: Settings(hub.channel.call(ListSettings())).get(Credential, "site-1").invitation)
    network.partition_nodes(network.hubs[:2], network.hubs[2:])
    run_join(network, code, "site-1")
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)
    request = InviteSite("site-1", "", 600, is_reissue=True, should_keep_cursors=True)
    with pytest.raises(UnavailableError, match="hub-1 lacks the latest reissue or join"):
        invite_site(client, network.admin_kit, request, "hub-1")
    invite_site(client, network.admin_kit, request, "hub-3")


@pytest.mark.parametrize("is_wiped", [True, False], ids=["recovering", "unchecked"])
@pytest.mark.parametrize("command", ["keep-cursors", "suspend"])
def test_recovering_or_unchecked_hub_does_not_count_among_all_hubs_but_one(create_network, is_wiped, command):
    network = create_network(4, 1)
    start_checked_hubs(network.hubs)
    for hub in network.hubs[2:]:
        hub.kill()
    if is_wiped:
        network.hubs[3].wipe_data()
    network.hubs[3].start(*["--rebuild"] * is_wiped)
    wait_until(lambda: network.hubs[3].get_status().state == ("recovering" if is_wiped else "ready"))
    arguments = ["site-1", "--hub", "hub-1", "--kit", str(network.admin_kit)]
    if command == "suspend":
        network.admin_kit.with_name("admin.toml.versions").touch()
        with pytest.raises(UnavailableError, match=r"made the change, but .* cannot be written"):
            site.command.main(["suspend", *arguments], standalone_mode=False)
    else:
        with pytest.raises(UnavailableError, match=r"needs all hubs but one.* hub-3, hub-4\. Nothing was changed"):
            site.command.main(["reissue", *arguments, "--yes", "--keep-cursors"], standalone_mode=False)


def test_dead_removal_ends_the_wait_of_a_restarted_hub(start_network):
    network = start_network(3, 0)
    network.hubs[2].kill()
    network.hubs[1].restart()
    wait_until(lambda: network.hubs[1].get_status().unanswered_hubs == ["hub-3"])
    wait_until(lambda: all(any(link.is_up for link in hub.get_status().links) for hub in network.hubs[:2]))
    network.hubs[1].wait_until_ready()
    client = NetworkClient.from_admin_kit(network.admin_kit, 30)
    remove_hub(client, RemoveHub("hub-3", is_dead=True, assume_no_rollback=True), 30, print)
    wait_until(lambda: not network.hubs[1].get_status().unanswered_hubs)
