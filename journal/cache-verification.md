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
