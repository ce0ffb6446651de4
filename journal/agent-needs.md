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

## Timings of the calls

`python -m benchmarks.interfaces.pacing --runs 1` times each call on three histories of random bytes that the site has cached. These are
milliseconds, of one run with 2 hubs and 2 sites on 2 cores of a busy machine, with all files in memory. Commands include 0.5 s of start-up.

| History | 10 of 2 kB | 2,000 of 2 kB | 10 of 40 MB |
|---|---|---|---|
| `Publisher.publish`; then `flush` | 21; 17 | 26; 14 | 282; 149 |
| `Agent(start=Sample)`; `get_backlog`; `skip_backlog` | 9; 3; 5 | 36; 40; 28 | 8; 2; 6 |
| Newest pull: the first segment; all. `pull()` of all | 4; 22. 5 | 34; 291. 198 | 13; 119. 125 |
| `pull(wait_seconds)`, from a segment's save to its delivery | 22 | 25 | 188 |
| `sample_sequences(64, 4, padding="repeat")`: first; next | 3; 0.5 | 56; 2 | 5; 1 |
| `state_dict` with a directory: first; next | 2; 0.5 | 109; 17 | 341; 0.4 |
| `ReplayDataset` of sequences: the first batch; each later one | 16; 3 | 16; 4 | 91; 4 |
| `replayhub pull --order newest --limit 1`; `agent skip` | 548; 643 | 627; 840 | 514; 572 |
| `replayhub export`: Parquet; Minari | 1,088; 862 | 8,959; 16,979 | 7,699; 5,900 |
| curl: `open-agent` with a sample; `get-backlog`; `pull`; `skip-backlog` | 27; 23; 26; 25 | 49; 40; 41; 50 | 28; 24; 24; 25 |
