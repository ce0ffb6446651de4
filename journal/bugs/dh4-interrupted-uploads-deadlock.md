# DH4: interrupted uploads can stop a full network of two hubs (open)

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** Two hubs with 4 MB caps were just below the limit. Each received a 224 kB segment while their link failed.
  Nothing was saved in the 75 s after the heal. Segments of 2.5% of a cap did not cause it in 4 runs.
- **Cause:** Each hub's unlisted replica takes its transit space, so it refuses the other's. Unlisted bytes do not count
  towards the limit, so no prune follows.
- **Options:** None was implemented. Counting unlisted bytes prunes saved segments below the limit for an unsaved one, as in
  RM1. Admitting the second copy exceeds the cap. Deleting the unlisted replica is safe only while its site still holds the
  file, which needs a new confirmation in the protocol; that is the most promising one.
- **Test:** `tests/simulation/test_full_network.py::test_interrupted_uploads_that_fill_the_transit_space_are_completed`, an
  expected failure.
