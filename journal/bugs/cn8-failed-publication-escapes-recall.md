# CN8: a failed publication escaped a recall

- **Found by** a model tester, on real processes.
- **Symptom:** after a failed directory sync, `outbox discard --all` found nothing, and the next start uploaded the segment.
- **Cause:** the file had its name, but no entry in memory.
- **Fix:** a named file is queued at once, even if `publish` fails.
- **Test:** `tests/safety/test_discard_order.py::test_discard_finds_the_file_of_a_failed_publication`.
- **Cost:** none.
