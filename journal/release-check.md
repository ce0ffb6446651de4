# The release check of 0.3.0

The fixtures in [`tests/formats/`](../tests/formats/README.md) show that stored data opens. They do not show that a running network survives the
changelog's steps, that old programs run, or that the package installs. This check did, with real processes on loopback. Each
of `9010845`, `91a5c58` and `65f6e31` (0.2.0) had its own checkout and virtual environment. Two saturated cores ran it, so there are no timings.

## Upgrades

The earlier release built a network of 4 hubs with caps of 30 MB and 3 sites, with a schema, 220 segments of 0.1 to 2 MB, and prunes by
command and by the caps. Each hub was paused for 3 s meanwhile, so that some segments got two adds. One learner had a rejection, its own segments, a checkpoint
with a `ReplayBuffer` (as a state and pickled), and committed, uncommitted and unseen segments after it. Another had learned everything, and a third began with `start="now"`.

The upgrade followed the changelog. One hub and one site were killed instead of stopped. Between the hubs and the sites, the old sites queued four segments and
discarded one of them, and the upgraded hubs pruned a segment.

| Check | `9010845` | `91a5c58` | 0.2.0 |
|---|---|---|---|
| Before the upgrade: listed, and pruned by the caps | 190, 28 | 192, 26 | 194, 24 |
| With one hub upgraded, the others save, and it logs the mismatch | Yes | Yes | Yes |
| The old `prune` and `doctor` at new hubs, and the new library at an old site, fail and name the release | Yes | Yes | Yes |
| Every segment that was not pruned is listed at all sites, with the 3 queued ones. No pruned or discarded one is | Yes | Yes | Yes |
| Cap prunes after the upgrade, which added 2.4 MB to the full network | 0 | 0 | 6 |
| The learner's backlog: delivered, and first deliveries marked `redelivered` | 9 of 9, 0 | 9 of 9, 0 | 9 of 9, 0 |
| Each other cursor, and each loaded checkpoint, yields exactly what it lacks. The buffer keeps its rows, and `remove_pruned` drops 3 segments | Yes | Yes | Yes |
| The old library reads compressed segments at an upgraded site | 3 of 3 | 3 of 3 | 3 of 3 |
| The old release refuses a converted hub and site, and changes neither `catalog.db` nor a segment | Yes | Yes | Yes |
| After a hub and a site were rebuilt from empty disks, nothing repeats, and a new agent gets each segment once | 187 | 187 | 187 |
| After prunes of old and compressed segments and more cap prunes: deleted segments that are on any disk | 0 of 129 | 0 of 129 | 0 of 129 |

`hub wait`, `status --check` and `verify` passed five times in each run. No log has a traceback, and no file was quarantined.

Observations that needed no change of the code:

- **A hub of `9010845` answers no command until a second hub is upgraded.** Its data names no owner, and the old hubs refuse its question. `status` then names
  the wait, and only its log names the mismatch. The changelog now says so.
- **An old release calls a converted hub's `node.json` damaged,** because it has a `VoterSet`, and advises a restore. With the old file restored, it refuses the
  catalog's version, and 0.3.0 starts again.
- **Which of a segment's two adds is listed differs between hubs, and can change in the conversion of catalog 1,** which marks the higher position instead of the
  later arrival. The check first took the differing `time` for a fault. It matters only if a cursor then misses the other add, so the paused hubs and the second
  learner were added. At its site, 3 of 7 such segments changed their listed add, and none came again.

## Programs

Each release's three examples and the four Python programs of its README and Python interface ran unchanged with 0.3.0, on a network that the earlier release had
created. The documented programs got a mock learner. `numpy_loop.py` resumed the checkpoint that it had written before the upgrade.

0.3.0 has every command, option, configuration key, and public name and parameter of `replayhub` that those releases had (456, 480 and 493 by introspection),
except the position of `connection` in `9010845`'s constructor of `Reader`, which no document names. It also has each route and metric that they documented.

A search of the source for code that serves only old programs or nodes found two outdated comments and no code. What names an earlier release reads its
stored data, or [refuses its nodes](release-mismatch.md).

## Fixtures

| Finding | Change |
|---|---|
| `version-4.zip` preceded tickets, epochs, seals and the stored indexes, so its cursors had a layout that no release writes. Its script failed, because a commit now waits for a restarted site's start. | Rewritten, with a seal, `traffic.db` and `egress.jsonl`. |
| A small network stores no row of `group_blocks`, `usage_blocks`, `id_index_buffer` or `id_index_deletions`, and no vote. | `indexes-4.zip` has them. |
| The state of the `ReplayBuffer` directory lacked `frames`. The pickle equalled a new one byte for byte. | Rewritten. |
| Kits, `node.json`, and the Stable-Baselines3 records of all releases but 0.2.0 had no fixture. | Added. |

[The table of fixtures](../tests/formats/README.md#fixtures) has the commits of each format version. They come from the history of the code that writes each format.

## Package

| Check | Result |
|---|---|
| `python3 run.py demo` in a fresh clone | Every promise held. |
| `python3 run.py test` there | It collected 3,874 tests. Of a selection of 200, 190 passed, and 10 were skipped. The whole suite was left to CI. |
| The demo from a wheel that was built from the source archive, and from `git+file://`, each in a clean environment | Every promise held. |
| `twine check --strict`, `pip check` | Passed. |
| The source archive | **It lacked `deploy/`, and held the package's copy twice.** Fixed, for hatchling 1.21.0 and the latest. |
| The lowest allowed version of every dependency | 256 tests of formats, segments, compression, metrics, buffers, commands and relays passed. |
| pyarrow 16.0.0, minari 0.6.0 and gymnasium 1.0.0 | 14 tests passed, and 2 were skipped. The lowest versions of torch and Stable-Baselines3 were not tested. |
