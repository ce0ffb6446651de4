# NF2: `flush` on a reopened agent did not report a lost outbox (open)

- **Found by** a model tester, in a history of the [final check](../final-check-0.2.0.md) at `f340f03`.
- **Symptom:** a site's disk was wiped with 5 queued segments. The publishing process opened its name again, and `flush`
  returned. `wait` on their receipts raised `NotFoundError`.
- **Cause:** only the site and the `Agent` object that published know of a queued segment. P1 promises the report to the
  publishing process.
- **Fix:** keeping the unconfirmed receipts by kit and name, instead of in the object, passed this test and was withdrawn. A site
  answers `unknown` also for a discarded segment and for an acknowledged loss, so a new `Agent` raised for those, which
  `tests/safety/test_carried_outbox.py` and `test_outbox_losses.py` forbid. The site must first tell those cases apart.
- **Test:** `tests/known_issues/test_reopened_agent.py`, an expected failure with a passing control.
