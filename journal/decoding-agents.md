# Where a site's segments are decoded

**Problem.** A site wrote each segment decoded to its disk: 42.6 MB for a `crop_int16` segment that is stored in 2.5, or 14 TB a day
at the growth target. A pull that exceeded the page cache read those bytes back, and the
[full-size peak](full-size-transfers.md) had a p99 of 5.6 s although no round waited for the network.
