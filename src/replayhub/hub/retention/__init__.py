"""Storage caps: the network's limit, and the prunes that enforce it (R10).

More than 2.5% above the limit, one hub selects segments from the site that uses the most space: first those that every
active agent has committed, then by largest task, then by age (`hub/retention/prune_order.py`). A majority of the active
hubs confirms them from their own catalogs and stores the selection (`hub/retention/paxos.py`), so an excess is pruned
once, and not at all without a majority. Hubs relay these requests to hubs that the sender cannot dial
(`hub/quorum/forwarding.py`).

An unsaved upload never counts towards the limit. If no prune is due and no two hubs have space for it, its retry may
exceed a hub's cap, and the next prune or move frees that space (`hub/retention/overcommit.py`). So may the second copy
of an interrupted upload. This needs a finite limit, and reachable hubs that can hold what a prune would leave. No
upload takes a hub beyond twice its cap. A segment that exceeds the limit or the second largest cap stays queued.
"""
