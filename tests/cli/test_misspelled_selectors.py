"""A recall with a misspelled name fails, and so does its confirmation. A correct recall can be confirmed."""

from tests.harness import create_arrays, publish_saved, run_cli


def test_misspelled_names_fail_before_and_after_a_recall(start_network):
    network = start_network(2, 2)
    agent, agent_kit = network.open_agent("writer"), ["--kit", network.get_agent_kit()]
    network.wait_until_listed(segment_ids := publish_saved(agent, 2, "liver"))
    recall, confirmation = ["prune", "--reason", "recall", "--yes"], ["prune", "--dry-run", "--expect-count", 0]
    for selectors, expected_message in [
        (["--agent", "writter"], "--agent writter"),
        (["--task", "liver", "--task", "splen"], "--task splen"),
        (["--agent", "writer", "--site", "site-2"], "match no segment"),
        (["--ids-file", "-"], "match no segment"),
    ]:
        assert expected_message in network.run_admin_cli(*recall, *selectors, expected_exit_code=1).stderr
    assert network.hubs[0].list_segment_ids() == sorted(segment_ids)

    network.run_admin_cli(*recall, "--site", "site-1")
    network.wait_until_listed([])
    network.run_admin_cli(*confirmation, "--agent", "writer", "--task", "liver")
    network.run_admin_cli(*confirmation, "--agent", "writter", expected_exit_code=1)
    network.run_admin_cli(*recall, "--task", "liver", "--older-than", "30d")  # A periodic prune may find nothing.
    assert run_cli("list", "--task", "liver", *agent_kit).stdout == ""
    for selector in (["--task", "livre"], ["--site", "stie-1"]):
        assert selector[1] in run_cli("list", *selector, *agent_kit, expected_exit_code=1).stderr

    network.hubs[0].kill()
    receipt = agent.publish(create_arrays(), "spleen")
    for selectors in (["--agent", "writter"], ["--task", "spleen", "--task", "livre"]):
        assert "spelling" in run_cli("outbox", "discard", "--yes", *selectors, *agent_kit, expected_exit_code=1).stderr
    assert receipt.status == "queued"


def test_list_accepts_the_selectors_of_a_recall(start_network):
    network = start_network(2, 1)
    [first_id], [second_id] = (publish_saved(network.open_agent(name)) for name in ("first", "second"))
    network.wait_until_listed([first_id, second_id])

    def list_ids(*selectors):
        return [line.split()[0] for line in network.run_admin_cli("list", *selectors).stdout.splitlines()]

    assert list_ids("--agent=second", "--since=2001-01-01", "--until=2999-01-01") == [second_id]
    assert list_ids("--until=2001-01-01") == list_ids("--since=2999-01-01") == []
    assert "spelling" in network.run_admin_cli("list", "--agent=frist", expected_exit_code=1).stderr
