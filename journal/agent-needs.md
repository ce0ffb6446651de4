# Whether an agent needs a segment

**Problem.** One agent with `pull(tasks=...)` stopped prefetch for its whole site once the cache was full. The pull knew
the filter, but the cache had its own rule, for which every segment of another task stayed unread for ever. Prefetch
refuses to evict unread segments, so it waited.

The same stall had three more causes: an agent that takes one segment a round, unread entries that fill the window of
eviction candidates and hide the read ones behind them, and a job at the head of the queue that can never fit.

**Options.** None was timed; they differ in behavior.

| Option | Outcome |
|---|---|
| Count a segment as read once any pull has passed it | Not built. An agent that pulls one task at a time would lose its other tasks from the cache, and a slow agent would still block. |
| Plain LRU | Not built. A site's only agent would download its backlog twice. |
| **One class, `site/needs.py`, that names the agents that need a segment** | Prefetch proceeds unless every agent that needs the new segment also needs the displaced one. A job without space is dropped, and a pull downloads it later. |

Filters are kept in memory with monotonic times, so a clock jump cannot make an agent active or inactive. After a restart
the cache is plain LRU until each agent's first pull.

**Newest first.** A learner that takes only the newest segments makes prefetch useless, because later arrivals precede
what was prefetched. Serving cached segments first would avoid the waste, but breaks the requested order. So the order is
strict, and the site stops prefetching for an agent whose previous pull left new segments behind. In
`tests/simulation/test_prefetch.py`, a learner at a quarter of the feed then causes one downloaded byte for each byte that
it is handed. The cost is that its link idles between its pulls.
