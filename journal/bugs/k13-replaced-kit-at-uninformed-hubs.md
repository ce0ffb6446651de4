# K13: two uninformed hubs accept a replaced admin kit (partly open)

- **Found by** a model that read the documents, which admitted it.
- **Symptom:** prunes, schemas and withdrawals that the old kit makes at two cut-off hubs remain after the partition.
- **The avoidable part is fixed:** a starting hub makes no change before it has synced, and the old token's grants and
  its own replacements are void afterwards. See [the design](../withdrawn-access.md).
- **Test:** `tests/security/test_withdrawn_access.py`; the expected failure is in `tests/simulation/test_change_order.py`.

## Given up

Two cut-off hubs receive the same messages whether or not the others have replaced the token. If they have not, the operator
must be able to recall a segment or suspend a site there. So these hubs must accept the old kit.

| Change | Why it is not undone afterwards |
|---|---|
| A prune | Its files are deleted, and it may be a genuine recall. |
| A withdrawal | Undoing it could revive a leaked credential. |
| A schema | The operator may have set it with another copy of the kit, and undoing it would admit segments that it excludes. |

Requiring a majority for the reissue and for every change would close this, and would stop recalls and suspensions while
half of the hubs are down. It was not built.
