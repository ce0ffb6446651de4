# Weakened tests: which were restored, and why the others stay

A model's reading of the history found tests that had been relaxed before 0.2.0. These are its items T8, T10 and T11.
Every restored assertion passes, so none became a known issue.

## Restored

| Item | Relaxation | Now |
|---|---|---|
| T8 | The import test checkpointed the log of the 0.1.0 fixture first. | `test_import_reads_the_catalog_of_a_removed_hub` reads the log as the killed hub left it. |
| T8 | It called only `_open_catalog_copy`. | `test_disk_of_a_killed_hub_of_the_first_release_is_imported` runs `hub import` on that disk. |
| T10 | No example had to keep the agent's own rows. | That of `docs/python-api.md` must. |
| T10 | 45 awaited saves under a cap became 45 publications. | The test awaits them with `flush`, and again checks that the hub lists fewer than 45. It does not wait for each receipt, because the cap may prune that segment first. |
| T10 | The mocked peer stopped before the hub's restart. | It keeps syncing, and answers no rollback check. |
| T11 | The learning test trained four rounds instead of two. | Commit 1519114 had already restored two rounds. It bounds the errors of eight seeds instead of one. |

T8 also noted that a full temporary directory is reported as an unreadable catalog. That was not tested or changed here.

## Left as they are

- **The README's example (T10)** passes only pulled rows to its learner, and an agent does not pull its own segments.
  Expecting its own rows was wrong.
- **The count of mappings (T10)** is bounded by `RLIMIT_MEMLOCK` because the client copies a file that it cannot lock.
  Without that limit, the assertion is the original one.
- **One extra prune for each hub under a fault (T11).** Seeds 0, 1 and 2 now prune 94, 94 and 93 segments without a fault.
  A partition changes none of these counts, and a dead hub makes the last one 94. So a tolerance of zero fails by one segment.
  R10 bounds each prune by the excess over the limit, and does not promise equal totals for runs whose uploads arrive in
  another order. [Earlier runs](process-test-findings.md#does-a-fault-prune-more) differed in both directions, by up to 3.
  They precede the present cap rules, and three seeds are too few to choose a lower tolerance.
- **70% of the documented share (T11)** is a bound in the checker for real processes, where timing and random IDs decide
  what remains. A tighter one would depend on the machine's load. None was measured, so this check still misses a cap
  that prunes up to 30% too much.
- **No wait for a save at a full hub (T11).** R10 makes a full hub refuse uploads, so the wait demanded what the rules forbid.
  The scenarios still wait unless a reachable hub has space for fewer than two segments.

# Tests that the transfer layer had weakened

They were compared with 65f6e31 by someone who had not changed them. Against the planner of 12edf67, 20 restored cases failed.
Unless a figure says otherwise, it is from simulated time.

| Relaxation | What the restored test found | Outcome |
|---|---|---|
| Repeated upload bytes of up to 5% | Every link below 640 Mbit/s probed every hub each minute. A probe also cleared a slow disk's hub. | Exact at 130 Mbit/s and above, with slow disks, and when all syncs have failed. Below 84 Mbit/s, one probe remains: **TP1**. |
| A suppressed `ConflictError` | A request's timeout (35 s) exceeded the hub's for a partial upload (30 s), so one stalled connection failed the upload. | The only hub gets a stalled range again after 5 s, and the file again after its restart. No byte is repeated, within the original 90 s. |
| No limit of 80 s with lost syncs | 82.8 s, because of the races below. | 82 s. The bytes alone take 80 s here. The old model did not time its last 2 MB, so its limit allowed 3.5 s more than its ideal. |
| 11 fault stages instead of 26 | At one stage, a congested hub added 1.7 s instead of 1.25. | 26 stages. Of 201 stages at each of two rates, 9 exceeded their limit, by up to 3.4 s, and now none does. |
| "One short hedge" untested | The first upload at 2 Mbit/s repeated a range to all five other hubs, and then raced each further range. | One race. Each further one doubles the timeout, and a race that the first hub wins extends its other deadlines. |
| The only hub slow or frozen, untested | At 0.32 Mbit/s, half of the first ranges timed out: 317 s, for a limit of 301. | Within 301 s. A frozen hub gets no further request. The freeze lasts 25 s, because an upload ends after 60 s of silence. |
| The timeout's growth, untested | Nothing | Tested. |
| "The slowest alternative sends at most one segment" | 7.8 segments | Restored. Alternatives that are twice slower come last, and those eight times slower get nothing. |
| Hubs of 100 and 1,000 MB/s instead of 10 and 100 | The best hub sent 10% of the bytes without a backlog. | Restored. Exploring needs three large downloads, a refusal or a wait at the hub. |
| A suspended download's hub need not send all | It sent 87%, after a race before the link's first sample. | Restored. Until that sample, only a silent hub is overdue. |
| On a shared link, other hubs may send 1/13 of a backlog | The same as TP1. The old fixture had no choice of sources. | Exact at 1 Gbit/s. Slower links keep the allowance, and TP1 has the exact test. |
| `test_compression`: `downloaded_bytes` not exact | A stall of the machine can start a race. | Exact on real processes with one reachable hub, and in the simulator with three. |
| `test_compression`: an added partition | The early race above. | The partition stays, because a stall still starts a race. A simulated test has none, and fails on the earlier planner. |
| `test_routing`: 500 kB/s instead of 5 MB/s | The limit was for each connection, and ranges use up to 16. | 5 MB/s again, for all connections of a link together. |
| "Small downloads are no backlog", untested | They were one. | Fixed and tested. |
| Fairness among 20 clients, untested | Within the original 1.5%, with the original model's round trip of zero. With 10 ms, a client with seven requests gets 11% more than those with one. | Tested. |
| Buffers that drain over HTTPS, untested | Nothing | Tested with the real uploader, as is a stalled request's timeout. |

**TP1 is a conflict between two requirements.** Saves must leave a hub that has always had 8 Mbit/s, and the old tests demand that a link of
4 or 30 Mbit/s repeats no byte. Both look the same until another hub has carried a range. Pings could tell them apart behind a first-in,
first-out queue, but not behind fair queueing or beside downloads, so that was not built. Each link now sends at most one probe in 30 s, after
the first two, and each upload at most one.

**A cost.** A node's first downloads, if fewer than three, stay with a slow hub that keeps sending, as in 0.2.0. On a link that limits each
connection to 5 MB/s, a single download takes 1.5 s instead of 1.05, because it uses one hub.

## Compared and left as they are

| File | Finding |
|---|---|
| `test_removal_during_upgrade`, `test_cap_limits`, `test_cap_consent`, `test_change_order`, `test_command_order` | Each deleted test or parameter mocked a node of an earlier release, which is now refused. The remaining assertions are unchanged, except for two that follow from majority starts: the setting type `VoterSet`, and commands that must exit with 1 on two of four hubs. |
| `transport/test_compression` | It tested compression on the wire, which no longer exists. `store/` and `network/test_compression` test stored files. |
| `test_rounds` | The report's tests moved to `test_rounds_report`, with the same violations. Not restored: a line of the old report, and a skew of over 10 among sites. The redefined `steady` profile has 5.5. |

## Why the transfer tests were marginal

Traces of single ranges showed five causes.

1. **The rate estimate depended on a range's index in its burst.** It divided the bytes that were outstanding at the range's start by its delay.
   Eight ranges that share a link end together, so they gave rates that differed eightfold. On a healthy link of 1 Gbit/s, the window fell
   from 32 to 7.5 MB, which started probes of all hubs. A sample is now an interval, and a window inside it stays.
2. **Remainders.** A range of 1,920 KiB left one of 128 KiB, which overtook the others. It raised the estimate from 12 to 29 MB just after
   the link had slowed down. Runs are now split evenly, and a small range proves only its share.
3. **The first range of a burst replaced the average delay**, so one quick probe reset the timeout to its minimum.
4. **Races cascaded** through all hubs, and their bytes delayed further ranges.
5. **Timeouts followed a slow hub.** If its ranges ended just before their deadlines, the timeout grew, and the hub was never raced.
   After a slowdown, an upload now has a short timeout until one race has blamed its own link.

Each of nine runs changed one of four constants by 5 or 10%. Before, all nine failed a test, with 17 failures. Now three do, with 8 failures
of stricter tests. All three change `TARGET_DELAY_SECONDS`. A window of five or six whole ranges still makes steps of 20%, and
the minimum timeout is only 2.5 times the target, so that constant remains sensitive.

| Wrong guess | Result |
|---|---|
| A probe is enough to leave a hub that slows down during an upload. | It measures a fraction of the other hub's rate. Saves stayed for 5 s. |
| A race that was cancelled after 10 ms has compared the hubs. | The same. |
| Rounding ranges to the nearest even part. | Fewer connections on a lossy link: 2.1 s, for a limit of 2. Rounding down keeps it. |
| Ranges 1.4 times larger for all downloads. | Races on a healthy link of 30 Mbit/s. Only ranges near 2 MiB are now rounded up. |
| A stall may last as long as the upload so far. | The test of a recovering hub saw no hedge. It is a third, and an upload now returns to a hub that has more of the file. |

## A delay that the window did not cause

A floor of the highest recent rate would keep a queue of 20 s after a link has fallen from 400 to 4 Mbit/s, so it was not built. The two cases
differ only once the window has shrunk. `transfer/foreign_delay.py` takes the lowest rate that was measured with a large window. If that rate
explains under half of the delay of four ranges with a third of the bytes, their delay is subtracted for 60 s. It does nothing while any
range meets the target.

| MB/s on a link of 10, over 180 s, with a foreign delay of | 0.3 s | 0.7 s | 0.8 to 1.2 s | 2 s |
|---|---|---|---|---|
| Target of 0.2 s: before; now | 0.4; 9.2 | 0.1; 7.7 | 0.1; 6.7 | 0.1; 3.9 |
| Target of 0.6 s: before; now | 10; 10 | 0.6; 9.7 | 0.2; 9.0 | 0.1; 8.0 |

These are downloads on a warm link. Comparing delays instead of rates failed near the target, because the earlier delay includes the
node's own queue. A rate from one sample took a link of 4 Mbit/s for a foreign delay, because a small range had overtaken the others.
A link whose window is already at its minimum has no large window to compare with, and gains nothing.

## 24 hubs, and stored files of 2.7 MB

In the simulator, with 24 real hubs, a site needed 10 and 3 requests for its first two segments, and then 2 for each, all to its own hub.
The earlier planner needed 2 as well after a burst, but probed all 24 hubs during a backlog on a slow link. An upload still takes 8
requests to one hub, so that its second copy can begin early.

## What the changes cost at the peak

Real processes: `benchmarks.rounds local --profile peak --hubs 3 --sites 4 --agents 8 --scale 0.15 --duration 40s`, with full hub links, no
delay, and **3 cores of a busy machine**. Each cell is one run, in alternation. The changes were measured only together, and not at full size.

| Seeds 1, 2, 3 | Turnaround p50, s | p99, s | Bytes that sites sent, of one copy | From the save until 90% have it, p50, s |
|---|---|---|---|---|
| Before | 7.3, 5.9, 6.5 | 24.3, 13.1, 17.8 | 1.92, 1.73, 1.64 | 3.1, 6.6, 2.4 |
| Now | 3.3, 3.4, 4.2 | 9.9, 10.9, 17.3 | 1.41, 1.36, 1.52 | 6.9, 5.4, 3.5 |

In the link model's `peak` with seed 1, p50 / p99 went from 0.59 / 11.9 s to 0.58 / 12.0 s with 12 relays, and from 14.3 / 41.0 s to 14.8 / 41.7 s without.

# Tests that tickets and the hubs' catch-up had weakened

A model that wrote none of those changes compared `tests/` with 20309d2, and ran the earlier form of each doubtful test.

| Relaxation | Outcome |
|---|---|
| Three fencing tests got a call of the successor, and HA6 lost its row. | All three fail without that call. If both opens were pending, the older process even fences the newer. HA6 was opened again. [Stored pending opens](pending-opens.md) pass them in their original order. |
| X1 had no test, as the simulator cannot copy a process. | A paused site and its clone have the same effect. The expected failure is back. |
| EH6 no longer said that a rebuilt site waits while one of three hubs is down and another has restarted. | It still waits. The row says so, and has a test. |
| K35 no longer named the limit of 1,000 removals. | The agent stays removed, but its process loses its fence. The row says so, and has a test. |
| HO1 lost its row, but only one of its two causes had a test. | A drain also waits while the copies fail. |
| SW1's test bounded the probes' delay instead of the backlog. | It bounds both. |
| `test_touched_nodes_do_not_recover` started the third hub first. | Two hubs must again become ready without it. |
| `test_unstarted_hubs` asserted internal state instead of a refusal. | The hub lists, by Q3. The listing must name the absent hub. |
| Removal orders were tested only with tickets. | The 13 that must fence also run without one. |
| The pause before an add was tested only with delegation disabled. | The second hub is paused too, with and without a prune. |
| Range followers were tested only on files that are not deferred. | Both kinds. |
| The planner's limit for ranges was doubled in both directions. | Uploads have the earlier limit. |
| The tests of the eviction of disk states, and of idle hubs, were deleted. | Old epochs evict no current ones, and idle hubs store no versions. |

The oracle has no new exemption, except for a site's recovery after an incomplete read of 2 or 3 voters. `tests/faults/checker.py` is unchanged.

These stay weaker, by design. [Guarantees](../docs/guarantees.md#a-sites-start) or the HTTP API's page has each of them but the last.

- Commits, loads, checkpoints and rejections wait for a site's start.
- With one of three hubs down and another restarted, an intact site marks its deliveries as `redelivered`. So does every power loss.
- A restore drops a cursor that only the backup has.
- A request without a ticket is fenced if the site has lost its open. Six removal orders need the ticket.
- A hub [can miss its rollback](hub-starts.md#complete-hubs) within one process. It still regains its records and replicas.
