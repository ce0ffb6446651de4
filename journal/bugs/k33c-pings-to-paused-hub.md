# K33c: a paused hub was busy with abandoned pings

- **Found by** a model, in the [reconnection experiment](../reconnection.md).
- **Symptom:** with 40 sites, a hub was busy for a seventh of its pause.
- **Cause:** each site opened a connection every 0.4 s, and the hub presumably handled them all when it resumed.
- **Fix:** after 10 s of silence, a ready site that reaches another hub with a peer sends one ping at a time, with a
  timeout of 8 s. In a simulated pause of 120 s, a site queued 295 pings before, and fewer than 50 now.
  Every other site does so after 30 s: in a pause of 300 s, it queued 745 before, and fewer than 120 now.
- **Test:** `tests/simulation/test_reconnection.py`. The experiment was not repeated.
- **Cost:** a site notices the end of such a silent partition up to 8 s later. Hubs ping as before.
