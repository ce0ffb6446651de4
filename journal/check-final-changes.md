# A check of the last changes of 0.3.0

A review of the commits from `083aeb3` to `0c7dae3`: the [buffer pool](decoding-agents.md), uploaded ranges, [pending opens](pending-opens.md),
and the order of downloads. The runs shared six saturated cores, so their times show only large differences.

## Findings

| Finding | Found by | Outcome |
|---|---|---|
| A `__del__` method in a reference cycle read its `Segment` after the memory was unmapped or reused. The collector calls weak reference callbacks first. It crashed 0.2.0 too. | Reading, then a real pull | Fixed: an array, which the collector does not traverse, holds the memory. It costs 0.5 µs for each segment. |
| `Agent(start="now")` failed while its site had not started, and the site still applied that open. A later `Agent` of the name then skipped the history. Stored opens had extended that across restarts. | Reading, then the simulator | Fixed: such an open only fences, until its process repeats it. |
| Seven mutations of the buffer pool passed its tests, among them a shared mapping, no lock, and the reuse of unmapped pages. | 27 mutations | Each now fails a test. |
| The test of a report's largest size left `retired_ids` empty. | Reading | Corrected. The report still fits. |

Two mutations of `read_ahead.py` still pass: a new pool for each load, and going on past the first segment above a limit. They affect only speed.
An interrupt in a buffer's finalizer leaks that buffer, as the pool states.

## What held

| Run | Result |
|---|---|
| 24 agents, three at a time, pulled 90 segments of 0.3 to 41 MB, with 920 interrupts, 34 forks and abandoned pulls. They kept segments, views, tensors and buffer rows. 400 `DataLoader` batches followed. | All bytes were right. Without interrupts, the resident memory did not grow between rounds. |
| 150 uploads to a hub, whose ranges were shuffled, repeated, overlapping, chunked, slow, truncated or reset. One file in seven was damaged. | Exactly the intact files were saved, on both hubs. |
| Ten values of `weight_factor` | Each invalid one got a 400. An empty one counts as absent. |
| The dropped XXH3 hash | Nothing read it. Removing either BLAKE3 check beside it fails a test. |
| Real processes: 32 outages of all hubs, with opens, kills, reboots, restores and rebuilds of the site | Only the latest process was served, and it got each segment once. |
| The simulator: 1,360 random histories of those faults, with removals. The last 600 had opens that fail. | Four served a replaced process. Each had lost its pending open with the disk (HA6). |
| Eight mutations of the README, the tutorial and the client | Each fails the tests of those pages. |

Between network namespaces with `tc tbf`, in seconds:

| Case | `083aeb3` | After |
|---|---|---|
| The first save after a fast link falls to 50 Mbit/s (20 MB), 10 Mbit/s (8 MB) or 2 Mbit/s (3 MB). One run. | 4.0, 15.9, 20.4 | 4.1, 15.6, 23.7 |
| A save of 20 MB while its hub is paused. One run. | 0.7 | 0.6 |
| The longest gap in a backlog's pull at 400 Mbit/s, with a hub paused or killed. Four runs. | 0.6 to 1.0 | 0.8 to 1.0 |
| The same gap, after the link falls to 20 Mbit/s. Two runs. | 7.1 | 9.8 and 11.0 |
| The longest delivery of 4 kB beside 250 MB at 200 Mbit/s, in either direction, also with a paused hub | | 1.4 |

In both versions, the first save after the fall to 10 Mbit/s sends its bytes 2.4 times. The shares by weight were not confirmed on real processes: two clients got
equal bytes at any weights, even of pulls against prefetch. The hub's probes did not cross the limited link there, so it probably saw no queue.

## Changed tests

No fault test's limit, timing, workload or seed was changed.

| Change | Review |
|---|---|
| The pool's test of reuse moved. The README's restarts moved to the tutorial's test. | Both fail under mutation. |
| The expected failures of HA6 and OL1 were moved or replaced. | Those of HA6 are unchanged. The deleted one of OL1 passes. |
| `version-4.zip` was rewritten, and its test expects an uncommitted publication again. | The earlier test passes with the earlier archive. |
| The oracle counts only voters for a permanent record. | It is more lenient, and matches the [guarantee](../docs/guarantees.md#majorities), which is older. |
| Two fencing tests lost a call of the successor. | They are stricter. |
