# NF2: `flush` on a reopened agent did not report a lost outbox (open)

- **Found by** a model tester, in a history of the [final check](../final-check-0.2.0.md) at `f340f03`.
- **Symptom:** a site's disk was wiped with 5 queued segments. The publishing process opened its name again, and `flush`
  returned. `wait` on their receipts raised `NotFoundError`.
- **Cause:** only the site and the `Agent` object that published know of a queued segment. P1 promises the report to the
  publishing process.
- **Fix:** none was tried. The process could keep its unconfirmed receipts by kit and name, instead of in the object.
- **Test:** `tests/known_issues/test_reopened_agent.py`, an expected failure with a passing control.
