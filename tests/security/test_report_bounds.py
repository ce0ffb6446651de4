"""A site's report has a bounded size and cost, and is void once its credential is."""

import asyncio
import contextlib
import zlib

import msgspec
import pytest
from msgspec.structs import replace

from replayhub.catalog.database import Database
from replayhub.concurrency import cancel_tasks, run_in_thread
from replayhub.errors import InvalidRequestError, LimitExceededError
from replayhub.site.agents.cursors import Cursor, CursorStore
from replayhub.transport.messages.replication import MAX_REPORT_BYTES, GetSiteReport, StoreSiteReport
from replayhub.transport.messages.status import MAX_AGENT_COUNT, MAX_REJECTION_COUNT, AgentStatus, LinkStatus
from tests.harness import create_arrays, get_sorted_ids, publish_saved, pull_segments, run_cli, wait_until
from tests.harness.access import is_token_accepted, read_token, run_join
from tests.harness.waiting import TIMEOUT_SECONDS


def fetch_report(network, agent_name):
    channel = network.create_site_channel(network.sites[0], network.hubs[0])
    return wait_until(lambda: (item := channel.call(GetSiteReport())) and agent_name in item.committed_cursors and item)


def store_report(network, report):
    for hub in network.hubs:
        network.create_site_channel(network.sites[0], hub).call(StoreSiteReport(report))


async def write_cursors(site, cursors):
    with contextlib.closing(Database(site.data_path / "catalog.db", run_in_thread)) as database:
        store, task = CursorStore(database), asyncio.create_task(database.run())
        await store.save(cursors)
        await cancel_tasks([task])


def test_report_of_a_reissued_credential_is_neither_adopted_nor_preferred(start_network):
    network = start_network(2, 1)
    site, segment_ids = network.sites[0], publish_saved(network.open_agent("writer"), 3)
    reader = network.open_agent("reader")
    pull_segments(reader, 3)
    reader.commit()
    network.open_agent("learner")
    report = fetch_report(network, "learner")
    report.committed_cursors["learner"] = report.committed_cursors["reader"]
    site.wipe_data()
    store_report(network, replace(report, epoch=2**63 - 1))

    run_join(network, network.run_admin_cli("site", "reissue", site.name, "--yes").stdout, site.name)
    wait_until(lambda: all(is_token_accepted(hub, read_token(site)) for hub in network.hubs))
    network.hubs[0].restart()
    assert [hub.get_status().sites for hub in network.hubs] == [[], []]
    site.restart("--rebuild")

    assert get_sorted_ids(pull_segments(network.open_agent("learner"), 3)) == sorted(segment_ids)
    network.open_agent("newcomer")
    assert fetch_report(network, "newcomer").epoch == report.epoch + 1


def test_cursors_are_mirrored_when_the_rejections_exceed_a_message(start_network):
    network = start_network(2, 1)
    site = network.sites[0]
    rejected_id, accepted_id = publish_saved(network.open_agent("writer"), 2)
    network.wait_until_listed([rejected_id, accepted_id])
    rejected_ids = [rejected_id, *(f"{index:064x}" for index in range(MAX_REJECTION_COUNT - 1))]
    rejections = dict.fromkeys(rejected_ids, "\U0001f9ea" * 500)
    site.stop()
    asyncio.run(write_cursors(site, [Cursor(f"agent-{index}", rejections=rejections) for index in range(9)]))
    site.restart()

    network.open_agent("latest")
    assert fetch_report(network, "latest").status.agents[0].rejection_count == MAX_REJECTION_COUNT
    site.wipe_data()
    site.restart("--rebuild")
    assert get_sorted_ids(network.open_agent("agent-0").pull(timeout=60)) == [accepted_id]


def test_highly_compressed_cursors_do_not_stop_a_capped_hub(start_network):
    network = start_network(2, 1, hub_config={"storage_cap": "2 MB"})
    writer = network.open_agent("writer")
    report = fetch_report(network, "writer")
    cursor = zlib.compress(msgspec.msgpack.encode([1, [2], [[1] * 4_000_000], {}]))
    agents = [AgentStatus(f"agent-{index}", 0, 0, 1e11, {}) for index in range(MAX_AGENT_COUNT)]
    status, cursors = replace(report.status, agents=agents), {agent.name: cursor for agent in agents}
    store_report(network, replace(report, status=status, committed_cursors=cursors, epoch=9))
    network.hubs[0].restart()

    for _ in range(45):
        writer.publish(create_arrays(50_000), task="liver")
    writer.flush(TIMEOUT_SECONDS)  # Unlike a receipt, it accepts that the cap has pruned a saved segment.
    wait_until(writer.list_pruned)
    wait_until(lambda: network.hubs[0].get_status().segment_count < 45)
    network.run_admin_cli("site", "revoke", "site-1", "--yes")


def test_oversized_reports_are_refused(shared_network):
    shared_network.open_agent("learner")
    report = fetch_report(shared_network, "learner")
    for changes in [
        {"committed_cursors": {"learner": bytes(MAX_REPORT_BYTES)}},
        {"status": replace(report.status, agents=report.status.agents * (MAX_AGENT_COUNT + 1))},
        {"status": replace(report.status, links=[LinkStatus("hub-1", "", is_up=False, error="x" * 10**6)])},
        {"status": replace(report.status, links=[LinkStatus("\x1b[2J", "", is_up=False, error=None)])},
    ]:
        with pytest.raises((LimitExceededError, InvalidRequestError)):
            store_report(shared_network, replace(report, **changes))


def test_checks_fail_while_hubs_ignore_the_reports_of_a_site(start_network):
    network = start_network(2, 1)
    network.open_agent("first")
    store_report(network, replace(fetch_report(network, "first"), epoch=2**63 - 1))
    network.open_agent("second")

    wait_until(lambda: network.sites[0].get_status().mirror_error)
    wait_until(lambda: all(hub.get_status().sites[0].status.mirror_error for hub in network.hubs))
    for kit_path in (network.get_agent_kit(), network.admin_kit):
        for command in (["status", "--check"], ["doctor"]):
            result = run_cli(*command, "--kit", kit_path, expected_exit_code=1)
            assert "cannot mirror its cursors" in result.stdout + result.stderr
