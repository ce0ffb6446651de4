# A site's cached copy was not restored while both homes were down

- **Found by** a model, and shown in the simulator.
- **Symptom:** after ten times `repair_delay`, no running hub held a segment that a site had cached.
- **Cause:** sites upload what hubs list as unavailable, but a substitute home queued only segments for which it knew a source.
- **Fix:** it queues them all if a second hub answers, which an upload needs anyway. When both holders return, it drops the
  row without a download.
- **Test:** `tests/simulation/test_delayed_repair.py`.
- **Cost:** after `repair_delay` of a partition, each side of two or more hubs keeps rows for the segments that it lacks, surveys
  them with back-off, and stores those that its sites have cached. That was not measured with a large catalog.
