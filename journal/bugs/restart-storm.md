# Restart storm: lost segments starved uploads (open in part)

- **Found by** a model tester, on real processes at `91a5c58`.
- **Symptom:** 40 sites reached one of three hubs, which was killed twice. With 50,000 lost segments, 170 of 541 uploads
  were unsaved after 6 minutes.

The causes come from reading, and each but the last has a test in `tests/simulation/test_lost_segment_requests.py`.

| Cause | Fix |
|---|---|
| A site requested the lost segments of hubs that it did not reach. | [CO5](co5-lost-segments-requested-for-ever.md) |
| It dropped a hub's list at each outage, and prefetched lost segments. | It keeps a long list for up to 60 s, and prefetch skips it. |
| A hub read its list again for each site. | Sites share pages, and fetch an unchanged list less often. |
| Each pull examined all lost segments. | It reuses the previous result until an ID leaves the lists. |
| After any restart, hubs surveyed all lost rows without a pause. | During uploads, they pause for 0.5 s after each 512. |
| A pull over lost segments kept the site's event loop busy. | It pauses for as long as it ran. |

**Measurement:** three hubs, 20,000 lost segments and six sites that reached one hub, which was killed twice. For 40 s, one
agent of each site pulled, and another saved small segments 1 s apart. Each row is one run on 8 cores that other work
overloaded, so only rows with a similar load compare.

| Code | Load average | Saves | Median and slowest save | Deliveries by the end |
|---|---|---|---|---|
| Before | 11 | 125 | 0.6 s; 5.8 s | All |
| Before | 37 | 18 | 15 s; 20 s | 91 of 108 |
| Only the list fixes | 33 | 21 | 5.9 s; 36 s | 107 of 126 |
| Only the list fixes | 35 | 23 | 1.9 s; 39 s | 109 of 138 |
| With both pull fixes | 38 | 47 | 1.8 s; 13 s | All |
| With both pull fixes | 48 | 46 | 2.6 s; 12 s | All |
| All fixes | 27 | 108 | 0.5 s; 8.5 s | All |

**Failed attempt:** the list fixes alone made the slowest saves worse, probably because pulls then walked all lost segments.

**Cost:** up to about 40 MB of pages at a hub. While many segments are lost, sites notice a restored one later.

**At full size** nothing stalls for minutes any more, but saves are [still slow](../repair-pacing.md#the-three-failures).
