# RL4: A large upload that is never retried causes a prune (open)

- **Found by:** a model tester, on real processes.
- **Symptom:** with 6 MB of a 9 MB limit in use, one PUT of a valid segment of 7 MB got 507. It was never saved, but 41
  of 60 segments were pruned.
- **Cause:** one verified refusal counts towards the limit for 60 s (`hub/upload.py`). It needs a segment above 7.5% of
  a cap.
- **Suggested fix, not tried:** count an upload only from its second refusal. That narrows the window, but a sender can
  stop after any attempt.
- **Test:** `tests/known_issues/test_cap_limits.py::test_abandoned_upload_prunes_nothing`, expected to fail.
