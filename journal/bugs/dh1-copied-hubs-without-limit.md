# DH1: hubs that were copied before their first start never got a limit

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With four caps of 2 MB, nothing was pruned, and saving stopped at 35 or 36 of 60 segments.
- **Cause:** A copied directory starts with a recovery, so the fix of OT10 marked each first cap as restored. The limit then
  counted those hubs as uncapped.
- **Fix:** Only a cap that replaces a published one counts as restored. A first cap becomes the limit like any other: once
  all hubs confirm that this prunes nothing.
- **Test:** `tests/simulation/test_cap_consent.py::test_first_caps_of_copied_hubs_become_the_limit`.
- **Cost:** None.
