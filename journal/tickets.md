# Tickets, and one way for a site to start

## The problem

A site started in [two ways](quorum.md#sites) that no model covered together. The older one let agents work on an unchecked disk, and
merged their cursors with a report afterwards. Eleven known issues came from that merge or from what it could not order (ES5, MH2 to
MH4, MH6, JS5, HA3, HA6, LS2, K15, and X1 for sites), and each fix had added a field: a cursor had six IDs and counters, and a session five.

Now a start reads a majority, confirms an epoch, and either proves its disk or adopts the highest report (Q3 to Q7). Before that, the
site takes nothing that it would have to merge.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where do epochs live? | A catalog setting, as first built, gets Q8's transfers for free. But it takes effect only on two hubs, so one hub of two cannot store it. It also keeps only the highest epoch, and adds a record for each start. | Beside the reports, as a set of the 32 highest. Voter changes and drains now transfer both, which also fixed HO1. |
| SE1: a crash between an epoch's proposal and its use | Store the epoch first: two copies of a disk can claim one number. Name the process in the highest epoch only: a delayed proposal can hide another copy's equal number. Reserve, store, then use: two syncs. | Each epoch names its process, and those of the disk's own processes count as known. The model's variant `own_epochs` raises a false flag without this. Its variant `seal_process` delivers twice as unseen unless the seal is of the previous process. |
| A ticket's form | One integer overflows; a pair fits no query string. | 32 hex digits, which compare as text. |
| Does a resumed process get a new ticket? | That would be simpler, but a replaced process that resumes first would fence its successor. | It keeps its ticket, as in the model. A load takes a new one. |
| Who holds a pending open? | Only the client: an older process that calls later fences a newer one. The disk: a restored backup repeats old opens, as in HA6. | At first the site's memory, in order, so a restart dropped it. Now [the disk, with evidence of its age](pending-opens.md). |
| Which removal does a checkpoint precede? | Lists of creation IDs and aliases missed cases (HA3). | The checkpoint has its ticket. |
| Who gets a report? | Only a majority: the other hubs' status and retention need it too. | A majority, of which each hub forwards to at most one other. After 1 s the site sends it to those that did not answer. |

## Outside the model

- **A disk without an epoch** is trusted if no hub shows an epoch or a later report, and the site is registered with this disk or with
  none. All hubs but one suffice for that, as in 0.2.0, so an upgrade flags nothing. The model's first start needs a complete read.
- **A running site that is shown a later start** repeats its own. That needs a clone or a resumed snapshot of memory. It keeps the
  agents that it changed later than the report did, so a stopped clone undoes no commit or removal.
- **A void report** can only shrink cursors and void rejections. It fences nobody.
- **Rejections on the disk** stay when a report is adopted, unless the agent was removed in between. A report may omit their reasons.
- **A request without a ticket,** as from `curl`, is served only for the site's latest session. The last 16 replaced session IDs stay on
  the disk, so that a delayed copy of an open fences nobody.
- **The transfer of reports and epochs** follows Q8's argument for records, and has tests but no model.

## What it costs

- At a restarted site without a majority, commits, loads, checkpoints and rejections wait. In 0.2.0 they worked, and caused the issues above.
- A power loss flags the backlog as `redelivered`, even with all hubs up.
- With one of two hubs down, every restart does. With one of three down and another restarted, all deliveries stay flagged until the
  third returns or is removed. 0.2.0 flagged nothing there, but could deliver twice as unseen (K7). The variant `seal_complete_read` shows why.
  A sealed site waits 7 s for a late hub before it accepts this.
- A start still sends three small requests to every reachable hub, because a hub outside the majority may have the latest report.

## What was wrong at first

- A request that was authenticated before the start, and waited for it, was served although the start had shown its token to be replaced.
- A void report counted as a reason to doubt an upgraded disk. The format fixtures then flagged their backlog.
- A hub answered a report only once it had forwarded it, so one paused peer cost the site that hub's receipt too.
- A void report's removal made `start` apply again to a name that had been reused.
- A report with a forged epoch made the running site adopt it. A hub now shows a later report only if it knows that start.

## Checks

All ran on five saturated cores, so times are upper bounds from single runs.

| Check | Result |
|---|---|
| The model, 600 seeds for each of 2 to 6 hubs | No violation. Every variant still has a counterexample. |
| Simulator seeds 3000 to 3149 | All pass, with 140 unproven starts. |
| The same with `--minority-down` | 266 unproven starts. Seed 3064 stalled, because the simulated agent, unlike the client, stopped at a delivery whose holders were down. It passes since the two agree. |
| Real processes, two of six hubs down | A site saved and delivered 1.9 s after its restart, and 2.7 s after its rebuild. |
| Real processes, 11 of 24 hubs down | The other hubs and four sites restarted in turn, and every site saved. |
| A network of 0.2.0 with commits, a rejection and a removed agent, upgraded after a kill (3 hubs) and a clean stop (6) | No flag. Its checkpoints load, and the removed agent's restores no rejection. With 2 hubs, a site that was rebuilt at the upgrade adopted the old report. |

## Replaced tests

| Test | Now |
|---|---|
| Those of ES5, MH2 to MH4, MH6, JS5, HA3, LS2, K15, HO1, SE1 and X1 | They pass, in `tests/safety` and `tests/simulation`. |
| A replaced process loads or rejects at a rolled-back site, and the recovery undoes it (`test_fenced_agents`, `test_reused_agent_names`, `test_site_rebuild`, `test_unchecked_rejections`) | The call itself must raise `AgentFencedError`. The final assertions are unchanged. |
| An open fences although the site restarts before its start (three tests) | For a time the successor made one call first. They have their [original order](pending-opens.md) again. |
| Loads, rewinds and commits succeed before the start (`test_session_reopening`, `test_unchecked_site`) | They wait or raise, while `publish` and `pull` work. The same segments must be delivered afterwards. |
| `test_offline_load_outlasts_a_crash_at_the_end_of_the_recovery` | `test_load_at_a_rolled_back_site_outlasts_a_crash` and `test_adopted_commit_outlasts_a_crash_at_the_end_of_the_recovery` |
| `test_restore_keeps_an_agent_that_a_rebuilt_site_never_knew` | Q4 drops that cursor: `test_agent_that_only_a_backup_knows_skips_nothing_after_its_restore`. |
| `test_agent_removal_order` | Its requests have tickets. |
| `test_touched_nodes_do_not_recover` | It starts the third hub too, without which no seal counts. |
| `test_restored_outbox_omits_only_what_was_discarded_after_the_backup` | Its backup needs no restart, after which a discard would only hold the file. |
| Tests that kept a site from hubs by cutting only its own links (`test_report_copies`, `test_unreported_sites`, `test_recovering_discard`) | They cut the forwarding too. |
| `test_site_recovery` | The wait for a hub is also tested as a presumption, with six hubs. |
| `test_disk_state_copies`, and `test_report_without_histories_does_not_replace_one_of_the_same_version` | Deleted with their data. The copies of epochs and reports are tested in `test_report_copies` and `test_site_starts`. |

The simulator's oracle now fails on any recovery of a site that kept its disk and seal, unless the network has had 2 or 3 voters and the read was incomplete.

## The simulator at scale

On 2481791, `python -m tests.simulation --minority-down` passed all 2,016 seeds from 20,000 to 22,015.
