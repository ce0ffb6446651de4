# K11: A slow publication stopped a site's downloads

- **Found by:** a model that reviewed the source, and then seen on real processes at `91a5c58`.
- **Symptom:** while one agent published at 500 kB/s, another got 0 of 3 segments in 30 s.
- **Cause:** downloads yield to an upload that has run for 5 s. A site uploads a segment while it arrives, so the upload
  was as slow as the agent, although the link to the hubs was idle.
- **Fix:** those 5 s start when the agent has sent the whole segment.
- **Test:** `tests/simulation/test_prefetch.py::test_site_prefetches_while_an_agent_publishes_slowly`.
- **Cost:** if both the agent and the link are slow, downloads share the link until the publication has arrived.
