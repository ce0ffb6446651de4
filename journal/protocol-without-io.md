# How protocol code stays free of I/O

**Problem.** A seeded simulator must run the production logic, and that logic must stay readable.

**Options.**

1. State machines that take events and return instructions. Not built. An upload has a local write, a hedged forward, a
   record and a confirmation; as a state machine it needs an event type for each, and an executor. The executor, where
   cancellation and ordering bugs live, is exactly the part that a simulator would not run.
2. Coroutines against an injected `Environment` (volumes, channels, database, wall clock, random numbers), on a
   simulated event loop.

**Choice: 2.** The upload is four statements in `hub/upload.py`. The simulator runs all of `hub`, `site`, `node` and
`catalog`, with real SQLite, and replaces only `store/disk.py` and HTTP. The cost is speed: about 3 CPU seconds for a
run of 40 simulated seconds.

**What this needed.** Coroutines can interleave at each await, so `catalog/database.py` gives one rule: between two
awaits, code sees one durable state. The reader connection is pinned to the old snapshot while a commit is in its
thread, and released in the step that updates the vectors in memory. Without that, a sync response could contain a gap
whose prune the vector does not cover yet (R9).
