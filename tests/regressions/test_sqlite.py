"""Public reports of faults in the use of SQLite's write-ahead log (WAL)."""

import asyncio
import collections
from pathlib import Path

import apsw

from replayhub.catalog.records import Kind, create_stream_id
from replayhub.transport.messages.status import GetStatus, ListSegments
from tests.catalog.helpers import create_add, get_id
from tests.harness import publish_saved, run_cli
from tests.harness.scripted_world import run_script

CHECKPOINT_PAGE_COUNT = 200
MAX_WAL_BYTES = 2 * CHECKPOINT_PAGE_COUNT * 4096


def test_abandoned_listing_and_audit_do_not_starve_checkpoints(monkeypatch):
    """Syncthing kept read transactions open so long that no checkpoint finished, and its WAL filled the disk.

    https://github.com/syncthing/syncthing/issues/10559
    """
    monkeypatch.setattr("replayhub.catalog.database.CHECKPOINT_PAGE_COUNT", CHECKPOINT_PAGE_COUNT)

    async def run_scenario(world):
        hub, stream = world.hubs[0], create_stream_id(1, Kind.ADD)
        for machine in world.machines.values():
            machine.process.after_step = None  # The oracle would reread every record after each commit.
        for machine in *world.sites, world.hubs[2]:
            machine.crash()

        async def write_records(first_index, record_count):
            for start in range(first_index, first_index + record_count, 200):
                start_time = world.loop.time()
                await hub.node.catalog.append_records(
                    stream, [create_add(get_id(start + offset)) for offset in range(200)]
                )
                assert world.loop.time() - start_time < 0.1  # Less than one wait for the network.
                assert (world.directory / f"{hub.name}.db-wal").stat().st_size <= MAX_WAL_BYTES
                await asyncio.sleep(0.1)

        async def repeat_audit():
            while True:
                assert await world.count_audit_faults(hub) == 0

        await write_records(0, 3000)
        await world.wait_until(lambda: hub.node.catalog.get_totals().live_count == 3000)
        first_page = await world.create_channel(hub).call(ListSegments())
        assert first_page.next_page_token
        world.network.draw_latency = lambda _generator: 0.2
        audit_task = world.client_process.start_task(repeat_audit())
        await write_records(3000, 20_000)
        audit_task.cancel()

        await world.wait_until(lambda: hub.node.catalog.get_totals().live_count == 23_000)
        next_page = await world.create_channel(hub).call(ListSegments(page_token=first_page.next_page_token))
        assert next_page.segments[0].id == get_id(len(first_page.segments))

    run_script(run_scenario)


def test_one_connection_performs_every_write_and_checkpoint(monkeypatch):
    """Litestream met SQLite's WAL reset bug, which needs a write and a checkpoint on different connections.

    https://github.com/benbjohnson/litestream/issues/1432
    """
    writers, checkpointers = collections.defaultdict(set), collections.defaultdict(set)

    class TracedConnection(apsw.Connection):
        def __init__(self, *arguments, **options):
            super().__init__(*arguments, **options)
            self.exec_trace = self.trace_statement

        def trace_statement(self, cursor, sql, _bindings):
            is_savepoint = cursor is self
            if is_savepoint or not cursor.is_readonly or "checkpoint" in sql.lower():
                writers[Path(self.filename).stem].add(self)
            return True

        def wal_checkpoint(self, *arguments, **options):
            checkpointers[Path(self.filename).stem].add(self)
            return super().wal_checkpoint(*arguments, **options)

    monkeypatch.setattr(apsw, "Connection", TracedConnection)
    monkeypatch.setattr("replayhub.catalog.database.CHECKPOINT_PAGE_COUNT", 10)

    async def run_scenario(world):
        segment_ids = await world.save_segments(10)
        await world.agents[1].pull_segments()
        await world.prune_segments(world.hubs[0], segment_ids[:5])
        await world.wait_until_settled()
        for hub in world.hubs:
            await world.count_audit_faults(hub)
            await world.create_channel(hub).call(GetStatus())
            await world.create_channel(hub).call(ListSegments())

        assert {name: len(connections) for name, connections in writers.items()} == dict.fromkeys(world.machines, 1)
        assert checkpointers == writers

    run_script(run_scenario)


def test_commands_open_no_database_of_a_node(start_network, monkeypatch, tmp_path):
    """A command that opened a running node's database would be the second connection of the test above."""
    network = start_network(2, 1)
    [segment_id] = publish_saved(network.open_agent("producer"))
    network.wait_until_settled([segment_id])
    log_path = tmp_path / "connections.log"
    (tmp_path / "sitecustomize.py").write_text(
        f"import apsw\nlog = open({str(log_path)!r}, 'a')\n"
        "apsw.connection_hooks.append(lambda connection: print(connection.filename, file=log, flush=True))\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")

    for arguments in ["status"], ["verify"], ["prune", segment_id, "--reason", "recalled", "--yes"]:
        network.run_admin_cli(*arguments)
    assert "Another process" in run_cli("hub", "serve", network.hubs[0].config_path, expected_exit_code=1).stderr

    assert "catalog.db" not in log_path.read_text()
