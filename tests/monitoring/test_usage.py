import json
import time

import numpy as np
import pytest

from replayhub.client.usage import merge_traffic
from replayhub.errors import UnavailableError
from replayhub.monitoring import segment_usage
from replayhub.monitoring.traffic_store import TrafficStore
from replayhub.transport.messages.usage import GetSegmentUsage, GetTrafficUsage, TrafficSample, Usage
from tests.harness import publish_saved, pull_segments, run_cli, wait_until

DAY_SECONDS = 86_400


def fetch_usage(network, *options):
    return json.loads(network.run_admin_cli("usage", "--json", "--timeout", "60s", *options).stdout)


def test_usage_counts_decoded_stored_and_transferred_bytes(start_network):
    network = start_network(2, 2)
    writer = network.open_agent("writer")
    receipt = writer.publish({"observation": np.zeros((1000, 1000), np.uint8)}, "spleen")
    receipt.wait()
    [recalled_id, _] = publish_saved(writer, 2, size_bytes=300_000)
    pull_segments(network.open_agent("learner", "site-2"), 3)
    downloaded_bytes = network.sites[1].get_status().downloaded_bytes

    def fetch_complete_rows():
        rows = {(row["site"], row["task"]): row for row in fetch_usage(network, "--by", "site,task")["rows"]}
        # A transfer counts once its request has ended, and a hedge may repeat one.
        for task in ("liver", "spleen"):
            published, received = rows.get(("site-1", task)), rows.get(("site-2", task))
            if not (published and received):
                return None
            sizes = published["uploaded_bytes"], published["replicated_bytes"], received["downloaded_bytes"]
            if min(sizes) < published["stored_bytes"]:
                return None
        return rows

    network.wait_until_listed(network.sites[1].list_segment_ids())
    rows = wait_until(fetch_complete_rows)
    liver, spleen = rows["site-1", "liver"], rows["site-1", "spleen"]
    assert (liver["segment_count"], spleen["segment_count"], rows["site-2", "liver"]["segment_count"]) == (2, 1, 0)
    assert spleen["decoded_bytes"] > 10**6 > 10 * rows["site-2", "spleen"]["downloaded_bytes"]
    hub_status = network.hubs[0].get_status()
    assert liver["stored_bytes"] + spleen["stored_bytes"] == hub_status.stored_bytes <= downloaded_bytes
    assert liver["decoded_bytes"] + spleen["decoded_bytes"] == hub_status.segment_bytes
    assert fetch_usage(network, "--since", "2999-01-01")["rows"] == []

    def has_complete_copy():
        own, copied = (hub.channel.call(GetTrafficUsage()).get("hub-2", []) for hub in reversed(network.hubs))
        return own == copied

    wait_until(has_complete_copy)
    network.run_admin_cli("prune", recalled_id, "--reason", "recalled", "--yes")
    for hub in network.hubs:
        hub.stop()
        hub.start()
        hub.wait_until_ready()
    by_task = {row["task"]: row for row in fetch_usage(network, "--by", "task", "--since", "1h")["rows"]}
    assert by_task["liver"]["segment_count"] == 1
    assert by_task["liver"]["downloaded_bytes"] >= liver["stored_bytes"]

    network.hubs[1].kill()
    result = network.run_admin_cli("usage", "--timeout", "60s")
    assert [line.split()[:2] for line in result.stdout.splitlines()[:2]] == [["SITE", "SEGMENTS"], ["site-1", "2"]]
    assert "hub-2 is unreachable" in result.stderr
    assert fetch_usage(network)["total"]["downloaded_bytes"] >= hub_status.stored_bytes


def test_copies_replace_only_the_counts_that_a_hub_lacks():
    def create_rows(byte_count):
        return [TrafficSample(10, byte_count, 0, 0)]

    responses = {
        "intact": {"intact": create_rows(7), "dead": create_rows(20), "rebuilt": create_rows(500)},
        "rebuilt": {"rebuilt": create_rows(100), "dead": create_rows(40), "intact": create_rows(6)},
    }
    assert merge_traffic(responses, key_field_count=1) == {(10,): [567, 0, 0]}


@pytest.mark.parametrize("options", [("--by", "agent"), ("--by", ""), ("--since", "30"), ("--since", "2027-13-01")])
def test_invalid_option_is_a_usage_error(options):
    assert options[0] in run_cli("usage", "--kit", "admin.toml", *options, expected_exit_code=2).stderr


def test_sums_of_blocks_follow_adds_prunes_and_the_start_time(world, monkeypatch):
    monkeypatch.setattr(segment_usage, "BLOCK_BITS", 2)
    monkeypatch.setattr(segment_usage, "MAX_PAGE_SECONDS", 0)
    hub = world.hubs[0]
    usage = segment_usage.SegmentUsage(hub.node.catalog)

    def count_segments(since=0.0):
        pages = [world.run_coroutine(usage.handle_get(None, GetSegmentUsage(since)), hub)]
        while token := pages[-1].next_page_token:
            pages.append(world.run_coroutine(usage.handle_get(None, GetSegmentUsage(since, token)), hub))
        return sum(row.segment_count for page in pages for row in page.rows)

    old_ids = world.add_segments(9)
    assert count_segments() == 9
    world.advance_time(100)
    since = hub.node.environment.get_wall_time() - 50
    world.add_segments(5)
    assert (count_segments(since), count_segments(), count_segments(since)) == (5, 14, 5)
    world.apply_prune(old_ids[:2])
    assert (count_segments(), count_segments(since)) == (12, 5)


def test_old_rows_are_merged_and_keep_their_sums(tmp_path):
    store, now = TrafficStore(tmp_path / "traffic.db"), 100 * DAY_SECONDS
    times = range(now - 40 * DAY_SECONDS, now, 60)
    store.add_rows("hub-1", [(item, "site-1", "liver", 1, 2, 3) for item in times], now)
    store.add_rows("hub-1", [], now + 2 * DAY_SECONDS)
    now += 2 * DAY_SECONDS
    assert len(store.list_samples(0)["hub-1"]) == 10 + 30 * 24
    assert store.sum_usage(0, now)["hub-1"] == [
        Usage("site-1", "liver", 0, 0, 0, len(times), 2 * len(times), 3 * len(times))
    ]
    assert store.sum_usage(now - 3 * DAY_SECONDS + 1800, now)["hub-1"][0].uploaded_bytes == 24 * 60


def test_damaged_store_is_replaced(tmp_path):
    (path := tmp_path / "traffic.db").write_bytes(b"\xa5" * 8192)
    store, now = TrafficStore(path), int(time.time())
    with pytest.raises(UnavailableError):
        store.sum_usage(0, now)
    store.add_rows("hub-1", [(now, "site-1", "liver", 1, 2, 3)], now)
    assert store.sum_usage(0, now)["hub-1"][0].downloaded_bytes == 2
