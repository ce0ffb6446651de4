"""Variant: after a failed sync, an upload tolerates only its own duration of silence. See journal/upload-hedging.md."""

from unittest.mock import patch

from replayhub.node.upload_attempt import LINK_QUEUE_BYTES, UploadAttempt, _compute_timeout

initialize_attempt = UploadAttempt.__init__


def initialize_with_short_timeout(attempt, link, size, deadline, monitor):
    initialize_attempt(attempt, link, size, deadline, monitor)
    attempt._max_unsynced_silence_seconds = _compute_timeout(monitor, min(LINK_QUEUE_BYTES, size))


patch.object(UploadAttempt, "__init__", initialize_with_short_timeout).start()
