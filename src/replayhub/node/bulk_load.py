"""Reports the progress of a bulk load of the catalog, and writes the ID index once a load or large prune has ended."""

import asyncio
import logging

from replayhub.catalog.catalog import MIN_BULK_ID_COUNT
from replayhub.catalog.view import CatalogView
from replayhub.node.links import HubLinks

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1.0
CHECKS_PER_PROGRESS_MESSAGE = 10
MAX_BUFFERED_COUNT = 2**25  # 512 MiB of index entries.
MAX_STEADY_BUFFERED_COUNT = 2**20  # Without a backlog, only prunes fill the buffer.


async def complete_bulk_load(catalog: CatalogView, links: HubLinks) -> None:
    """An early flush is correct but slow: each later batch then searches the table at random keys."""
    id_index = catalog.id_index
    await id_index.changed.wait_until(lambda: id_index.buffered_count)
    check_count = 0
    while id_index.buffered_count < MAX_BUFFERED_COUNT:
        previous_count = id_index.buffered_count
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        check_count += 1
        if not (backlog_count := links.get_backlog_count()):
            is_due = id_index.buffered_count == previous_count or id_index.buffered_count >= MAX_STEADY_BUFFERED_COUNT
            if is_due and any(link.completed_sync for link in links):
                break
        elif check_count % CHECKS_PER_PROGRESS_MESSAGE == 0:
            logger.info("Copying the catalog: %d records remain.", backlog_count)
    buffered_count = id_index.buffered_count
    await id_index.flush_buffer(len(catalog.add_positions))
    if buffered_count >= MIN_BULK_ID_COUNT:
        logger.info("Wrote %d buffered entries to the ID index.", buffered_count)
