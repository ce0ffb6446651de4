# GL5: a restored site handed an agent its own repeat

- **Found by** a model tester, on real processes at `ca78697`.
- **Symptom:** an agent published content that another site had published first. Its site was restored before the next
  report, and the agent's pull yielded the segment.
- **Cause:** only reports and checkpoints contained such repeats (SI9).
- **Fix:** a process sends the IDs of its latest 4,096 publications when it reopens its session, and the site records
  those that no add attributes to it.
- **Test:** `tests/simulation/test_session_reopening.py::test_running_agent_gets_no_own_repeat_after_a_disk_loss`.
- **Cost:** one optional field of `open-agent`, which an earlier site ignores, and one look-up of these IDs in each
  load.
- **Still open:** if the process ends too, before a checkpoint, neither the site nor a hub has a record of the repeat.
  `tests/known_issues/test_own_repeats.py` shows it.

## Given up

A model coded this: the site pushes its report before it answers `saved` to a receipt, if an agent has a repeat. An agent that
had called `wait` then got no own repeat after a disk loss. It still did without `wait`, and in the expected failure. The push
can also add 2 s to each status, so it was discarded.

For a repeat that was only queued, no fix exists. The hubs, the empty disk and the new process are the same as if the agent had
never published, and then it must get the segment (P3). A `publish` that waits for a hub would not queue offline (P1).
