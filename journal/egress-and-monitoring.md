# What may leave a site, and how an operator sees it

## Where to check a schema

A site starts to upload while its agent is still sending, so a check after the outbox write comes too late. The check
therefore wraps the incoming bytes and withholds them until the header has passed. That is not enough either: a rebuilt
site knows no schema when it accepts a publication. Refusing publications during recovery would stall learning for as
long as two hubs are away. Chosen: accept them, check again before each upload, and upload nothing until recovery has
ended. The cost is that a recovering site saves nothing.

An entry that fails the second check is held, not deleted, because a mistaken schema must not destroy the only copy.

## Whether a discarded entry has left

An exact answer needs a synced row before each upload's first byte, which puts an fsync on the path of every
publication. Chosen: remember transmissions in memory, and presume that every entry of an earlier process was sent. The
error is an unnecessary prune. The exact variant was not built or timed.

## What a restored backup must not undo

Discards first travelled in the periodic report, so the command could exit with 0 while only the site's disk knew of them.
Refusing a discard at a cut-off site was rejected: deleting the file is urgent exactly then. Chosen: delete, report at once,
read the report back from the hubs, and name the ID as needing a prune unless two store it. The list kept the latest 10,000
discards, which also forgot acknowledged ones. It now keeps the first 10,000, and later ones need a prune.

A backup also brought back an agent token that `kit reissue` had replaced. The report now carries the hashes of replaced
tokens. A restored site accepts such a token until it has recovered, while it serves no segment.

## Access to metrics

Open metrics would show hospital and agent names on a public port. Requiring the operator's token would put the
credential that can prune into the monitoring system. A replicated scrape credential would be missing on a rebuilt hub,
when metrics matter most. Chosen: a token file in the node's directory.

## What fuzzing found

Validating a record's types was the first guess, and was insufficient: a well-typed member with the URL `not a URL`
raised `ValueError` in the HTTP client, and stopped all three nodes that it reached. Records are permanent, so a restart
would not have helped. Values are now validated too, at the author and at each receiver, and the client treats an
address that it cannot parse as unreachable.
