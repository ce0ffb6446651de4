"""Keeps the data losses of a run within what the promises tolerate."""

MIN_LOSS_SECONDS = 12  # An upload that counted the lost copy may complete this much later.


class LossLimiter:
    def __init__(self, world):
        self.unchecked_rollback_count = 0  # Until these nodes are ready, every hub must keep its record of them.
        self._world = world
        self._oracle = world.oracle
        self._loss_time = 0.0

    def begin_loss(self, machine):
        """Return whether `machine` may lose data now. Hubs lose data one at a time."""
        if not machine.is_hub:
            return True
        if self._oracle.has_unrepaired_loss or self.unchecked_rollback_count or machine not in self._world.hubs:
            return False
        self._oracle.has_unrepaired_loss, self._loss_time = True, self._world.loop.time()
        return True

    def end_repaired_loss(self):
        world = self._world
        if self._oracle.has_unrepaired_loss and world.loop.time() > self._loss_time + MIN_LOSS_SECONDS:
            is_repaired = all(map(is_settled, world.hubs)) and self._oracle.get_lowest_copy_count() >= 2
            self._oracle.has_unrepaired_loss = not is_repaired


def is_settled(hub):
    node = hub.node
    if not (node and node.is_ready):
        return False
    return not (
        node.catalog.pending_heads or node.catalog.damaged_positions or node.upload_requests.upload_pool.active_count
    )
