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

**What a hub that is not ready proves.** The first version counted a sync with a wiped survivor, and lost 20 of 20
segments. A sync says "I have nothing more", which is worthless from a hub that may have lost records. Every argument of
that kind was then audited:

| Argument | Result |
|---|---|
| A dead hub holds no last record | Wrong for a survivor or checking hub that is not ready, and after an unchecked removal. Fixed. |
| A recall has found every segment | Had no evidence. It now shares the check above. |
| Two peers were active after the drain began | A recovering peer may have forgotten its own drain. Only ready peers count. |
| Two members hold a drained hub's records; two hubs vouch before an eviction | True when said, but such a hub serves no site. Only ready hubs count. |
| A site may skip one hub (R16) | Held, because a hub that is not ready answers no site. The sync after a removal now needs a ready hub too. |
| A recovering hub has read every member (R12) | Held. It skips nobody, so a record is missed only if both of its hubs lost it. Requiring ready members would deadlock two new hubs. |

A new hub cannot be told from a wiped one: it stores second copies while it recovers, and may be wiped afterwards. So it
is no exception. An unchecked removal is marked by empty `successors`, which needed no new field. A checked one waits
until two survivors hold every record, so that it leaves no record with one copy.

**Hashes.** Only segments with fewer than two surviving replicas are hashed before a removal. Hashing all would read the
whole network to guard against two simultaneous faults besides the dead hub.

**Abandoned prunes.** `hub import` names them, and does not repeat them, because the removed hub may have been compromised.

**Remaining limit.** A survivor whose snapshot rollback only the dead hub could reveal passes as ready. Excluding that
would require the flag after any restart of any survivor.
