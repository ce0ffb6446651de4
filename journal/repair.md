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
