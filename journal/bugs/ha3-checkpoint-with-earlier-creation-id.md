# HA3: a checkpoint from before a rebuild restored a removed agent's rejections

- **Found by** a model tester, on real processes. The fix of [FH4](fh4-successor-checkpoint-loses-rejections.md) caused it.
- **Symptom:** after a reissue, a rebuild and `agent remove`, a new agent loaded an old checkpoint and got 2 of 3 segments.
- **Cause:** the rebuild gave the agent another `creation_id`, or none through hubs of an earlier release. The removal
  recorded only that one.
- **Fix:** a cursor keeps the other creation IDs that its agent presents, in a reopen or in an accepted checkpoint. The
  removal records those too.
- **Test:** `tests/safety/test_reused_agent_names.py::test_removal_covers_a_checkpoint_from_before_a_reissue_and_rebuild`.
- **Cost:** up to 16 IDs in a cursor's row. Reports have them only after the removal.
- **Second fix:** no process had to present the earlier ID. A void report has it, so a recovery stores it, and the next removal
  of that name records it. A forged ID only makes a checkpoint's rejections not apply. This costs one stored value. See
  `test_removal_covers_a_checkpoint_that_no_process_has_presented_since_a_reissue`.

## Given up

An ID that neither a process nor a report has shown to the site's present disk: after a second rebuild, or through hubs of an
earlier release. To the site, that
checkpoint looks like FH4's, whose rejections must apply. Ignoring every unknown ID was ES6's first fix, and delivered segments
that a live agent had rejected. Here the caller loads a checkpoint that has the rejection, which is the lesser fault. See
`tests/known_issues/test_fenced_agents.py`.

A model then tried reports that carry the earlier IDs: an optional field of `SiteReport` with up to 16 for each name, from the
cursors' aliases and from void reports, which each recovery stores again. **This worked** for the second rebuild, in 12 lines.
In the simulator, the expected failure passed, as did the six checkpoint cases of `tests/safety/test_reused_agent_names.py`.

It is not in 0.2.0, because it changes the protocol and came after the source's last full check. Its effect on the size limit
of a report was not tested. Nor were hubs of an earlier release, which drop fields that they do not know, so that case would remain.

**Closed in 0.3.0** by [tickets and majority starts](../tickets.md), which replaced the code described here.
