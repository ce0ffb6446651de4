# CL4: Behind a buffering proxy, segments were downloaded several times

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** with four healthy hubs at 160 Mbit/s, the link carried 3 to 4 times the segments' bytes.
- **Cause:** a hub had the time of 4 MiB for its first byte, so the site abandoned each hub in turn.
- **Fix:** if the latest download of over 4 MiB waited half of its time for its first byte, the next one gets the time
  of the whole segment for it. That time grows when other downloads start.
- **Tests:** in `tests/transport/test_slow_downloads.py`: `test_segment_is_downloaded_once_through_a_buffering_proxy`
  and `test_backlog_after_single_downloads_is_downloaded_once_through_a_buffering_proxy`.
- **Cost:** behind such a proxy, or after one late response, a frozen hub is abandoned after three times a segment's
  usual duration.
