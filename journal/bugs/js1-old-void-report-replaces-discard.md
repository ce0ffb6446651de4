# JS1: an old void report erased a confirmed discard at every hub

- **Found by** a model tester, on real processes. [The fix of HO1](ho1-drain-loses-discard.md) caused it. A model wrote this fix.
- **Symptom:** a hub was down across two reissues and a rebuild of a site. After its return, the restored site uploaded a
  discarded segment.
- **Cause:** hubs ordered two void reports by version, but `recovery_count` restarts after a reissue and rebuild.
- **Fix:** a void report replaces one of another credential only if it has a higher version and also reached a hub later.
- **Tried and dropped:** continuing the count from a void report. That needs a new field, and a forged count still wins.
- **Test:** `tests/simulation/test_report_copies.py::test_void_report_of_an_earlier_credential_does_not_replace_a_discard`.
- **Cost:** if version and time disagree, each hub keeps its own void report; a recovering site reads the discards of
  both. The order relies on hubs' clocks differing by less than the time between the two reports.
