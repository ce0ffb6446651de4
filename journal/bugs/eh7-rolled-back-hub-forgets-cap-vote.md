# EH7: A rolled-back hub votes on cap prunes without its earlier vote

[Q9](../hub-starts.md#cap-votes-q9) has since replaced the fix for four or more voters. The case of three remains.

- **Found by:** a model tester, by reading. A model developer showed the forgotten vote in the simulator, but no second
  prune.
- **Cause:** an unconfirmed hub voted. With an uninformed hub, it can select other victims for an excess that is already
  pruned.
- **Fix:** a hub votes only if at most one voter has not answered its rollback check. With four or more voters, another
  hub of any earlier majority has then answered.
- **Given up:** three voters. Refusing there would stop cap prunes, and then saving, after one dead hub and one restart.
  No running node can tell that from this rollback ([proof](../rollback-witnesses.md#which-waits-are-necessary)), so no
  fix keeps both. Requiring all three votes would stop saving after one dead hub even without a restart.
- **Tried:** with three voters, voting only after both others have answered. The expected failure then passed. But in a simulation
  with caps of 10 kB, one dead hub and one restart, 30 publications were not all saved within the test's timeout. Without the change they were.
- **Test:** `tests/simulation/test_unconfirmed_hubs.py::test_hub_that_lacks_two_answers_does_not_vote_on_cap_prunes`,
  and an expected failure in `tests/known_issues/test_undetected_rollback.py`.
- **Cost:** a hub that starts while two voters are down does not vote.
