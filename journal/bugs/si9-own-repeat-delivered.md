# SI9: after a disk loss, an agent was delivered its own segments

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** an agent got 5 segments that it had published after another agent.
- **Cause:** the add names the first publisher, and only the site's database knew the second.
- **Fix:** the table `repeats` lists such publications. Reports and checkpoints include their dots.
- **Test:** `tests/safety/test_site_rebuild.py::test_second_publisher_is_not_delivered_its_own_segment_after_a_rebuild`.
- **Cost:** one more lookup for each publication and each batch of adds; not timed. Repeats from before the upgrade are
  not listed.
