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
- By reading: a site that lists a segment only after a publication whose file it lost takes that add for a save from
  elsewhere, although the add may be older and its replicas lost. No fix was attempted; it needs a check of replicas by hubs.
