# The catalog at two million segments

What the first runs of `benchmarks.scale` showed. Byte counts are exact. The "before" times came from a busy machine,
so they are left out. [Capacity](../docs/capacity.md) has the present figures.

| Problem | Change | Before | After |
|---|---|---|---|
| A cap prune of 65 IDs is a row of 2.1 kB, and SQLite fits only one into a page of 4 kB. | Cap prunes wait for 256 IDs, so most of the row is in full overflow pages. | 85 B per collected segment | 54 to 59 B |
| After a heal, a hub fetched the same backlog from every peer, and peers pushed it too. | Polls ask for 128 records. Large batches come from one peer at a time, which is replaced after 2 s without a batch. | 4.0 MB at one hub | 2.2 MB |
| The audit read 4,000 rows a second, with one request for each 1,024. | 400 rows a second, one request for each 8,192, and a pause after each 512. | 6.1% of a core when idle (busy machine) | 1.1% |
| A bulk prune committed records back to back. | It pauses after each for as long as that one took. | not measured | |
| An upload waited behind a record of 512 IDs and a checkpoint of 16 MB. | Operators' prunes use records of 128 IDs, and checkpoints run at 4 MB. Measured together, on different machines. | Upload p99 2.2x and 8.9x idle (40 MB, 100 kB); 158 s | 2.0x and 3.0x; 374 s |
| A new site committed 4,096 records at a time, each touching another page of the ID index. | 16,384 at a time until it has caught up. | not measured | |

## Wrong guesses

- We expected the fixed fields of a prune record to decide its cost, so that larger is always cheaper. Page packing
  decides: records of 8 IDs cost 65 B for each, and records of 65 IDs cost 85 B.
- We expected sorted IDs to make a bulk prune sequential. They are sequential in the ID index but random in the table
  of adds, so one record of 512 IDs still writes about 5 MB. Listing order would only swap the two.

## Not tried

Splitting long rows into fixed fragments would fix the packing for every record size, at the cost of a second row
format. Building the ID index after a bulk mirror would remove its random writes, but the index is what refuses pruned
IDs and finds duplicates during the merge.
