"""Who a token belongs to, and on whose authority a grant is made.

`kit reissue` ratifies the grants that its hub knows when it completes, and voids none before. A grant that was made
with the old kit on the other side of a partition is void too. A void hub that has started, which needs `ca.key`, drains
before its removal, and stays if that drain is cancelled. If one token was replaced on both sides, the earlier completed
`kit reissue` by the hubs' clocks wins.

A starting or restored hub makes no change, exchanges no segment, and exchanges no record on a token alone, until it has
synced with a peer. It waits up to 1 s for all peers to answer, and ignores any hub that one of them has removed.

A hub takes settings and prunes only from a peer's process that it has dialled, or that has signed its nonce with the
`issuer.key` that the network's CA certified for that peer's host. So one dialling direction carries all records. A
removed hub keeps that key. So any signature counts only while the listener has been in direct contact, within 5 s, with
all other members but one, and none reports its removal. With four or more hubs, a one-way link can thus stop carrying
settings and prunes while two hubs are unreachable. The check misses a removal only if the listener reaches no informed
hub, and fewer than two remaining hubs that it knows store it: for example, after hubs were added or rolled back.

A site echoes the latest version of a hub's disk that it has seen, so that a hub whose disk was rolled back recovers.
The hub authenticates each version with a key in its `catalog.db` (mode 0600), so a site cannot invent a rollback.
"""
