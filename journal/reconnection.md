# Pings to a silent hub

**Problem.** A node pings each silent hub every 0.4 s, and each ping needs a TLS handshake. In emulated guests, where one
costs 35 ms, links stayed down for over 70 s ([observation O6](black-box-check.md#virtual-machines-at-5ade9a6)). Can the same
happen on real processors?

**Method.** Six hubs and 40 idle sites ran as processes on one 8-core machine. One hub, confined to one core, got SIGSTOP
and later SIGCONT. Each row is one run. `python -m experiments.paused_hub SECONDS` repeats the method.
Beside another experiment, it gave 5.6 s after a pause of 30 s.

| Pause | Until all 40 sites had synced with it again | The hub's CPU time meanwhile |
|---|---|---|
| 10 s | 1.6 s | 1.4 s |
| 30 s | 3.1 s | 3.0 s |
| 60 s | 8.3 s | 8.2 s |

The hub recovers while the pings continue, so their steady rate does not overload one core. But it is busy for about a
seventh of the pause, presumably with connections that their senders had abandoned. Longer pauses were not measured.

**Choice.** No back-off. It would delay the end of every long partition, whereas this delay follows only a pause, and the
other hubs serve meanwhile. A back-off was not built, so its gain is unknown. With many more sites, try it first for sites that
already reach two other hubs. The fix of [K33c](bugs/k33c-pings-to-paused-hub.md) later added one for sites.
