# RM1: an upload that was never saved pruned the tolerance (partly open)

- **Found by** a model tester, on real processes. The second fix for RT14 had caused it.
- **Symptom:** two hubs of 10 MB held 9.2 MB. After the upgrade, a queued segment of 2 MB pruned 2 of 92, and stayed queued.
- **Cause:** every refusal suspended the tolerance, on which upgrades and lower caps rely.
- **Fix:** it is suspended only if the prune would admit the upload, and its sender has retried it after 2 s or more. A site
  retries only verified segments of its outbox.
- **Tests:** `tests/simulation/test_full_network.py`: `test_upload_that_no_prune_would_admit_prunes_nothing_within_the_tolerance`,
  and `test_abandoned_upload_prunes_nothing_within_the_tolerance`.
- **Cost:** such an upload waits for one more retry.

## The retry itself was refused

A model tester found that this fix only moved the problem: two attempts 5 s apart had saved the segment before, and now
pruned without saving it. The retry that suspends the tolerance now waits up to 10 s for the prune, and uses the space.
The test is the case `[0, 5]`. Dropping the retry condition was tried too: a single refused attempt then pruned 3 segments.

## Given up

A retry that is interrupted, exceeds that timeout or finds the second hub still full, and is then discarded, still prunes
the tolerance, but nothing below the limit (`test_interrupted_retry_prunes_nothing_within_the_tolerance`). A hub without space for
an upload has three choices, and the other two were rejected on paper:

- **Prune first.** No hub can know that the sender will try again.
- **Refuse it for ever.** That is the stall of [RT14](rt14-large-segments.md) and seed 427.
- **Store it above the cap, and prune afterwards.** This would end RT14 and RM2 too. But an interrupted upload then leaves an
  unlisted replica above the cap, which no prune removes. With two hubs, that stops saving for segments of every size.
