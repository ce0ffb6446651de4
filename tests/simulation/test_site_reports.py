"""An idle site's report reaches a hub that lacks it long before the next one is due."""

import asyncio
from unittest.mock import AsyncMock

from replayhub.concurrency import get_time
from replayhub.errors import UnavailableError
from replayhub.hub.sites.reports import SiteReports
from tests.harness.scripted_world import run_script


def test_refused_report_is_sent_again_to_a_rebuilt_hub(monkeypatch):
    errors, handle_store = [], SiteReports.handle_store

    async def refuse_or_store(*arguments):
        if errors:
            raise errors.pop()
        return await handle_store(*arguments)

    async def measure_seconds_until_reported(world):
        await asyncio.sleep(10)
        hub, start_time = world.hubs[0], get_time()
        errors.extend([UnavailableError("The disk is slow.")] * 3)
        hub.crash()
        hub.replace_disk()
        hub.start()
        await world.wait_until(lambda: hub.node and hub.node.is_ready and hub.query("SELECT site FROM site_reports"))
        return get_time() - start_time

    monkeypatch.setattr(SiteReports, "handle_store", refuse_or_store)
    monkeypatch.setattr(
        SiteReports, "adopt_copy", AsyncMock(return_value=False)
    )  # Only the site may supply the report.
    assert run_script(measure_seconds_until_reported, site_count=1) < 10
    assert errors == []
