# The black-box check

**Problem.** The simulator shares its authors' assumptions, and replaces sockets, processes and disks. `tests/faults`
was written from the promises, the docs and the client code, without reading the node code or the simulator.

    python -m tests.faults --seed 1 --duration 120 [--storage-cap] [--scenario NAME]
    python -m tests.faults.mutant_table [--control]
    python -m tests.faults.remote DIRECTORY HISTORY --collector HOST:PORT    # Load only, for nodes on other machines.
    unshare --net python -m tests.faults.virtual_machines OUTPUT --kernel VMLINUZ    # See --help.

## The promises and their checks

| Promise | Source | `check_` |
|---|---|---|
| A saved segment has two intact copies, also during eviction, a drain or a lost catalog. | P1, P2, R4-R6, R13 | `two_copies` |
| One hub alone puts no record into effect. | P1, R2 | `isolated_hubs` |
| A site keeps a segment until it is saved. | P1 | `outbox` |
| Every saved segment stays readable until it is pruned. | P2 | `no_loss` |
| Only an operator or a cap prunes, and a cap only its excess. | P2, R10 | `deliberate_prunes` |
| Listings shrink only by prunes, also after a wipe or a restore. | P3, R12, R16 | `listings_grow` |
| Nothing is handed twice as unseen, even if published twice. | P1, P3, R14, R16 | `unseen_once` |
| Nothing is skipped or learned twice across commits, crashes and loads. An agent's own segments are excluded. | P3, R15, R17 | `exactly_once` |
| A second process fences the first. | R17 | `fencing` |
| All nodes list every saved segment within 60 s. | P4, R1 | `convergence`, `catch_up` |
| Nothing is corrupt or listed twice. Pulls obey `tasks` and `limit`. | P4, R7 | `integrity` |
| A pruned segment never reappears on a node that applied the prune. | P5, R8 | `pruned` |
| Prunes arrive before later adds. | R9 | `prune_order` |
| Errors are the documented ones, agents ride out restarts, and `verify` passes after repair. | Interface | `failures` |

The bound for a cap is statistical: at least 70% of the documented share remains.

## The other claims and their tests

A second, independent pass listed what the design, the README and the docs say about behaviour. Paths are under `tests/`.
It added the tests in **bold**; all of them passed without a change to the product.

| Claim | Test |
|---|---|
| F1: differences are found without full listings. | `catalog/test_vectors.py`, `experiments/test_digests.py`; at full size only `benchmarks.scale partition` |
| F2, R18: bounded, fair admission, and uploads are not starved. | `transport/test_admission.py`, `transport/test_download_scheduling.py`; at full size only `benchmarks.scale storm` |
| F3, P5: no lagging hub, backup, outbox or transfer brings a segment back. | `network/test_pruning.py`, `regressions/test_deleted_data.py`; `check_pruned` with `--storage-cap` |
| R3: wrong clocks break nothing. | `simulation/test_simulation.py`, `network/test_pruning.py` |
| R11; relaying over partial and one-way links. | `network/test_convergence.py` |
| Repair after a wipe, damage or `repair_delay`; an unreadable copy is kept. | `network/test_recovery.py`, `network/test_damage.py`, `simulation/test_disk_errors.py` |
| Restores are detected; a witness reveals a rollback. | `robustness/test_data_directory.py`, `security/test_witnesses.py` |
| A deleted marker, or one of another version, starts a recovery. | **`docs/test_behavior.py`** |
| Caps spare rare tasks and slow sites, and need `--allow-shrink`. | `network/test_storage_caps.py` |
| Caps prune committed segments first. Quarantine keeps 100 files. | **`docs/test_behavior.py`** |
| A full disk or outbox refuses, and deletes nothing. | `network/test_full_disk.py`, `network/test_saving.py` |
| Slow hubs are bypassed; a slow link still saves; a site downloads once. | `simulation/test_transfers.py`, `network/test_slow_link.py`, `network/test_delivery.py` |
| `start`, `reject`, `auto_commit`, threads and exact resume. | `network/test_agent.py`, `robustness/test_agent_use.py`, `examples/` |
| An `Agent` refuses pickling and forks. | **`docs/test_behavior.py`** |
| Readers, the replay buffer and the adapters. | `learning/`, `adapters/` |
| Schemas, recall from the outbox, and retiring an agent. | `safety/` |
| Roles, joining, renewal, revocation, secrets and the audit log. | `security/` |
| Commands, exit codes, the demo and every runbook procedure. | `cli/`, `demo/`, `docs/test_command_lines.py`, `docs/test_runbook.py` |
| Configuration keys, proxies, group access and graceful stops. | `deployment/` |
| `HTTPS_PROXY`, `NO_PROXY`, `REPLAYHUB_PROXY_URL`, `REPLAYHUB_KIT`, `download_rate_limit`. | **`deployment/test_options.py`** |
| HTTP limits, errors, ranges and the curl example. | `limits/`, `network/test_http.py`, `transport/test_server.py` |
| `/readyz`, `Retry-After`, unknown fields, and other versions of kits, `node.json` and routes. | **`docs/test_behavior.py`** |
| Canonical segments, stored formats and compression. | `segment/`, `formats/`, `transport/test_compression.py` |
| Doctor, metrics, alerts and logs. | `monitoring/` |

A third pass covered what the manual gained between 163f88a and c3d90ab. Its tests are in **bold** too.

| Claim | Test |
|---|---|
| `discard` exits with 0 only if two hubs store the discard, which then survives a restore. A full list forgets none. | `safety/test_restored_site.py`, `safety/test_outbox.py` |
| A suspended site's discard needs a prune. Discards survive rebuilt hubs. | **`safety/test_discard_reports.py`** |
| A restored site refuses an agent token that was replaced after the backup. | `safety/test_restored_site.py` |
| Moves yield to uploads for a bounded time, but not near a cap or once a copy is lost. | `simulation/test_moves.py`; that they complete, **`docs/test_routing.py`** |
| A backlog of downloads is diverted to the fastest hubs. | `simulation/test_source_load.py`, **`docs/test_routing.py`** (fails with diversion disabled) |
| An upload is hedged if its hub is silent or reports a slow disk. | `simulation/test_hedging.py`; a hub that freezes midway, **`docs/test_routing.py`** |
| A site has 8 downloads at a hub, and its first is always admitted. | **`docs/test_routing.py`**, `transport/test_admission.py` |
| Uploads pause congested downloads for 0.2 s each, and a fifth of the time at most. | `transport/test_download_scheduling.py` |
| A burst of connections pauses the listener. | `limits/test_connections.py` |
| A pickled reader holds no token. | `security/test_pickled_reader.py` |
| `export_transitions` refuses imported rows. | `adapters/test_stable_baselines3.py` |

A fourth pass covered the manual up to 5ade9a6. Its first four rows are the claims that the third found untested.

| Claim | Test |
|---|---|
| A hub admits 48 downloads in total. | `limits/test_hub_downloads.py` |
| A burst of connections is checked after 20 ms, and a small excess by the periodic scan. | `limits/test_burst_check.py` |
| A recovering site refuses `discard`. After a reissue, its discard needs a prune. | `safety/test_recovering_discard.py` |
| The move of a small segment, or from a full hub, does not wait. | `simulation/test_immediate_moves.py` |
| A recovering site refuses publications until its kit is reissued. A running agent continues after the recovery. | `safety/test_restored_site.py` |
| A rebuilt hub gets a running site's discards within seconds. | `simulation/test_site_reports.py`, `safety/test_discard_reports.py` |
| A hub restores eight copies at a time, or two during uploads. | `simulation/test_restoration.py` |
| Keepalives reveal a rebooted host before a call's timeout. | `transport/test_keepalive.py` |
| The dashboard uses each site's newest report. | `monitoring/test_dashboard.py` |

A fifth pass, at 4663f92, added that commit's claims, and older ones that had no row.

| Claim | Test |
|---|---|
| `verify` hashes every replica, also a file without a row. | `simulation/test_disk_errors.py` |
| `verify` compares records with another hub's, [with exceptions](#virtual-machines-at-4663f92). | `regressions/test_sync.py` |
| `verify` reports damaged records and an unfinished check. | `cli/test_monitoring.py`, with mocked responses |
| A site hashes a cached file again from the disk. | `store/test_cache.py`, `network/test_damage.py` |
| A node accepts a setting of an unknown type. | `limits/test_sync_messages.py` |

A search found no test of the one-hour lifetime of a cached file's verification, or of applying such a setting after an upgrade.
No test checks the value of `scrub_rate`, the exit of a stop that hangs for 30 s, the 10-minute idle timeout,
the close after 30 s of unanswered keepalives, the refusal of `HerReplayBuffer`, the systemd units, or XFS and Btrfs.
Measured figures belong to the benchmarks. The docs omit that commands never use a proxy for 127.0.0.1 or localhost.

**Changed tests.** Of the changes to existing tests since 6710ca4, two were less strict. The learning test now
trains four rounds instead of two against the same limit, which rounding used to decide. The rewrite of the download
scheduler replaced fairness within 1.5% among 20 clients by 2% among three, with the random cost factor disabled, and
20% among 20. It also dropped the test that an endless upload leaves downloads 80% of their rate. Both bounds are
restored, and pass; the 1.5% now holds only over thousands of downloads. The third old test, that an upload pauses
downloads completely, described the removed design. A bound on the link's queue replaces it. The format
fixture was regenerated once, before any release.

## Choices

- **Replica files are counted on disk.** From responses alone, a missing copy shows only if the other one is destroyed
  before the repair. This is the one observation that is not a client's, so separate machines send it in heartbeats.
- **Scenarios are directed.** R9 needs more pruned IDs than one sync response holds, a slow link and a later add; R12
  needs a restored hub that reaches only a stale peer. Each scenario builds such a state under the random load.
- **A seed fixes choices, not timing.** The history is the evidence, and the checker is a pure function of it.

## Bugs found

After a site lost its disk, a superseded agent process reopened its session and fenced its successor (R17). Fixed in
b688f59.

## Mutants

A mutant counts as caught only if the check named here fails; a timeout or another check does not count. Each was
caught with seeds 1 and 2. With `--control` (seed 1, 30 s), every scenario here passed on the unmodified package, as did
a run of all 18 scenarios (seed 3, 240 s, 33 faults, 1,485 "saved" answers). The runs span 8013e8d to 373533a.

| Rule | Mutant | Scenario | Failed `check_` |
|---|---|---|---|
| R1 | Every hub process uses the same origin | `concurrent_saves` | `catch_up` |
| R2 | A record takes effect without a second hub | `hub_isolation` | `isolated_hubs` |
| R4 | A hub answers "saved" without the second copy | `hub_isolation` | `two_copies` |
| R5 | A hub deletes files that its database does not know | `catalog_loss_without_repair` | `two_copies` |
| R6 | A hub evicts a replica that is not at home without any vouch | `offline_bit_rot` | `two_copies` |
| R7 | Receivers do not compare the hash | `bit_rot` | `integrity` |
| R8 | An add that arrives after its prune is listed | `concurrent_prune` | `pruned` |
| R9 | A sender puts adds and gaps before prunes | `prune_backlog` | `prune_order` |
| R10 | A hub counts and prunes segments whose home it is not | `partition` | `deliberate_prunes` |
| R12 | A hub with an old disk answers clients at once | `hub_restore` | `listings_grow` |
| R13 | A leaving hub does not wait for its replicas to move | `hub_replacement` | `two_copies` |
| R14 | A batch is handed over before it is durable | `site_crash` | `unseen_once` |
| R15 | A commit covers segments that were not yielded | `agent_crash` | `exactly_once` |
| R16 | A rebuilt site does not treat the catalog as handed | `site_data_loss` | `unseen_once` |
| R17 | A segment whose download fails is skipped | `site_isolation` | `exactly_once` |

Five results needed a stronger test:

- **R1** first failed only through a stalled run, and then survived saves on both sides of a partition: the test's
  operator pruned the segments on which the catalogs differed. It now prunes only what every hub has listed, and
  `catch_up` times P4. The margin is small, because the audit starts to repair reused dots after about 60 s.
- **R5** survived `catalog_loss`, probably because the peers had already replaced the files that it deleted. In the
  new scenario, the peers cannot reach each other.
- **R10** survived because a slow machine saved 43 segments and never reached the cap. The run now fills the caps
  first. The mutant then retains about 1.0 MB; the documented share is 2.0 MB.
- **R15** survived `site_crash`, which left a commit in the middle of a batch to chance. `agent_crash` forces one.
- **R13** was caught only at the second and the fifth replacement. With 1.2 MB segments on the slow links, it is caught
  at the first.

## Virtual machines, at 4663f92

One independent run repeated the next section's command, load, seed and schedule after two fixes to `verify`. Its 217 faults
took 49 minutes: 132 power losses, 38 partitions (10 one-way), 34 pauses, 11 periods of slow disks and 2 replaced disks.

**The checker found no violation** in 1,658 "saved" answers, 5,887 deliveries, 385 agent starts, 455 prune requests and 25,576
listings. No node logged an error, and no power loss began a recovery. After the partitions of 374 s and 70 s, every node
listed every saved segment within 8.7 s and 5.2 s.

| `verify`, with a timeout of 120 s | First attempt | Second attempt |
|---|---|---|
| After the first replacement | Passed in 32 s | |
| After the second | 59 s: the hub was recovering | Passed in 61 s |
| At the end, without load | Passed in 62 s | |

**Slow.** The rebuilt hubs needed 26 s and 73 s to recover. The final `verify` covered only 197 segments of 1 MB; its time is
still unexplained. Timed saves took 14 s at the median, 76 s at p99 and 118 s at most. The longest interval without a "saved"
was 61 s, in the longer partition, and contained two power losses of both reachable hubs.

**Weakly exercised.** A new "saved" triggered only 21 of the 48 power losses that wait for one, and 1 of the 12 in the longer
partition. Of all 132, 51 came within 0.5 s of a "saved", and five hit exactly its holders within 1 s. The next section's list of
what is not covered applies too, so `verify` had no damage to find.

**Review of the fixes.** A reading of the diff found no new defect. Scripts in the simulator gave these results:

| Damage | Condition | Result |
|---|---|---|
| A damaged replica without a row | The next section's script | The first scrub reports it. That gap is closed. |
| A wrong record with a valid checksum | Three hubs | The audit reports and repairs it. |
| The same | Three hubs that sync, but every `GetRangeHashes` fails | **No fault is reported, and the record stays wrong.** |
| The same | Two hubs, no failed request | **No fault is reported, and the record stays wrong.** |

- **The second gap was narrower, but open at this commit.** The audit now tries each reachable hub, for up to 10 s a request. If all fail,
  `_compare_with_any_hub` returns no differences, and the page passes. The manual names only the case in which no hub has the
  whole page. `verify` does not count such pages, so it is unknown whether this run had any.
- **A tie was not reported at this commit.** This gap is older. `_resolve_differences` counts only the records that it repairs, and one peer
  cannot outvote the local record. So two hubs whose records differ both pass.

Both need damage that the record's checksum does not reveal. After this run, `verify` was changed to report both cases as
unconfirmed records. The schedule has not been repeated with that change.

## Virtual machines, at 3e8e776

    unshare --net python -m tests.faults.virtual_machines OUTPUT --kernel VMLINUZ

One independent run had the checker, load, seed and schedule of [the run at 5ade9a6](#virtual-machines-at-5ade9a6). Its 217
faults took 55 minutes: 132 power losses, 38 partitions (10 one-way), 34 pauses, 11 periods of slow disks and 2 replaced disks.

**The checker found no violation** in 1,440 "saved" answers, 5,187 deliveries, 376 agent starts, 445 prune requests and 24,933
listings. No node logged an error, and no power loss began a recovery. After the partitions of 421 s and 70 s, every node
listed every saved segment within 9.1 s and 10.2 s.

| `verify`, with a timeout of 120 s | First attempt | Second attempt |
|---|---|---|
| After the first replacement | 34 s: the hub was recovering | Passed in 37 s |
| After the second | 53 s: the hub was recovering | Passed in 59 s |
| At the end, without load | Passed within 56 s, including any retries | |

The rebuilt hubs needed 56 s and 49 s to recover. The final `verify` covered only 175 segments of 1 MB; its time is unexplained.

**Observation O9, saves were much slower than at 5ade9a6.** No promise bounds them, but it made this run a weaker test of P1.

| | 5ade9a6 | 3e8e776 |
|---|---|---|
| "Saved" answers | 2,493 | 1,440 |
| Timed saves: median, p99 and maximum | 6.4, 47 and 86 s | 16, 211 and 244 s |
| Power losses that a new "saved" triggered, of 48 | 37 | 10 |
| The same for both reachable hubs in the longer partition, of 12 | 2 | 0 |
| Power losses within 0.5 s of any "saved" | 71 | 32 |
| Power losses of exactly its holders within 1 s | 5 | 2 |

In the longer partition, no agent saw a "saved" for 165 s, and then for 225 s. Both reachable hubs lost power every 30 to 35 s,
and their syncs with each other timed out in between. No hub reported a full disk.

The cause was unknown at first. All five runs since 44f4d87 and c1102f2 had fewer "saved" answers in their first four minutes: 169 to 245,
against 300. The host's speed varies, but may not explain that. The guests' first boot took 16.7 s at 5ade9a6 and 18.8 s here,
but only 12.8 s at eeaef46, which had 210 answers. Alternating runs of both commits would tell a regression from a slower host.

The code's author then ran three alternating pairs of `--phase slow_disks`, each stopped after 100 s of load:

| "Saved" answers in the first 95 s | 5ade9a6 | 3e8e776 |
|---|---|---|
| Alternating runs | 67, 71 and 65 | 66, 66 and 81 |
| The earlier full run | 108 | 78 |

So the early slowdown came from the host, not the commit. The long partition was not compared. An independent recount of these
histories, timed from the first publication, is within 2 of each count.

**Review of the changes to `verify`.** A reading of the source found no record or replica that eeaef46 checked and 3e8e776
skips, except records that arrive during the audit. It found two older gaps:

- **A file without a row is counted, but not hashed.** A scrub page adopts such files after its reads. In the simulator, at both
  commits, a running hub's replica was damaged and its row deleted. The scrubs, the audits and the count of copies then reported
  no fault, with one intact copy. A second scrub found the damage.
- **The comparison with a peer can be skipped silently.** If the chosen peer does not answer, or lacks a page's last record, that
  page gets only the local check. This was read in the source, and not reproduced.

Between 5ade9a6 and 3e8e776, the manual gained measurements, but no promise. The claims listed above as untested remain so, and
the scrub now applies one of them, `scrub_rate`, to each batch. No test asserts that the `verify` command reports a damaged
record or an unfinished audit.

**Not covered:** segments of several blocks, a disk's volatile write cache, storage caps, restored backups, the loss of a site's
disk, and damaged files or rows. So `verify` had no damage to find.

## Why `verify` was slow (O8)

After the failure in the next section, the author of the fixes ran `--phase slow_disks --phase disk_replacements`, with
unchanged limits. These runs are neither independent nor the whole schedule.

| Commit | Change | `verify` after a replacement |
|---|---|---|
| 98c54d3 | A partial page ends a stream's audit. The simulated 50.6 s below became 0.6 s. | Timed out again |
| The same | The client logged each page | Timed out. One hub's catalog took 23 s, and its scrub pages 17 to 29 s each. |
| 27e1678 | A scrub lists 16 shards at once, and skips empty reads | Passed at once for the first disk. For the second, it reported the hub as recovering, and then passed in 114 s. |

A scrub page's time limit did not cover the listing of its shards, at about 0.3 s for each of 256 in these guests. The last
`verify` was still close to the timeout of 120 s. The checker found no violation in that run: 5 faults, 546 saves, 2,165 deliveries.

Saves were already slower than at 5ade9a6 in the first 30 s of load: 7.0 and 8.9 s at the median, against 4.5 s. No sync
failed in that period, so the change to hedging is an unlikely cause. The host's speed was not recorded.

## Virtual machines, at eeaef46

**This run failed after 4 of its 217 faults.** It had the checker, load, seed and schedule of the next section. After the
first disk replacement, the first `verify` did not end within the harness's timeout of 120 s, which aborted the run.
The command printed no result. No partition had begun, so the run says nothing about the fix for O7.

The history has two periods of slow disks, a power loss of every node, the replacement, 283 "saved" answers, 852
deliveries, 40 prune requests and 3,239 listings. Thirteen of the 15 checks pass on it. `check_convergence` and
`check_no_loss` fail, because they need the final listings and downloads, which never ran. The last heartbeats show at
least two files for each of the 121 saved segments without a prune request. No node logged an error.

**O8 recurred, although a scrub page now ends after 5 s.** The probable cause is the catalog audit: `find_next_page` stays
in a stream for as long as a record arrives during each page. In the simulator, with four hubs, one hub's audit ended only
after its load did:

| Round trip | Saves a second at that hub | Pages | Simulated seconds |
|---|---|---|---|
| 60 ms | 0 | 5 | 0.5 |
| 60 ms | 1 | 6 | 0.7 |
| 60 ms | 20, for the audit's first 50 s | 422 | 50.6 |
| 600 ms | 0 | 5 | 5.4 |
| 600 ms | 1, for the audit's first 290 s | 247 | 295.8 |

The guests' logs do not show which check `verify` had reached, so this cause is not proven for them. They were also slower
than at 5ade9a6, where `verify` passed 73 s after the same point: meanwhile, median saves took 8 to 11 s, against 5 to 6 s.
That difference is unexplained. The rebuilt hub was still recovering for the first 11 s of the attempt.

Between the two commits, the manual gained measurements and descriptions of tests, but no promise.
`simulation/test_hedging.py` and `simulation/test_disk_errors.py` cover the two changes to the package. No existing test in
`simulation/`, `safety/` or `transport/` became less strict.

## Virtual machines, at 5ade9a6

One run of `tests.faults.virtual_machines` with seed 1 repeated [the whole schedule](#separate-machines), in 47 minutes.
Each node had a guest with 2 emulated cores, 1 GiB, Linux 6.1 and its own ext4 disk, under QEMU 10.0.2 on one 8-core host.
KVM hung on that host. The clients ran natively.

| Fault | Count |
|---|---|
| Power loss triggered by "saved": one hub / every node / both reachable hubs | 23 / 12 / 2 |
| The same after 18 s without a new save: one hub / both reachable hubs | 1 / 10 |
| Power loss at another time: one node / two hubs / every node | 77 / 6 / 1 |
| Hub disk replaced by an empty one, after 45 s without the hub | 2 |
| Partitions of 2 to 4 s, 10 of them one-way | 36 |
| Partitions of 332 s and 70 s | 2 |
| Pauses of 1 to 2 s | 34 |
| Slow disks: nine times for 3 s, one hub for 25 s, and every node for 20 s | 11 |

Through these 217 faults, the checker found no violation in 2,493 "saved" answers, 9,210 deliveries, 437 agent starts, 574
prune requests and 28,511 listings. No node logged an error, and no power loss began a recovery. Of the 132 power losses,
71 came within 0.5 s of a "saved", and five hit exactly its holders within 1 s. After the long partitions, every node
listed every saved segment within 6.0 s and 4.3 s. `verify` passed after each replacement and at the end.

**Controls.** Before the run, a guest overwrote two files, synced one, and read both back. After a power loss, only the
synced write remained. With one hub's heartbeats left out, `check_two_copies` fails on the history's first 75 s. In 98% of 93,000
samples, a guest's clock was within 22 ms of the host's. It lagged by over 0.3 s, as it does after a boot or a pause, never
for two samples in a row.

**Differences from the runs on separate machines.**

| | There | Here |
|---|---|---|
| Segments | 40 MB | 1 MB, with caches and outboxes in proportion. **No transfer spans several 2 MiB blocks.** |
| Hub disks | 8 GiB, about 200 segments | 400 MiB, about 260 segments |
| Next fault | About 1 s after the last | The same, but three in four first wait for `/readyz`, as does every trigger |
| Restart of every node | At once | Hubs first, then sites |
| Order of faults | Drawn by seed | The earlier counts, shuffled anew |
| Power loss | Processes killed, unsynced writes dropped | SIGKILL of QEMU. Writes that reached the virtual disk survive without a flush. |
| Boot | None | From a memory snapshot, taken after the imports and before the disk is mounted |
| Pause | Processes stop, and the kernel answers | The whole guest stops, with its monotonic clock |
| Heartbeats | Every 0.1 s | Every 0.16 s at the median, and 0.36 s at p99 |

**Save times.** The guests saturated the host's CPU, so these describe emulation. The timing agents' saves took 6.4 s at the
median, 47 s at p99 and 86 s at most; a learner saw one after 92 s. The five slowest timed saves came in the longer
partition, while both reachable hubs lost power every 25 s. After each heal, the first new saves took 13 to 21 s.

- **O3 did not recur in its earlier form,** but 1 MB segments test it weakly. After the replacements, repair left no gap
  between saves above 5 s. In the longer partition, each gap of 15 to 23 s contained a power loss of both hubs. One gap of
  54 s had another cause: both disks were full, and the hubs said so.
- **O4 did not recur.** After each of 38 power losses of a site, its timing agent had a "saved" within 8 to 41 s.
- **O1 recurred 56 times.** In 44 cases no heartbeat had ever shown the file. In 11 the hub had deleted it while two
  others held it, and one segment was being pruned.

**Observation O6, reconnection overloads a slow node.** A node pings each silent hub every 0.4 s, without waiting for
earlier pings. An emulated TLS handshake costs about 35 ms, and in rehearsals with half a core for each guest, links stayed
down for 10 to over 70 s without a network fault. The pings are the probable cause. Hubs therefore boot before sites here.
[On real processors](reconnection.md), a hub recovered while the pings continued.

**Observation O7, a slow failover.** When its preferred hub was cut off, one site saved nothing for 30 s, although it
logged that hub as down after 3 s. The probable cause is that an upload tolerates silence for as long as 12 MB takes at the
fastest recent rate, which is twelve uploads of 1 MB. [An experiment](upload-hedging.md#small-segments) later reproduced
the delay, and 44f4d87 shortened it.

**Observation O8, unexplained.** After the second replacement, `verify` needed several attempts and over five minutes to
pass under load, although heartbeats showed two copies of every segment within seconds. The failed attempts' output was not
kept; the command now prints it. A seven-minute run to explain this was void, because a soak test shared the host and the
audits timed out. It was aborted. Its truncated history fails `check_two_copies` only in two scans after one hub's last
heartbeat, which count that hub as empty.

**Rehearsals.** Five were stopped before their final check, because the host was too busy for a useful load, and a sixth
passed with four faults. In two, nodes died with SIGSEGV, and all seven recorded stacks ended in BLAKE3. That is an emulator
bug: hashing a buffer that ends at an unmapped page crashes without replayhub on QEMU 10.0.2, but not natively, on QEMU 7.2,
or without AVX2. The guests now lack AVX2. QEMU 7.2 needed 314 ms to encrypt 5 MB, against 45 ms. Explaining these
observations took some reading of the node code; the checker and the load did not change.

## Separate machines, at c3d90ab

This run repeated the schedule of [the next section](#separate-machines), with the same seeds, but with half the cores for
the sites (2) and the client machine (4). Its time ran out before the last three random schedules, so it had no one-way
partition or 3 s disk limit, and fewer pauses and random power losses. The 94 faults took 22 minutes:

| Fault | Count |
|---|---|
| Power loss triggered by "saved": one hub / every node / both reachable hubs | 24 / 12 / 12 |
| Power loss at another time: one node / two hubs / every node | 10 / 6 / 1 |
| Hub machine replaced by an empty one, after 122 s and 57 s without it | 2 |
| Partitions of 3 to 4 s | 19 |
| Partitions of 158 s and 71 s | 2 |
| Pauses of 2 s | 4 |
| Slow disks: one hub for 25 s, then every node for 20 s | 2 |

The checker found no violation in 1,120 "saved" answers, 4,274 deliveries, 64 agent starts, 233 prune requests, 20,854
listings and 378 replica scans. `verify` passed after each replacement and at the end. Heartbeats confirm all 65 power
losses; 55 came within 0.5 s of a "saved", and ten hit exactly its two holders within 1 s. No node logged an error.
[The summary](#summary-of-the-runs) has the times of the first saves around the long partitions. For 20 s
after each heal, the two timing agents' saves took at most 4.1 s, against 12 s before moves yielded.

**Observation O3, saves stalled during repair.** In the longer partition, no segment left either outbox for 33 s, and no
agent saw a "saved" for 52 s. The two reachable hubs lost power at 0, 21 and 40 s of that interval, and were back within
4 s each time. The first guess, full disks as in the earlier run, was wrong: they held 112 to 151 replicas in those 33 s,
and still saved with 170. `repair_delay`, 30 s here, had just expired, and 80 of the 108 files that they gained in the 52 s
were not uploads. The restoration of second copies does not yield to uploads, which is the probable cause; no experiment
has isolated it. No promise bounds the time of a save.

**Observation O4, unexplained.** Five other saves of the timing agents took 63 to 65 s, in periods in which sites lost
power. The similar times suggest a client's timeout on a connection that was never closed.

**Observation O5, a late report.** On one machine, a rebuilt hub received an idle site's report, which holds its discards
and replaced tokens, within 1 s in seven of eight rebuilds, and after 59 s in the eighth. A site does not retry a failed
report, and can miss a short restart; its next report is then due after 60 s. Fixed in f1c8acd.

## Separate machines

Four hubs (2 cores and 8 GiB of disk each), two sites and one client machine with six agents; 40 MB segments. The nodes
ran 6d9c38d through these 212 faults in 16 minutes:

| Fault | Count |
|---|---|
| Power loss triggered by "saved": one hub / every node / both reachable hubs | 24 / 12 / 12 |
| Power loss at a random time | 83 |
| Partitions of 2 to 4 s, 10 of them one-way | 36 |
| Partitions of 222 s and 70 s | 2 |
| Pauses of 1 to 2 s | 34 |
| Disks limited to 5 MiB/s for 3 s | 9 |

The same history began at d2967c3, which differs only in a site's choice of a download source. That part had two hub
machines replaced by empty ones, 45 s of slow disks and four power losses.

The checker found no violation in 1,272 "saved" answers, 4,961 deliveries, 146 agent starts, 263 prune requests and 24,008
listings.

Counts are those of the schedule. Heartbeats confirm 133 of all 135 power losses; 72 came within 0.5 s of a "saved", and
six hit exactly its two holders within 1 s. The two reachable hubs filled their disks in the longer partition, so four
triggers fired after 18 s without a new save. No scan found a saved segment with fewer than two files. With one hub's
heartbeats left out, as a control, scans did. After each long partition, every node listed every saved segment within
0.6 s. No node logged an error.

Earlier runs, at 86c1b3e and a6da0a8 with over 200 faults each, also passed, but counted no replicas.

**The slow first save.** At a6da0a8, the first save after the start of two long partitions took 25 s and 13 s. That
history was not kept, so neither cause below is proven for it:

- A node without throughput samples assumes 500 kB/s, and so waited 25.7 s for silent hubs. In simulated time, an upload
  whose first two hubs went silent took 25.9 s. Since d2967c3 it takes 5.2 s.
- A learner reads its receipts only between pulls. Without any fault, it noticed one "saved" 16 s after the segment was
  listed. Two agents that do not pull now time the saves.

This time the two sites took 3.8 and 14.6 s, and then 1.6 and 3.7 s. The slowest needed 5 s to give up its silent hub,
and emptied its outbox of four segments 10 s after the cut; its agents published again only after 11 s.

**Saves were slow after a heal.** For 14 s after the 70 s partition, saves took up to 12 s instead of about 1 s,
without any error. Hubs were moving replicas to their homes, and transfers between hubs were not paced. An
experiment on one machine reproduced the slowdown, and [moves now yield](repair.md#moves-yield-to-uploads).

**`concurrent_prune` stalled with `--storage-cap`** (seed 1). It needs a save during a partition, but repair can
fill both sides' caps first, and R10 then refuses uploads. The same command passes at 3cfbc25, probably because small
replicas were repaired more slowly. The two scenarios that save during a partition now stop waiting if a hub on that side
is full. A first replacement healed the partition instead, and a review rejected it, because the pruning hub then saw the adds.

**Observation O1, explained.** Three times, a hub logged a missing replica directly after a power loss; no check failed
and `verify` passed. A replica's row is committed before its file is named and deleted after it, and nothing is
acknowledged in between. A power loss in either interval leaves a row without a file, on which no promise depends.

**Observation O2, an outage.** At a6da0a8, two hubs were isolated, and the other two lost power. They restarted as recovering,
which needs every member, and refused uploads until the partition ended. The injected power loss kills the processes and
drops unsynced writes, but does not reboot the kernel. A node treats a marker whose change time survived without its
content as a restored copy, unless that time precedes the boot. Up to this point, 75 of 79 logged restarts began a
recovery. For the rest of the run, nodes were restarted 1 s later, in a time namespace that resets `CLOCK_BOOTTIME` as a
reboot does. None of the 72 logged restarts then began a recovery, and saves resumed after each of five repetitions of
the fault. That changed the test, so the node was fixed too: it now syncs the marker every 0.5 s while it commits. With
the original injection, no restart in the run above began a recovery.

## Summary of the runs

The checker found no violation in these runs of four hubs and two sites. The faults are power losses, partitions, pauses,
slow disks and replaced disks.

| Commit | Nodes | Segments | Faults |
|---|---|---|---|
| `4663f92` | Emulated guests on one host | 1 MB, which is less than one write block | 217 |
| `c3d90ab` | Separate machines | 40 MB | 94, without one-way partitions |
| `6d9c38d` | Separate machines | 40 MB | 212 |

At `4663f92`, each `verify` took 32 to 62 s of its 120 s timeout; no fault damaged a file or a record for it to find. In the
emulated guests, timed saves took 14 s at the median and up to 118 s, so only 21 of the 48 power losses that wait for a new
save got one. [Its section](#virtual-machines-at-4663f92) has the counts and limits.
That commit's `verify` did not report unconfirmed records, so no run in the table covers this check.

These times are from the run at `c3d90ab`:

| Partition | Each site's first new save after the cut | After the heal | Every node lists every saved segment |
|---|---|---|---|
| Two hubs isolated for 158 s | 5.6 and 9.4 s | 2.0 and 3.6 s | 0.4 s after the heal |
| Two halves for 71 s | 2.2 and 1.2 s | 4.6 and 5.8 s | 0.4 s after the heal |

In the longer partition, nothing was saved for 33 s, while the two reachable hubs restored second copies and lost power
twice. [Repair now takes less of the link](repair.md#restoration-during-uploads), which has not been measured on
separate machines. The links were software tunnels, whose speed varies.
