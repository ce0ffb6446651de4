import json
from pathlib import Path

from replayhub.transport.kit import load_kit
from tests.harness import publish_saved, wait_until


def test_a_hub_is_replaced_without_loss(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("writer"), 12)
    assert "fewer than 2" in network.run_admin_cli("hub", "remove", "hub-1", "--yes", expected_exit_code=1).stderr

    report = json.loads(network.run_admin_cli("hub", "add", "hub-3", "--json").stdout)
    assert json.loads(network.run_admin_cli("hub", "add", "hub-3", "--json").stdout) == report | {"is_new": False}
    network.register_node(Path(report["config"])).restart()

    assert "Not confirmed" in network.run_admin_cli("hub", "remove", "hub-1", expected_exit_code=1).stderr
    assert network.hubs[0].get_status().state == "ready"
    network.run_admin_cli("hub", "remove", "hub-1", "--yes")
    network.hubs[0].wipe_data()
    assert all(len(network.list_holders(segment_id)) == 2 for segment_id in segment_ids)
    assert list(load_kit(network.admin_kit).urls) == ["hub-2", "hub-3"]
    network.run_admin_cli("verify")
    network.run_admin_cli("hub", "remove", "hub-1")
    assert "was in use" in network.run_admin_cli("hub", "add", "hub-1", expected_exit_code=1).stderr


def test_a_failed_add_resumes_with_the_same_token(start_network):
    network = start_network(2, 0)
    arguments = ["hub", "add", "north", "--address", network.allocate_address()]
    network.hubs[1].kill()
    network.run_admin_cli(*arguments, expected_exit_code=1)
    token = (network.directory / "north/token").read_text()

    network.hubs[1].restart()
    wait_until(lambda: network.hubs[0].get_status().links[0].is_up)
    network.run_admin_cli(*arguments)
    assert (network.directory / "north/token").read_text() == token
    network.register_node(network.directory / "north/hub.toml").restart()


def test_an_invalid_add_writes_nothing(shared_network):
    paths = set(shared_network.directory.iterdir())
    for arguments, expected_message in [
        (["site-1"], "in use"),
        (["north", "--address", "127.0.0.1"], "HOST:PORT"),
        (["north", "--address", shared_network.hubs[0].channel.url], "HOST:PORT"),
        (["north", "--address", shared_network.hubs[0].channel.url.removeprefix("https://")], "already has"),
    ]:
        assert (
            expected_message in shared_network.run_admin_cli("hub", "add", *arguments, expected_exit_code=None).stderr
        )
    assert set(shared_network.directory.iterdir()) == paths


def test_removing_a_dead_hub_ends_the_recovery_of_another(start_network):
    network = start_network(3, 0)
    arguments = ["hub", "remove", "hub-3", "--yes"]
    assert "still answers" in network.run_admin_cli(*arguments, "--dead", expected_exit_code=1).stderr
    network.hubs[2].kill()
    network.hubs[0].wipe_data()
    network.hubs[0].start("--rebuild")
    wait_until(lambda: network.hubs[0].get_status().waiting_for == ["hub-3"])
    assert "recovering" in network.run_admin_cli("list", "--hub", "hub-1", expected_exit_code=1).stderr
    assert "hub-1 is recovering" in network.run_admin_cli("verify", expected_exit_code=1).stdout
    assert "cannot drain" in network.run_admin_cli(*arguments, expected_exit_code=1).stderr

    assert "--abandon-last-copies" in network.run_admin_cli(*arguments, "--dead", expected_exit_code=1).stderr
    network.run_admin_cli(*arguments, "--dead", "--abandon-last-copies")
    network.hubs[0].wait_until_ready()


def test_dead_hub_is_removed_with_assume_no_rollback_after_another_restarts(start_network):
    network = start_network(3, 0)
    arguments = ["hub", "remove", "hub-3", "--yes"]
    assert "needs --dead" in network.run_admin_cli(*arguments, "--assume-no-rollback", expected_exit_code=2).stderr
    network.hubs[2].kill()
    network.hubs[0].restart()
    wait_until(lambda: network.hubs[0].get_status().unanswered_hubs == ["hub-3"])
    wait_until(lambda: all(any(link.is_up for link in hub.get_status().links) for hub in network.hubs[:2]))
    refusal = network.run_admin_cli(*arguments, "--dead", expected_exit_code=1).stderr
    assert "--assume-no-rollback" in refusal
    assert "--abandon-last-copies" not in refusal
    network.run_admin_cli(*arguments, "--dead", "--assume-no-rollback")
    wait_until(lambda: not network.hubs[0].get_status().unanswered_hubs)
    network.run_admin_cli("list", "--hub", "hub-1")


def test_check_stop_refuses_the_last_running_holder(start_network):
    network = start_network(3, 1)
    (segment_id,) = publish_saved(network.open_agent("writer"))
    network.wait_until_listed([segment_id])
    network.wait_until_settled([segment_id])
    holder = network.list_holders(segment_id)[0]
    network.run_admin_cli("hub", "check-stop", holder.name)

    for hub in set(network.hubs) - {holder}:
        hub.kill()
    report = json.loads(network.run_admin_cli("hub", "check-stop", holder.name, "--json", expected_exit_code=1).stdout)
    assert (report["is_safe"], report["faulty_ids"]) == (False, [segment_id])
    assert "no hub named" in network.run_admin_cli("hub", "check-stop", "hub-9", expected_exit_code=1).stderr
