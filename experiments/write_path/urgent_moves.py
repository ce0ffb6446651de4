"""Moves every replica to its home at once, as if its second copy were missing. See journal/repair.md."""

import math

from replayhub.hub.replication import repair

repair.MIN_DEFERRABLE_BYTES = math.inf
