# The order of settings

## Problem

A change needs only two hubs, so two changes of one key can be made at disjoint hubs. A counter gave both the same version,
and the longer reason won. Model testers showed that for a schema and a site's reissue. Suspensions, the schema policy and
`hub add` had the same fault. Renewals did not: each has a key of its own.

## Options

These were compared by counterexample, not by measurement.

| Option | Result |
|---|---|
| Require a majority | Exact, but no suspension or reissue would work with half of the hubs down. |
| Break ties by time | Two earlier changes still beat one later change, and stored ties would change their winner. |
| The hub's time as the version | One of two hubs with a fast clock sets their median. A request that waited in a paused hub beats its retry. Used only for requests without a version. |
| The command sets the version: its host's time in microseconds, or one above the highest version that it sees | Chosen. One operator has one clock, and a hub refuses a stale request. Earlier releases also rank by version, so they choose the same winner. |

A model tester broke that twice: by correcting the operator's clock between two commands, and with a hub of an earlier
release, which drops the version.

| Option | Result |
|---|---|
| Refuse while the host's clock differs from the network's | Two hubs with wrong clocks would block a suspension. |
| The earlier of both clocks for a grant, the later for a withdrawal | A later resumption can lose, and a schema is neither. |
| Store each key's last version beside the kit | Chosen. It needs no clock. If it cannot be stored, the command warns and continues. |
| Refuse a hub of an earlier release | No suspension while only those are up. |
| Prefer an upgraded hub; at another, make the change and read it back from all members | Chosen. If that fails, the command exits with 1. |

It still fails if the changes reach disjoint hubs, *and* the commands share no stored version, *and* the later one's clock
reads less. Nothing then links the two commands; only a majority would.

## The operator's token

Here the later change must not win, because it may be a thief's. Records were ranked by the times of their replacements, so a
failed command was a rival of its own retry.

| Option | Result |
|---|---|
| The highest epoch wins | A thief replaces the token twice. |
| Drop every replaced token, then rank | A descendant of the retry loses the rank of the first attempt. |
| Rank as before, then follow the replacements of that *token* | Chosen. A stored history changes its winner only where a replaced token had won. |
| Rely on the retry using the same token | It does not if `admin.toml.next` was deleted, or another copy of the kit is used. |
| The hub confirms its own record once two hubs store it | That confirmation can be left pending too, for a token that is then abandoned. |
| The command confirms after it has replaced the kit file | Chosen. An abandoned token is never confirmed. |

At first a provisional record voided the old token's grants too. But after a failed command the operator still uses that
token, so the late record undid confirmed commands. Now the confirmation ratifies and voids.

## Void hubs

A void hub was removed at once, with its replicas. Draining every void hub would let a stolen token add a member that never
finishes. So only a hub with `has_started` in its credential drains. It sets that itself, and so does each peer that dials
it, because an earlier release does not. Either takes a certificate from `ca.key`, and
such a hub could already write any record.

## Other changes by a replaced token

Voiding its schemas was considered and not built. Hubs cannot tell a thief's change from one that the operator made on the
other side of a partition, or after a failed reissue. Voiding would then undo a confirmed, stricter schema after an
ordinary fault. A prune cannot be undone at all; only a majority for each prune would prevent it.
