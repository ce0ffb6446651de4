# Open leads

Model testers left these suspicions untried. Each comes from reading the code, unless it says otherwise.
Confirmed bugs are in the README's [known issues](../README.md#known-issues).

## Hubs and caps

- Hubs of earlier releases count as confirmed, so a [rolled-back survivor](bugs/rolled-back-survivor.md) may pass during an upgrade.
- If an uncapped hub is removed as dead while the others get their first caps, its share may stay unlimited.
- [RL2](bugs/rl2-dead-hub-beside-replacement.md) should also follow a dead removal by 0.1.0, which records no `peer_names`.
- A rebuilt hub with a lower cap may refuse to start after a kill during its recovery. DH2's fix may cover that.
- Unlisted replicas that the schemas refuse count towards no limit, so they can fill the transit space until they are pruned by ID.

## The operator's commands

- After a removal with `--abandon-last-copies`, every run of `prune --older-than` adds a permanent `PruneSelectors` setting.
- `prune --site S --task A` also advises pruning that site's unlisted uploads of other tasks.
- `prune` omits the IDs of uncertain time if `--expect-count` differs or hubs are absent. At a hub of an earlier release,
  it may call a segment uncertain that arrived between its two scans.
- `hub import` may refuse a saved, unlisted segment that violates a later schema.
- `ReplayhubSiteSilent` probably fires for a suspended site: a tester saw its `report_age_seconds` series.

## Sites and clients

- A backup medium that rounds modification times should make a restored site hold discarded files instead of deleting them.
- Behind a proxy that ignores `Range`, one interruption may end a pull whose download would complete, because repeated
  bytes [are no progress](bugs/ef2-pull-ignores-timeout.md).
- Under a quota, the cache should never free space for the outbox.

## Seen, but not confirmed

Most of these were seen once, on an overloaded machine.

- Five full hubs with caps of 1 MB stopped saving while two were down: after about 45 segments, or after about 20 if a
  third had restarted. The latter may be a cost of [EH7](bugs/eh7-rolled-back-hub-forgets-cap-vote.md)'s fix.
- An injected I/O error on the catalog's log or `marker.next` gave a bare 500 once.
- `audit` dates a prune by one hub's clock, which made it 14 days wrong with skewed clocks.
- In the simulator, all hubs stayed `is_congested`, even one with 20% of its cap free, so none moved a replica.

## Cases that no tester ran on real processes

- The upgrade of a large 0.1.0 network at the top of its tolerance ([RK5](bugs/rk5-upgrade-prunes-tolerance.md)).
- The limit of 10,000 discards, a power loss during `discard`, and real quotas.
- SI1 in a partial partition, and whether SI7 delays the mirroring of cursors.
- Injected I/O errors during a hub's migration, flapping links, and a hub that starts with an old member list.
- A restore from a backup that predates a renewal of credentials.
- The second prune of EH7, and the partition of RL3.
- Alerts other than `NodeNotReady`, `SiteSilent` and `OutboxStalled`, and those three beyond `pending`.
- Several documented limits at their boundaries, including a hub's request limits.
- The census with a large catalog.
- An independent retest of the fixes for AC5, CN11, CN13, CO3, CO6, DH1 to DH3, DO1, DO7 to DO12, HI3, K11, K14, K21, K22,
  K33a, K33b, K33e, K44, OT4, OT11, RC3, RH5, RL1, RL2, RM1, RS2, RS5, SI3, SI4, SI12, the restart storm, forged reports
  and damaged `owner` files, or of any fix for an ID that begins with EO, FC or FH.

## Gaps in the simulator's checks

- Few random seeds prune: with K3's rule restored, 35 capped seeds passed, of which 5 pruned. A scripted test catches that rule.
- After a hub's rollback that only some peers can reveal, the oracle exempts that hub from P3 and P5 (K7), and no further
  disk is lost, until its rollback check ends.
- A simulated power loss keeps modification times that were not synced.
