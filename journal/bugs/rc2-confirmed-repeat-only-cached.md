# RC2: a confirmed repeat was only cached, and then lost

- **Found by** a model tester, on real processes.
- **Symptom:** with both replicas damaged, `wait` confirmed a repeat. After its eviction, no intact copy existed.
- **Cause:** the fix of CL10 put a repeat in the cache, and did not upload it.
- **Fix:** that fix is undone. Every publication is queued durably and uploaded.
- **Test:** `tests/network/test_repeated_publication.py::test_confirmed_repeat_has_replaced_both_damaged_replicas`.
- **Cost:** CL10 is open again.
