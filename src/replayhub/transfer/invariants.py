"""What holds after every call of `Planner.handle_events`. Tests and the link model check it."""

import math

from replayhub.transfer.blocks import create_mask
from replayhub.transfer.planner import Planner
from replayhub.transfer.state import Transfer


def check_invariants(planner: Planner) -> None:
    for direction, link in planner.links.items():
        queue = planner.queues[direction]
        transfers = [transfer for transfer in planner.transfers.values() if transfer.direction is direction]
        assert queue == sorted(transfers, key=Transfer.get_order)
        attempts = [attempt for transfer in queue for attempt in transfer.attempts.values()]
        assert link.outstanding_bytes == sum(attempt.byte_count for attempt in attempts)
        for route in link.routes.values():
            route_attempts = [attempt for attempt in attempts if attempt.route is route]
            assert route.outstanding_bytes == sum(attempt.byte_count for attempt in route_attempts)
            assert route.request_count == len({attempt.request for attempt in route_attempts})
        is_active = attempts or any(transfer.verifying for transfer in queue) or planner.wake_time < math.inf
        assert is_active or not any(transfer.unassigned for transfer in queue), "No event will start these ranges."
    assert planner.attempts == {
        attempt.id: attempt for transfer in planner.transfers.values() for attempt in transfer.attempts.values()
    }
    for transfer in planner.transfers.values():
        _check_transfer(transfer)


def _check_transfer(transfer: Transfer) -> None:
    for assembly in transfer.assemblies.values():
        covered = assembly.missing
        for route, blocks in assembly.sent_blocks.items():
            assert not covered & blocks, "A block has two senders, or has one and is missing."
            assert transfer.versions[route] == assembly.version, "Ranges of different versions were combined."
            covered |= blocks
        assert covered == create_mask(assembly.version.size)
    assert not transfer.unassigned & ~transfer.leader.missing
    if not transfer.verifying and not transfer.is_paused:
        planned = transfer.unassigned
        for attempt in transfer.attempts.values():
            planned |= 0 if attempt.is_probe else attempt.blocks
        assert not transfer.leader.missing & transfer.readable & ~planned, "A missing block was forgotten."
