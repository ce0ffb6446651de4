"""Keeps the member hubs in `node.json` current, so that a node that loses `data/` can still find the network."""

import asyncio
import logging
from collections.abc import Iterable

from replayhub.catalog.settings import AnySetting, Settings
from replayhub.deployment.config import NodeDirectory
from replayhub.node.base import Node

logger = logging.getLogger(__name__)


async def record_next_change(node: Node, directory: NodeDirectory) -> None:
    settings = node.catalog.settings
    change_count, identity = settings.change_count, directory.load_identity()
    if (current := node.list_bootstrap_settings()) != identity.settings:
        identity.settings = current
        try:
            await asyncio.to_thread(directory.write_identity, identity)
        except OSError as error:
            logger.warning("Cannot update %s: %s.", directory.identity_path, error.strerror)
    await node.catalog.changed.wait_until(lambda: settings.change_count != change_count)


def merge_settings(directory: NodeDirectory, settings: Iterable[AnySetting]) -> None:
    """Update a directory that missed changes of membership, such as a backup, with the network's `settings`."""
    identity = directory.load_identity()
    identity.settings = Settings([*identity.settings, *settings]).list_settings()
    directory.write_identity(identity)
