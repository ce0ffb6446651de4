# Lag, timings, usage and the dashboard

## Problem

At 50 Mbit/s, a site had 38 segments queued and one pull blocked for 189 s, while `doctor` and `status --check` passed. Nothing
said who was behind, why a round was slow, or what the network cost.

## Lag

| Option | Verdict |
|---|---|
| The age of the oldest running download | Rejected: a reader that samples last year's segments would make its site a year behind. |
| The time that a job has waited in the queue | Rejected: it is 0 just after a partition of two hours. |
| **The age of the oldest add in the prefetch queue, or being prefetched** | Chosen. It uses the network's time, so a site clock that is wrong by 2 h changes nothing. |

- `doctor` had passed because it compared the link with the mean of a day. Oldest-first prefetch gives a second estimate: the whole
  backlog arrived within the lag. The higher one counts, from a lag of 30 s.
- A download ends without a commit, so an idle site's last report would show a lag for 60 s more. A site whose report has a lag now
  reports again after 5 s.
- Report age alone finds a dead site only after 75 s. Comparing its segment count with a hub's would accuse an idle site at each new
  segment. Hubs already record each site's latest sync for the network's clock, so silence is known after 15 s, with no new message.
- One float more for each of 1,000 agents broke the 6 MiB limit of a report by 15 kB. The limit is now 7 MiB.

## Usage

Transferred bytes are counted at the hubs, because that is the egress which is billed, and a site's report is limited in size. They are
in a separate SQLite file: a catalog commit changes the disk version that peers witness, and must succeed on a full disk.

The first version asked only the reachable hubs. With 4 hubs, 6 sites and one hub killed, the site of that hub showed 2 MB uploaded
for 15.1 MB stored, and 11 MB downloaded where its peers had 86 MB. A warning did not make that useful. Mirroring whole tables needs watermarks
that survive the merging of old rows, and 24 copies. Instead each batch of counts goes once to one peer. A hub's own count and the sum of
the copies are both lower bounds, so the command takes the higher. In a second such run, with 8 sites, the dead hub's
two sites showed 22.9 and 23.0 MB uploaded for 23.3 and 23.5 MB stored.

Segment figures must equal `list` after prunes and upgrades, so they are read from the catalog, in blocks of 16,384 positions whose sums
stay in memory. A maintained table would avoid the first scan, but needs a migration and a write for each add.

| 2 million segments, 24 streams, 960 groups | Time | Memory |
|---|---|---|
| First request, CPU of the handler alone | 9.4 s | |
| First `usage`, with two hubs counting their copies on the same two cores of a saturated machine | 20 s | |
| Later `usage` there, sums as dictionaries | 1.8 to 2.2 s | About 40 MB, estimated |
| Later requests, sums compressed, CPU of the handler alone | 0.17 s | 0.6 MB |

20 million were not measured. The first scan is linear, so it should take about 95 s of CPU.

## Dashboard

The page is static files and four JSON documents, from the standard library's HTTP server. Documents are built on request and cached
for four times their build time. At 24 hubs and 200 sites (synthetic statuses), one refresh reads 12.5 MB from the hubs, because each
returns every site's report, takes 0.3 s of CPU, and sends the browser 135 kB. So a background tab does not poll. Asking each hub only for
newer reports would cut most of that, and is not built.

## Timings

A site starts an upload while the segment is still arriving, so measured stages overlap. They are cut to the time after `publish`
returned, latest stage first. Then the stages of a receipt add up to what the agent waited, as those of a pull do.
