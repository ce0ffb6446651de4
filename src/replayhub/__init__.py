"""Replicated, coordinator-free exchange of experience between learning agents."""

import importlib
from typing import TYPE_CHECKING

from replayhub.errors import (
    AgentFencedError,
    AuthenticationError,
    ConfigurationError,
    InvalidCheckpointError,
    InvalidRequestError,
    InvalidSegmentError,
    LimitExceededError,
    NotFoundError,
    OutboxFullError,
    ReplayHubError,
    SchemaMismatchError,
    SegmentPrunedError,
    UnavailableError,
    WaitTimeoutError,
)

if TYPE_CHECKING:
    from replayhub.client.agent import Agent
    from replayhub.client.publisher import Publisher
    from replayhub.client.reader import Reader
    from replayhub.client.receipts import Receipt
    from replayhub.client.replay_buffer import ReplayBuffer
    from replayhub.client.segments import Segment
    from replayhub.client.timings import Timings
    from replayhub.transport.messages.agent import Backlog, Sample

__all__ = [
    "Agent",
    "AgentFencedError",
    "AuthenticationError",
    "Backlog",
    "ConfigurationError",
    "InvalidCheckpointError",
    "InvalidRequestError",
    "InvalidSegmentError",
    "LimitExceededError",
    "NotFoundError",
    "OutboxFullError",
    "Publisher",
    "Reader",
    "Receipt",
    "ReplayBuffer",
    "ReplayHubError",
    "Sample",
    "SchemaMismatchError",
    "Segment",
    "SegmentPrunedError",
    "Timings",
    "UnavailableError",
    "WaitTimeoutError",
]

# Imported on first use, so that nodes and most commands start without NumPy.
_LAZY_MODULES = {
    "Agent": "client.agent",
    "Backlog": "transport.messages.agent",
    "Publisher": "client.publisher",
    "Reader": "client.reader",
    "Receipt": "client.receipts",
    "ReplayBuffer": "client.replay_buffer",
    "Sample": "transport.messages.agent",
    "Segment": "client.segments",
    "Timings": "client.timings",
}


def __getattr__(name: str) -> object:
    if name not in _LAZY_MODULES:
        raise AttributeError(f"module 'replayhub' has no attribute {name!r}")
    return getattr(importlib.import_module(f"replayhub.{_LAZY_MODULES[name]}"), name)
