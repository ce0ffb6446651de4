# The fixed cost of a save

**Problem.** `publish` and `wait` of 1 kB took 30 to 50 ms with six hubs and a site on one 8-core VM, where an fsync takes
under 1 ms.

**Trace.** Every request and commit of all seven processes was logged with one monotonic clock. A typical save of 41 ms:

| Step | ms |
|---|---|
| The agent encodes and sends | 1.7 |
| The site creates the file, writes it and forwards it | 6.2 |
| The first hub does the same | 4.2 |
| The second hub stores and syncs it, and answers | 11.1 |
| The first hub commits the pending add | 3.1 |
| A peer receives it, commits it and polls again | 3.8 |
| The first hub commits that it is in effect | 5.2 |
| The site hears "saved", commits and moves the file | 4.5 |
| The receipt reaches the agent | 1.2 |

I expected a timer or a polling interval, and there was none. A commit took 1.2 ms when nothing else ran, and 4 ms while
the event loop handled other requests. Most of those were repair checks of earlier saves, each of which calls all
peers for one or two replicas. A profile of the first hub was flat: 39% interpreter, 35% kernel, 11% HTTP, 5% SQLite.

**Method.** One version varied between 27 and 45 ms from minute to minute, so separate runs were useless. All variants
ran side by side, and took turns with 80 consecutive saves. The figures are medians of the last 40 of each turn, and the
CPU time of all nodes for each save. Differences of 5 ms in the first table can be noise.

| Alone, 6 turns | ms | CPU ms |
|---|---|---|
| After the fix of the [livelock](repair.md#a-livelock-of-settled-reports) | 32 | 114 |
| No commit for relayed records that are known; a new row wakes only its own queue | 38 | 124 |
| Repair checks at most every 0.3 s | 31 | 99 |
| The receipt does not wait for the site's commit and move | 33 | 123 |
| All three | 26 | 83 |

| 12 turns | ms | CPU ms |
|---|---|---|
| Without those changes, and with the livelock | 41 | 219 |
| **Chosen:** with them | 30 | 94 |
| Also a GIL switch interval of 0.1 ms | 29 | 93 |
| Also offering a pending record to one peer first, and to the others after at most 9 ms | 28 | 89 |

The first ten saves of a turn, before any repair check is due, gained only 3 ms: from 33 to 31. The switch interval
gains less than the noise. Preferring one peer helps on loopback only; with a WAN delay, it would delay listings by 9 ms.

The pause between checks failed a test of storage caps: surplus replicas stayed longer on nearly full hubs, and a
partition then caused 102 prunes against 97. I first blamed hubs that prune their whole excess at the same time, but
pruning half of it for each step also gave 102. A hub near its cap now does not pause.

**Not built.**

- Answering "saved" before the first hub commits that the add is in effect. It saves one commit, but that hub's own
  listing could then lack a saved segment.
- Letting the second hub create the add. It saves one commit and one round trip between hubs, which is 60 ms on a WAN
  and the largest gain that remains. R4 then needs a message saying that the first copy is durable, and a rule for a
  second hub that stalls between storing the bytes and creating the add. It was [built later](save-latency.md).
