"""Checks records from other nodes before they are stored. A stored record is permanent, and is relayed to everyone."""

from collections.abc import Sequence
from typing import Annotated, get_args
from urllib.parse import urlsplit

import msgspec

from replayhub.catalog.records import ID_BYTES, MAX_IDS_PER_PRUNE, MAX_SEQUENCE, Add, Kind, Prune, Run, get_kind
from replayhub.catalog.settings import AnySetting, CapConsent, HubMember, RetentionLimit, StorageCap, VoterSet
from replayhub.errors import InvalidRequestError
from replayhub.names import NAME_PATTERN, NAME_RULE
from replayhub.segment.header import MAX_SEGMENT_BYTES

MAX_RECORD_BYTES = 256 * 1024

_Size = Annotated[int, msgspec.Meta(ge=1, le=MAX_SEGMENT_BYTES)]
_Time = Annotated[float, msgspec.Meta(ge=-1e10, le=1e11)]  # Any clock's reading that is a printable date.


class _ValidAdd(Add, frozen=True):
    digest: Annotated[bytes, msgspec.Meta(min_length=ID_BYTES, max_length=ID_BYTES)]
    size: _Size
    row_count: _Size
    time: _Time
    earliest_time: _Time | None = None
    compressed_size: _Size | None = None


class _ValidPrune(Prune, frozen=True):
    packed_ids: Annotated[bytes, msgspec.Meta(min_length=ID_BYTES, max_length=MAX_IDS_PER_PRUNE * ID_BYTES)]
    time: _Time

    def __post_init__(self) -> None:
        if len(self.packed_ids) % ID_BYTES:
            raise ValueError(f"packed_ids is not a multiple of {ID_BYTES} bytes")


class _SettingEnvelope(msgspec.Struct):
    type: str
    name: str


_SETTING_TYPE_NAMES = {setting_type.__name__ for setting_type in get_args(AnySetting)}
_decode_add = msgspec.msgpack.Decoder(_ValidAdd).decode
_decode_prune = msgspec.msgpack.Decoder(_ValidPrune).decode


def validate_run(run: Run) -> Sequence[Add]:
    if not 1 <= run.first_sequence <= MAX_SEQUENCE + 1 - len(run.bodies):
        raise InvalidRequestError(f"Malformed run in stream {run.stream}: its sequences exceed 1 to {MAX_SEQUENCE}.")
    return validate_bodies(get_kind(run.stream), run.bodies)


def validate_bodies(kind: int, bodies: Sequence[bytes | None]) -> Sequence[Add]:
    """Return the adds among `bodies`, so that a merge decodes each only once."""
    adds: list[_ValidAdd] = []
    try:
        records = [body for body in bodies if body is not None]
        if len(records) < len(bodies) and kind != Kind.ADD:
            raise ValueError("only an add can be a gap")
        if max(map(len, records), default=0) > MAX_RECORD_BYTES:
            raise ValueError(f"it exceeds {MAX_RECORD_BYTES} bytes")
        if kind == Kind.ADD:  # Names repeat, and matching their pattern costs more than decoding.
            adds = list(map(_decode_add, records))
            tasks, sites = {add.task for add in adds}, {add.site for add in adds}
            for field, names in ("task", tasks), ("site", sites), ("agent", {add.agent for add in adds}):
                for name in names:
                    if not NAME_PATTERN.match(name):
                        raise ValueError(f"{field} is {name!r:.100}, expected {NAME_RULE}")
        else:
            for body in records:
                _validate_prune_or_setting(kind, body)
    except (ValueError, TypeError, OverflowError, RecursionError) as error:
        raise InvalidRequestError(f"Malformed catalog record of kind {kind}: {error}.") from error
    return adds


def _validate_prune_or_setting(kind: int, body: bytes) -> None:
    if kind == Kind.PRUNE:
        _decode_prune(body)
    elif kind != Kind.SETTING:
        raise ValueError("the kind is unknown")
    elif msgspec.convert(msgspec.msgpack.decode(body), _SettingEnvelope).type in _SETTING_TYPE_NAMES:
        _validate_setting(msgspec.msgpack.decode(body, type=AnySetting))  # Other types are from a newer release.


def _validate_setting(setting: AnySetting) -> None:
    counts = [setting.version]
    if isinstance(setting, HubMember):
        url = urlsplit(setting.url)
        if url.scheme != "https" or not url.hostname or url.port == 0:  # `port` raises ValueError if it is invalid.
            raise ValueError(f"url is {setting.url!r:.100}, expected https://HOST:PORT")
        counts.append(setting.capacity_bytes or 0)
    elif isinstance(setting, StorageCap | CapConsent):
        counts.append(setting.cap_bytes or 0)
    elif isinstance(setting, VoterSet):
        counts.append(setting.epoch)
    elif isinstance(setting, RetentionLimit):
        counts.extend(filter(None, [setting.limit_bytes, *setting.caps.values()]))
    if not all(0 <= count < 2**63 for count in counts):
        raise ValueError("a version or size is outside 0 to 2**63 - 1")
    msgspec.convert(setting.time, _Time)
