"""Restores as many replicas at a time during uploads as otherwise. See journal/repair.md."""

from replayhub.hub.replication import rereplication

rereplication.ACQUISITION_CONCURRENCY_DURING_UPLOADS = rereplication.ACQUISITION_CONCURRENCY
