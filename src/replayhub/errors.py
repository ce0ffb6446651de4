"""Every expected failure, with the HTTP status that carries it between processes."""

from typing import ClassVar


class ReplayHubError(Exception):
    """Base class of all expected errors. The message names the cause and, where one exists, the remedy."""

    http_status: ClassVar[int] = 500


class ConfigurationError(ReplayHubError):
    """A configuration file, kit or data directory cannot be used."""


class InvalidRequestError(ReplayHubError, ValueError):
    """An argument is malformed. Retrying cannot help."""

    http_status = 400


class InvalidSegmentError(InvalidRequestError):
    """The arrays cannot form a segment, or the bytes are not a canonical segment."""


class LimitExceededError(InvalidRequestError):
    """A segment, header or request is larger than a documented limit."""

    http_status = 413


class HashMismatchError(InvalidSegmentError):
    """The bytes do not hash to the segment ID that they were sent under."""

    http_status = 422


class SchemaMismatchError(InvalidSegmentError):
    """The segment does not match the schema of its task."""


class InvalidCheckpointError(InvalidRequestError):
    """A checkpoint is damaged, or belongs to another agent, site or network."""


class AuthenticationError(ReplayHubError):
    """The token is missing, unknown, expired, suspended or revoked."""

    http_status = 401


class PermissionDeniedError(ReplayHubError):
    """The token is valid, but its role may not make this request."""

    http_status = 403


class NotFoundError(ReplayHubError):
    """The named segment, node, agent or route does not exist on this node."""

    http_status = 404


class ConflictError(ReplayHubError):
    """The request contradicts the present state of the network."""

    http_status = 409


class AgentFencedError(ConflictError):
    """Another process has opened the same agent name."""


class SegmentPrunedError(ReplayHubError):
    """The segment was pruned. Its ID is refused permanently."""

    http_status = 410


class RangeNotSatisfiableError(InvalidRequestError):
    """The requested byte range lies outside the segment."""

    http_status = 416


class WaitTimeoutError(ReplayHubError, TimeoutError):
    """A wait ended before its condition held. The work that it waited for continues."""


class UnavailableError(ReplayHubError):
    """The request cannot be served now. A later retry, or another node, may succeed."""

    http_status = 503

    def __init__(self, message: str, retry_after_seconds: float = 0.0) -> None:
        super().__init__(message)
        self.retry_after_seconds = retry_after_seconds


class SiteStartingError(UnavailableError):
    """The site has yet to read a majority of the hubs. Until then, it only queues publications."""


class UnreachableError(UnavailableError):
    """No complete response arrived. The request may or may not have been executed."""


class OverloadedError(UnavailableError):
    """Admission control refused the request."""

    http_status = 429


class BusyError(OverloadedError):
    """A hub or relay cannot start to send a range soon. Another one may."""

    http_status = 503


class StorageFullError(UnavailableError):
    """The disk or the storage cap has no space for the write."""

    http_status = 507


class OutboxFullError(StorageFullError):
    """The site's outbox has no space until queued segments are saved."""
