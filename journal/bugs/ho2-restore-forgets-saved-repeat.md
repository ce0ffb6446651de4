# HO2: after a restore, a saved repeat is reported as unconfirmed

- **Found by** a model tester, on real processes. It is a regression of the [fix of RC1](rc1-lost-repeat-reported-saved.md).
- **Symptom:** a site published content that was saved already, uploaded it, and was restored from an earlier backup.
  `flush` and `wait` raised `NotFoundError`, although two replicas were intact.
- **Cause:** only a row in the site's database confirms a repeat.
- **Test:** the expected failure `test_saved_repeat_stays_saved_after_a_restore`.

## Given up

A model tried two answers for a receipt without a row: to follow the listing, which undoes the fix of RC1, and to follow it
unless a hub reports the segment as unavailable. Both pass this test, and both fail
`test_repeat_of_a_lost_segment_is_not_saved_by_the_loss_of_the_database`: they say `saved` for a segment without any replica.
That is worse than an error whose remedy, to publish again, is harmless. A fix needs a request by which a site has two hubs
verify their replicas without an upload.

A model then coded a third answer: within the status request, and for at most 5 s, the site downloads the listed segment and
uploads it as a repair. That passes both tests, and says `saved` only after two hubs have. But it depends on the link: with
transfers of 6 s, `wait` raised `NotFoundError` again. It also turns each status of such a receipt into two transfers, even if
the receipt has seen the save. A background version needs a worker and an outcome for each receipt, and was not written.
