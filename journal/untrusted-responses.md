# Responses, timeouts and proxies

The libraries were pyreqwest 0.17.0 and urllib3 2. The tests are `tests/transport/test_invalid_responses.py`,
`tests/simulation/test_absurd_responses.py` and `tests/security/test_proxy_variables.py`.

## Ending a request that has timed out

pyreqwest drops the handle of a cancelled request's task without aborting it. With one hub's event loop blocked, four nodes'
connections to it grew from 10 to 679 in 120 s. Only reqwest's own timeouts end such a request.

| Option | Outcome |
|---|---|
| A total timeout equal to ours | It covers the body too, so a large message or a segment on a slow link would never arrive. |
| `read_timeout`, which has our meaning | It belongs to a client, and limits a whole upload. A client for each timeout would split the connection pool, so uploads would lose the connections that pings keep open. Not built. |
| Closing the client | Its source shows that this does not abort the task either. |
| A total timeout that allows for the body only while the peer answers that kind of request | Chosen. The same test went from 12 to 25 connections in 20 s, and stayed there. |

The requests in flight when a peer stalls keep their connections until it answers, or for up to 10 minutes (messages) or 6 hours
(downloads). Such a request can still be sent after its timeout, within the connect timeout of 10 s. Requests without a response
body have no allowance. An upload's total timeout assumes 2 kB/s. After an unanswered request, the next slow body can be
interrupted once; a download then resumes.

## Malformed responses

The report was one header, `Content-Length: 1, 1`. Of 35 malformed responses, 12 failed the new test with one of the two
clients. One ended the test's process; pyreqwest's `bytes()` allocates whatever `Content-Length` declares. Bodies are now read in chunks,
up to a limit. A wrong guess: msgspec does not allocate for a huge declared array, and deep nesting was already handled.

For well-typed values, the simulator replaced one random field in 30% of the responses of one message type with an extreme value,
in runs of 2 CPU seconds. Only exceptions counted, since the promises assume honest hubs. That found three causes: holdings
that name another hub or an unrequested ID, a report's time of NaN, and invalid IDs in the list of unavailable segments. The last
came from the second pass, of 5,348 replacements with other seeds, which found nothing else. Messages that those runs never sent
were not covered.

## Proxies

The libraries disagreed on the precedence of the variables, on empty ones, on `NO_PROXY`, and on `@` and `\` in credentials. Now
neither reads a variable or sees credentials in a URL. `ProxyBuilder.custom` would call Python from native threads, so a node
has one direct client and one for its proxy instead.

Commands exempted loopback and nodes did not, because the fault proxy of the tests needs it. With one rule, loopback is
exempt, and the fault proxy sets Chromium's `<-loopback>`.

## Slow name servers

Probes had one deadline for the lookup, the connection and the response. Longer timeouts would slow every command while a hub
is down. The sockets already have the probe's timeout, so only the outer deadline grew, by 15 s. With a silent first name server,
`status`, `list`, `doctor` and `prune` take 5.4 to 5.7 s. A peer that trickles its response can now delay a probe by those 15 s.
