# K16: a member of the site's group reads the cache after `kit reissue` (open)

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** such a user can open a cached segment whose ID it knows. It cannot list IDs, or learn new ones from the site.
- **Cause:** the kernel checks the group, and the path depends only on the ID.
- **Test:** the expected failure is in `tests/known_issues/test_withdrawn_credentials.py`.

## Given up

A fix is possible, but none was built. These were compared by reasoning:

| Option | Why not |
|---|---|
| A directory with a secret name that each reissue changes | It changes the stored layout, and a process that holds a directory open keeps its access. |
| A secret hard link, or another file mode, for each delivery | Both change `st_ctime`, by which the site and its agents detect an altered file. |
| Passing descriptors over a Unix socket | It would close the hole, but it is a second transport. |
| No group access after a reissue | Every local agent would then download its segments over HTTPS. |

Removing the user from the group, and ending its processes, withdraws the access.
