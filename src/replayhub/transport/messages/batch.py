"""Downloads of small segments, for which a request costs more than the bytes."""

from typing import Annotated

import msgspec

from replayhub.names import SegmentId
from replayhub.transfer.events import Priority
from replayhub.transport.messages.base import ErrorResponse, Request

MAX_SEGMENT_BATCH_LENGTH = 256


class SegmentBatch(msgspec.Struct):
    """Each requested ID is in one of the two mappings."""

    files: dict[str, bytes] = {}  # Stored files. R7: the receiver verifies them.
    errors: dict[str, ErrorResponse] = {}
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=3600)] = 0.0  # The hub waited this long for its peers.


class ReadSegmentBatch(Request[SegmentBatch]):
    """Like one `GET` of each stored file, with the same checks and errors."""

    ids: Annotated[list[SegmentId], msgspec.Meta(max_length=MAX_SEGMENT_BATCH_LENGTH)]
    priority: Priority = Priority.PULL
