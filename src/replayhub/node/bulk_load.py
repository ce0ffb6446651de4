"""Reports the progress of a bulk load of the catalog, and writes the ID index once the load has ended."""

import asyncio
import logging

from replayhub.catalog.id_index import IdIndex
from replayhub.node.links import HubLinks

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 1.0
CHECKS_PER_PROGRESS_MESSAGE = 10
MAX_BUFFERED_COUNT = 2**25  # 512 MiB of index entries.


async def complete_bulk_load(id_index: IdIndex, links: HubLinks) -> None:
    """An early flush is correct but slow: each later batch then searches the table at random keys."""
    await id_index.changed.wait_until(lambda: id_index.buffered_count)
    check_count = 0
    while id_index.buffered_count < MAX_BUFFERED_COUNT:
        previous_count = id_index.buffered_count
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        check_count += 1
        if not (backlog_count := links.get_backlog_count()):
            if id_index.buffered_count == previous_count and any(link.completed_sync for link in links):
                break
        elif check_count % CHECKS_PER_PROGRESS_MESSAGE == 0:
            logger.info("Copying the catalog: %d records remain.", backlog_count)
    await id_index.flush_buffer()
    logger.info("The ID index of the copied catalog is written.")
