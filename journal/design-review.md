# Design review before the first release

**Problem.** The package was written in parallel parts. Does a segment's path from `publish` to `pull`, and a prune's path
to collection, read in order? Is anything written twice? A model that wrote none of the code read it to find out.

**Method.** Both paths were read first, then most of the other modules. Scripts listed definitions without a use,
parameters that no caller sets, and every word in a name. `python -m tests.simulation --count 6` prints its counts of
steps and faults; that output was identical before and after the splits and renames of protocol code.

## Changed

| Finding | Change |
|---|---|
| A publication passed through `Egress`, which guards what leaves a site. `Egress` also listed the outbox, and called back into the uploader to do so. | `Site.put_segment` mirrors `Hub.put_segment`. The listing is `site/outbox_listing.py`. |
| One step of a prune was at the end of `Node`'s wiring. | `node/prune_cleanup.py` |
| `SegmentFiles` and `IncomingSegment` referred to each other. | `store/files.py` uses `store/incoming.py`, which uses `store/chunks.py`. |
| Routing shared a module with request framing, and `Reader` with argument validation. | `transport/exchange.py`, `client/arguments.py` |
| The two ways of storing a replica each had their own last step. | They share it. The batched file operations moved to `store/`. |
| Copies: the end of a header (4), the SQL condition for a list of IDs (3, in hub and site), the end of a run (3, in hub, site and catalog), the states before readiness (4), a kit's site URL (3), the encoding of `node.json` (2). | One definition each |
| The answers to a second copy, a commit and a prune, and several removals, had no safety argument beside them. | Added |
| Unused: `KeyedLock.is_locked`, the result of `move_file`, two parameters of the example learner. | Deleted |
| `SiteConnection` also reached hubs. Methods were named `store`, `merge` or `confirm`. Names contained "obstacle", "room" and "aside". | `NodeConnection`, `store_replica`, `merge_runs`, `confirm_pending`, `get_not_ready_reason` and others |
| `node/throughput.py` did not hold `ThroughputMonitor`. | It is `node/meters.py`. |
| `docs/architecture.md` gave a prune one file, and omitted direct writes and the read-back. | It names the functions of both paths, and a test checks that they exist. |

## Left as it is

| Finding | Why |
|---|---|
| Small segments still have their own write, sync and rename. | `IncomingSegment` costs several thread switches for each file, which the batch exists to avoid (`repair.md`). |
| A hub's and a site's recovery look alike, as do their polling loops. | A hub needs every member (R12), a site all but one (R16). What they share is already in `node/follower.py` and `node/links.py`. |
| The outbox and the replica store each delete their pruned files. | Their safety arguments differ: the outbox's files are its queue, whereas a hub queues work in rows. |
| A prune reaches the files through `prune_listeners`, which a reader cannot follow by calls. | The catalog may not import the roles. The architecture page lists the steps. |
| An add waits on a signal while a peer's sync request confirms it. | It is the one jump in a segment's path. A direct call would be a second replication protocol. |
| There are two HTTP clients, and three rate meters. | Agents need a blocking, fork-safe client. The meters serve deadlines, compression and display, and count different bytes. |
| `client/fan_out.py`, `prefetch_pages` and `units.py` are not library calls. | An executor's threads would delay exit behind a frozen hub. The parser must refuse ambiguous units such as "m" and "Gb". |
| `demo/experiment/analysis.py` computes Student's quantile itself. | Three lines, against a dependency on SciPy. |
| Single verbs remain where the receiver is the noun (`cache.insert`, `cursors.save`), or a library sets the convention. | A noun would only repeat the receiver. |

## Second review

**Method.** Another model read what the first had skipped: `cli`, `client`, `adapters`, `learning`, `demo`, `deployment`,
`monitoring`, the messages and the connection limiter. It also read the tests' shared functions and most of the manual,
and gave the commands and the Python API invalid and unusually saved input.

| Fault | Change, each with a test |
|---|---|
| `ReplayBuffer.remove_segments` silently removed nothing when given one ID, or the result of `list_pruned`. | It accepts the first, and refuses the second. |
| Credentials and pulled files each had an atomic write. The first did not sync the directory, and left its temporary file after a failure. Run by root, it made a node's file unreadable for the node. | `store/atomic_write.py` |
| `kit reissue` dropped `memory_map = false`. A join code with a byte order mark was refused. | Both work. |
| Addresses were validated in two halves, in several places. An inventory's error quoted a regular expression. | `validate_address` in `names.py` |
| A path or a rejection's reason that is not UTF-8 caused a traceback. NumPy scalars were refused as `start` and `timeout`. | They are accepted. |
| No test caught a vouch without a hash. The first attempt at one passed with that mutant too, because the simulator's scrub, every 20 s, found the damage first. | A scripted run evicts before the first scrub. It also fails if the vouch reads the page cache. |

| Other finding | Change |
|---|---|
| The connection limiter woke an idle node 20 times a second. | It waits for a connection (`connection-limit.md`). |
| Copies: the loop over page tokens (6), the default reason (9), a hub's member record (2), the `--output` option (2). | One definition each |
| Copies in tests: a plain HTTPS client (3), the simulated runner (2), re-exported fixtures (6). | `tests/harness/`, `tests/conftest.py` |
| The manual gave a hub 96 download slots instead of 48, and explained the inventory on three pages. | Corrected |

| Left as it is | Why |
|---|---|
| An idle hub among six still uses about 2% of a core, without a history to audit. | In a profile by task, polls between hubs took 0.7 points and all timers 0.3. The rest was the event loop and native threads. Fewer polls would delay failure detection. |
| The commands in `cli/hub.py` each import the operator's client. | At the top of the module, it would add about 50 ms to a hub's restart. |
| The demo, the fault test and the simulator each check the promises. | They observe different things, and the fault test's checker is independent on purpose. |
| A join code or TOML file in UTF-16 is refused. | The message names the remedy. |
