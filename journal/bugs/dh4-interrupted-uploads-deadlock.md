# DH4: interrupted uploads stopped a full network of two hubs

- **Found by** a model tester, on real processes at 9e916e8, and by simulator seed 271. That seed had passed only because of
  its schedule: it ended with two hubs below the limit, 126 and 681 bytes free, and two unlisted single copies on each.
- **Symptom:** Two hubs with 4 MB caps were just below the limit. Each received a 224 kB segment while their link failed.
  Nothing was saved in the 75 s after the heal. Segments of 2.5% of a cap did not cause it in 4 runs.
- **Cause:** Each hub's unlisted replica takes its transit space, so it refuses the other's. Unlisted bytes do not count
  towards the limit, so no prune follows.
- **Fix and cost:** A retried upload may [exceed the cap](../storage-caps.md#space-for-an-upload). If no hub has space, the holder of
  an unlisted single copy sends the second one itself, so the segment is listed even if its site has gone.
- **Tests:** `tests/simulation/test_full_network.py`: `test_interrupted_uploads_that_fill_the_transit_space_are_completed` and
  `test_single_copies_that_fill_both_hubs_are_listed_without_their_sender`.
