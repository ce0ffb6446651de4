# What a save costs with many hubs

**Problem.** A save of 10 kB cost all hubs together 26 ms of CPU time with 6 hubs, and 166 ms with 24. Every hub relayed
records to every other, and every check of a replica surveyed all hubs.

Twelve hubs shared 3 cores of a saturated machine, with 4 saves a second, in two alternating runs. Idle, a hub used 8 to 10% of a core.

| Change | Surveys for each save | Syncs for each save | A hub's CPU |
|---|---|---|---|
| None | 38, 36 | 85, 96 | 19.4, 20.3% |
| **A check of a few replicas asks only their homes** (chosen) | 5.9, 6.1 | 92, 78 | 18.5, 18.3% |
| Also: only an origin's two nearest peers poll it at once, and a hub shares 25 polls a second among the others | 6.1, 5.9 | 73, 83 | 18.2, 19.2% |

The paced polls gained nothing measurable, because the relay delay already limits a link to a few polls a second, and they
delay records. `experiments/paced_polls.patch` has them. They may still gain with 24 hubs, which 3 cores could not run.

With saves as fast as possible, neither change had a measurable effect (24 to 28 ms with 6 hubs, and 90 to 99 ms with 12): a check
then covers so many replicas that most hubs are homes.

**What stands in the way.** In these runs, the exchanges of disk states and evidence were as many requests as the syncs (about 78
for each save at 4 a second), and they also go to every hub. With 6 saturated hubs, the syncs are only 2.5 of 7 requests for a save.
The others are the upload, its second copy, and the move from a hub that is not a home, with its two vouches.
