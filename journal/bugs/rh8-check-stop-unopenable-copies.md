# RH8: `check-stop` counted copies that could not be opened

- **Found by** a model tester, on real processes at d65e974.
- **Symptom:** It exited with 0, and 6 of 6 shared segments were unreadable after the stop.
- **Cause:** A survey only read the status of each file.
- **Fix:** The surveys of `check-stop` open each file. They still hash none.
- **Test:** `tests/simulation/test_stop_check.py`.
- **Cost:** One open for each replica, and the field `should_open_files`, which earlier releases ignore.
