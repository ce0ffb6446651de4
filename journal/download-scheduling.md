# Scheduling downloads by chunk

## Problem

Admission pools bound how many downloads run, and nothing else. Reading the code showed two faults. Twelve clients
with eight stalled downloads each held all 96 slots for 30 s. And the second copy of an upload was one TCP flow among
97, on an event loop whose every iteration served all of them. The version with pools alone was not measured.

## Options

| Option | Outcome |
|---|---|
| A chunk holds a slot while it is written, and loses it after a lease | Not built. 16 slots of 256 kB with a 2 ms lease cap a hub at 2 GB/s once clients are slow, and a shorter lease does nothing. |
| Uploads always come first | Not built. One site that needs 30 s for an upload would stop all downloads for 30 s. |
| Four turns in each loop iteration, in rotation over clients; nothing is held during the write | Chosen. It needs no timeout, and a stalled writer simply asks for no turn. |
| Uploads pause downloads during congestion, for at most 20% of the time | Chosen. It is the only one of these that frees the link, and 80% is left for downloads. |
| Each client's first download is always admitted | Chosen. Stalled clients can use up only the shared slots. |

## What went wrong

- The first rotation dropped a client while it wrote its chunk, and readmitted it last. In the unit test, a client with
  eight downloads got 249 turns against 197. A client now keeps its rank until a turn finds its queue empty.
- With 96 shared slots and 170 reserved ones the hub reached 516 MB. With 48 shared slots: 450 MB.
- With 40 site nodes on the hub's own machine and disk, upload p99 rose 17-fold, while 150 clients that write nothing
  left it unchanged at the same 1.5 GB/s. That scenario needs separate machines.

[Capacity](../docs/capacity.md) has the present figures.
