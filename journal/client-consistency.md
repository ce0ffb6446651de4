# Prunes and interrupts in the client

**Prunes.** A pull took the existence of a cached file as proof that its segment was live, but files are deleted in the
background: up to 44 of 60 segments were yielded after `list_pruned` had named them. `ReplayBuffer` followed the prune feed
by position, so it kept those late additions for good. Unlinking inside the prune's transaction would block the site's event
loop, and a client-side set of all pruned IDs grows without bound; neither was built. Each consumer now asks the site about
the IDs that it holds. That costs one request for each pulled segment or dataset batch, and needs no state.

**Interrupts.** Marking a segment as yielded was meant to be the iterator's last step. That was a wrong guess: CPython also
runs signal handlers after the call that releases a lock. The iterator now undoes the mark on any exception. urllib3's pool
takes its lock in Python code, so an interrupt could leave it held. A lock-free queue alone would still let an interrupt
return one connection twice, so each request has a pool to itself, which is discarded after an unexpected exception.

**Sampling.** `sample_rows(256)` weighed every segment in each call: 9 ms with 500 segments and 83 ms with 20,000. With packed
rows and a bisection of cumulative offsets it takes 0.55 ms with 500, 1.3 ms with 20,000 and 1.0 ms with 200,000, in 120
strata, on 8 cores at a load average of 10 (`python -m benchmarks.client_memory`).
