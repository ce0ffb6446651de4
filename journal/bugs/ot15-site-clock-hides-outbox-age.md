# OT15: a site clock that was ahead suppressed `ReplayhubOutboxStalled`

- **Found by** a model tester, on real processes with Prometheus.
- **Symptom:** With the site 2 h ahead, hubs exported an `outbox_age_seconds` of 0 for a segment queued for 20 minutes.
- **Cause:** A hub subtracted a time of the site's clock from one of its own.
- **Fix:** It uses the report's creation time, which is by the site's clock too.
- **Test:** `tests/monitoring/test_outbox_age.py`.
- **Cost:** One optional field, `site_time`, for each site in a hub's status.
