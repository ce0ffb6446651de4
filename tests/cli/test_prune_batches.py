"""A large prune keeps several batches in flight, and stops at the first failure."""

import threading
from types import SimpleNamespace

import pytest

from replayhub.client import pruning
from replayhub.errors import UnavailableError
from replayhub.transport.messages.admin import SegmentLookup
from tests.catalog.helpers import get_id

SEGMENT_IDS = sorted(map(get_id, range(10 * pruning.CONCURRENT_BATCH_COUNT)))


@pytest.fixture
def prune_with(monkeypatch):
    def prune_segments(send_change):
        plan = pruning.PrunePlan(SimpleNamespace(call=lambda _: SegmentLookup([], []), send_change=send_change), print)
        plan.select_ids(pruning.SegmentIdSet(SEGMENT_IDS))
        plan.prune_segments("recalled")

    monkeypatch.setattr(pruning, "MAX_BATCH_ID_COUNT", 2)
    return prune_segments


def test_concurrent_batches_name_each_id_once(prune_with):
    barrier, sent_ids = threading.Barrier(pruning.CONCURRENT_BATCH_COUNT, timeout=60), []

    def send_change(request):
        barrier.wait()
        sent_ids.extend(request.ids)

    prune_with(send_change)
    assert sorted(sent_ids) == SEGMENT_IDS


def test_failure_reports_the_confirmed_count_and_ends_the_prune(prune_with):
    sent_ids = []

    def send_change(request):
        sent_ids.extend(request.ids)
        if request.ids[0] > SEGMENT_IDS[3]:
            raise UnavailableError("No second hub stored the record.")

    with pytest.raises(UnavailableError, match=f"4 of {len(SEGMENT_IDS)} segments are confirmed as pruned"):
        prune_with(send_change)
    assert len(sent_ids) <= 4 + 2 * pruning.CONCURRENT_BATCH_COUNT
