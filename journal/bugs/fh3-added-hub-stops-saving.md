# FH3: where only one hub dials, `hub add` and a prune stopped saving (partly open)

- **Found by** a model tester, on real processes. It is a remainder of [K1](k1-one-way-links.md).
- **Symptom:** of three hubs, only one could dial. After `hub add` without a start, a prune failed, and saving stopped for
  the 15 to 20 s observed. `hub remove --dead --abandon-last-copies` of the added hub failed too.
- **Cause:** `verify_sender` in `hub/peer_trust.py` counts the unstarted hub as a missing report, so the listeners refused
  the prune. By R9 they also refused every add that was sent with it.
- **Fix, for saving:** if a push changes nothing, the dialler repeats it without its pending prunes and settings.
  A pending prune explains no gap, so R9 holds.
- **Test:** `test_saving_continues_while_no_listener_takes_a_prune` in `tests/simulation/test_one_way_links.py`.
- **Cost:** a second request for each push while such a record is pending.

## Given up

The prune still takes no effect: `tests/known_issues/test_single_dialler.py`. The listener has no contact with the third or
the added hub. It would receive the same messages if the added hub had started, and the two had removed the dialler. So
skipping an unstarted hub would reopen [EH2](eh2-removed-hub-signature.md).

The dialler could relay the other listeners' reports, signed over a fresh nonce. That was not built: it needs a new
message, and a signature identifies a host, so a removed hub could sign for a member on its own host.

Saving still stops if every reachable listener refuses a prune that is already in effect at the dialler, if the
listeners restart and so take no copies, or if the network is full and needs a cap prune.
