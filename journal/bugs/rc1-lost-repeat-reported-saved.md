# RC1: a repeat of a lost segment was `saved` without any hub

- **Found by** a model tester, on real processes.
- **Symptom:** `publish` exited with 0 while the outbox had the only copy.
- **Cause:** the fix of CL10 took a listing, and the absence of a reported loss, for evidence of two replicas.
- **Fix:** that fix is undone. A queued segment is `saved` only by the answer to its upload.
- **Test:** `tests/simulation/test_repeated_publications.py::test_repeat_of_a_lost_segment_is_queued_while_no_hub_can_save`.
- **Cost:** CL10 is open again.
