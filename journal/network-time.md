# The time of a segment

**Problem.** An add carried the clock of one hub. With that clock 20 days behind, `prune --older-than 7d` pruned 10 of 10
new segments. The options were compared by argument, and only the last was built.

| Option | Result |
|---|---|
| Refuse to prune while clocks differ | The wrong times outlast the correction of the clock. |
| The latest of all clocks | One fast clock dates every add in the future. After its correction, a cap prunes the newest first. |
| A hybrid logical clock | It keeps the order, but one jump forward spoils `--older-than` for as long as the jump. |
| The median of the hubs | Two hubs have no majority. |
| The median of hubs and sites, and at least that of the hubs | Chosen. Sites break ties, but cannot set the time below the hubs' median. |

Readings travel in the existing sync messages. The operator's clock is an input too, so `--older-than` counts from the
earlier of that clock and the network's time.
