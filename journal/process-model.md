# One process, with TLS in native threads

**Problem.** A hub must serve 0.2 to 1.4 GB/s over TLS on one port, and answer small requests meanwhile. One asyncio
process with Python's `ssl` serves 0.5 to 0.7 GB/s. The starting design was a main process with aiohttp worker processes.

That design splits admission control, the cache index and coalescing across processes, and relays every control request
over a local socket, because a TLS connection cannot be passed on after its first request has been read.

**Tried.** Granian's embedded server in one process, 4 cores for the server and 4 for a pyreqwest client, loopback,
40 MB file, single runs on a noisy 8-core VM.

| Variant | 150 readers, GB/s | Server CPU s/GB | Of that, event loop |
|---|---|---|---|
| One embedded server, `runtime_threads=4`, 256 KiB writes | 1.52 | 1.07 | 0.38 |
| Four embedded servers on one port, `write_file` | 2.57 | 1.37 | 0.00 |
| Four, 1 MiB writes, read in a thread | 1.63 | 1.80 | 0.36 |
| Four, 1 MiB writes, read on the loop | 3.19 | 1.09 | 0.28 |
| **Four, 256 KiB writes, read on the loop** | **3.97** | **0.89** | 0.19 |

The finished hub, with authentication and admission, against the starting design and nginx, which have neither.
`python -m experiments.server_stack` at 7ad266a: 4 server cores of an idle 32-core VM, 32 reader processes that hash every
byte, the range of two alternating runs.

| Server | Gbit/s | CPU s/GB | Median small request meanwhile, ms |
|---|---|---|---|
| Hub | 18.9-19.2 | 1.17-1.20 | 11.5-13.6 |
| Four aiohttp processes | 21.2-24.2 | 1.27-1.32 | 6.2-6.9 |
| Four nginx workers | 22.9-24.8 | 1.23-1.31 | 145-171 |

Worker processes serve about 20% more, because they use 3.7 of the 4 cores and the hub uses 2.8. Both pass 10 Gbit/s.

**Wrong guesses.**

- `runtime_threads` does nothing for an embedded server: its source always builds a single-threaded runtime. Several
  servers with SO_REUSEPORT do scale. They also share a port that is already in use without an error, so a node binds it
  once without that option first.
- `write_file`, with no Python in the path, is the more expensive way. It also does not report when a transfer ends,
  which admission control needs.
- A thread hop for each read doubles the CPU. Reads use `RWF_NOWAIT` on the loop, and a thread only on a cache miss.
- Cancelling a pyreqwest upload does not stop it: the test body went from 3 to 440 MiB after the cancellation.
  `_RequestBody` ends the stream itself.
- A refusal sent before the request body was read reached the client in 3 of 8 tries; the rest saw a connection reset.
  The server now drains the body for up to 2 s after an error response.
- Building a pyreqwest client takes 76 ms, and its runtime threads would not survive a fork. Agents and commands use
  urllib3 instead.

**Choice.** One process. The "transfer workers" are native threads, and they die with it by construction. The risk is
that Granian calls its embedded server experimental, so the dependency is pinned to one minor version, behind
`transport/server.py`.
