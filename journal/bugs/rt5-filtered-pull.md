# A filtered pull made other tasks look learned

- **Found by:** A model tester.
- **Symptom:** 16 uncommitted segments were pruned before 25 committed ones, and counted as learned.
- **Cause:** The hub took the union of a cursor's watermarks, although each holds only for its task or site.
- **Fix:** Each watermark is intersected with the matching segments. A hub that has no report of an offline site also
  lets the hubs that have one select first.
- **Test:** `tests/simulation/test_cap_prunes.py::test_filtered_commit_covers_only_the_segments_that_match`.
- **Cost:** A task that an active agent never pulls counts as unlearned. Hubs keep each cursor in memory.
