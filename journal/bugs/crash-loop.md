# A hub in a crash loop was never repaired

- **Found by** the model that fixed [HU7](hu7-hub-that-only-dials-out.md), and shown in the simulator.
- **Symptom:** a hub that was down for 15 of every 16 s kept its segments at one usable copy (`repair_delay` 20 s).
- **Cause:** each answer restarted the delay.
- **Fix:** `hub/outages.py` adds up short outages, including the time in which a hub answers but is not ready. Each second of
  uptime cancels a tenth of a second. The hub stays absent between crashes, or the substitutes would evict and copy in turns.
  It still takes a copy that no other hub can.
- **Rejected on paper:** a reset after a fixed uptime, because rare failures of a link would add up without bound.
- **Test:** `tests/simulation/test_delayed_repair.py`.
- **Cost:** a third copy during the loop, and for up to `repair_delay` after it. The sum is in memory, so a peer's own restart
  clears it. A hub that is usable for over 91% of the time counts as present.
