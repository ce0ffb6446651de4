# How a node judges its own disk

## Problem

Release 0.1.0 judged a data directory by change times. On real processes, `chown -R` and `cp -al` made intact nodes
recover, while a Btrfs snapshot and a directory that was moved back passed as current. Nothing named an owner, so
another network's prune deleted a saved segment.

## Local evidence

An in-place `cp -a` and a `chown` leave the same metadata, so no rule about times can tell them apart. The options were
compared by reasoning, and only the last was built. Its cost was not measured.

| Option | Fault |
|---|---|
| Birth time of a fixed file | Misses an in-place restore, which change times caught. |
| The commit count in a file's name | `chown -R` and backups of a running node fail on the vanished name. |
| A new, self-describing inode at every commit | One more fsync for each commit. |
| **The same, at most every 0.25 s and at a stop** | Misses an in-place restore from the last 0.25 s before a kill. |

A hard-link backup shares the database and keeps an old, self-consistent marker. So the marker also describes the
directory, and `identity`, which is written in place, holds the commit count.

## Evidence from hubs

Commit counts cannot be compared: a rolled-back site that runs offline reaches the same counts again. So the disk lists
the count at which each process started, and a version is either in that history or not.

Ordering states by recovery count at the hub would let one forged maximum block a site for ever. Hubs instead offer a
compare-and-swap, and a recovery lists the generations that it supersedes. The state outlives `site reissue`, which
would otherwise erase the evidence just when an old snapshot starts.

**Wrong guess.** The first version reported a site as unregistered until a hub had answered. The registration loop took
that for another disk and began a recovery. Four of six simulator seeds failed.

## Directories without an owner

Initial credentials are not catalog records, so a hub's old database holds nothing that names its network. Its stream
IDs are random, so a peer that shares one confirms it. That check runs before the node does, because a running node
would write foreign settings to `node.json`. A site is recognised offline, by the hash of its agents' token.

## Skipping a hub

"All hubs but one" assumes two copies of each record, which a removal breaks. Waiting for every hub after any removal
would end that tolerance for good. So hubs record their first sync with each peer after a removal.
