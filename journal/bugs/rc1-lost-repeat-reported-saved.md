# RC1: a repeat of a lost segment was `saved` without any hub

- **Found by** a model tester, on real processes.
- **Symptom:** `publish` exited with 0 while the outbox had the only copy.
- **Cause:** the fix of CL10 took a listing, and the absence of a reported loss, for evidence of two replicas.
- **Fix:** that fix is undone. A queued segment is `saved` only by the answer to its upload.
- **Test:** `tests/simulation/test_repeated_publications.py::test_repeat_of_a_lost_segment_is_queued_while_no_hub_can_save`.
- **Cost:** it reopened CL10, which was fixed later.

## After the loss of the repeat's outbox file

- **Symptom:** The receipt said `saved`, although no node had the segment.
- **Cause:** Without an outbox entry, receipts and the report of losses followed the first publication's listing.
- **Fix:** A repeat of a listed or saved segment sets its rows in `publications` to `unknown`, which overrides the listing
  until an upload completes.
- **Tests:** `test_repeat_of_a_lost_segment_is_not_saved_by_the_loss_of_its_file` and
  `test_only_an_upload_saves_a_repeat_whose_file_was_lost`, in the same file.

## After the loss of the database too

- **Symptom and cause:** The status `unknown` was lost with the database, so the receipt followed the listing again.
- **Fix:** The [receipt names its publication](../receipt-ids.md), and only a row that an upload wrote confirms it.
- **Test:** `test_repeat_of_a_lost_segment_is_not_saved_by_the_loss_of_the_database`.
- **Cost:** After that loss, a saved repeat whose receipt nobody had polled raises `NotFoundError`.

## Given up

- A request without `receipt_ids` is the same for the saved first publication and for the lost repeat, and a site without
  its database cannot tell them apart. The expected failure is `test_request_without_receipt_ids_does_not_confirm_a_lost_repeat`.

## Open: a segment that the site did not list yet

A site that lists a segment only after a publication whose file it lost takes that add for a save from elsewhere, although
the add may be older and its replicas lost. `test_late_listing_of_a_lost_segment_does_not_confirm_a_lost_publication`
reproduces that as an expected failure. A model tried two changes to `Outbox.resolve_losses`, in the simulator.
In both, a lost entry has the status `unknown`.

1. **No add ends a loss.** The receipt is then right, but a real save by another site no longer ends the loss:
   `test_loss_is_found_offline_and_ends_when_the_segment_is_saved_elsewhere_or_pruned` fails.
2. **An add ends a loss only if a hub verifies a replica.** The site sends `VerifyCopies`. If hubs answer and none finds a
   replica, it sets the rows to `unknown`. **This worked**, in 11 lines: the expected failure passed, as did the
   other tests of losses in its file and in `test_outbox_faults.py`, apart from the one that is given up above.

The second is not in 0.2.0, because it came after the source's last full check. It lets sites call a route of operators,
which makes hubs hash files. It also accepts one replica where `saved` promises two. Neither that, nor hubs of an earlier
release, nor holders that are only unreachable were tested.
