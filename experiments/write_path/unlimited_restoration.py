"""Restores as many replicas at a time during uploads as otherwise. See journal/repair.md."""

from replayhub.hub import restoration

restoration.ACQUISITION_CONCURRENCY_DURING_UPLOADS = restoration.ACQUISITION_CONCURRENCY
