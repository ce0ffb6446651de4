"""Loads a sample of segments in a thread, and offers substitutes from the site's cache meanwhile."""

import threading
from collections import defaultdict
from concurrent.futures import CancelledError

from msgspec.structs import replace

from replayhub.client.reader import Reader, SampleObserver
from replayhub.client.segments import Segment
from replayhub.transport.messages.agent import Delivery
from replayhub.transport.messages.reader import SampleSegments
from replayhub.transport.messages.status import SegmentEntry


class SampleLoader(SampleObserver):
    """With `may_substitute`, a segment that needs a download is replaced by another until it arrives.

    A substitute has the same value in the first field of `request.balance`, so by default each task keeps its share.
    """

    def __init__(self, reader: Reader, request: SampleSegments, *, may_substitute: bool) -> None:
        self._reader = reader
        self._request = request
        self._may_substitute = may_substitute
        self._condition = threading.Condition()
        self._entries: list[SegmentEntry] = []  # The sample, once it is known to need a download.
        self._available: dict[str, Segment] = {}  # By ID.
        self._partial_sample: list[Segment] | None = None
        self._outcome: list[Segment] | BaseException | None = None
        self._is_cancelled = False
        threading.Thread(target=self._load_sample, name="replayhub-sample", daemon=True).start()

    def is_complete(self, segments: list[Segment]) -> bool:
        return segments is self._outcome

    def is_downloading(self) -> bool:
        """Wait until the sample is loaded, or known to need a download."""
        with self._condition:
            self._condition.wait_for(lambda: self._outcome is not None or self._entries)
            return self._outcome is None

    def wait_for_segments(self) -> list[Segment]:
        """Return the sample, or its substitute. The result is the same object until it changes."""
        with self._condition:
            self._condition.wait_for(lambda: self._outcome is not None or self._partial_sample)
            if isinstance(self._outcome, BaseException):
                raise self._outcome
            return (self._partial_sample or []) if self._outcome is None else self._outcome

    def cancel_loading(self) -> None:
        """The thread ends after its current read."""
        self._is_cancelled = True

    def _load_sample(self) -> None:
        outcome: list[Segment] | BaseException
        try:
            outcome = self._reader.read_sample(self._request, self)
        except BaseException as error:
            outcome = [] if self._is_cancelled else error  # Its traceback would retain the segments in a cycle.
        with self._condition:
            self._outcome, self._available, self._partial_sample = outcome, {}, None
            self._condition.notify_all()

    def order_reads(self, deliveries: list[Delivery]) -> list[Delivery]:
        """Cached segments are first, and then one download for each key that has no substitute."""
        self._check_not_cancelled()
        if all(delivery.changed_ns is not None for delivery in deliveries):
            return deliveries
        with self._condition:
            self._entries = [delivery.segment for delivery in deliveries]
            self._condition.notify_all()
        if self._may_substitute and not self._available:
            request = replace(self._request, tasks=sorted({entry.task for entry in self._entries}), is_cached_only=True)
            self._add_segments(self._reader.read_sample(request, SampleObserver()))
        covered_keys = set(map(self._get_key, self._available.values()))
        first_deliveries = {self._get_key(delivery.segment): delivery for delivery in deliveries}
        return [
            *(delivery for delivery in deliveries if delivery.changed_ns is not None),
            *(delivery for key, delivery in first_deliveries.items() if key not in covered_keys),
            *deliveries,
        ]

    def record_read(self, segment: Segment) -> None:
        self._check_not_cancelled()
        if self._may_substitute and self._entries:
            self._add_segments([segment])

    def _check_not_cancelled(self) -> None:
        if self._is_cancelled:
            raise CancelledError

    def _add_segments(self, segments: list[Segment]) -> None:
        self._available.update((segment.id, segment) for segment in segments)
        candidates = defaultdict(list)
        for segment in self._available.values():
            candidates[self._get_key(segment)].append(segment)
        sample = []
        for entry in self._entries:
            if not (substitutes := candidates[self._get_key(entry)]):
                return
            if entry.id not in self._available:
                substitutes.append(substitutes.pop(0))  # They take turns.
            sample.append(self._available.get(entry.id) or substitutes[-1])
        with self._condition:
            self._partial_sample = sample
            self._condition.notify_all()

    def _get_key(self, segment: Segment | SegmentEntry) -> str:
        return str(getattr(segment, self._request.balance[0])) if self._request.balance else ""
