# Which segments are a learner's own

## Problem

Release 0.2.0 never delivered a segment to the name that had published it. A learner that checkpointed, published three segments,
crashed and loaded its checkpoint had lost those three from its buffer, and no pull or rewind returned them. Actors that shared
their learner's name were affected in the same way.

## Options

| Option | Result |
|---|---|
| Keep ownership by name, and add the time or a counter of the checkpoint | Not built. An add has neither the session nor the counter, so a rebuilt site could not tell. Publications of content that another agent saved first have no add at all. |
| The site records the publication in the cursor during the upload | Not built. It adds a commit and the cursor's lock to every upload, and the process must still restore the record after a disk loss. |
| **Publishing counts as being yielded.** The process reports the IDs before its next pull, checkpoint or commit | Chosen. One more local request and commit for each round, and none for a publication. |

A cursor names dots, and a queued segment has none. So a `DotSet` also holds IDs, which each report and commit replaces by
positions once they are listed. Checkpoints, reports to hubs and recoveries carry them without further code. That replaced the
table of repeated publications, its key in checkpoints and reports, and its step in the merge of cursors.

The ID is marked before the upload, not after it: an upload that times out may still be saved, and a pull in another thread can
precede the response. IDs that the site never saw are dropped once there are over 512, which can only cause a delivery.

## Earlier releases

The first guess was that old cursors need nothing, because a pull adds the own dots that it passes. That fails for an agent that
never pulled, or that filtered out its own task: it would get its whole history. The first start therefore copies the site's
publications, and an old cursor or checkpoint covers that copy. After a later loss of the disk, an old checkpoint covers only the
dots that its pulls had passed.

`replayhub publish` and `curl` have no session to report in. With one rule for all, a script that publishes and pulls under one name
would have received its own files, at no gain. So a pull omits its name's segments unless it sets `include_own`, as `Agent` does.

## Cost

A process that publishes after its last commit passes that segment on to its successor, even without a load. That is right after a
crash, and a surprise after a clean exit, so it is an upgrade step.
