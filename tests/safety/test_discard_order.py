"""A discard removes exactly the publications before it, whichever of a site's files and database is newer."""

import asyncio
import dataclasses
import itertools

import pytest
from msgspec.structs import replace

from replayhub.errors import AgentFencedError, NotFoundError, StorageFullError, UnavailableError
from replayhub.names import REPAIR_AGENT
from replayhub.site.outbox.queue import MAX_REPEAT_COUNT
from replayhub.site.outbox.rows import find_published
from replayhub.site.reports.reporter import DISCARDS_KEY
from replayhub.transport.messages.agent import Flush, OpenAgent
from replayhub.transport.messages.replication import Discard
from replayhub.transport.messages.safety import DiscardOutbox, ListOutbox, RemoveAgent
from tests.harness.blocking_world import MIRROR_SECONDS
from tests.harness.scripted_world import run_script
from tests.simulation.disk import SimulatedFile


class Scenario:
    """One site that reaches all hubs, and uploads nothing before `resume_uploads`."""

    def __init__(self, world, monkeypatch):
        self.world, self.site, self.upload = world, world.sites[0], world.create_upload(0)
        self.call = world.create_channel(self.site).call
        self._monkeypatch = monkeypatch
        monkeypatch.setattr("replayhub.site.outbox.upload_policy.Egress.may_upload_to", lambda _self, _link: False)

    async def publish_segment(self, agent="producer"):
        await self.world.publish_segment(replace(self.upload, agent=agent))

    async def discard_segment(self):
        assert (await self.call(DiscardOutbox([self.upload.id]))).discarded_ids == [self.upload.id]

    def take_backup(self):
        self.site.take_backup()
        return self.site.backup

    async def restore_site(self, database_backup, *file_backups):
        """Combine the database of one backup with the merged outbox directories of others."""
        files = file_backups[0][0].copy()
        for other, _, _ in file_backups[1:]:
            files.names |= other.names
            files.metadata |= other.metadata
        self.site.replace_disk((files, *database_backup[1:]))
        await self.restart_site()

    async def restart_site(self):
        self.site.crash()
        self.site.start()
        await self.world.wait_until(lambda: self.site.node)
        await asyncio.sleep(30)

    async def rebuild_hubs(self):
        for hub in self.world.hubs:
            hub.replace_disk()
            hub.start()
            await self.world.wait_until(lambda hub=hub: hub.node and hub.node.is_ready)

    async def resume_uploads(self):
        """Return "deleted", "held", or the agent under which the segment is saved."""
        self._monkeypatch.undo()
        self.world.network.dropped_pairs.clear()
        self.site.node.links.changed.notify()
        await asyncio.sleep(60)
        node = self.site.node
        assert node.is_ready
        assert not node.outbox.lost_entries
        if add := self.world.hubs[0].node.catalog.get_add(self.upload.id):
            assert find_published(node.database, add.agent, [add.id]) == {add.id}
            assert not node.outbox.records.read_publications()
            return add.agent
        if self.upload.id not in self.site.disk.durable.names:
            return "deleted"
        [entry] = (await self.call(ListOutbox())).segments
        assert "discard" in entry.delay_reason
        assert "discard" in node.get_status().outbox_faults.stall_reason
        assert await self.call(Flush(entry.agents[0])) == 1
        return "held"


@pytest.fixture
def run_scenario(monkeypatch):
    # The oracle has no model of discards, and reports every deletion of an unsaved segment.
    monkeypatch.setattr("tests.simulation.oracle.Oracle.observe_removal", lambda *_: None)

    def run_with_site(script):
        with pytest.MonkeyPatch.context() as upload_patch:
            return run_script(lambda world: script(Scenario(world, upload_patch)), site_count=1)

    return run_with_site


@pytest.mark.parametrize("database_index", range(4))
@pytest.mark.parametrize("file_indexes", list(itertools.combinations_with_replacement(range(4), 2)), ids=str)
def test_every_combination_of_backups(run_scenario, database_index, file_indexes):
    async def script(scenario):
        backups = [scenario.take_backup()]
        for step in (scenario.publish_segment, scenario.discard_segment, lambda: scenario.publish_segment("second")):
            await step()
            backups.append(scenario.take_backup())
        await scenario.restore_site(backups[database_index], *(backups[index] for index in file_indexes))
        if database_index == 3 and 3 not in file_indexes:  # Only the database knows of the second publication.
            if 1 in file_indexes:
                assert await scenario.resume_uploads() == "held"
            else:
                with pytest.raises(NotFoundError, match=scenario.upload.id):
                    await scenario.call(Flush("second"))
        else:
            assert await scenario.resume_uploads() == ("second" if 3 in file_indexes else "deleted")

    run_scenario(script)


def test_discarded_file_that_returns_without_a_recovery_is_deleted(run_scenario):
    async def script(scenario):
        await scenario.publish_segment()
        files = scenario.take_backup()[0]
        await scenario.discard_segment()
        scenario.site.disk.durable = files
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "deleted"

    run_scenario(script)


@pytest.mark.parametrize(("decision", "expected"), [("publish_segment", "producer"), ("discard_segment", "deleted")])
def test_file_of_unknown_order_is_held_until_a_decision(run_scenario, decision, expected):
    async def script(scenario):
        empty_backup = scenario.take_backup()
        await scenario.publish_segment()
        backup = scenario.take_backup()
        backup[0].metadata.clear()
        await scenario.discard_segment()
        await scenario.restore_site(empty_backup, backup)
        assert await scenario.resume_uploads() == "held"
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "held"
        await getattr(scenario, decision)()
        assert await scenario.resume_uploads() == expected

    run_scenario(script)


@pytest.mark.parametrize(("is_restored", "expected"), [(False, "producer"), (True, "held")])
def test_republication_by_an_earlier_release(run_scenario, monkeypatch, is_restored, expected):
    async def script(scenario):
        empty_backup, node = scenario.take_backup(), scenario.site.node
        await node.database.set_value(DISCARDS_KEY, [Discard(scenario.upload.id[:16], 7)])
        await node.reporter.confirm_report()
        await scenario.publish_segment()
        scenario.site.disk.durable.metadata.clear()
        monkeypatch.setattr("replayhub.site.outbox.queue.HAS_RECORDS_KEY", "unset_key")
        await (scenario.restore_site(empty_backup, scenario.take_backup()) if is_restored else scenario.restart_site())
        await scenario.restart_site()
        assert await scenario.resume_uploads() == expected

    run_scenario(script)


@pytest.mark.parametrize(("restarts", "expected"), [(False, "producer"), (True, "held")])
def test_publication_at_an_offline_snapshot_survives_an_earlier_discard(run_scenario, restarts, expected):
    async def script(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        scenario.world.partition_machines([scenario.site])
        scenario.site.replace_disk(backup)
        scenario.site.disk.is_stale = False
        await scenario.restart_site()
        await scenario.publish_segment()
        if restarts:
            await scenario.restart_site()
        assert await scenario.resume_uploads() == expected

    run_scenario(script)


def test_discard_that_a_recovering_site_refuses_stops_the_upload(run_scenario):
    async def script(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        scenario.world.partition_machines([scenario.site])
        await scenario.restore_site(backup, backup)
        with pytest.raises(UnavailableError, match="recovering"):
            await scenario.discard_segment()
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "held"

    run_scenario(script)


NO_COPY_OF_DISCARD = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K17: only the site's lost disk had the discard."
)


@pytest.mark.parametrize(
    ("cause", "is_carried_over"),
    [
        ("full_list", True),
        pytest.param("full_list", False, marks=NO_COPY_OF_DISCARD),
        ("rebuilt_hubs", True),
        ("rebuilt_hubs", False),
    ],
)
def test_discard_that_no_hub_stores(run_scenario, monkeypatch, cause, is_carried_over):
    if cause == "full_list":
        monkeypatch.setattr("replayhub.site.outbox.discards.MAX_DISCARD_COUNT", 0)

    async def script(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        last_state = scenario.take_backup()
        scenario.site.crash()
        if cause == "rebuilt_hubs":
            await scenario.rebuild_hubs()
        await scenario.restore_site(backup, backup, last_state if is_carried_over else backup)
        return await scenario.resume_uploads()

    assert run_scenario(script) == "deleted"


def test_repeated_publications_keep_the_first_agent_and_bounded_records(run_scenario):
    async def script(scenario):
        await scenario.publish_segment()
        for _ in range(MAX_REPEAT_COUNT + 5):
            await scenario.publish_segment("second")
        assert len(scenario.site.disk.durable.metadata) == 1 + MAX_REPEAT_COUNT
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "producer"

    run_scenario(script)


def test_loss_of_a_file_and_the_database_is_reported(run_scenario):
    async def script(scenario):
        await scenario.publish_segment()
        files, cache, _ = backup = scenario.take_backup()
        files.names.clear()
        await scenario.restore_site((files, cache, b""), backup)
        for _ in range(2):
            with pytest.raises(NotFoundError, match=scenario.upload.id):
                await scenario.call(Flush("producer"))
            await scenario.restart_site()

    run_scenario(script)


def test_crash_before_the_receipt_is_no_loss(run_scenario, monkeypatch):
    async def script(scenario):
        backups, publish_file = [], SimulatedFile.publish

        def back_up_and_publish(file, segment_id):
            backups.append(scenario.take_backup())
            publish_file(file, segment_id)

        monkeypatch.setattr(SimulatedFile, "publish", back_up_and_publish)
        await scenario.publish_segment()
        await scenario.restore_site(backups[0], backups[0])
        assert await scenario.call(Flush("producer")) == 0

    run_scenario(script)


def test_removed_agent_stays_removed_after_a_restore(run_scenario):
    async def script(scenario):
        for name in ("removed", "kept"):
            await scenario.call(OpenAgent(name, f"{name}-session"))
        backup = scenario.take_backup()
        await scenario.call(RemoveAgent("removed"))
        await scenario.restore_site(backup, backup)
        assert [agent.name for agent in scenario.site.node.get_status().agents] == ["kept"]
        with pytest.raises(AgentFencedError):
            await scenario.call(OpenAgent("removed", "new-session", previous_session="removed-session"))

    run_scenario(script)


def test_repair_copy_that_an_earlier_release_queued_needs_no_prune(run_scenario):
    async def script(scenario):
        site, upload = scenario.site, replace(scenario.upload, agent=REPAIR_AGENT)
        await site.process.start_task(site.node.outbox.enqueue(upload, scenario.world.read_chunks(upload)))
        await scenario.restart_site()
        result = await scenario.call(DiscardOutbox([upload.id]))
        assert (result.discarded_ids, result.needs_prune_ids) == ([upload.id], [])

    run_scenario(script)


def test_removal_after_a_recovery_fences_the_agent(run_scenario):
    async def script(scenario):
        await scenario.call(OpenAgent("learner", "old-session"))
        backup = scenario.take_backup()
        await scenario.restore_site(backup, backup)
        await scenario.call(RemoveAgent("learner"))
        with pytest.raises(AgentFencedError):
            await scenario.call(OpenAgent("learner", "next-session", previous_session="old-session"))
        await scenario.call(OpenAgent("learner", "new-process"))

    run_scenario(script)


def test_discard_finds_the_file_of_a_failed_publication(run_scenario, monkeypatch):
    def fail_sync(*_):
        raise UnavailableError("The directory sync failed.")

    async def script(scenario):
        world, upload = scenario.world, scenario.upload
        with monkeypatch.context() as patch:
            patch.setattr(scenario.site.node.durable_files.volume, "sync_names", fail_sync)
            with pytest.raises(UnavailableError, match="directory sync"):
                await world.create_channel(scenario.site).put_segment(upload, world.read_chunks(upload))
        await scenario.discard_segment()
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "deleted"

    run_scenario(script)


@pytest.mark.parametrize(("decision", "expected"), [("publish_segment", "producer"), ("discard_segment", "deleted")])
def test_republished_file_that_is_copied_without_its_record_is_held(run_scenario, decision, expected):
    async def script(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        await scenario.publish_segment("second")
        await asyncio.sleep(MIRROR_SECONDS)
        backup[0].names.update(scenario.site.disk.durable.names)
        await scenario.restore_site(backup, backup)
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "held"
        await getattr(scenario, decision)()
        assert await scenario.resume_uploads() == expected

    run_scenario(script)


@pytest.mark.parametrize("has_reserve", [True, False])
def test_refused_discard_on_a_full_disk_survives_a_restart(run_scenario, monkeypatch, has_reserve):
    def fail_write(*_):
        raise StorageFullError("The disk is full.")

    async def script(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        scenario.world.partition_machines([scenario.site])
        await scenario.restore_site(backup, backup)
        scenario.site.disk.is_full = not has_reserve
        with monkeypatch.context() as patch:
            patch.setattr(scenario.site.node.durable_files.volume, "write_metadata", fail_write)
            if not has_reserve:  # `is_full` fails only a random part of the commits.
                patch.setattr(scenario.site.node.database, "write", fail_write)
            with pytest.raises(UnavailableError, match="recovering" if has_reserve else "full"):
                await scenario.discard_segment()
        scenario.site.disk.is_full = False
        if not has_reserve:
            await asyncio.sleep(MIRROR_SECONDS)
        await scenario.restart_site()
        assert await scenario.resume_uploads() == "held"
        assert len(scenario.site.node.durable_files.volume.read_metadata("discards")) == 1

    run_scenario(script)


def test_discard_by_an_earlier_release_is_carried_over_with_the_outbox(run_scenario):
    async def script(scenario):
        empty_backup = scenario.take_backup()
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        scenario.site.disk.durable = empty_backup[0]  # An earlier release wrote no discard file.
        await scenario.restart_site()
        last_state = scenario.take_backup()
        scenario.site.crash()
        for hub in scenario.world.hubs:
            hub.node.reports._summaries.clear()
        await scenario.restore_site(backup, backup, last_state)
        assert await scenario.resume_uploads() == "deleted"

    run_scenario(script)


NO_MODIFIED_TIME = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="FC3: only the modification time identifies a discarded file."
)


@pytest.mark.parametrize("preserves_times", [True, pytest.param(False, marks=NO_MODIFIED_TIME)])
def test_restore_deletes_a_discarded_file_that_an_earlier_release_queued(run_scenario, monkeypatch, preserves_times):
    async def script(scenario):
        await scenario.publish_segment()
        scenario.site.disk.durable.metadata.clear()
        scenario.site.disk.durable.names[scenario.upload.id].modified_time += 0.01
        monkeypatch.setattr("replayhub.site.outbox.queue.HAS_RECORDS_KEY", "unset_key")
        await scenario.restart_site()
        backup = scenario.take_backup()
        if not preserves_times:
            backup[0].names[scenario.upload.id].modified_time += 20
        await scenario.discard_segment()
        await scenario.restore_site(backup, backup)
        return await scenario.resume_uploads()

    assert run_scenario(script) == "deleted"


@pytest.mark.parametrize(("is_republished", "expected"), [(False, "deleted"), (True, "held")])
def test_times_that_tar_truncates_distinguish_publications_within_one_second(run_scenario, is_republished, expected):
    async def script(scenario):
        node = scenario.site.node
        node.environment = dataclasses.replace(
            node.environment, get_wall_time=itertools.count(1e9 + 0.1, 1e-4).__next__
        )
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        if is_republished:
            await scenario.publish_segment("second")
            backup[0].names.update(scenario.site.disk.durable.names)
        backup[0].names[scenario.upload.id].modified_time //= 1
        await scenario.restore_site(backup, backup)
        return await scenario.resume_uploads()

    assert run_scenario(script) == expected
