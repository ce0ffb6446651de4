# HC2: with very large segments, a hub stays above its cap (open)

- **Found by** a model tester, on real processes. It is the cost of the [cap overrun](../storage-caps.md#space-for-an-upload).
- **Symptom:** five hubs of 5 MB saved three segments of 2.9 MB, within their limit of 9 MB. Two hubs stayed at 5.8 MB.
- **Fixed in part:** `status --check` passed meanwhile. It now names each hub whose replicas exceed its cap, so it also fails during
  a short overrun. See `test_status_names_a_hub_while_it_is_above_its_cap` in `tests/simulation/test_full_network.py`.
- **Test of the remainder:** `tests/known_issues/test_storage_caps.py`.

## Given up

Each hub holds one such copy under its cap, and there are six. So the third segment must stay queued (RT14), cause a prune below
the limit, or exceed a cap. The overrun loses nothing and keeps saving. One of the two hubs could have moved a replica to an
empty hub, and did not. In the simulator, with caps of 50 kB and one segment of 29 kB, each empty hub received the replica,
offloaded it, and then refused moves until it had 80 kB of space. That threshold is also what ends those moves.

Tried: `Offloader` counting a segment as at most a quarter of the cap. The table shows the fullest of five hubs, in kB above its
cap, in one simulated run each. It was discarded, because it only moves the fault to larger segments, and adds moves for smaller ones.

| Segments | Before | With the bound |
|---|---|---|
| 2 of 29 kB | 8 | 0 |
| 3 of 29 kB | 37 | 8 |
| 2 of 40 kB | 30, beside two empty hubs | The same |
| 6 of 15 kB | 0, after 10 moves | 0, after 17 moves |
