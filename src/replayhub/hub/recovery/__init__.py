"""A hub's start, and its recovery from an empty, old or damaged disk (R11, R12).

Until it is complete (`hub/catalog/catch_up.py`), a hub lists only if it has read a majority, finishes no drain, and is
no evidence for skipping a hub in `hub remove --dead`, a recall or a site's recovery. `status` names the hubs that it
awaits. Once one peer has answered, it saves, syncs and serves segments to sites.

A hub takes the records that no peer supplies from `damaged.db`, if their own checksums match. It ends its recovery only
once it has every record that this file held, or, if the file does not show that, once it has caught up with peers of
which none is recovering from a loss. Otherwise it waits for the operator, as does any other recovering hub. A starting
hub waits too, if two of its peers may have lost records.

If a hub starts with fewer commits than it has recorded, as after damage to the log, it keeps its database and recovers
in the same way from a copy in `damaged.db`. The copy includes the frames after the damage. If a restore of the whole
directory leaves a log from another time beside an intact database, the hub deletes that log and recovers as after any
restore.

Converting a catalog of format 1 verifies it and derives its counters and indexes again. It cannot detect an earlier,
well-formed change of a site's report, or of the record of which agent published a segment.
"""
