# TCP buffers

**Problem.** With 60 ms between hubs, a save took 1.6 to 2.1 s at p50 and up to 4.9 s, no better than the baseline,
while a plain transfer to the first hub took 0.5 s. A trace showed hub-to-hub copies of up to 6 s. `ss -ti` showed
connections that were limited by the receive window for 0.4 s or more, with BBR estimates of 200 to 400 Mbit/s.

**Tried.** One run of 20 to 36 saves for each cell, on the network of [Performance](../docs/performance.md), with a
16 MiB send buffer. Seconds from the first byte at the site to the add, as p50 / maximum.

| Change | 40 sites | 6 sites |
|---|---|---|
| Separate connection pools for transfers and messages | 2.9 / 6.1 | |
| A new connection for each transfer | 2.8 / 5.1 | 2.6 / 5.4 |
| Separate pools, CUBIC, no slow start after idle | | 1.6 / 4.5 |
| **Initial receive buffer of 16 MiB** | **0.95 / 2.0** | |
| That buffer, and a new connection for each transfer | | 0.92 / 1.3 |
| That buffer, CUBIC, no slow start after idle (6 sites: separate pools too) | 1.3 / 2.5 | 0.86 / 1.5 |

A plain transfer between two hubs took 1.3 s with the default 4 MiB send buffer, and 0.9 s with 12 MB or 32 MiB.

**Wrong guess.** Long polls were thought to spoil the congestion state of pooled connections. New connections were as slow.

**Choice.** Ship the two buffer sizes, and change no code. The 60,000-byte MTU probably exaggerates the effect, since
the default buffer holds only two such packets. [Several streams](upload-streams.md) were tried later.
