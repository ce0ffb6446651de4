# Pending opens

## The problem

An open before a site's start returns at once, so that a learner can publish offline. It got no [ticket](tickets.md), and only the site's
memory had it (HA6). After a restart, the replaced process was served, and of two pending opens the one that called last won. After a rebuild,
a process that had never repeated its open fenced its successor.

Storing the open is not enough. [Two histories](bugs/ha6-restart-forgets-open.md#given-up) leave the same disk and the same reports:

1. S opens offline, a snapshot follows, the site starts from another disk, T opens, and the snapshot is restored. T is the owner.
2. A snapshot is taken, the site starts again, T opens, the snapshot is restored, S opens offline, and the site restarts. S is the owner.

## The rule (Q10)

A pending open is stored with the evidence of its age, and fences only what provably precedes it.

| Evidence | It proves | Effect |
|---|---|---|
| Shared memory still has the open's *period*, which each completed start replaces | No start on this host has followed it, as in history 2. | The start applies it. |
| The epoch of the disk that received it | The processes of all epochs up to that one had ended. | The start fences their tickets. The open takes effect at its process's next call. |
| Its position on the disk | The earlier stored opens precede it. | The report names those as *retired*, like the applied ones. Their repetition is fenced. |
| The request's `was_pending`, for an open that the site lacks | It precedes all opens that this site process received first. | It is fenced if there is one. |

An open that would skip segments of a new name is never applied by the start, because [its call may have failed](check-final-changes.md#findings).

A repeated open now keeps the ticket that the start gave it. With a new one, it fenced a successor whose open the site had lost.

## Rejected on paper

| Option | Why |
|---|---|
| Give the process a ticket from the disk's epoch, and fence by Q5 alone | On an empty or old disk that ticket is too low, so a name's only process is fenced after a restart. |
| Apply such an open with that low ticket | Two restores of one backup give two processes the same ticket, and neither is ever fenced. Q10 gives that ticket to no process. |
| Keep the highest epoch in shared memory, instead of a period | It never applies a replaced open, but a site on a new host knows no epoch. History 2 then fails. |
| Keep the opens only in shared memory | A reboot drops them, even on an intact disk. |
| Let an open wait for a hub | It [stops offline publications](bugs/si5-fenced-process-takes-over.md). |

## What remains of HA6

In the first three, no node can tell the history from the one beside it. Each has an expected failure.

| History | The same disks, memory and messages | The site |
|---|---|---|
| R is pending, the disk is lost, T opens, the site restarts, and R calls. | T opens, R is pending at another host with an old disk, and the site returns. | Lets R open. |
| History 2 with a reboot instead of the restart | History 1 with a reboot | Serves T until S calls. |
| R is pending, the site moves, T opens, and the site returns to R's disk and host, which has not rebooted. | History 2 | Applies R, which fences T. **This is new:** before, R had to make a call. |
| 16 later opens of the name are pending, the site restarts, and the first process calls. | None: it is a bound on the disk and the report. | Lets it open. |

## Checks

`tests/quorum_model/opens.py` models the rule. Each of its seven parts has a counterexample within 50 seeds when it is removed. The variant
`stored_opens` is the earlier design, and `restored_opens` trusts every disk. The model has no bound of 16.

The three fencing tests have their original order again, and the three expected failures of HA6 pass unchanged.

| Check | Result |
|---|---|
| The model, 2 to 6 hubs: 10,000 seeds, and 2,000 after the sampler gained returns to a former host | No violation, with 205,096 pending opens |
| Simulator seeds 30,000 to 30,209, and 31,000 to 31,209 with `--minority-down` | All pass. Their agents have one pending open at most, so they show only that no owner is fenced. |
| `tests/safety/test_pending_opens.py` on the earlier source | 15 of 19 fail. The others guard what already worked. |

The simulator ran before the period moved to a line of its own in the seal's file, which keeps the earlier files readable.

Of 24 further seeds on the final source, **32015 fails**, and it fails in the same way without this change: a rebuilt site lists a pruned segment.
A drain had left two voters. The prune was unconfirmed, and only one voter and the leaving hub had it. The site started from the other voter
alone (Q3), which is UP1. The oracle's `_record_site_loss` took a majority of all hubs as permanent, not one of the voters. [A review](check-tickets.md#seed-32015) corrected it.
