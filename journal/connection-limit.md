# Limiting connections

Only the process's descriptor limit bounded a node's connections, and the store needs descriptors too. Granian 3.0 has
no connection limit: `backpressure` bounds requests that wait for a blocking thread, and its accept loop never waits.
It tells the application of requests only, so a connection that sends none is invisible.

## Options

| Option | Result |
|---|---|
| A relay in front of Granian | Not built: it copies every byte once more. |
| A shorter header timeout | It bounds age, not count, and it also closes healthy idle connections. |
| Scan `/proc/self/fd`, and shut down the excess | Passed the tests, which opened connections at a moderate rate. Failed the burst below. |
| The scan, with the listeners paused during a burst | Chosen. |

The burst: three processes on loopback each open 10,000 connections as fast as they can, and send nothing. The hub had
20,000 descriptors, on a shared 8-core machine.

| | Peak descriptors | Afterwards |
|---|---|---|
| Scan alone | 20,000 | No segment was saved before the run's timeout of 70 s. |
| Scan and pause, three bursts | 8,264; 5,960; 5,407 | The next segment was saved. |

The wrong guess was that a socket is closed soon after its shutdown. Granian's TLS listener accepts up to 64 connections
for each handshake that it finishes. Once `accept` fails for lack of descriptors, it sleeps and accepts again before it
polls any handshake. So the inflow has to stop first, and a node that runs out nevertheless exits, to be restarted.

`IP_MINTTL` pauses a listener without privileges and without Granian's knowledge. A connection that is established
during the pause inherits it, so the scan clears it on every new connection.

## Costs

A request on an identified connection costs one dictionary lookup, and a chunk nothing. Between scans, the node opens
one descriptor every 50 ms: its number shows growth, because the kernel allocates the lowest free one.

Granian buffers up to 408 KiB of an unfinished header. The same setting sizes reads of bodies, so it stays, and
connections without a token have their own, lower limit. 4,000 connections that each sent 400 kB of a header raised a
hub's resident memory from 83 to 607 MiB.
