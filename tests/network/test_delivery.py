"""P3: each segment is handed once as unseen, and none is skipped, whatever fails."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness import compute_sorted_hashes, get_sorted_ids, publish_saved, pull_segments


def test_resumed_agent_learns_each_segment_once_after_every_node_was_killed(start_network):
    network = start_network(3, 2)
    producer, learner = network.open_agent("producer"), network.open_agent("learner", "site-2")
    published_ids, learned, handed = [], [], []
    for cycle_index in range(3):
        published_ids += publish_saved(producer, 12)
        network.wait_until_listed(published_ids, network.sites)
        learned += learner.pull(limit=5)
        state = learner.state_dict()
        handed += learner.pull(limit=4)  # The checkpoint's model has not learned these.
        if cycle_index % 2:
            learner.commit()
        for node in network.nodes.values():
            node.kill()
        network.start_nodes()
        learner = network.open_agent("learner", "site-2")
        learner.load_state_dict(state)

    learned += learner.pull()

    assert get_sorted_ids(learned) == sorted(published_ids)
    assert get_sorted_ids(segment for segment in learned + handed if not segment.redelivered) == sorted(published_ids)


def test_agent_continues_through_site_restarts(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("producer"), 10)
    network.wait_until_listed(segment_ids)
    learner, site = network.open_agent("learner", kit=network.create_remote_kit()), network.sites[0]
    pull = learner.pull(timeout=60)
    segments = [next(pull)]

    with ThreadPoolExecutor(1) as executor:
        for operation in lambda: segments.extend(pull), learner.commit, lambda: publish_saved(learner):
            site.kill()
            future = executor.submit(operation)
            site.restart()
            future.result()

    assert get_sorted_ids(segments) == sorted(segment_ids)
    assert not any(segment.redelivered for segment in segments)
    assert future.result() == get_sorted_ids(pull_segments(network.open_agent("learner"), 1))  # No commit followed it.


def test_unreachable_segments_are_pending_and_stay_unseen(start_network):
    network = start_network(4, 2, site_config={"prefetch_tasks": []})
    producer, learner = network.open_agent("producer"), network.open_agent("learner", "site-2")
    unreachable_ids = publish_saved(producer)
    network.wait_until_listed(unreachable_ids)
    network.wait_until_settled(unreachable_ids)
    for hub in network.list_holders(unreachable_ids[0]):
        hub.kill()
    for hub in network.hubs:
        hub.get_segment_path(unreachable_ids[0], "cache").unlink(missing_ok=True)
    reachable_ids = publish_saved(producer, 3)
    network.wait_until_listed(unreachable_ids + reachable_ids)

    assert get_sorted_ids(learner.pull(limit=3)) == sorted(reachable_ids)
    pull = learner.pull(timeout=0.5)
    assert (list(pull), pull.pending_count) == ([], 1)
    learner.commit()

    network.start_nodes()
    pull = learner.pull(timeout=60)
    assert [(segment.id, segment.redelivered) for segment in pull] == [(unreachable_ids[0], False)]
    assert pull.pending_count == 0


def test_agents_pull_a_backlog_larger_than_the_cache(start_network):
    network = start_network(3, 2, site_config={"cache_size": "3 MB"})
    segment_ids = publish_saved(network.open_agent("producer"), 100, size_bytes=300_000)
    network.wait_until_listed(segment_ids)

    def pull_backlog(kit):
        segments = []
        for segment in network.open_agent(kit.stem, kit=kit).pull():
            segments.append(segment)
            assert network.sites[1].get_status().cache_bytes <= 3_000_000
        return compute_sorted_hashes(segments)  # Most files are evicted by now.

    with ThreadPoolExecutor(2) as executor:
        kits = network.get_agent_kit("site-2"), network.create_remote_kit("site-2")
        assert list(executor.map(pull_backlog, kits)) == [sorted(segment_ids)] * 2


def test_site_downloads_a_segment_once_for_all_agents(start_network):
    network = start_network(2, 2, site_config={"prefetch_tasks": []}, use_proxy=True)
    network.partition_nodes(network.sites[1:], network.hubs[:1])  # With one source, no download is hedged.
    network.wait_until_listed(publish_saved(network.open_agent("producer"), 10, size_bytes=500_000))
    agents = [network.open_agent(f"learner-{index}", "site-2") for index in range(4)]

    with ThreadPoolExecutor(4) as executor:
        pulled_bytes = set(executor.map(lambda agent: sum(segment.size for segment in agent.pull()), agents))

    status = network.sites[1].get_status()
    assert pulled_bytes == {status.downloaded_bytes} == {status.segment_bytes}


@pytest.mark.parametrize("fault", ["wiped", "restored", "damaged"])
def test_recovered_site_hands_nothing_twice_as_unseen_and_skips_nothing(start_network, fault):
    network = start_network(3, 2)
    producer, site = network.open_agent("producer"), network.sites[1]
    agents = {name: network.open_agent(name, site.name) for name in ("running", "checkpointed", "stateless")}
    early_ids = publish_saved(producer, 5)
    for agent in agents.values():
        pull_segments(agent, 5)
    backup_path = site.back_up_data()
    committed_ids = early_ids + publish_saved(producer, 5)
    for agent in agents.values():
        pull_segments(agent, 5)
        agent.commit()
    state = agents["checkpointed"].state_dict()
    uncommitted_ids = publish_saved(producer, 5)
    for agent in agents.values():
        pull_segments(agent, 5)

    site.kill()
    unhanded_ids = publish_saved(producer, 5)
    if fault == "wiped":
        site.wipe_data()
    elif fault == "restored":
        site.restore_data(backup_path)
    else:
        site.damage_database()
    network.hubs[1].kill()  # R16: recovery needs all hubs but one.
    site.restart("--rebuild")
    later_ids = publish_saved(producer, 2)
    network.wait_until_listed(committed_ids + uncommitted_ids + unhanded_ids + later_ids)

    agents |= {name: network.open_agent(name, site.name) for name in ("checkpointed", "stateless")}
    agents["checkpointed"].load_state_dict(state)
    for name, agent in agents.items():
        segments = list(agent.pull())
        unseen_ids = {segment.id for segment in segments if not segment.redelivered}
        assert set(later_ids) <= unseen_ids <= {*unhanded_ids, *later_ids}
        if name == "stateless":  # The hubs' mirror of its cursor may lack the latest commit.
            segments = [segment for segment in segments if segment.id not in committed_ids]
        repeated_ids = [] if name == "running" else uncommitted_ids
        assert get_sorted_ids(segments) == sorted(repeated_ids + unhanded_ids + later_ids)
