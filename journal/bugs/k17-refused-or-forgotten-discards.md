# K17: discards were refused or forgotten

- **Found by** a model that read the documents and the journal.
- **Symptom:** a recovering site uploaded what it had refused to discard. A restore undid a discard that no hub stored.
- **Cause:** a refusal left no trace, and the site kept discards only in its database.
- **Fix:** a refusal holds the segments, and all discards are also files in `segments/`.
- **Test:** `tests/safety/test_discard_order.py::test_discard_that_no_hub_stores`, `test_discard_that_a_recovering_site_refuses_stops_the_upload`.
- **Cost:** during a recovery, a replaced token can hold queued segments until they are published again.

## After the rebuild of all hubs

- **Cause:** only the site sent its report, so rebuilding each hub while the site was down lost every copy. That also hid
  the site's faults (DO7).
- **Fix:** before its recovery ends, a hub copies later reports from its peers. [HO1](ho1-drain-loses-discard.md) extends that
  to other times. A copy keeps its time and credential, so a void report stays void.
- **Test:** the case `rebuilt_hubs` of the first test above, and `tests/simulation/test_report_copies.py`.
- **Cost:** one new request, for each site and peer in a recovery. A failed copy is retried after the recovery, so that it
  cannot stall one.

## Open: over 10,000 discards

A report has a size limit, so hubs store no further discard. `discard` then exits with 1 and names the ID, also when it is
repeated (DC1), and a prune makes it final. No fix was attempted: it needs unbounded, replicated state, which is what a
prune is, and a site may not prune.
