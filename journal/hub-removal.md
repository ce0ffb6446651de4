# Safe removal of hubs

**Problem.** Removing two stopped hubs of four left 10 of 60 segments without a replica. A drain that did not fit, or
that raced another, stopped saving permanently, because "leaving" always won over "active".

**Last copies.** Counting the copies of listed segments looked sufficient, but is not: two hubs can save a segment that
no survivor lists. So the hub also needs a fresh sync with every other member. For the same reason `hub import` reads the
disk's own catalog, which may have the only record of an add or a prune. Letting the hub rejoin instead would revive a
withdrawn credential.

**Races.** A lock or a quorum would prevent them, but would make removal depend on more than two hubs. Instead each
removal names the hubs that it assumed would stay. Two that name each other were concurrent, and the later name cancels.

**Cancellation.** If any hub could cancel, a peer could concurrently remove the hub as drained after it had accepted new
replicas. So only the leaving hub cancels, and only before its seal. An empty hub used to seal at once, which would make
a race in an empty network irreversible. It now first syncs with two peers that are still active.
