# Open leads

Model testers left these leads open. Each comes from reading the code, unless it says otherwise.
The other open bugs are in [Known issues](../docs/known-issues.md).

## Reproduced, but without a test

Each was shown once on real processes. No fix was tried.

- Hubs with damaged logs that are killed at either rename of the salvage copy, or at the removal of `marker`, wait for the
  operator to accept a loss. Nothing was lost.
- `doctor` exits with 0 while `status --check` names a hub above its cap.

## Hubs and caps

- Unlisted replicas that the schemas refuse count towards no limit, so they can fill the transit space until they are pruned by ID.
- A peer that still has an outdated, lower limit may make `_keeps_limit_of_any_peer` accept too low a cap. That should prune nothing.
- A relayed cap vote shares one timeout of 3 s with its relay, so a stalled hub behind the relay may cost both votes.
- A hub may keep serving an unreadable replica, as in [GC3](bugs/gc3-damaged-replica-served.md), if its disk has no space for a replacement.
- On a full disk, `damaged.pending` may be written without its count. Two catalogs that could complete each other would then need the operator.
- A kill between the renames in `quarantine_files` may separate a damaged log from a database that opens without it.
- `damaged-partial.db` stays if the next start makes no copy.
- If the request for one site's report always fails, `copy_reports` never reaches the sites after it.

## The operator's commands

- `prune` omits the IDs of uncertain time if `--expect-count` differs or hubs are absent. At a hub of an earlier release,
  it may call a segment uncertain that arrived between its two scans.
- `ReplayhubSiteSilent` probably fires for a suspended site: a tester saw its `report_age_seconds` series.
- After a command that could not write `admin.toml.versions/`, a later one that can may choose a version that is no higher,
  and does not read it back ([RA4](bugs/ra4-earlier-resume-beats-suspension.md)).
- `prune --site S --task T` advises checking the spelling if T has only unlisted uploads.
- While a hub is down, one damaged catalog makes `verify` skip the replicas of all hubs.
- `hub remove --dead --abandon-last-copies` does not say how many last copies it abandons.

## Sites and clients

- A `load_state_dict` that raised `UnavailableError` stays pending, and should take effect at the next call.
- After a prune of everything, a new run of `examples/numpy_loop.py` repeats the pruned bytes, so it should fail on an empty buffer.
- A backup medium that rounds modification times should make a restored site hold discarded files instead of deleting them.
- Behind a proxy that ignores `Range`, one interruption may end a pull whose download would complete, because repeated
  bytes [are no progress](bugs/ef2-pull-ignores-timeout.md).
- Under a quota, the cache should never free space for the outbox.
- Publishing a discarded segment again deletes its row in `unpruned_discards`. After a restart, a second discard may exit
  with 0, although the first publication was sent.
- A site that cannot list its outbox's records refuses a discard without a hold, so it may upload the segment before the retry.
- `outbox discard --agent` may miss a segment of which one publication has a record and another has none.
- An `AgentFencedError` from `publish` may not make the process remember its fence, unlike one from another call.
- A retried sample is drawn again. During a partial outage, a prune or an add in an earlier stream shifts its ranks, so it may
  load many more than `count` segments. Adds at the end alone did not show it.
- A site indexes an imported add when it arrives, so it never maps those that it received before its upgrade
  ([GO6](bugs/go6-import-repeats-learned-segments.md)).

## Seen, but not confirmed

Most of these were seen once, on an overloaded machine.

- Five full hubs with caps of 1 MB stopped saving while two were down: after about 45 segments, or after about 20 if a
  third had restarted. The latter may be a cost of [EH7](bugs/eh7-rolled-back-hub-forgets-cap-vote.md)'s fix.
- An injected I/O error on the catalog's log or `marker.next` gave a bare 500 once.
- `audit` dates a prune by one hub's clock, which made it 14 days wrong with skewed clocks.
- In the simulator, all hubs stayed `is_congested`, even one with 20% of its cap free, so none moved a replica.
- K34: in one run on emulated guests, `verify` took up to 62 s for 197 segments of 1 MB ([the run](black-box-check.md)).
- Part of K50: a site's memory rose by 19 MB in one step of a one-hour [soak test](soak.md).
- `test_checks_pass_during_uploads` failed once at a load average of about 70 on 8 cores. The hubs' requests to each other had
  timed out, and `status --check` reported the resulting unconfirmed copies.
- The Prometheus alert test failed once, for an unknown reason. So did [a test of lost segments](bugs/lost-segment-request-test.md).
- After a hub joined under faults, two outboxes together saved only 1.5 segments a second for 40 s, and no upload failed.
- In two runs with up to 2,700 segments, outboxes shrank by only 2 to 12 segments a second, and one run timed out.
- Of 1,100 connections without a token, a node closed 347 instead of 76. Their timeout of 30 s may explain that.
- A pull with 1,025 pairs of a task and a site gets 413, where a tester expected 400.
- `outbox discard --task T` still advised checking the spelling after the prune that it had asked for, if T was never listed.
- After the discard of a repeat, `outbox discard --all` keeps asking for a prune of the saved segment.
- While the outbox's records cannot be listed, `status` and `doctor` advise `outbox list`, which is refused.
- After an accepted loss of records, `status` showed 14 uncommitted segments and a prefetch backlog of 14, for 8 segments.
- A site whose `data/cache` was deleted was not ready after 60 s while two of five hubs were down. It was probably recovering.
- After a dead removal during a one-way cut, a site kept uploading cached copies for 50 s after the links had returned.
- A read that times out because the hubs are paused says that it cannot reach the site.
- Pickling or deep-copying a `Segment` raises `TypeError`. No page promises that it works.

## Cases that no tester ran on real processes

- The upgrade of a large 0.1.0 network at the top of its tolerance ([RK5](bugs/rk5-upgrade-prunes-tolerance.md)).
- The limit of 10,000 discards, a power loss during `discard`, and real quotas.
- SI1 in a partial partition, and whether SI7 delays the mirroring of cursors.
- Failing syncs during a hub's migration, and a restored hub whose old member list names only removed hubs that run again.
- The whole suite on Python 3.14, and Python builds other than Debian's and conda-forge's.
- JS5 on data of 0.1.0, the second fix of HO1, an import of abandoned segments under load, and the systemd units.
- The second prune of EH7, and the partition of RL3.
- Alerts other than `NodeNotReady`, `SiteSilent` and `OutboxStalled`, and those three beyond `pending`.
- The limits of 100,000 outbox entries and of 48 requests at a hub, and a few other sizes and timeouts, at their boundaries.
- A real proxy that removes headers, clock jumps under caps, and [CL17](bugs/cl17-publish-ignores-timeout.md) on a slow link.
- A salvage of 2 million records, one beside a hub of an earlier release, and a hub's removal after the damage.
- A damaged log on a full disk, and the bound of a cap overrun under load.
- A kill during a discard, and the reserve on ZFS.
- [GC6](bugs/gc6-old-state-copies-hide-rollback.md) with mixed releases, and K4's first limit with a silent hub.
- The census, a hub's start and convergence with a catalog of full size.
- An independent retest of the fixes for AC5, CN11, CN13, CO3, CO6, DH1 to DH3, DO1, DO7 to DO12, HI3, K11, K14, K21, K22,
  K33a, K33b, K33e, K44, OT4, OT11, RC3, RH5, RL1, RL2, RM1, RS2, RS5, SI3, SI4, SI12, the restart storm, forged reports
  and damaged `owner` files, or of any fix for an ID that begins with EO, FC or FH.
- The latest fixes for DO3, K33d, K41, RC1, RS3 and owner inference.

## Gaps in the tests

- Few random seeds prune: with K3's rule restored, 35 capped seeds passed, of which 5 pruned. A scripted test catches that rule.
- After a hub's rollback that only some peers can reveal, the oracle exempts that hub from P3 and P5 (K7), and no further
  disk is lost, until it is complete or recovers.
- A simulated power loss keeps modification times that were not synced.
- `test_site_reports.py` passes if only `_informed_sessions` is broken, because a second trigger repeats the report.
- RM2's test fails if the cap overrun is disabled, but passed on the source from before that fix.
- `test_unlistable_outbox.py` replaces `read_metadata`, so it does not cover the error of a real directory.
