"""The replicated set of add, prune and setting records, as one node stores it.

Each hub holds a poll open at every peer. A record's origin answers all of them at once, and the other hubs relay it
after 0.1 to 0.3 s. A site streams from its best hub, and polls the others every 2 to 3 s. With over six reachable hubs,
this work is paced:

- A hub relays about as often as one of six, and to each peer at least once a second. It does not pace a peer that lacks
  one of its links. A hub that first gets a record from a paced relay passes it to all peers at once
  (`hub/catalog/relay_schedule.py`).
- A site streams from two hubs, and polls the third and those that its best hub cannot reach as before. It polls the
  rest up to 11 s apart (`site/catalog/mirror.py`).

A node that is far behind at its start loads in bulk. It requests each batch of 16,384 IDs while it stores the previous
one, and validates every record as usual. The batch's index entries go into one row instead of thousands of random pages
(`catalog/id_index.py`). Lookups search those rows in memory, at 16 bytes for each ID, so a pruned ID is refused
throughout, and a restart continues after the last batch. Once the node has caught up, it writes the index in key order
in the background. Its log, and `catalog_backlog_count` in its status, show the remaining records.

Every node indexes its adds by task, site and time in the background (`catalog/group_index.py`). A listing, and so the
selection of a prune, reads only the adds that may match and those that are not indexed yet (`node/listing.py`). An
agent's name has no index. This indexing, the census and the count of usage under caps share half of the event loop's
time.

Each row has a checksum and each collected add leaves one bit, so a node never uses or relays a damaged row: it fetches
the row from a hub. A background audit rereads all rows, and compares Merkle trees of sequence ranges with a hub.
"""
