# Withdrawn access

## Problem

A hub that was down or cut off during a withdrawal accepted the old token, and the records that it then wrote were
permanent. With a replaced operator's token, `add-hub` succeeded at a starting hub. With a removed hub's token, a sync
request stored an operator's credential. Two cut-off hubs also let the old token replace itself twice, and the higher
epoch locked the operator out.

## Options

These were compared by reasoning; only the last three were built.

| Option | Result |
|---|---|
| Refuse changes until a starting hub has synced | Necessary, but two uninformed hubs sync with each other. |
| Require a majority or all hubs for a grant | Replacing a dead hub would need the hubs that are missing. |
| Drop every record that the old token authorised | It also drops revocations, and a dropped reissue restores a leaked token. |
| Sign records with a key of the operator | It would also stop a removed hub's server, but existing networks have no such key online. |
| The replacement ratifies the grants that it knows; others read as withdrawn | Chosen. It needs only the winning record of each key, so it is independent of order and works from `node.json`. |
| Take settings only from responses | A token alone could still prune, and a hub that could no longer dial received no withdrawal. |
| Pushed settings and prunes must repeat a nonce from the sender's own responses | Chosen. The nonce ends with either process. A signature with the TLS key would also cover a link that is one-way from the start. |

Two replacements of one token are causally symmetric, so no ordering by knowledge can tell the operator from a thief.
The earlier one wins: the hubs' clocks set the times, and the holder of a token does not control them.

Ratification alone looked sufficient at first. It is not: a pushed record is unsigned and can name any authorization.

## Reports

A report was ordered by a counter that its sender chose, and hubs decompressed its cursors at every cap prune. It is now
bound to the credential that sent it, and reduced once, on arrival and within a budget, to one set for each site.

A million rejected IDs are 32 MB, twice the message limit, so they travel as dot sets. One message for each agent would
remove the size limit altogether, but a report would no longer be one atomic state.

Deleting the whole report at a reissue was the first plan. But restoring an old backup needs a reissue, and that backup
would then upload discarded segments and accept a replaced agent token. So those two lists remain. A forged full list
then blocked later discards, so a site retains a void report's entries last, and its discards in half of the list.
