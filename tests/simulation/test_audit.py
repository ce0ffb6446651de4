"""An audit of the catalog ends under load."""

import asyncio

import pytest

from replayhub.node import audit
from replayhub.transport.messages.admin import AuditCatalog
from tests.harness.scripted_world import run_script


@pytest.mark.parametrize("page_id_count", [4, 5, audit.PAGE_ID_COUNT])
def test_audit_covers_earlier_records_and_ends_while_a_stream_grows(monkeypatch, page_id_count):
    async def run_scenario(world):
        hub = world.hubs[0]

        async def save_segment(index):
            upload = world.create_upload(index)
            await world.create_channel(hub, world.sites[0].name).put_segment(upload, world.read_chunks(upload))

        for index in range(10):
            await save_segment(index)
        await asyncio.sleep(1)
        initial_count, pages = sum(hub.node.catalog.vector.heads.values()), []
        page_token = None
        for index in range(10, 30):
            pages.append(await world.create_channel(hub).call(AuditCatalog(page_token)))
            if (page_token := pages[-1].next_page_token) is None:
                break
            await save_segment(index)
        assert page_token is None
        assert sum(page.checked_count for page in pages) >= initial_count

    monkeypatch.setattr(audit, "PAGE_ID_COUNT", page_id_count)
    run_script(run_scenario)
