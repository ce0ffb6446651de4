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
polls any handshake. So the inflow has to stop first. A node that runs out nevertheless
[empties the queues itself](bugs/k31-descriptor-exhaustion.md).

`IP_MINTTL` pauses a listener without privileges and without Granian's knowledge. A connection that is established
during the pause inherits it, so the scan clears it on every new connection.

## Costs

A request on an identified connection costs one dictionary lookup, and a chunk nothing. Between scans, the node
probes by opening one descriptor: its number shows growth, because the kernel allocates the lowest free one.

The probe first ran on a timer, whose wake-ups were a fifth of an idle hub's CPU time. It now waits until a connection
is queued at a listener. Granian can accept a connection before the event loop sees it, so the wait ends after 1 s.
Both versions ran side by side in one network of 6 hubs and 4 sites, and met the burst alternately, on a shared machine.
This burst used non-blocking sockets, so its peaks are not comparable with those above.

| Probe | Idle CPU of a hub; of a site | Peak descriptors |
|---|---|---|
| Every 50 ms | 2.3 to 2.7%; 1.2 to 1.3% | 10,822 to 16,172 in nine bursts |
| 50 ms after a connection | 2.0 to 2.2%; 0.8 to 0.9% | 12,975 to 20,000 in three: every burst gets the whole interval |
| 20 ms after a connection (chosen) | Not measured separately | 7,919 to 11,693 in six |

Granian buffers up to 408 KiB of an unfinished header. The same setting sizes reads of bodies, so it stays, and
connections without a token have their own, lower limit. 4,000 connections that each sent 400 kB of a header raised a
hub's resident memory from 83 to 607 MiB.
