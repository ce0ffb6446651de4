# K33b: A link's first upload could stall for 450 s

- **Found by:** a model that measured uploads on slow links ([upload route](../upload-route.md)).
- **Cause:** an unmeasured link gets the time to drain 20 MiB of buffers at 50 kB/s. An overdue upload was hedged only
  at other hubs, so with one usable hub, a stalled connection delayed the save for that whole timeout.
- **Fix:** if the only hub answers probes while an overdue upload's connection has accepted nothing for 60 s, a second
  connection starts beside it, once. The first to finish ends the other.
- **Rejected, not tried:** a timeout of 90 s, which the expected-failure test required. A sender cannot tell a stalled
  connection from draining buffers, and a fixed timeout had already kept uploads at 4 Mbit/s from finishing. So the
  timeout stays; it now delays a save only if no hub answers, or both connections stall.
- **Test:** `tests/simulation/test_hedging.py::test_first_upload_gets_a_second_connection_to_the_only_hub`.
- **Cost:** on a link whose buffers take over 60 s to drain, an overdue segment can be sent twice.
