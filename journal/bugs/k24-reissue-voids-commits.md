# K24: the runbook's rebuild lost all mirrored commits

- **Found by** a model that read the documents and the journal.
- **Symptom:** after "Rebuild a site", an agent without a checkpoint got the whole history again.
- **Cause:** `site reissue` served both a leak and a lost disk, and treated each as a leak.
- **Fix:** the runbook passes `--keep-cursors`. The invitation then names the replaced credential, whose report stays valid.
  A later reissue without it ends that trust, and none restores it.
- **Test:** `tests/safety/test_site_reissue.py::test_commits_and_rejections_stay_valid_only_if_every_reissue_keeps_cursors`.
- **Cost:** one optional field in the invitation. Hubs of earlier releases ignore it, and void the report.
- **Second fix:** a process that keeps running restores its rejections (DC7), as it does its commits.

## Given up

Keeping the commits after a leak. Whoever has the site's disk has all its secrets, so a hub cannot tell that person's
report from the site's. Only the operator knows whether a disk broke or was stolen. These were compared by reasoning:

| Option | Result |
|---|---|
| Trust the report by default | A forged cursor makes agents skip segments, silently. A released command would become unsafe. |
| Sign reports with a key in the site's database | The key leaks with the disk or a backup, as the token does. |
| Change that key with every report | Stops an old backup, but not a stolen disk. |

A model then coded the first option. The expected failure passed, but
`test_commits_and_rejections_stay_valid_only_if_every_reissue_keeps_cursors` failed: the site adopted the withdrawn token's
cursor, with which a forger makes agents skip segments (P3).
The hubs receive the same bytes from the site and from whoever has its token, so no rule separates them.

`tests/known_issues/test_site_rebuild.py::test_commits_outlast_a_reissue_and_rebuild` is expected to fail.
