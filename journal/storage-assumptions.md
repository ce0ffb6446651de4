# What storage assumes of SQLite and Linux

The simulator's disk never failed a read, an open or a deletion, and had no page cache. We read the storage code against
its dependencies, and ran it on loop devices under Linux 7.3, SQLite 3.55 and blake3 1.0.12.

## Mismatches

Each was reproduced by a test before its fix. Rows without a file name are in `tests/simulation/test_disk_errors.py`.

| Assumption | What happens | Fix |
|---|---|---|
| A page that `mincore` reports is the page that the site verified. | Any reader loads an evicted page again. An agent under the site's user ID **received damaged bytes**. | Every agent hashes until the site's read-back. `network/test_damage.py` |
| A file that cannot be read is damaged. | The error can be transient. **The last replica, or a queued segment, was quarantined** and never tried again. | A replica stops counting, and stays until a verified file replaces it. An outbox file stays queued. |
| `open` and `unlink` fail only for a missing file. | One such file stopped the scrub or the deletion of pruned replicas. In a cache, it failed every transfer. | Errors are handled for each file. |
| A client reports every bad copy. | It takes a read error for a broken connection. | The sender verifies its own file. |
| The scrub and `verify` read the disk. | They read the page cache, if the file was in it. | They use `O_DIRECT`. |
| An upload and its check read the same bytes. | The upload read the disk and the check read memory, so a segment that was intact only in memory was never saved. | A retry reads through the page cache. |
| A batch of small replicas is written completely or not at all. | After a failure, a file whose name was not synced came to count as a copy. | Names are synced after a failure too. |
| A full disk raises `FullError`. | In a statement, SQLite can roll back the whole transaction [1]. apsw's savepoint is then gone, it raises `SQLError`, and the node stopped. | Explicit savepoints. `catalog/test_database.py` |
| A node can start on a full disk. | XFS refused `mkdir` before the reserve was released. | It is released first. `network/test_full_disk.py` |
| `fcntl` refuses `O_DIRECT` where it is unsupported. | Overlayfs passes the flag on only at each read or write, which then fails [2]. | The flag goes to `open`. `store/test_disk.py` |

**Wrong guess.** The first fix for unreadable replicas made each failed download schedule a repair at once. Two hubs with
unreadable copies then rescheduled each other without back-off.

## Assumptions that hold

| Assumption | Evidence |
|---|---|
| Concurrent direct writes, a buffered tail and direct reads agree, also after cancellation and resumption. | `tests/store` passes on ext4 (also with `data=journal`), XFS with 4 KiB sectors, Btrfs (also compressed), tmpfs and overlayfs. |
| `fsync`, `rename` and a sync of only the new directory are durable. | A device image, copied while mounted, held all 16 concurrently written segments on ext4, XFS and Btrfs. This does not test a drive's write cache. |
| `O_DIRECT` reads see damage beneath intact cached pages. | A bit flipped in the device image was found on all three. |
| A hub starts and syncs on a disk that another program has filled. | Run on all three. |
| `mincore` tells other users nothing. | `can_do_mincore` in Linux's `mm/mincore.c`. It is no longer used. |
| A hasher with `max_threads=4` is safe after a fork. | It has a pool of its own [3]. |
| No extra descriptor releases SQLite's locks. | By reading: `catalog.db` is opened directly only before its connections exist. |
| A commit that a killed process wrote but did not sync is never relied on. | By reading: each process syncs the WAL with a commit before it serves. |
| A block is not reused while it is written or sent. | By reading: only its last view's release frees it, and writes end before their file closes. |
| Skipping known records, answering receipts early and authenticating disk versions weaken no promise. | By reading: each rests on state that is already durable. |

Every change to an existing test from `3cfbc25` to `6710ca4` is at least as strict as what it replaced.

## Left open

- **A mapped segment is only as good as the site's disk.** The kernel may read any page again after it was hashed. Only
  a copy prevents that ([cache-verification.md](cache-verification.md#a-private-copy-at-the-first-access)).
- **ext4 with `data=journal` accepts `O_DIRECT` and reads the page cache** [4]. A check therefore
  [evicts the file's pages first](bugs/k21-checks-read-page-cache.md), which leaves dirty and mapped ones.
- **ZFS was not run.** Its `fallocate` makes a sparse file [5], so `reserve` holds no space.
- **A restored site uploads segments that were discarded after its backup.** Holding its outbox would break P1 for the
  others. Sites now report their discards to the hubs, and the command fails unless two store them.
- **A name that can be neither opened nor replaced** [needs a third hub](bugs/k33e-unusable-name.md) for its second copy.
- **blake3 panics if it cannot start a thread** [3]. That is before anything is sent or marked as yielded.

## Sources

1. SQLite, `c3ref/get_autocommit.html`.
2. Linux, `fs/overlayfs/file.c`: `ovl_real_fdget_meta` and `ovl_change_flags`.
3. blake3-py, `src/lib.rs`: `ThreadingMode` and `new_thread_pool`.
4. Linux, `fs/ext4/inode.c`: `ext4_dio_alignment`.
5. OpenZFS, commit `f734301`.
