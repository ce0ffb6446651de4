# Page checksums for the catalog

## Problem

Only records and four small tables had checksums. One flipped bit in `home_usage` pruned 40 of 60 saved segments, one in
the index of `streams` stopped sync silently, and one in `site_reports` crashed a hub at every start.

## Options

| Option | Result |
|---|---|
| A checksum for each further table | Not built. It misses indexes and the schema, and each new table must remember it. |
| SQLite's `cksumvfs` | The first choice: the apsw wheels ship it, 3.51.3 included. Its checksum omits the page number and is zero for a zeroed page, it does not cover the WAL, and byte 20 of the header turns it off. |
| A VFS in Python | Chosen. It covers those cases and outdated pages, and it sees `EDQUOT`. |

## Cost

`python -m benchmarks.page_checksums DIRECTORY`: 200,000 records, three alternating runs on a shared 8-core machine.

| | 0.1.0 | With checksums |
|---|---|---|
| Median commit of one add | 0.64 to 0.80 ms | 0.78 to 0.86 ms |
| Bulk merge, records a second | 47,000 to 60,000 | 40,000 to 46,000 |
| Random lookup | 29 to 30 µs | 36 to 40 µs |
| Opening 20 MB from the page cache | 2 to 3 ms | 11 to 12 ms |

Migrating that catalog took 2.2 s and 70 MB of memory. Commits beside a busy event loop were not measured: each page
write now takes the GIL.

## Wrong guesses

- A checksum of index and content seemed enough. An outdated page passes it, so the first page also holds a checksum of
  all page checksums. An interrupted checkpoint breaks that one too, so it is not checked while the WAL of the latest
  checkpoint is still there.
- SQLite's WAL checksums seemed enough for a stopped node. SQLite drops the frames from the damaged one on, and after a
  checkpoint the earlier frames would hide only some of the newer pages. A commit before each checkpoint now marks the
  WAL's end.

## Evidence

`python -m tests.simulation.flip_campaign` ran 2,000 seeds at `46c9bf4` without a failure; the node recovered in 1,295.

Of 2,000 flips in the header and nonzero bytes of format 1 catalogs, 79 survived the migration in `publications` and 30 in
`site_reports`. Those values are well formed, and nothing local can confirm them. The first run also showed that the
migration accepted a key of `node_state` that was not UTF-8.

## Ties

When hubs are split evenly on a record, the union of both versions looks safe, and is not: it would spread a wrong prune
or a wrong token hash to every hub. So segment files decide between adds, and prunes are merged only if no hub stores a
disputed segment, or if the two IDs are so similar that one is a damaged copy of the other. Anything else waits until an
operator repeats the prune or the setting.
