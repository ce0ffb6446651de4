# What may leave a hospital, and what has left

A `patient_id` column published as `Liver` passed the schema of `liver`. NaN rewards passed every schema. A hospital could neither
restrict its own site nor say, after a prune, what had left it.

## The default policy

Tasks without a schema are refused while any task has one. Comparing names without case would miss `livre`. Having `schema set`
write the policy would miss networks that already have schemas. The cost: between the first and the last `schema set`, running agents
of the other tasks are refused, so the manual says to set `optional` first. A 40 MB segment that 0.2.0 had queued was held after the
upgrade, and saved after `schema policy optional`.

## Values

Only the site checks values, because hubs receive compressed bytes. It checks a publication as it arrives, and the limited columns
again before an upload's first byte. Checking only the stream would have sent the rows before the first invalid one. So an upload
no longer overlaps the arrival of its limited columns.

With all three limits on a column of 40 MB, one pass took 21 ms of CPU for float32, 44 for uint8 and 150 for float16 (three
runs in one process, on a shared machine). Errors name the row and never the value, because hold reasons are logged.

A listed segment is exempt from the network's schemas, but not from `export_schemas`: otherwise a record at a hub would override
the hospital. A cached segment that returns to the hubs is exempt, because the network had it, and it may be the last copy.

## The record

| Option | Outcome |
|---|---|
| A table in the site's database | It would be lost with a damaged catalog or a rebuild, which is when it is needed. Not built. |
| Writing it when the body's first chunk is read | The request line, with the ID and the agent, would precede it. |
| Writing it only within each attempt | A slow sync would look like a silent hub, and start hedges. |
| A JSON line beside `site.toml`, for the best hub before the attempts, and for any other within its attempt | Chosen. |

An append took 0.3 ms at p50 and 0.9 ms at p99 (300 appends on a virtual disk), and precedes each save. `egress list` printed one
record in 0.3 s, and 500,000 identical ones in 11 s. It reads the whole file whatever `--since` is.
