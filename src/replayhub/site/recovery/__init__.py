"""A site's recovery from an empty or old disk (R16).

If a site that starts from a majority has lost data, it lacks what only the absent hubs store:

- An add: until they return, the site does not list the segment, and its receipt can raise `NotFoundError`.
- The add of a rejected segment, or one of two adds of a learned one: the segment can come again as `redelivered`,
  despite a checkpoint.
- An unconfirmed prune: until they return, the site lists and delivers the segment.
- A report: its commits, loads, rejections, opens, agent removals and token replacements are undone. A running process
  restores its cursor and rejections.

A fenced process stays fenced after a disk loss if a hub has stored that, or the process has seen it. An open before the
rollback check, or by an agent of an earlier release, is remembered only for 16 later opens or loads.
"""
