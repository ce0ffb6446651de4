"""Hubs complete each interrupted upload independently of the others."""

import asyncio

from msgspec.structs import replace

from replayhub.errors import UnavailableError
from replayhub.hub.replication.replica_query import Surveyor
from replayhub.hub.replication.upload_completion import MIN_ATTEMPT_COUNT
from tests.harness.scripted_world import list_segment_ids, run_script


def test_failed_completion_cancels_no_other_of_its_batch(monkeypatch):
    async def run_scenario(world):
        hub, collect_vouches = world.hubs[0], Surveyor.collect_vouches
        uploads = [replace(world.create_upload(index), site="site-0", is_replica=True) for index in range(4)]

        async def fail_first_upload(surveyor, hub_names, segment_ids, *arguments):
            if segment_ids == [uploads[0].id]:
                raise UnavailableError("An injected failure.")
            return await collect_vouches(surveyor, hub_names, segment_ids, *arguments)

        monkeypatch.setattr(Surveyor, "collect_vouches", fail_first_upload)
        for upload in uploads:
            await world.create_channel(hub, "hub-1").put_segment(upload, world.read_chunks(upload))
        await world.wait_until(lambda: all(len(world.list_holders(upload.id)) == 2 for upload in uploads))
        for replica in hub.node.replicas.index.get_replicas(upload.id for upload in uploads):  # They form one batch.
            hub.node.upload_completer.enqueue_if_overdue(replica._replace(attempt_count=MIN_ATTEMPT_COUNT), {"hub-1"})
        await asyncio.sleep(1.5)
        assert list_segment_ids(hub) == {upload.id for upload in uploads[1:]}

    run_script(run_scenario, hub_count=2)
