# Compress once

## The question for separate machines

One machine cannot give 46 nodes their own cores at full size, and its links have no delay. So: at a full-size `peak` with
a hub killed, how close does compression alone bring the turnaround to its bound, what is then the bottleneck, and do random
bytes pay for it? The smallest cluster that answers this is the profile's own: 6 hubs and 40 sites.
