# HC3: one unlisted copy above a cap stopped all saving

- **Found by** a model tester, on real processes, in one run. The [cap overrun](../storage-caps.md#space-for-an-upload) had caused it.
- **Symptom:** with two full hubs, an overrun was interrupted after its second copy, and a schema then forbade that
  segment. No other site saved anything.
- **Cause, fix, test and cost:** those of [HC1](hc1-overrun-stops-saving.md). The tester's script passed after that fix.
- **Limit:** the hub stays above its cap until the ID is pruned. `status` names it.
