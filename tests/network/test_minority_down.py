"""What the commands do while some hubs are down."""

from tests.harness import wait_until
from tests.harness.access import is_token_accepted, read_token
from tests.harness.segments import publish_saved


def test_rebuilt_hub_lists_with_a_majority_and_changes_without_one_are_not_confirmed(start_network):
    network = start_network(4, 1)
    first_id, second_id, kept_id = publish_saved(network.open_agent("writer"), 3)
    network.wait_until_listed([first_id, second_id, kept_id])
    network.hubs[3].kill()
    options = "--hub", "hub-1", "--reason", "test"
    network.run_admin_cli("prune", first_id, "--yes", *options)
    assert "not confirmed" not in network.run_admin_cli("site", "add", "site-8", *options).stderr

    network.hubs[2].wipe_data()
    network.hubs[2].start("--rebuild")
    wait_until(lambda: network.hubs[2].get_status().may_list)
    lines = network.run_admin_cli("list", "--hub", "hub-3").stdout.splitlines()
    assert sorted(line.split()[0] for line in lines) == sorted([second_id, kept_id])

    network.hubs[2].kill()
    for command in ("prune", second_id, "--yes"), ("site", "suspend", "site-1"):
        result = network.run_admin_cli(*command, *options, expected_exit_code=1)
        assert "in effect, not confirmed" in result.stderr
        assert "hub-3, hub-4" in result.stderr
    assert network.hubs[1].list_segment_ids() == [kept_id]
    assert not is_token_accepted(network.hubs[1], read_token(network.sites[0]))
    assert "in effect, not confirmed" in network.run_admin_cli("site", "add", "site-9", *options).stderr
    result = network.run_admin_cli("hub", "add", "hub-5", "--address", network.allocate_address(), expected_exit_code=1)
    assert "hub-5 is now a member" in result.stdout
    assert "in effect, not confirmed" in result.stderr


def test_site_restarts_and_is_rebuilt_while_two_of_five_hubs_are_down(start_network):
    network = start_network(5, 1)
    site, writer, learner = network.sites[0], network.open_agent("writer"), network.open_agent("learner")
    network.wait_until_listed(publish_saved(writer, 1))
    wait_until(lambda: not any(hub.get_status().unanswered_hubs for hub in network.hubs))
    network.hubs[3].kill()
    network.hubs[4].kill()

    def is_new_segment_redelivered():
        site.wait_until_ready()
        flags, (segment_id,) = {}, publish_saved(writer, 1)
        wait_until(lambda: flags.update({item.id: item.redelivered for item in learner.pull()}) or segment_id in flags)
        return flags[segment_id]

    site.kill()
    site.start()
    assert not is_new_segment_redelivered()
    site.stop()
    site.delete_seal()
    site.start()
    assert not is_new_segment_redelivered()
    site.wipe_data()
    site.start("--rebuild")
    assert is_new_segment_redelivered()
    assert site.get_status().unread_hubs == ["hub-4", "hub-5"]
