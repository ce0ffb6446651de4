# Sync as held requests, and rows that check themselves

These choices were made by reasoning, before any measurement.

## A stream, or requests that wait

A WebSocket would push each record at once, but it has state on both sides, needs its own heartbeat and flow control,
and fares worst behind proxies that inspect TLS. We send the vector with every request, and the hub holds the request
for up to 1 s until it has something newer. The connection stays open, records flow as they appear, the empty response is
the heartbeat, and the next request is the acknowledgement that R2 needs. No message depends on an earlier one. The cost
is at most one round trip for a record that appears between a response and the next request. A hub that notices that a
peer does not dial it puts records into its own requests, so one connection syncs both ways.

Sites poll every hub, not only their own. Otherwise a hub that is cut off from its peers, but not from its sites, would
hide segments that were saved on a hub that those sites can reach.

## Collection in the prune's transaction

The starting design collected tombstones later, so two healthy hubs could store different rows, and the audit needed an
agreed prune vector. Deleting the add when the prune takes effect removes that state: the live set is the set of rows.
The audit then needs no agreement. Where one side has an add and the other a gap, the side with the gap looks the ID up:
either it holds the prune, or it restores the add.

## Why a Merkle audit is not enough

A lost add row looks exactly like a collected one. Between the damage and the next audit, the hub would send a gap, and
the receiver would move its vector past a live segment; a site would skip it in a pull. So each row has a checksum, and
each collected add leaves one bit. Damage is then found by the read that would have used it. The Merkle comparison
remains for rows that are consistent but wrong.
