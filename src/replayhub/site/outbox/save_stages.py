"""Divides the time from a publication's receipt until its save into stages. Only for display (R3)."""

from collections.abc import Mapping

from replayhub.concurrency import get_time
from replayhub.site.outbox.queue import Outbox
from replayhub.site.outbox.uploader import MAX_RECENT_SAVE_COUNT, SaveTimings
from replayhub.transport.messages.agent import GetSaveStages, SaveStages
from replayhub.transport.service import Principal


class SaveStageLog:
    def __init__(self, outbox: Outbox, recent_saves: Mapping[str, SaveTimings]) -> None:
        self._outbox = outbox
        self._recent_saves = recent_saves
        self._receipt_times: dict[str, float] = {}  # By segment ID, oldest first.

    def record_receipt(self, segment_id: str) -> None:
        self._receipt_times.pop(segment_id, None)
        self._receipt_times[segment_id] = get_time()
        if len(self._receipt_times) > MAX_RECENT_SAVE_COUNT:
            del self._receipt_times[next(iter(self._receipt_times))]

    async def handle_get(self, _principal: Principal, request: GetSaveStages) -> SaveStages:
        receipt_time, save = self._receipt_times.get(request.id), self._recent_saves.get(request.id)
        if (entry := self._outbox.entries.get(request.id)) and entry.status == "queued":
            return SaveStages({} if receipt_time is None else {"outbox": get_time() - receipt_time}, is_final=False)
        if receipt_time is None or save is None:
            return SaveStages({})
        seconds = {
            "outbox": 0.0,
            "compress": save.compress_seconds,
            "upload": save.upload_seconds,
            "store": save.store_seconds,
            "list": save.add_seconds,
        }
        # An upload can start while its segment is still arriving. The agent did not wait for that part.
        remaining_seconds = max(0.0, save.end_time - receipt_time)
        for stage in reversed(seconds):
            seconds[stage] = min(seconds[stage], remaining_seconds)
            remaining_seconds -= seconds[stage]
        seconds["outbox"] = remaining_seconds
        hub_names = list(save.hubs)
        return SaveStages(seconds, {"upload": hub_names[:1], "store": hub_names, "list": hub_names[:1]})
