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
| `cli/site.py` and `cli/kit.py` import `ADDRESS` from `cli/hub.py`. | In `cli/options.py`, it would make every command import `deployment`. |
| Single verbs remain where the receiver is the noun (`cache.insert`, `cursors.save`), or a library sets the convention. | A noun would only repeat the receiver. |
| Two error messages say "no room". | The review changed no output. |
