# K28: saves stalled during repair after a long partition (open)

- **Found by** a model, in the [black-box check](../black-box-check.md).
- **Symptom:** with power losses during the partition, saving stopped for 33 to 52 s, and for 165 and 225 s on emulated machines.
- **Cause:** unproven. [Repair](../repair.md) has changed since, but the run was not repeated.
- **Test:** none; it needs separate machines.
- **Since:** repair [yields to saves](../repair-pacing.md). Without power losses, no save of a long partition took over 4.6 s.
