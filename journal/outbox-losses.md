# Lost and failing outbox entries

**Problem.** The files were the whole queue, so a deleted or quarantined file left no trace, and `flush` succeeded after
a restart. Failing entries shared four workers and one backoff with the others, so a few of them delayed all.

| Record of a loss | Result |
|---|---|
| Rows of `publications` that are still "queued" | Earlier discards left such rows, so an upgrade would report false losses. Each start would scan all publications. |
| The quarantine directory | It misses deleted files, and is bounded. |
| A row in `unsaved_segments` for each file | Chosen, with the quarantine as a second source. It shares the publication's commit. |

At first the row committed before the file was named, so a crash in between reported a loss for which no receipt was given.
It now commits after the name and before the receipt, which costs a second fsync in sequence. A
[record beside the file](discard-order.md) is a second witness, for a database that is lost with the file.

Failed entries now have their own two workers and one backoff each. A backoff for each entry alone would let 100,000
entries flood hubs that refuse everything, so its maximum grows with their number.
