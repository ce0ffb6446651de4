"""Restores that need a manual step."""

import pytest

from replayhub.errors import UnavailableError
from tests.simulation.test_rollback_witnesses import restart_machines
from tests.simulation.test_unconfirmed_hubs import add_hub


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="X2: the backup lists only removed peers")
def test_hub_recovers_from_a_backup_whose_peers_were_all_replaced(world):
    restored_hub, *replaced_hubs = world.hubs
    restored_hub.take_backup()
    earlier_settings = restored_hub.node.list_bootstrap_settings()
    for hub in replaced_hubs:
        restart_machines(world, [add_hub(world, f"{hub.name}-successor")])
        hub.crash()
        world.remove_hub(hub)
        world.advance_time(10)
    restored_hub.replace_disk(restored_hub.backup)
    restored_hub._bootstrap_settings = earlier_settings  # The backup includes `node.json`.
    restored_hub.start()
    world.advance_time(60)
    restored_hub.node.check_ready()
