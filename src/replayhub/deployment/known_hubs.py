"""Keeps the member hubs in `node.json` current, so that a node that loses `data/` can still find the network."""

import asyncio
import logging

import msgspec

from replayhub.config_files import write_private_file
from replayhub.deployment.config import NodeDirectory
from replayhub.node.base import Node

logger = logging.getLogger(__name__)


async def record_next_change(node: Node, directory: NodeDirectory) -> None:
    settings = node.catalog.settings
    change_count, identity = settings.change_count, directory.load_identity()
    if (current := node.list_bootstrap_settings()) != identity.settings:
        identity.settings = current
        text = msgspec.json.format(msgspec.json.encode(identity).decode())
        try:
            await asyncio.to_thread(write_private_file, directory.identity_path, text)
        except OSError as error:
            logger.warning("Cannot update %s: %s.", directory.identity_path, error.strerror)
    await node.catalog.changed.wait_until(lambda: settings.change_count != change_count)
