# RM1: an upload that was never saved pruned the tolerance (partly open)

- **Found by** a model tester, on real processes. The second fix for RT14 had caused it.
- **Symptom:** two hubs of 10 MB held 9.2 MB. After the upgrade, a queued segment of 2 MB pruned 2 of 92, and stayed queued.
- **Cause:** every refusal suspended the tolerance, on which upgrades and lower caps rely.
- **Fix:** it is suspended only if the prune would admit the upload, and its sender has retried it after 2 s or more. A site
  retries only verified segments of its outbox.
- **Tests:** `tests/simulation/test_full_network.py`: `test_upload_that_no_prune_would_admit_prunes_nothing_within_the_tolerance`,
  and `test_abandoned_upload_prunes_nothing_within_the_tolerance`, whose case with a retry is expected to fail.
- **Cost:** such an upload waits for one more retry.

## Given up

An upload that is retried and then discarded still prunes the tolerance, but nothing below the limit. A hub without space for
an upload has three choices, and the other two were rejected on paper:

- **Prune first.** No hub can know that the sender will try again.
- **Refuse it for ever.** That is the stall of [RT14](rt14-large-segments.md) and seed 427.
- **Store it above the cap, and prune afterwards.** This would end RT14 and RM2 too. But an interrupted upload then leaves an
  unlisted replica above the cap, which no prune removes. With two hubs, that stops saving for segments of every size.

A model tester noted that two attempts 5 s apart saved the segment before the fix, and now prune without saving it: the
prune follows the second attempt, so saving takes a third. Two remedies were tried in the simulator:

- **Drop the retry condition.** The two attempts then save the segment, and 12 are pruned. But a single refused attempt
  prunes 3 and saves nothing, which is worse.
- **Let the retry wait up to 10 s for the space.** That saved the segment, but stalled
  `test_full_network_saves_large_segments_while_a_hub_is_down`.
  A wait that ended with the prune failed that test too.
