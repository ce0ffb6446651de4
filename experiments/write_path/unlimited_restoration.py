"""Restores as many replicas at a time during uploads as otherwise. See journal/repair.md."""

from replayhub.hub import repair

repair.ACQUISITION_CONCURRENCY_DURING_UPLOADS = repair.ACQUISITION_CONCURRENCY
