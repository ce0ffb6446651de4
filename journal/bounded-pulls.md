# Rounds of bounded length, on fresh data

## Problem

A learner that was a quarter slower than the feed went from rounds of 2.3 s to 29 s in 8 rounds. With `limit=8`, its data was 57 s
old after 75 s. [Learning](../docs/learning.md#slow-learners-and-slow-links) has the present figures and their method.

## Batches

A pull hands over up to 512 segments at once, and the process keeps what it does not yield. With a time limit, the next round would
begin with those stale segments, and their tasks and sites would have lost their turn. Three changes prevent that:

- A pull with `max_seconds` or `order="newest"` starts with one segment, and then requests 0.1 s of the learner's measured rate.
- It names how many more it expects to take, so the site still downloads ahead.
- A newest-first pull returns what its predecessor left. `handed` never shrinks (R14), so the site would mark those as redelivered;
  the process knows that it never yielded them, and clears the mark.

Keeping the leftovers in the process and yielding them last was rejected: they accumulate, and a commit can name only 4,096.

## Newest first is not enough

The guess was that `order="newest"` alone bounds the age. In 50 rounds at half the feed's speed, the four busy groups stayed below
1.5 rounds. But a group whose rate equals its share of the round is a stack at full load, which sometimes drains to its bottom:
two such groups had medians below 1 round, and maxima of 2.7 and 12.6. `skip_backlog(keep_newest=1)` after each pull bounds them all,
but it also gives up the history of old tasks. The pull now serves a group's earlier segments after all arrivals, if that group has
arrivals itself. Serving all arrivals first, whatever the group, was rejected: a saturating feed would starve the old tasks.

That alone gave a maximum of 1.8 rounds on idle cores, and 2.0 to 4.1 on saturated ones. The guess is that a delayed arrival made its
group count as idle, so a group now stays active for one more pull. Three seeds then gave 1.7 rounds, but on idle cores, so that change's
own gain is not measured. With fewer arrivals than the learner can take, it still gets earlier segments, as it should.

A pull examines the newest 1,024 candidates. Behind a larger backlog of newer segments, an old task waits until that has drained.

## Slow links

At 12 Mbit/s, a quarter of the feed, a newer segment of the same group arrives before each download ends. Strict order would wait
for that one, and never yield. So in a timed pull, a segment whose download has just ended may overtake. The site prefetched nothing
for an agent that leaves segments behind; for a timed pull it now does, because waiting costs that agent data.

| Policy at 12 Mbit/s, which carries 3.75 segments a second | Learned each second | Oldest data, in rounds |
|---|---|---|
| Newest first | 3.7 | 2.6 |
| With `skip_backlog(keep_newest=1)`, while the site also prefetched skipped segments | 0.9 | 1.3 |
| With it, and without that prefetch | 1.5 | 1.4 |

These are single runs of 15 to 25 rounds. A download takes about one round there, so the skip discarded many that were in progress.
A skip after a timed pull now keeps those: 1.1 segments a second before, and 3.7 after (one run of 20 rounds each; the second is
`replayhub experiment pace --bottleneck link --link-rate "12 Mbit/s"`, and also has range downloads). Keeping them after every pull would make
the result of a skip depend on timing for programs that bound nothing. In that run, the median age was 1.6 s, but the maximum
was 26 s, with and without the skip. A skip keeps an old segment only while it is downloading, so one download probably took that long.

A trace of the downloads confirmed it. The planner serves priorities strictly, and four downloads for the pull always filled the link.
So a prefetch took up to 22 s, against a mean of 0.9 s for the others, and then overtook as one that had just ended. While all agents
pull the newest with a time limit and leave segments behind, a prefetch now has the pull's priority. In one run each, the maximum age
fell from 12.3 to 3.5 s, the median rose from 1.54 to 1.61 s, and both learned 3.7 segments a second. Beside an agent that pulls in
another way, a prefetch can still wait as long.

Learners of the experiment first ran as threads. Their training then shared one interpreter lock, and rounds of 2 s took up to 4.1 s.

## Prefetch order

Prefetch alternated among tasks and sites, so in a burst the busiest group waited longest, although a round needs every older
segment. It now takes the oldest, and alternates only once that has waited 2 minutes. A rate estimate was the alternative; the wait
needs no estimate, and ends by itself when the backlog does. The gain at full load was not measured.

## The index by task and site

At 2 million segments, a first filtered pull took 11 s and `start=100` 6.5 s, because both read every add. The readers' index had
the answer, but was built on first use, in 6.7 s. The site now builds it in the background and stores it in blocks. A block need
not change with the catalog: it may lack adds, and a start subtracts the gaps. With only that, a pull just after a restart still took
6.8 s, because it began before the blocks were loaded; now it loads them, in 0.4 s.

An SQL index on task and site was not tried: it would add a random write to each merged record, which is already the cost of a join.

## All policies

[Learning](../docs/learning.md#slow-learners-and-slow-links) has the method. The nodes' data was in memory. Times are in seconds.

| Policy | Slow learner: median round | Data age: median; max | Error on old tasks | Slow link: median round | Data age: median; max | Error on old tasks |
|---|---|---|---|---|---|---|
| `pull()` | 20.3 | 26; 37 | 0.32 | 20.3 | 31; 36 | 0.31 |
| With `max_seconds` | 2.00 | 19; 39 | 0.22 | 2.02 | 16; 33 | 0.22 |
| **And `order="newest"`** | 2.00 | 0.9; 1.9 | 0.23 | 2.03 | 2.6; 7.3 | 0.19 |
| That, with `skip_backlog(keep_newest=1)` | 2.02 | 1.0; 2.7 | 0.17 | 2.07 | 2.6; 8.2 | 0.23 |
| That, with `start="now"` instead | 2.00 | 1.0; 3.0 | 12.3 | 2.02 | 2.5; 9.6 | 12.7 |
| **That, with `start=Sample(...)` instead** | 2.00 | 1.0; 3.0 | 0.22 | 2.02 | 2.6; 8.3 | 0.17 |

The 95% intervals of the small errors are up to ±0.35 voxels, so only `start="now"` differs: a few segments suffice for these tasks.
`pull()` is stopped after 40 s, in its second round. The sample is a quarter of the history.

## A longer run

At half the feed's speed (`replayhub experiment pace --speed 0.5 --rounds 50 --bottleneck learner --policy newest`), no round of three seeds took over 2.04 s, and
no segment of the feed was older than 3.5 s when it was learned. After each pull, the learner had a segment under 2.8 s old of each of the feed's tasks and sites.
