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
