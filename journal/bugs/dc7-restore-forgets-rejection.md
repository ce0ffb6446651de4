# DC7: a restore forgot a rejection of the last 5 s

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** After `reject`, an orderly stop and a restore, the running agent pulled and sampled the segment.
- **Cause:** The site answered before a hub stored the rejection, and sent no report at its stop.
- **Fix:** The site sends its report to the reachable hubs before it answers. A report at the stop would not cover a crash.
- **Test:** `tests/safety/test_agent_requests.py::test_rejection_survives_an_immediate_loss_of_the_site_disk`.
- **Cost:** Each `reject` sends one report to each hub, and waits up to 2 s for it. If no hub answers, it still succeeds,
  because agents must work offline; until the next report, only the site's disk and later checkpoints have the rejection.
- **Second fix:** the process keeps its latest 1,000 rejected IDs, and presents them whenever it reopens its session. The
  response to `reject` has the disk's version, so the process also reveals a rollback. Reasons are not restored. See
  `test_offline_rejection_survives_the_loss_of_the_site_disk` and the tests after it.

## Given up

An offline rejection whose process ends too, without a later checkpoint. Then no copy of it exists. The only alternative
is to refuse `reject` while no hub answers, which would stop the released manual's learning loop at an offline site.
A model coded that refusal: `reject` raised `UnavailableError` after the agent's timeout, which failed
`test_offline_rejection_survives_the_loss_of_the_site_disk`, and kept the rejection no better. Without the refusal, the hubs,
the empty disk and the new process are the same as if `reject` had not been called, and then the segment must come (P3).
Likewise, readers do not know of the rejection until that process next uses its session.
`tests/known_issues/test_offline_site.py` has the case.
