# Receipts name a publication

**Problem.** One status for each segment must be wrong for one of two receipts: the saved first publication (CL10, FC2),
or a repeat that may be the only intact copy (RC1). Model testers showed both on real processes.

**Choice.** An upload's result has a `receipt_id`. Publications before the segment was listed or saved share `first`, and
follow the catalog, so they survive the loss of the site's database. A repeat has its own ID, and is saved only by a row
that a later upload wrote. Before a repeat changes the segment's status, the site stores that `first` is saved, if it is.
A `Receipt` also remembers that it was saved.

| Other option | Why not |
|---|---|
| Answer from the catalog, and cache the repeat | Tried in 281d80a: it confirmed and lost segments without a replica. |
| Only the client remembers `saved` | Not tried: a receipt that was not polled before the repeat would still revert. |
| A count of uploads for each segment | Not tried: the restore of a later backup could raise it without an upload. |
| A row for every publication | Not tried: after a disk loss, every unpolled receipt would fail. |
| Charge repeats to `cache_size` | Not tried: the cache may be on another disk, and an outage would empty it. |

**Limits.** After the loss of the database, a saved repeat that nobody polled raises `NotFoundError`. A request without
`receipt_ids`, as from an earlier release, names no publication, so after that loss it follows the listing. So does a
publication whose file is lost, and whose segment the site lists only afterwards.
