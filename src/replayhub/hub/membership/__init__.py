"""Adding and removing hubs (R13).

A drain cancels itself if it stops fitting, if fewer than two other hubs remain, or if a hub with an earlier name began
to drain at the same time.

`hub remove --dead` needs `--abandon-last-copies`, which `--yes` does not imply, if another member is down, starting or
recovering, if the hub has not synced since another removal with that flag, or if a segment has no intact copy on a
running hub. It needs `--assume-no-rollback` if the hub has not answered since the start of another, which a rollback
may have left without their common records; that flag keeps all other checks. It first hashes each copy that would be
the only one left.
"""
