# RM2: large segments stall while a hub of a full network is down

- **Found by** a model tester, on real processes. 91a5c58 stalls too.
- **Symptom:** with one of four hubs of 5 MB down, a segment of 9.4% of a cap was unsaved after 70 s.
- **Cause:** the total was below the limit, so no prune was due, but only one hub had space for a copy.
  With 4.5, 4.5 and 6 units free, no move of a replica of 4 makes space for two copies of 4.7.
- **Fix and cost:** the retry is [saved above the cap](../storage-caps.md#space-for-an-upload).
- **Test:** `tests/simulation/test_full_network.py::test_full_network_saves_large_segments_while_a_hub_is_down`.
