# HC2: with very large segments, a hub stays above its cap (open)

- **Found by** a model tester, on real processes. It is the cost of the [cap overrun](../storage-caps.md#space-for-an-upload).
- **Symptom:** five hubs of 5 MB saved three segments of 2.9 MB, within their limit of 9 MB. Two hubs stayed at 5.8 MB.
- **Test:** `tests/known_issues/test_storage_caps.py`.

## Given up

Each hub holds one such copy under its cap, and there are six. So the third segment must stay queued (RT14), cause a prune below
the limit, or exceed a cap. The overrun loses nothing and keeps saving. One of the two hubs could have moved a replica to an
empty hub, and did not; by reading, `Offloader` sets a release threshold above the whole cap for segments of this size.
