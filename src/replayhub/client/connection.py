"""A client's connection to one site or hub, which retries while that node is unavailable."""

import contextlib
import logging
import math
import numbers
import os
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from replayhub.errors import ConfigurationError, InvalidRequestError, UnavailableError
from replayhub.transport.blocking import BlockingChannel
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.base import R, Request

logger = logging.getLogger(__name__)

T = TypeVar("T")

DEFAULT_TIMEOUT_SECONDS = 60.0
MAX_POLL_SECONDS = 5.0
FIRST_RETRY_SECONDS = 0.05
MAX_RETRY_SECONDS = 0.5
RETRY_WARNING_SECONDS = 3.0


class Deadline:
    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = validate_timeout(timeout_seconds)
        self.restart_timer()

    def restart_timer(self) -> None:
        self._end_time = time.monotonic() + self._timeout_seconds

    @property
    def remaining_seconds(self) -> float:
        return max(0.0, self._end_time - time.monotonic())

    @property
    def poll_seconds(self) -> float:
        """How long the node may hold the next request."""
        return min(self.remaining_seconds, MAX_POLL_SECONDS)


def validate_timeout(timeout: object, name: str = "timeout") -> float:
    with contextlib.suppress(OverflowError):
        if isinstance(timeout, numbers.Real) and float(timeout) >= 0:
            return float(timeout)
    raise InvalidRequestError(f"{name} must be a non-negative number of seconds, not {timeout!r:.100}.")


def clamp_socket_timeout(timeout_seconds: float, min_seconds: float = 1.0) -> float:
    """Bound one attempt, so that a long or infinite timeout is not spent on a connection whose peer has vanished."""
    return max(min_seconds, min(timeout_seconds, DEFAULT_TIMEOUT_SECONDS))


@dataclass(frozen=True)
class NodeConnection:
    channel: BlockingChannel
    timeout_seconds: float
    logs_retries: bool = False  # Log one warning for a call that still fails after RETRY_WARNING_SECONDS.
    kit_path: Path | None = None  # Absolute. Set by `from_agent_kit`.
    final_errors: tuple[type[UnavailableError], ...] = ()  # These are not retried.

    @classmethod
    def from_agent_kit(cls, kit_path: str | os.PathLike[str], timeout_seconds: float) -> "NodeConnection":
        kit = load_kit(kit_path)
        if kit.role != "agent":
            raise ConfigurationError(f"{kit_path} is an operator's kit. Use the agent.toml of a site.")
        channel = BlockingChannel(kit, kit.get_site_url())
        return cls(channel, validate_timeout(timeout_seconds), kit_path=Path(kit_path).expanduser().absolute())

    def call(self, request: Request[R], deadline: Deadline | None = None) -> R:
        deadline = deadline or Deadline(self.timeout_seconds)
        return self.retry(lambda: self.call_once(request, deadline), deadline)

    def call_once(self, request: Request[R], deadline: Deadline) -> R:
        response_seconds = getattr(request, "wait_seconds", 0.0) + MAX_RETRY_SECONDS * 2
        return self.channel.call(request, clamp_socket_timeout(deadline.remaining_seconds, response_seconds))

    def retry(self, attempt: Callable[[], T], deadline: Deadline | None = None) -> T:
        """Repeat an idempotent `attempt` while the node is unavailable. At the deadline, raise its last error."""
        deadline = deadline or Deadline(self.timeout_seconds)
        delay_seconds = FIRST_RETRY_SECONDS
        warning_time = time.monotonic() + RETRY_WARNING_SECONDS if self.logs_retries else math.inf
        while True:
            try:
                return attempt()
            except UnavailableError as error:
                if not deadline.remaining_seconds or isinstance(error, self.final_errors):
                    raise
                if time.monotonic() >= warning_time:
                    logger.warning("%s Retrying for up to %.0f s.", error, deadline.remaining_seconds)
                    warning_time = math.inf
                time.sleep(min(deadline.remaining_seconds, max(delay_seconds, error.retry_after_seconds)))
                delay_seconds = min(MAX_RETRY_SECONDS, 2 * delay_seconds)
