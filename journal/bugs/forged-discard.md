# Forged discard: a leaked site token could delete queued segments

- **Found by** a model, with a simulated test.
- **Symptom:** a site that was restored after `site reissue` deleted a segment that only a forged report had discarded.
- **Cause:** a recovery applied a void report's discards in full, so that an old backup would upload nothing discarded.
- **Fix:** it gives each a negative nonce, which names no publication. The segment is then held: neither deleted nor
  uploaded. The site reports that nonce from then on, so a second recovery deletes nothing either.
- **Test:** `tests/safety/test_site_reissue.py::test_discard_sent_with_a_withdrawn_site_token_deletes_no_queued_segment`.
- **Cost:** a genuine discard that only a void report records must be repeated to free the space.
