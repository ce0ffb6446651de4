# OP8: no check noticed a full catalog disk

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** with `data/segments` on another file system, `status --check` and `doctor` passed with under 100 kB free for
  the catalog.
- **Cause:** only the volume of the segments was measured.
- **Fix:** nodes also report `catalog_free_bytes`, which the checks and the alert use.
- **Test:** `tests/monitoring/test_catalog_disk.py`.
- **Cost:** a new status field and metric. A hub that is not upgraded drops the field from sites' reports.
