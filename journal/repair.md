# Repair is driven by holders

**Problem.** After a hub is wiped or leaves, find what to copy among 2 million segments, without periodic scans.

**Options**, compared by reasoning.

1. Each hub derives what it should hold from the catalog. It scans the whole catalog after each change, and it still
   needs holders to act when a home is full or away, so there would be two mechanisms.
2. Each holder remembers, in the replica's row, which hub and which disk has the other copy. A change of members, caps,
   disks or long absences causes one local pass over its own replicas, a third of the catalog with six hubs.

**Choice: 2.** Every saved segment has a holder, so it is complete. The same rows, grouped by triggers, give the
under-replicated count in constant time. A holder only asks the home to obtain the segment; the home takes it from its
own cache if its sites have already fetched it, so placement normally costs no extra traffic.

A vouch for an eviction rehashes the file. A vouch from metadata would let a good surplus copy be deleted in favour of a
rotten one.

## A rebuild with two million segments

`python -m benchmarks.scale rebuild` wipes a hub that holds 665,340 replicas of about 130 bytes. The first run, on tmpfs
and 8 cores, restored 56 a second, which would have taken over three hours. It was stopped after 90 s. With 20,000
segments the rate was about 100 a second, on tmpfs and on a disk alike.

My first guess was a delayed TCP acknowledgement, because each transfer took 80 ms. In fact the event loop was
saturated, and no single function dominated: each replica cost a request, two temporary files, about ten thread switches
and a dozen queries. That is irrelevant at 40 MB.

| Change | Effect |
|---|---|
| Replicas of up to 32 kB travel 128 to a request, and are written in one thread switch and one commit. | 1,200 a second with 100,000 segments |
| A holder first retries after one second for each 1,000 queued replicas, instead of after 0.5 s. | Not measured alone. With both: 1,400 a second with 2 million. |
| The scrub reads a page of small replicas in one thread switch. | `verify`: 556 s before, 162 s after, on different machines |

A batch has no failover. Whatever it does not deliver takes the single transfer, which hedges and reports damage.

## A livelock of settled reports

A trace of one save showed two hubs surveying each other every 15 ms. A holder that found both homes in place
reported that to the other, whose row was being checked. The report rescheduled the row, so the check could not settle
it, but still reported it back. No test noticed, because both copies existed. Now a row is reported only once it is
stored as settled.

## Moves yield to uploads

**Problem.** With three hubs, a third of all saves land on a hub that is not a home. Each move then costs a transfer, a
durable write and two vouches that read the file, while the next saves are running. After a long partition, a hub ran
eight moves at a time, and saves took 8 to 19 s.

**Options.**

1. The holder requests fewer moves while it receives uploads. It cannot see when a move ends, or how busy the home is.
2. A second priority for the home's rows. A lost copy would wait behind a backlog of moves, or need another index.
3. The home keeps moves in a queue in memory, without rows. Holders repeat their requests anyway.

**Choice: 3**, by reasoning. A home starts a move once it has had no upload for 0.25 s, and at 20 MB/s otherwise. That is
five times the rate of moves at 3,000 saves an hour. A holder lets a move wait only if it has just seen two copies, and
has space for 512 more such segments under its cap.

| | Moves at once | Moves yield |
|---|---|---|
| Slowest of 8 saves while a returned hub obtains about 30 segments, s | 4.4, 3.4, 4.2 | 2.0, 1.9, 2.0 |

A save alone takes 0.66 s there. The gain of having no moves at all bounds the gain on loopback: one save went from 122
to 113 ms, and eight writers from 469 to 583 MB/s in one run.

```sh
unshare --map-root-user --net python -m experiments.write_path.heal
# For the first column, set PYTHONPATH=.:experiments/variants REPLAYHUB_VARIANT=experiments.write_path.urgent_moves.
```

**Wrong guess.** A move seemed to write its segment twice, because it passes through the cache. The disk's counters show
one write: 64 saves and 26 moves wrote 153 times 40 MB. The cached file is deleted before its writeback.

## Restoration during uploads

**Problem.** In a [fault run](black-box-check.md) (O3), no save finished for 33 s while two hubs restored second copies,
eight at a time in each direction. TCP shares a link by connection.

A delay like that of moves was rejected without a trial: these segments have one copy. Instead, a hub starts at most two
acquisitions while it receives uploads. The runs alternated on a 1 Gbit/s loopback link of a busy machine, with four to six saves each:

| | Always eight | Two during uploads |
|---|---|---|
| Slowest save, s | 9.6, 11.2, 6.5 | 5.3, 5.1, 5.5 |
| Median save, s | 4.2, 3.7, 4.5 | 5.0, 4.1, 3.5 |
| Until every segment has two copies, s | 24.7, 24.6, 25.7 | 26.4, 27.2, 26.6 |

```sh
unshare --map-root-user --net python -m experiments.write_path.restoration
# For the first column, set PYTHONPATH=.:experiments/variants REPLAYHUB_VARIANT=experiments.write_path.unlimited_restoration.
```

The median did not improve, probably because acquisitions that start between two saves continue. The experiment does not
reproduce a stall of 33 s, so it does not prove that restoration was the only cause.
