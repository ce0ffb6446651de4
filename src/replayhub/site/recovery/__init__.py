"""A site's start, and its recovery from a disk that it cannot prove to be current (Q3 to Q7).

A site that has lost data lacks what only the absent hubs store:

- An add: until they return, the site does not list the segment, and its receipt can raise `NotFoundError`.
- The add of a rejected segment, or one of two adds of a learned one: the segment can come again as `redelivered`,
  despite a checkpoint.
- An unconfirmed prune: until they return, the site lists and delivers the segment.
- An unconfirmed report: its commits, loads, rejections, opens, agent removals and token replacements are undone. A
  running process restores its ticket, cursor and rejections.
"""
