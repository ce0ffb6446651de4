# Salvage of damaged catalogs

## Problem

R2 puts each record on two hubs, so one hub can discard its catalog. Several cannot, and
[did](bugs/eo2-two-damaged-catalogs.md). A hub cannot know beforehand that its peers are intact: a peer may find its own
damage only when the recovery reads its pages.

## Decision

A hub recovers from its peers as before. It then compares its vector with the stream heads in `damaged.db`, and merges the
consecutive records that it lacks, under their own dots. It reads with SQLite's own VFS, and trusts only the checksums of
the rows and of `streams`. Hubs fill each other's holes in turn, so they lose only a record that none can read.

The recovery ends if the vector covers those heads, and either the heads are known to be the latest or no peer is
recovering. Otherwise the hub waits. A wiped hub waits for every hub that is salvaging. Once the operator accepts the
loss, each hub copies the readable records after a hole to a new stream.

## Options

Only the first was implemented.

| Option | Why not |
|---|---|
| Scrub one hub at a time | A restart or a peer's recovery finds the damage too. |
| Salvage before the first sync | Every single fault would use rows of a damaged file, although intact ones exist. |
| Keep the page checksums while reading | One flipped bit loses a whole page, which in a small catalog is every record. |
| Parse leaf pages without SQLite | It would survive a destroyed interior page, but needs a second reader of the file format. The hub waits instead. |
| Fill holes with gaps | Only adds can be gaps, and one hub's gap could hide a record that another can still read. |
