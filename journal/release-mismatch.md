# Refusing another release

0.3.0 stores and sends compressed bodies, which 0.2.0 would reject as invalid, and a site would then give up the publication. So
nodes of different releases must refuse each other before any request runs, with an error that both retry. 0.2.0 checks nothing.

| Option | Result |
|---|---|
| A request and a response header | 0.2.0 ignores it and executes the request: it would merge a 0.3.0 hub's records, or prune. |
| Another `Authorization` scheme | 0.2.0 answers 401 on its known routes, but 404 on new ones, and logs a refused token. |
| **A path prefix, `/release-0.3/v1/...`** | Chosen. 0.2.0 answers every such request with a 404 that quotes the path, before it reads the body. |

In the other direction, the role of the token identifies a node without the prefix. An operator's token also serves the documented
API, so only `Accept: application/msgpack` together with urllib3's `User-Agent` counts as a command of 0.2.0. The agent API is unchanged,
so a 0.2.0 library keeps working. A 0.3.0 library is refused by a 0.2.0 site, which would ignore its new fields.

The error is a plain `UnavailableError`. A first version had a subclass with its own constructor, which crashed `status`: commands
rebuild errors from their type and message. Only the run against real 0.2.0 processes found that.

That run upgraded three hubs one at a time, with one site before and one after them, and published at each stage. All 20 segments were
saved and pulled once, by both libraries, and `verify` passed. A 0.2.0 node logs only the first error of an outage, so its log can
lack the mismatch; its `doctor` names it. The operator's `status` shows a site of another release only as not having reported.
The hubs' logs name it.
