# What the transport assumes of its libraries

The transport was read against the source of Granian 3.0.0, pyreqwest 0.17.0, urllib3 2.8.1, uvloop 0.24.0, and asyncio
in Python 3.11.7 and 3.13.0. The crates below them (hyper, reqwest, rustls) were not read; their behavior was observed.
The regression tests are in `tests/transport/`.

## Mismatches

| Assumption | Fact, and its source | Effect | Fix |
|---|---|---|---|
| pyreqwest drops a cancellation only when the call succeeds | Also when it fails (observed) | A cancelled task got `UnreachableError`, which its loop retries | The check covers both outcomes |
| An invalid `proxy_url` is refused | `Proxy::all` accepts any scheme (observed) | `htp://...` bypassed the proxy silently | `normalize_proxy_url` |
| urllib3 takes what curl takes in `HTTPS_PROXY` | It needs a scheme, and its errors quote the URL (observed) | A traceback, with part of the password | The same function |
| urllib3 reads a response that precedes the end of the upload | Not after `SSLEOFError` (`connectionpool.py`), which 3.11 raises and 3.13 did not | A refusal became "Cannot reach" if the upload took 2 s longer | The socket raises `BrokenPipeError` |
| A kit trusts only its own CA | `create_default_context(cadata="")` loads the host's roots: 144 here | An empty `ca_certificate` trusted them | Such a kit is refused |
| A started server is listening | The error stays in the task of `serve()` (`server/embed/asyncio.py`) | A node could log "is listening" with no listener | Startup and reload wait for the listeners |
| The port check excludes a second node | Granian sets `SO_REUSEPORT` (`net.rs`), and binds after the catalog has opened | Two nodes that started together could share a port | An abstract socket locks the address |
| `abort()` ends a stalled download | It queues an error behind four chunks (`rsgi/io.rs`, `utils.rs`), and there is no write timeout | The connection and its buffers stayed | `TCP_USER_TIMEOUT` of 60 s on the listeners |
| `close()` aborts every body read | Callbacks run in another thread (`py/interop.rs`), which can store a handle later | One read could outlive the request | That thread checks again |
| `write_bytes` copies any buffer quickly | It takes `Cow<[u8]>` (`rsgi/io.rs`); a memoryview cost 14 ms of loop time per MB, and bytes 0.3 to 0.4 | None yet: download chunks are just too small to be views | Converted first: 0.4 to 0.6 ms |
| A proxy keeps `Content-Length` | HTTP lets it forward a body in chunks. No real proxy was tried. | Uncompressed transfers would be refused | `Replayhub-Decoded-Length` is always sent |

## Assumptions that hold

| Subject | Evidence |
|---|---|
| A truncated body is an error, and only the last chunk is empty | `HTTPReader::read` in `rsgi/io.rs` |
| A stalled upload's connection is closed | Test |
| Uploads and downloads survive a certificate reload | `serve.rs` waits for its connections; tests |
| A callback after the loop has closed is harmless | uvloop raises, and Granian discards the exception |
| Neither client follows redirects, and urllib3 does not retry | `client_builder.rs`; `retries=False` |
| An exception in an upload's source reaches the caller | `inner_py_err` in pyreqwest's `exceptions/utils.rs` |
| `asyncio.timeout` withdraws its own cancellation | `timeouts.py` of both versions |
| uvloop accepts negative and infinite delays | `call_later` in `loop.pyx` |
| A whole system bundle works as `ca_bundle` | Tried with Debian's |
| Six nodes that get SIGTERM together during publication exit with 0 | 5 of 5 rounds, on 3.13 |

## Simultaneous connections

One address opened many connections to a hub at once, each with a valid token, across a local bridge. The table counts
those that the limiter closed before their first answer. All succeeded within two retries, and the hub never exited.

| Hard descriptor limit | 40 | 160 | 400 | 1,000 | 2,000 |
|---|---|---|---|---|---|
| 1,024 | 0 | 93 | 179 | 390 | 581 |
| 20,000 | 0 | 0 | 0 | 0 | 182 |

A soft limit of 1,024 has no effect, because a node raises it. Sites behind one address do not share a quota: the
limiter tells connections apart by port, and clients by token.

## A host that loses power

It closes no connection, and a client that awaits a response sends nothing, so no reset arrives after the reboot. urllib3
sets no TCP keepalive, which left an agent waiting for its whole 60 s timeout ([O4](black-box-check.md)). Both clients now
probe after 2 s. A shorter response timeout was rejected: it would also end calls to a node that is only slow.
`TCP_REPAIR` reproduces the fault on loopback.

## Left as it is

- pyreqwest returns nothing until its buffer of 512 KiB is full (`response/internal/body_reader.rs`). So a download
  below 17 kB/s counts as stalled.
- A connection that is accepted just as a pause ends can stay paused until the next scan, for up to 5 s. Not reproduced.
- urllib3 sets ALPN on the shared context for each connection (`util/ssl_.py`), without a lock. No failure was seen.
