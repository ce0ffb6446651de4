# Open leads

Model testers left these suspicions untried. Each comes from reading the code, unless it says otherwise.
Confirmed bugs are in the README's [known issues](../README.md#known-issues).

## Hubs and the operator's commands

- `prune` does not check for unlisted uploads if it has `--task` or `--agent` without `--site`.
- `hub import` does not report a revocation, suspension or schema that only the removed hubs stored.
- Intact files that an earlier release quarantined after a read error are neither hashed again nor imported.
- An unreadable directory of replicas should make a hub refuse its peers' segments with that prefix too.
- If a full disk fails `append_records` after a join code is claimed, the code is still used up.
- A site's repair copy stays in its evictable cache while no two hubs can store it, although it may be the last copy.
- `audit` dates a prune by one hub's clock, which made it 14 days wrong in one run with skewed clocks.
- A restore brings back a `metrics.token` that was replaced after the backup.
- An I/O error inside SQLite during the catalog's migration logged a traceback at `91a5c58`.
- No metric or alert covers a lost or unreadable outbox file.
- `ReplayhubSiteSilent` probably fires for a suspended site.
- In the simulator, all hubs stayed `is_congested`, even one with 20% of its cap free, so none moved a replica.
- In the simulator, a listed segment with two copies stayed in the outbox, because full hubs refused its repeated upload.
- RL1 should remain if a hub of `91a5c58` removes a dead hub whose `CapConsent` this release set to `None`.
- Once, all checks passed although a hub's cache was read-only.
- A damaged file in `admin.toml.versions/` is never rewritten.
- The runbook's edits of a configuration file miss an indented key.
- A recall just after a holder's restart may miss an upload that a schema refused.

## Sites and clients

- `Segment.arrays` can no longer be assigned.
- Under a quota, the cache should never free space for the outbox.
- At `91a5c58`, `find_excluded([1])` raised a bare `TypeError`, and a NUL in `ca_bundle` gave a traceback.

## Cases that no tester ran on real processes

- The upgrade of a large 0.1.0 network at the top of its tolerance ([RK5](bugs/rk5-upgrade-prunes-tolerance.md)).
- Over 10,000 discards, and a kill or power loss during `discard`.
- Repair uploads that fill the outbox.
- SI1 in a partial partition, and whether SI7 delays the mirroring of cursors.
- A full disk during the catalog's migration, and injected faults during a hub's migration.
- A restore over a running node, or from a backup that predates a renewal of credentials.
- Alerts other than `NodeNotReady`, `SiteSilent` and `OutboxStalled`, and those three beyond `pending`.
- Several documented limits at their boundaries, including a hub's request limits and the inventory's rules.
- A segment of version 2 by `PUT`.
- The census with a large catalog, and a retest of the fixes for AC5, K21, K22 and K33e.
- The fixes for damaged `owner` files, CL5, CL6, CL11 and CL16, which their retester only read.

## Gaps in the simulator's checks of caps

- The oracle keeps a low cap consented after a raise, counts an added hub as 0, and takes a refused request as consent.
- `can_save` trusts the product's own limit, and excuses a full hub that could move replicas away.
- Few random seeds prune: with K3's rule restored, 35 capped seeds passed, of which 5 pruned.
