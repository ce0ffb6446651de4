"""Variant: a hub that loses a hedge is tried last for 10 s, doubling up to 160 s. See journal/upload-hedging.md."""

import math
from collections import defaultdict
from unittest.mock import patch

from replayhub.node.upload_attempt import UploadAttempt

from replayhub.concurrency import get_time
from replayhub.hub.replication.upload import UploadReceiver
from replayhub.site.outbox.uploader import Uploader

FIRST_DEMOTION_SECONDS = 10.0
MAX_DEMOTION_SECONDS = 160.0

demotion_seconds = defaultdict(lambda: FIRST_DEMOTION_SECONDS)  # By channel, as are the end times.
end_times = defaultdict(lambda: -math.inf)
send_segment = UploadAttempt.send_segment


def is_demoted(channel):
    return get_time() < end_times[channel]


async def send_and_demote(attempt, upload, chunks, others):
    earlier_attempts = [other for other in others if other is not attempt]
    await send_segment(attempt, upload, chunks, others)
    demotion_seconds.pop(attempt._link.channel, None)
    for channel in (other._link.channel for other in earlier_attempts if other in others):
        if not is_demoted(channel):
            end_times[channel] = get_time() + demotion_seconds[channel]
            demotion_seconds[channel] = min(MAX_DEMOTION_SECONDS, 2 * demotion_seconds[channel])


def sort_demoted_last(list_links):
    return lambda *arguments: sorted(list_links(*arguments), key=lambda link: is_demoted(link.channel))


patch.object(UploadAttempt, "send_segment", send_and_demote).start()
patch.object(Uploader, "_list_hubs", sort_demoted_last(Uploader._list_hubs)).start()
patch.object(UploadReceiver, "_list_peers", sort_demoted_last(UploadReceiver._list_peers)).start()
