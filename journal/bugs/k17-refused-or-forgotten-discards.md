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
repeated (DC1), and a prune makes it final. A site may not prune.

### Given up

A model tried this in the simulator, with a limit of 0 discards: if the reported list is full, a recovery holds every
publication that the restored disk has queued (3 lines in `repeat_discards`).

| Queued in the backup | Without the change | With it |
|---|---|---|
| Discarded later | Uploaded | Held |
| Never discarded | Saved | Held |

So it stops the upload, but it also stops the saving of accepted publications, at every recovery of that site, because the
list never shrinks. It was not kept: a discard that exited with 1 and named its remedy would be traded for those publications.

No bounded report avoids both results. A backup can hold more subsets of publications than such a report has values, so two
histories with different discards leave the same report and the same restored disk. Some segment must be uploaded in one,
and must not be in the other. A higher limit only moves this case. Records for each discard at the hubs would remove it for a connected site,
and were not tried.
