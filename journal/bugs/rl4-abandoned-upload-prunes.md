# RL4: A large upload that is never retried causes a prune

- **Found by:** a model tester, on real processes.
- **Symptom:** with 6 MB of a 9 MB limit in use, one PUT of a valid segment of 7 MB got 507. It was never saved, but 41
  of 60 segments were pruned.
- **Cause:** one verified refusal counts towards the limit for 60 s (`hub/upload.py`). It needs a segment above 7.5% of
  a cap.
- **Fix:** an unsaved upload no longer counts towards the limit.
- **Test:** `tests/simulation/test_full_network.py::test_abandoned_upload_prunes_nothing`.
- **Cost:** [RT14](rt14-large-segments.md) is open again for segments above a tenth of a cap.
