# Storage caps: one limit, consent, and a second hub

## The problem

In release 9010845 each hub pruned its own home segments, network-wide, from one stored counter. Reported from outside:

- One flipped bit in that counter pruned 40 of 60 segments.
- A raised cap raised the hub's placement weight, and so the headroom that its peers reserved: 161 of 427 were pruned.
- Six hubs each checked a lower cap against the others' old caps. All passed, and 200 segments became 169.
- One capped hub pruned 325 of 1,200 segments while the other two had room.
- Fairness was between (task, site) pairs, so 400 task names took 400 shares.

## Options

| Option | Result |
|---|---|
| Keep limits for each hub, and add a confirmation | Rejected on paper. Home shares depend on weights, so a raise can still lower what is retained. |
| One limit: what fits without the largest hub | The first guess, and wrong. Caps of 100 and 100 retain 90, and a third hub of 10 lowers that to 9. |
| The same, but at least what the two largest hold | Chosen. It never falls when capacity grows, and equals the old limit for equal caps. |

The cost: with very unequal caps, the loss of a large hub can leave segments with one copy until it is replaced, as in
a network of two hubs.

## Consent

One record with all caps and members cannot work for a rollout: each hub that starts with `--allow-shrink` sees only
part of it, and would also approve its peers' mistakes. So consent is one record for each hub, and prunes use the higher
of the current and the consented limit. That also lets a full network lose and replace a hub: the old limit stands.

A change that prunes nothing gets consent automatically, but only if every active hub agrees. Two would not do: one
side of a partition may lack both segments and other cap changes.

## Who prunes

A network-wide excess must not be pruned by six hubs at once. Hubs wait 2 s for each reachable hub with an earlier
name, and a confirmation requires equal prune vectors. Two sides of a partition can still prune at once; each removes
only the excess that it lists. If both list the same excess and their cursors differ, they can choose different segments.

## Order

Committed segments first across all sites would let one site's flood remove every other site's history, which new
agents need. So the site is chosen by size, and committed segments go first within it, whatever their task.

## The index

The SQL index read up to 1,024 rows for each (task, site) without yielding: 2 s with 600,000 segments. Its replacement
is in memory: one bitmap of positions for each (task, site), so "committed by all" is one intersection. Each process
builds it from checksummed records, 256 at a time. `python -m benchmarks.scale cap-lag` measures it.

With 2 million segments, the build takes 7 s of CPU in steps of at most 2 ms. The first selection kept one bitmap
iterator for each stream of each task, and had steps of 49 ms; on three real hubs, 471 of 13,925 lag samples exceeded
50 ms while 1% was pruned. With a heap of tuples instead, 6 of 4,659 did while 0.2% was pruned, none over 100 ms. A trace
on the standard event loop showed selection steps of at most 28 ms, and repair steps of up to 63 ms: the generated
history has no payloads, so repair searches for all of them.
