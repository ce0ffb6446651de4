"""A discard deletes no file of a later publication."""

import asyncio

import pytest

from tests.harness.blocking_world import MIRROR_SECONDS
from tests.safety.test_discard_order import run_scenario  # noqa: F401


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Copied outbox file: it is taken for the discarded publication"
)
def test_republished_file_that_is_copied_without_its_record_is_kept(run_scenario):  # noqa: F811
    async def restore_without_record(scenario):
        await scenario.publish_segment()
        backup = scenario.take_backup()
        await scenario.discard_segment()
        await scenario.publish_segment("second")
        await asyncio.sleep(MIRROR_SECONDS)
        backup[0].names.update(scenario.site.disk.durable.names)
        await scenario.restore_site(backup, backup)
        return await scenario.resume_uploads()

    if run_scenario(restore_without_record) == "deleted":
        pytest.fail("The only file of the second publication was deleted.")
