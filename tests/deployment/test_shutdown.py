"""Graceful shutdown, and a rolling restart."""

import threading
from concurrent.futures import ThreadPoolExecutor

from replayhub.errors import NotFoundError, UnavailableError
from replayhub.transport.messages.base import Upload
from tests.harness import create_segment, get_sorted_ids, publish_saved, pull_segments, wait_until
from tests.harness.waiting import TIMEOUT_SECONDS


def is_draining(node):
    try:
        with node.channel.get_segment("0" * 64):
            return False
    except (NotFoundError, UnavailableError) as error:
        return "is stopping" in str(error)


def test_stopping_hub_saves_the_upload_in_progress(start_network):
    network = start_network(2, 1)
    hub, segment = network.hubs[0], create_segment(4_000_000)

    def stop_during_upload():
        data = b"".join(segment.buffers)
        yield data[:-1]
        wait_until(hub.list_temporary_files)
        hub.request_stop()
        wait_until(lambda: is_draining(hub))
        yield data[-1:]

    channel = network.create_site_channel(network.sites[0], hub)
    assert channel.put_segment(Upload(segment.id, segment.size), stop_during_upload()).status == "saved"
    assert hub.process.wait(TIMEOUT_SECONDS) == 0


def test_rolling_restart_fails_no_round(start_network):
    network = start_network(3, 2)
    agents = [network.open_agent("learner", site.name) for site in network.sites]
    published_ids, pulled_ids, stop_requested = ([], []), ([], []), threading.Event()

    def run_rounds(index):
        while not stop_requested.wait(0.1):
            published_ids[index].extend(publish_saved(agents[index], size_bytes=300_000))
            pulled_ids[index].extend(get_sorted_ids(agents[index].pull()))
            agents[index].commit()

    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_rounds, index) for index in range(2)]
        try:
            for node in network.nodes.values():
                round_count = len(published_ids[0])
                wait_until(lambda round_count=round_count: len(published_ids[0]) > round_count or futures[0].done())
                node.request_stop()
                assert node.process.wait(TIMEOUT_SECONDS) == 0
                node.restart()
        finally:
            stop_requested.set()

    for index, agent in enumerate(agents):
        futures[index].result()
        expected_ids = published_ids[1 - index]
        remaining = pull_segments(agent, len(expected_ids) - len(pulled_ids[index]))
        assert sorted(pulled_ids[index] + get_sorted_ids(remaining)) == sorted(expected_ids)
