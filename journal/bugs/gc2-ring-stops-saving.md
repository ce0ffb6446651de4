# GC2: a full ring of hubs stopped saving

- **Found by** a model tester, on real processes.
- **Symptom:** six hubs of 1 MB each dialled only two neighbours. 6 of 40 further segments were saved.
- **Causes:** votes on cap prunes and confirmations of a first limit needed direct links. And a holder moved a replica to a hub
  that the other holder could not reach, so three copies remained and filled the caps below the limit. Relaying alone left that stall.
- **Fix:** a hub that dials too few others has its peers relay those three requests (`hub/cap_relay.py`), and counts the answers by
  name. A move goes only to a hub that every visible holder reaches.
- **Tests:** `tests/simulation/test_cap_prunes.py`: `test_ring_of_hubs_adopts_its_first_limit_and_keeps_saving` and
  `test_voter_that_two_hubs_relay_counts_once`.
  `tests/network/test_partial_partitions.py` had relied on the surplus copy. It now cuts the link after the save to get three
  copies, and also checks that a save during the cut gets none.
- **Cost:** optional fields in three hub requests and their responses. While an excess awaits a majority, a hub probes every 5 s.

## A network that is nearly full

The tester's case cuts the links of a network that is nearly full. It still saved only 5 of 40 segments in one of three runs.
A holder that loses its link to the other holder makes a further copy, and can evict none without direct vouches (R6). Those
copies filled the caps, and no outage may prune below the limit. They now leave an [upload reserve](../repair-after-outage.md#space-for-uploads).
See `test_network_keeps_saving_beyond_its_limit_after_it_becomes_a_ring` in `tests/simulation/test_repair_after_outage.py`.
