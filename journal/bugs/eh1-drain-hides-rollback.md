# EH1: A drain removed a rolled-back hub before its check had ended

- **Found by:** a model tester, on real processes.
- **Symptom:** after the drain, `hub remove --dead` of its partner needed no `--abandon-last-copies`, and 4 of 4 saved
  segments were lost.
- **Cause:** `is_drained` needed one answer to the rollback check. The check for last copies asks only members.
- **Fix:** a hub seals, and reports that it is drained, only with all answers. `hub remove` names the awaited hub. [The
  design](../rollback-witnesses.md) lists the other uses of an unconfirmed hub.
- **Test:**
  `tests/simulation/test_unconfirmed_hubs.py::test_drain_of_a_rolled_back_hub_waits_for_the_hub_with_the_last_copy`.
- **Cost:** a hub that started while another was down finishes its drain only when that one answers or is removed.
