# The order of publications and discards

**Problem.** A recovery applied the discards that its database lacked, by segment ID. That assumes that files and database
have one age. Model testers broke it both ways: newer files lost a republished segment, and older ones uploaded a discarded one.

| Option | Result |
|---|---|
| Apply every discard | Deletes every republished segment. |
| Compare modification times | Depends on the clock and on the copy tool. |
| Extended attributes | Plain `tar` and `rsync -a` drop them. |
| One record per segment | A merged copy overwrites it with either version. |
| A new field in `Discard` | Hubs that are not upgraded drop it. |
| One uniquely named file per publication and per discard | Chosen. Merging directories yields their union. |

Only the last was built. A discard's nonce names one publication, so the wire format is unchanged. A publication lists the
discards that preceded it. If neither refers to the other, the segment is held. That one rule covers earlier releases, lost
records, and discards that a recovering site refuses.

The first version read the records alone. A test of all combinations of four backups showed that it deleted a file of whose
second publication only a newer database knew. Such a file is now held.

**Cost.** One more sync in sequence before each receipt, and one before the removal of a saved file. Neither was timed
alone; [all fixes together](earlier-measurements.md#cost-of-the-fixes-in-020) were.
One inode for each discarded publication, for good.

**Limits.** Records alone cannot identify a segment file that is copied without its record, so a deletion also needs a
[matching modification time](bugs/copied-outbox-file.md). A discard that no hub stores is lost with the site's disk.
