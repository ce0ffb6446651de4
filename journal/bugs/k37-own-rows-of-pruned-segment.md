# K37: Stable-Baselines3 `remove_pruned` kept rows of a pruned segment

- **Found by** a model that read the documents.
- **Symptom:** the model's own rows stayed after their segment's prune. So did rows imported from `segment.arrays`, as in
  the manual of 0.1.0.
- **Cause:** `export_transitions` does not know the task, and so not the ID. A mapping of arrays has no ID either.
- **Fix:** an export records its steps in the buffer, and `publish` adds the ID when it gets one of the exported arrays.
  An import of arrays that are views of a segment hashes that segment.
- **Slices:** a model tester found that published slices of exported arrays were not followed. `publish` now finds their
  rows by address, so the rest of the export stays.
- **Test:** `tests/adapters/test_stable_baselines3_origins.py`.
- **Cost:** one digest for each exported step, and one more hash of a segment that is imported by its `arrays`; not timed.
  A prune under a cap also removes own rows, as it does from a `ReplayBuffer`.

## Given up

Copies of all columns, and rows that were exported or imported by an earlier release or published by another process.
The ID is a hash of the task and the exact columns, which the buffer does not have. Matching by value would delete equal
rows of other segments (CL7). See `tests/known_issues/test_learning_loop.py`.

No fix exists for copies. Publish the same arrays under two tasks, import a copy of one segment's arrays, and prune the first
segment. The buffer, the arguments and the catalog are identical whichever segment was copied. The rows must go in one history,
and stay in the other, where the agent has committed them and would never get them again (P3). Refusing plain arrays would break
programs that follow the manual of 0.1.0. This is an argument; no further code was tried.

A caller that knows the source can pass it as `segment_id` to `import_transitions`, which also covers transformed arrays.
