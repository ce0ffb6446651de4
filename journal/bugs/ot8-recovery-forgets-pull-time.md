# A site's recovery made its agents look inactive

- **Found by:** A model tester.
- **Symptom:** Caps pruned segments that an active agent lacked, and counted them as learned.
- **Cause:** The recovery restored the cursor without `last_pull_time`.
- **Fix:** It restores both.
- **Test:** `tests/simulation/test_agent_activity.py`.
- **Cost:** None.
