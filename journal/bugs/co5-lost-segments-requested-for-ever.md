# CO5: A site requests a lost segment for ever

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with 300 lost segments, four sites that reached only one hub sent it 2,743 and 4,173 failing requests in
  20 s, in two runs on an overloaded machine. Saves were 5 times slower, and each pull took its whole timeout. Sites
  that reached all hubs sent none.
- **Cause:** a hub reports only the lost segments whose home it is. The site retries the others after a fixed 0.5 s
  (`site/prefetch.py`), and each attempt makes the hub ask every peer.
- **Fix:** a hub announces its peers' counts, and relays their lists to the sites that cannot reach them. A back-off
  alone would have left each pull waiting for its timeout. See also the [restart storm](restart-storm.md).
- **Test:** `tests/simulation/test_lost_segment_requests.py`.
- **Cost:** two optional fields, and hubs may call `list-unavailable-segments`. The site and both hubs need 0.2.0.
