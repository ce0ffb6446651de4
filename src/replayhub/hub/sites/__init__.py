"""What a hub stores for sites: credentials, reports and committed cursors.

Only the hub named in a join code redeems it, so single use needs no coordinator. Of concurrent uses at that hub, the
first succeeds. Every other hub refuses the code. A hub that restarts before a second hub has stored the first use may
accept another. All hubs then keep the same one of the two tokens.

A revocation, or a reissue without `--keep-cursors`, voids the site's report. Hubs keep only what stops an old backup
from undoing later changes: the site's discards, the hashes of its replaced agent tokens, its agents' names and
removals, and the generation of its disk. A forged removal only makes a restored site deliver that agent's segments
again, rejected ones too. That site also drops the commits that a later void cursor lacks, so a `rewind()` stays in
effect.

A discard that a recovering site knows only from a void report deletes nothing: the site holds the segment until it is
discarded or published again. It retains such discards only until its list of 10,000 is half full. That report's token
hashes evict none of the site's own, except one to keep its current token refused.
"""
