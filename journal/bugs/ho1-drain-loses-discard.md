# HO1: two drains lost a confirmed discard

- **Found by** a model tester, on real processes. A model wrote the fix.
- **Symptom:** two of four hubs missed a discard, and the site lost its disk. After the other two were drained, the
  restored site uploaded the segment.
- **Cause:** outside a recovery, a hub copied only the reports that it lacked, and a drain handed over none.
- **Fix:** a hub always takes the later report. It asks each peer when that peer or it restarts, and when the members or
  their states change. It asks a drained peer once more before it removes it. The site's clock orders reports of one
  version, because a status can change without a commit.
- **Failed attempt:** to delay the removal until that copy succeeds. A hub that restarts after its seal serves no report,
  so its drain never ended, which a test in `test_unconfirmed_hubs.py` showed.
- **Second fix:** one site's invalid report ended each copy, so the reports of the sites after it were never handed over. The copy now
  continues. `test_invalid_report_of_another_site_does_not_stop_the_handover` shows it.
- **Rejected:** a leaving hub that sends its reports. A hub's token alone could then forge discards.
- **Test:** `tests/simulation/test_report_copies.py`.
- **Cost:** at each of those events, a hub downloads each site's report from the peers concerned. Not measured.

## Given up

A hub copies only from upgraded peers that it can dial. A report that arrives during a drain also stays behind if the
last copy fails. The expected failure is `test_discard_outlasts_the_drains_of_hubs_that_only_dial_out`.

**Failed attempt:** the removal waited for a successful copy, also from a peer that no hub can dial. In that test, the first drain
then did not end within the timeout. Only a new message from the leaving hub could hand over its reports.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
