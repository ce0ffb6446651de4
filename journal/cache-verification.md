# Who verifies a cached file

**Problem.** The site hashes a segment as it arrives, which vouches for the pages in memory. A cache file is not synced, so
a failed or misdirected write shows only after those pages are evicted. Agents therefore hashed each file that had left
the page cache, and an agent under another user ID hashed every file, because `mincore` tells it nothing. On hosts that
evict idle pages after 30 s, a slow site's agent read 10 GB in each pull, and p99 round turnaround was 12 s.

| Option | Outcome |
|---|---|
| Trust the file | Not built. A failed writeback would hand zeros to a learner. |
| Hash at the first access to `arrays` | Not built. Every learner accesses them at once, so it only hides the cost from `pull`. |
| Lock unseen segments in memory | Not built. It takes up to 15 GB from the learners, and needs a privilege. |
| The site reads each file back once with `O_DIRECT`, 2 s after its arrival | Chosen. Until then, the agent's check applies. |

**Cost.** The site reads as many bytes as it writes. The check is also weaker in one case: a block that was read back
intact, and that changes on the disk within the next hour without any error, now reaches the agent. That was already so
for a block that changed after the hand-over, because the kernel may drop a mapped page and read it again at any time.

**Wrong guess.** Before the read-back, an agent under the site's user ID trusted pages that `mincore` found in memory.
They may have been evicted and loaded again ([storage-assumptions.md](storage-assumptions.md)), so now it hashes them too.

## A private copy at the first access

Only a private copy closes that last case, so it was built (`50f8232`; `experiments.download_route.private_copy` is its
core). The first access to 40 MB in the page cache, as medians of 25 on a shared 8-core machine with four hash threads:

| First access | Elapsed, ms | CPU, ms | A block changes later | An unreadable page |
|---|---|---|---|---|
| **Read every byte of the mapping** | 1.9 | 1.9 | Reaches the learner | SIGBUS |
| Hash the mapping | 3.0 | 10.1 | Reaches the learner | SIGBUS |
| Copy with NumPy, and hash | 7.2 | 14.3 | Harmless | SIGBUS |
| `MADV_POPULATE_WRITE` on a private mapping, and hash | 31.3 | 38.8 | Harmless, except a truncation | An error |
| Copy with `process_vm_readv`, and hash | 7.6 | 14.7 | Harmless | An error |

**It was reverted.** A pull of 375 segments cost 3 s instead of 27 ms once its arrays were touched, and a learner that
kept them needed 15 GB for each agent. The round benchmark stayed fast only by leaving that access out of its timing. And
it opened a worse case: a segment that was committed before a failed first access was never delivered again. A site that
prefers the copy sets `memory_map = false`, which makes it before the hand-over.

## Resident first, then hashed

The accepted gap was a wrong answer: a block that changed after the read-back reached a learner under default settings.
Any check that precedes the use of an evictable page has that gap. Medians of 51 for 40 MB in the page cache, on 8 cores
at a load average of 10 (`python -m benchmarks.client_memory`):

| Before the hand-over | Load, ms | With the hash, ms | Memory |
|---|---|---|---|
| **`mlock2(MLOCK_ONFAULT)` and `MADV_POPULATE_READ`** | 0.13 | 4.5 | The shared page cache |
| **Read into a private copy** | 4.0 | 9.4 | 40 MB for each agent |

Agents lock where `RLIMIT_MEMLOCK` allows, and copy otherwise; the usual default of 8 MB allows no 40 MB segment. Both
report an unreadable block as an error before the segment is yielded, so it cannot be committed and lost. The read-back
then protects nothing, and was removed with its disk reads.

**Cost.** 375 segments take about 1.7 s or 3.5 s by these figures, against a measured 37 ms before and a target of 50 ms.
Locking is nearly free; the hash is the cost. Skipping it needs proof that the pages stayed in memory since the site's
hash, such as a lock that the site holds until the agent has its own. That is not built.
