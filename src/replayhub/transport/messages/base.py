"""What all requests share, and the messages that accompany segment transfers."""

import functools
import re
import typing
import urllib.parse
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec

from replayhub import errors
from replayhub.catalog.records import SequenceNumber, StreamId
from replayhub.names import UNKNOWN_NAME, Name, SegmentId

R = TypeVar("R")

API_PREFIX = "/v1/"
SEGMENTS_PATH = "/v1/segments/"
REPLICAS_PATH = "/v1/replicas/"
STORED_FORM_QUERY = "form=stored"
WAIT_HEADER = "replayhub-wait-milliseconds"
MSGPACK_TYPE = "application/msgpack"
JSON_TYPE = "application/json"

MAX_BATCH_ID_COUNT = 4096
MAX_SLOW_HUB_COUNT = 8
MAX_WAIT_SECONDS = 30.0
MAX_TEXT_LENGTH = 500
MAX_RETRY_AFTER_SECONDS = 60.0
DEFAULT_REASON = "not given"

SegmentIds = Annotated[list[SegmentId], msgspec.Meta(max_length=MAX_BATCH_ID_COUNT)]
Names = Annotated[list[Name], msgspec.Meta(max_length=256)]
WaitSeconds = Annotated[float, msgspec.Meta(ge=0, le=MAX_WAIT_SECONDS)]
Reason = Annotated[str, msgspec.Meta(min_length=1, max_length=MAX_TEXT_LENGTH)]
NodeUrl = Annotated[str, msgspec.Meta(pattern=r"\Ahttps://[A-Za-z0-9._:\[\]-]+\Z", max_length=300)]
Address = Annotated[str, msgspec.Meta(pattern=r"\A[A-Za-z0-9._:\[\]-]+:[0-9]{1,5}\Z", max_length=290)]
Count = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
# Q5: a site's epoch and commit count, in 16 hex digits each, so later tickets compare higher. The empty one is lowest.
Ticket = Annotated[str, msgspec.Meta(pattern=r"\A([0-9a-f]{32})?\Z")]
Seconds = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
Timestamp = Annotated[float, msgspec.Meta(ge=0, le=1e12)]  # Excludes NaN and infinity, whose age cannot be displayed.


def normalize_reason(text: str) -> str:
    """Return `text` as a valid `Reason`. An argument or file name that is not UTF-8 contains lone surrogates."""
    return text[:MAX_TEXT_LENGTH].encode(errors="replace").decode() or DEFAULT_REASON


class Request(msgspec.Struct, Generic[R]):
    """A request whose response has type R."""


@functools.cache
def get_request_path(request_type: type[Request[Any]]) -> str:
    return API_PREFIX + re.sub("(?<!^)(?=[A-Z])", "-", request_type.__name__).lower()


@functools.cache
def get_response_type(request_type: type[Request[Any]]) -> Any:
    return typing.get_args(vars(request_type)["__orig_bases__"][0])[0]


class Empty(msgspec.Struct):
    """The response of a request that only succeeds or fails."""


class ErrorResponse(msgspec.Struct):
    error: str  # The name of a class in `replayhub.errors`.
    message: str
    retry_after_seconds: float = 0.0

    @classmethod
    def from_exception(cls, error: errors.ReplayHubError) -> "ErrorResponse":
        public_type = next(base for base in type(error).__mro__ if base.__module__ == errors.__name__)
        return cls(public_type.__name__, str(error), getattr(error, "retry_after_seconds", 0.0))

    def create_exception(self) -> errors.ReplayHubError:
        error_type = getattr(errors, self.error, None)
        if not isinstance(error_type, type) or not issubclass(error_type, errors.ReplayHubError):
            return errors.ReplayHubError(self.message)
        if issubclass(error_type, errors.UnavailableError):
            return error_type(self.message, min(MAX_RETRY_AFTER_SECONDS, max(0.0, self.retry_after_seconds)))
        return error_type(self.message)


class Upload(msgspec.Struct, frozen=True):
    """Describes the body of `PUT /v1/segments/{id}` or, with `is_replica`, of `PUT /v1/replicas/{id}`."""

    id: SegmentId
    size: Count  # Of the file. For a hub, that is a stored file, which may be compressed.
    agent: Name = UNKNOWN_NAME
    site: Name = UNKNOWN_NAME  # Believed only from a hub. A site is identified by its token.
    is_replica: bool = False
    is_incompressible: bool = False  # The publisher has tried a sample, so the site sends the segment raw at once.
    slow_hubs: str | None = None  # Comma-separated: the sender's suspects, and the last choices for the second copy.
    ticket: Ticket = ""  # Of the `Agent` that publishes. A site refuses that of a removed agent.
    save_time: Timestamp | None = None  # Only from an operator: `Add.time` in the catalog of a removed hub.
    earliest_save_time: Timestamp | None = None  # `Add.earliest_time` in that catalog.
    replaced_stream: StreamId | None = None  # With `save_time`, this and `replaced_sequence` are the dot of that add.
    replaced_sequence: SequenceNumber = 0
    upload_id: Name | None = None  # If set, the body is only the range from `start` to `stop`. An empty one commits.
    start: Count = 0
    stop: Count = 0
    is_open: bool = False  # The hub has accepted another range with this `upload_id`, and refuses if it has lost that.

    def __post_init__(self) -> None:
        if not self.start <= self.stop <= self.size:
            raise ValueError(f"the range from {self.start} to {self.stop} is not within size={self.size}")
        if self.earliest_save_time is not None and (self.save_time is None or self.save_time < self.earliest_save_time):
            raise ValueError("earliest_save_time needs a save_time that is not earlier")

    def get_path(self) -> str:
        fields = {"agent": self.agent, "site": self.site, "slow_hubs": self.slow_hubs, "ticket": self.ticket or None}
        if self.upload_id:
            fields |= {"upload_id": self.upload_id, "size": str(self.size), "start": str(self.start)}
            fields["is_open"] = "true" if self.is_open else None
        fields["is_incompressible"] = "true" if self.is_incompressible else None
        import_names = "save_time", "earliest_save_time", "replaced_stream", "replaced_sequence"
        if self.save_time is not None:
            fields |= {name: getattr(self, name) for name in import_names}
        query = urllib.parse.urlencode({name: value for name, value in fields.items() if value is not None})
        return f"{REPLICAS_PATH if self.is_replica else SEGMENTS_PATH}{self.id}?{query}"


class UploadResult(msgspec.Struct, omit_defaults=True):
    # A range, in a hub's memory only; in a site's outbox; on one hub; on two hubs and in the catalog.
    status: Literal["received", "queued", "stored", "saved"]
    receipt_id: Name | None = None  # From a site. It names this publication in `GetReceipts`.
    second_hub: Name | None = None  # With "saved".
    disk_seconds: Seconds = 0.0  # With "received": the age of the oldest unfinished write to the hub's disk.
    commit_seconds: Seconds = 0.0  # From the end of this request's body until the hub's answer.
    store_seconds: Seconds = 0.0  # From the file's last byte until its copies were verified and synced.
    add_seconds: Seconds = 0.0  # From then until the add was in effect.
