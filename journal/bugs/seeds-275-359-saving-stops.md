# Two simulator seeds never resumed saving

- **Found by:** the simulator, in 2 of 900 seeds. The causes below come from its logs and the source. Any change to the
  protocol gives a seed another schedule, so these seeds no longer replay those runs.
- **Seed 275:** two of four hubs drained with `--allow-shrink` while one of them restarted with a higher cap, and nothing was
  pruned afterwards. A cap's consent and a removal's shared one key, so one could overwrite the other. Each is now a field
  of its own record. Test: `tests/simulation/test_cap_consent.py::test_cap_change_of_a_leaving_hub_keeps_the_consent_to_its_drain`.
- **Seed 359:** a lasting partition isolated one of four hubs and left a chain of three, in which no connected pair had space.
  Saving would need a prune below the limit, which no outage may cause. The simulator's expectation was wrong. It now excuses
  a site only while every pair of hubs that it reaches includes a full one, and still requires the save after the heal.
- **Cost:** none.
