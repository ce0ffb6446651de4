"""Variant: an agent copies and hashes a segment at the first access to `arrays`. See journal/cache-verification.md."""

import functools

import numpy as np

from replayhub.client.segments import Segment
from replayhub.errors import UnavailableError
from replayhub.segment.encoding import compute_segment_id, decode_arrays


def decode_verified_copy(segment):
    data = np.array(segment.data).data.toreadonly()
    if compute_segment_id([data]) != segment.id:
        raise UnavailableError(f"The site's file of segment {segment.id} is damaged.")
    return decode_arrays(data)


Segment.arrays = functools.cached_property(decode_verified_copy)
Segment.arrays.__set_name__(Segment, "arrays")
