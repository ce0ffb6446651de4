# The catalog at two million segments

What the first runs of `benchmarks.scale` showed. Byte counts are exact. The "before" times came from a busy machine,
so they are left out. [Performance](../docs/performance.md#long-histories) has the present figures.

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

## Later runs, on 8 cores

| Problem | Change | Before | After |
|---|---|---|---|
| A starting hub called `stat` on 667,000 files, at a limited rate. A recovering hub also listed them twice. | One listing of names, compared with the IDs of each shard. Only a shard that lacks a name gets `stat` calls, so a file that was truncated while the hub was down waits for the scrub or a read. | 7.5% of a core for two minutes (32-core machine) | 2 to 3 s of CPU time, at once |
| An empty pull waited behind a slice of the site's audit, if the benchmark's 1.5 s happened to meet one. | Slices of 256 rows instead of 512. The benchmark now pulls for 30 s. | p99 3.7 ms; 5.4 ms in the worst 1,000 pulls | 2.9 ms; 3.6 ms |
| `replayhub prune` waited until every site had polled the pruning hub, which a standby does every 2 to 3 s. | It asks every hub that holds the prune. | 0.9 to 2.3 s | 0.5 s |

A second comparison of the slice sizes, side by side, showed less: p99 4.3 and 4.2 ms, or 6.7 and 5.6 ms in the worst 1,000.

Three idle networks side by side used 3.0% of a core for one hub as it is, 2.3% with the connection limiter probing once a
second, and 2.7% with a third of the audit's rate and half the topology checks. Neither was kept: each delays a protection.

Two more attempts on upload p99 during a bulk prune gained nothing. The figures are p99 over idle for 100 kB, one for each run.

| Variant | 600,000 segments | 2 million |
|---|---|---|
| Unchanged | 1.7 | 1.8, 2.3 |
| Prune in listing order | 1.9, 2.4 | |
| Checkpoints at 1 MB | 1.6, 2.1 | |
| Both | 1.7, 1.7 | 1.8, 1.9 |
