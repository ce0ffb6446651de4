# HU8: a full hub refused reads of its peers' segments

- **Found by** a model tester, on real processes at 91a5c58.
- **Symptom:** GET answered 507, and a site that reached only that hub missed 20 of 30 segments.
- **Cause:** every relay needed a cache file.
- **Fix:** without space for one, the hub streams from a peer, and withholds the last chunk until the hash matches.
- **Test:** `tests/simulation/test_relay.py`.
- **Cost:** such a relay is not shared between clients, follows two refused cache fills, and reads the whole segment for a
  range.
