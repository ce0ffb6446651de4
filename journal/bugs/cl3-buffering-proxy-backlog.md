# CL3: Behind a buffering proxy, a backlog was never downloaded

- **Found by:** a model tester, on real processes at `91a5c58`.
- **Symptom:** at 32 Mbit/s, 0 of 4 segments of 40 MB arrived in 130 s, while the link carried 530 MB.
- **Cause:** such a proxy sends the headers after the whole body. Four concurrent downloads took 40 s, and the timeout
  for the headers was always 30 s.
- **Fix:** each link's timeout is four times its longest recent wait, from 30 s to 960 s. A wait that timed out counts
  too, and is forgotten after an hour. A suspension for an upload also discards a buffered download, so a download
  is not suspended again after two attempts that gained no byte.
- **Rejected, not tried:** small `Range` requests. A proxy that scans whole bodies may ignore `Range`.
- **Tests:** in `tests/transport/test_slow_downloads.py`: `test_backlog_is_downloaded_through_a_buffering_proxy`,
  `test_response_timeout_is_bounded_and_returns_to_its_default` and
  `test_download_completes_if_every_suspension_discards_its_progress`.
- **Cost:** the first attempt at each hub still times out. A hub that repeatedly does not answer is awaited for up to
  960 s, but only after the other hubs were tried.
