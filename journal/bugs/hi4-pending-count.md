# HI4: `pending_count` described the previous pull

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** After a lost response, a pull of another task yielded nothing and counted 0 of 5 as pending.
- **Cause:** The site repeated the lost batch without starting the new pull's scan.
- **Fix:** A repeated batch starts the scan too.
- **Test:** `tests/network/test_open_pulls.py::test_pending_count_after_a_lost_response_is_that_of_the_new_pull`.
