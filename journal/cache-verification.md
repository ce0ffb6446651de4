# Who verifies a cached file

**Problem.** The site hashes a segment as it arrives, which vouches for the pages in memory. A cache file is not synced, so
a failed or misdirected write shows only after those pages are evicted. Agents therefore hashed each file that had left
the page cache, and an agent under another user ID hashed every file, because `mincore` tells it nothing. On hosts that
evict idle pages after 30 s, a slow site's agent read 10 GB in each pull, and p99 round turnaround was 12 s.

| Option | Outcome |
|---|---|
| Trust the file | Not built. A failed writeback would hand zeros to a learner. |
| Hash at the first access to `arrays` | Rejected at first: every learner accesses them at once, so it only moves the cost out of `pull`. Chosen later; see below. |
| Lock unseen segments in memory | Not built. It takes up to 15 GB from the learners, and needs a privilege. |
| The site reads each file back once with `O_DIRECT`, 2 s after its arrival | Built, and removed. It doubled the site's disk traffic, and a block that changed in the next hour reached the learner. |

Hashing a mapping is not enough either. The kernel may drop a page and read it again after the hash, and an unreadable
page raises SIGBUS. `tests/network/test_first_access.py` reproduced both outcomes. The options for the first access to
40 MB in the page cache, as medians of 25 on a shared 8-core machine, with four hash threads:

| First access | Elapsed, ms | CPU, ms | Later damage | Unreadable page |
|---|---|---|---|---|
| Read every byte, without a hash | 1.9 | 1.9 | Reaches the learner | SIGBUS |
| Hash the mapping | 3.0 | 10.1 | Reaches the learner | SIGBUS |
| Copy with NumPy, and hash | 7.2 | 14.3 | Harmless | SIGBUS |
| `MADV_POPULATE_WRITE` on a private mapping, and hash | 31.3 | 38.8 | Harmless, except a truncation | An error |
| **Copy with `process_vm_readv`, and hash** | 7.6 | 14.7 | Harmless | An error |

**Cost.** A learner pays that for each segment that it reads: about 3 s for 375, and the disk's time if their pages were
evicted. A segment that it keeps takes private memory, as on another host. Round turnaround ends at the hand-over, so the
benchmark reports the first accesses as a separate row. The mapping remains only to keep an evicted file readable.

**Wrong guess.** Before the read-back, an agent under the site's user ID trusted pages that `mincore` found in memory.
They may have been evicted and loaded again ([storage-assumptions.md](storage-assumptions.md)), so now it hashes them too.
