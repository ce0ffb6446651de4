# Independent check of the 0.3.0 data path

Ranges, relays, batches and majority starts replaced most of the code that moves bytes. Someone who wrote none of it ran it as real
processes, and compared what clients saw with the promises. The host was saturated, so no duration here is a measurement.

**No saved segment was lost, altered, resurrected or handed twice as unseen.** Two other bugs were found and fixed.

## Promises checked

| Source | Promise |
|---|---|
| P1, P2 | A saved segment has two files, is listed, and has two intact copies at the end. Every queued segment is saved or pruned. |
| P3 | Listings grow. Nothing comes twice as unseen, is skipped, or is `redelivered` without a cause. An agent gets no own segment that its cursor covers. |
| P4 | Every hub lists each saved segment within 60 s of healing. Every delivered byte has its hash. |
| P5 | A node that has shown a prune never shows the segment again, and keeps no file of it. |
| Relays | A killed, paused, cut or revoked relay changes no result. Prunes and suspensions apply to relayed downloads. |
| Configuration | Caps count stored bytes, `upload_rate_limit` holds, and a proxy may buffer or ignore `Range`. |
| Data safety | Each saved segment is in its site's egress record. A discard stops an upload. |

## Histories under faults

The checker of [the earlier check](black-box-check.md) records every call of ten agents at four sites, two of them relays, each node in
its own network namespace. Half of the payloads are compressible. It still detects all 14 corruptions that its self-test plants.
*Availability* faults are kills, pauses, partitions, one-way cuts, slow links, suspensions and damaged caches. *All* adds wipes, restores,
rollbacks and changes of members. Prunes run throughout.

| Run | Hubs | Faults | Events | Segments (40 MB) | Pruned | Deliveries | Reported |
|---|---|---|---|---|---|---|---|
| 1 | 4 | 29, availability | 14,530 | 659 (18) | 99 | 5,680 | |
| 2 | 6, two down | 33, availability | 13,106 | 581 (14) | 147 | 4,882 | **235 first deliveries `redelivered`** |
| 3 | 4 | 42, all | 17,339 | 780 (8) | 180 | 6,818 | 1 temporary file |
| 4 | 6, two down | 58, availability | 19,197 | 970 (11) | 186 | 7,935 | 1 temporary file |
| 5 | 4 | 58, availability | 17,401 | 739 (37) | 200 | 6,267 | 3 own segments |
| 6 | 4, with caps | 53, all | 26,911 | 1,680 (0) | 1,418 | 12,106 | 1 own segment |
| 7 | 6, two down | 52, availability | 13,046 | 412 (9) | 79 | 3,567 | |
| 8 | 4, with caps | 41, all | 21,677 | 940 (0) | 598 | 7,817 | |

Runs 4 to 8 have both fixes. With two hubs down, `hub wait`, `verify` and `status --check` are not run.

Three rules of the checker predated 0.3.0 or were new and wrong, and were corrected after they fired: a restored agent does get its own uncovered segments,
caps count stored bytes, and the egress record includes repairs. Two causes are inferred, and did not recur once they were removed:

- **Temporary files.** Runs 3 and 4 looked less than 30 s after the last fault, and an abandoned partial upload lives that long. Later runs wait 50 s.
- **Own segments.** Each was published at most 0.6 s after its agent was reopened. The load generator chose its `Agent` before it waited or generated
  the payload, so the fenced object could publish, which counts as another process. Runs 7 and 8 choose it afterwards.

## Bugs

**A kill during a site's start voided its seal** (run 2). The site commits the record of its start, and then writes the seal. A kill in
between left the seal of a process that was no longer the previous one. With two hubs down, the site recovered, and marked every new
segment as `redelivered`. 24 kills at random times did not reproduce it. Killing at the first change of `identity` did in 3 of 4 starts, and in 0 of 4 after the fix.

The first fix ignored processes whose only commit was their start. It passed the tests, but is unsafe: after a rollback to a snapshot
of that moment, a seal at the hubs or on another host would prove the disk, and the hubs' record of that start would no longer
contradict it. Instead, a site with an intact seal now writes both the old and its own version before the first commit.

**A discard did not stop an upload.** The site checked only before its first byte to each hub. After `outbox discard` at 6 of 40 MB it sent the
rest, and the hubs saved the segment. The command did ask for a prune. Now each range is checked.

## Scenarios

Each ran on real processes with 40 MB segments, or small ones for batches and pulls, and compared hashes.

| Scenario | Cases | Result |
|---|---|---|
| A proxy that terminates TLS and buffers both directions. It also drops `Range` or `ETag`, re-chunks, closes each tunnel after 2 s or one request, loses responses or answers 502. | 8 | All segments arrive, both ways. Without `Range`, a new site downloaded up to 2.4 times their bytes. |
| During an upload: a prune, revocation, suspension, discard, or the kill of one hub, all hubs or the site | 7 | Only the discard failed. No temporary file remains. |
| A disk fills during a transfer, at either hub, the site or the relay; caches smaller than a segment | 10 | Correct |
| A prune, suspension or revocation during a relayed download or a batch | 8 | Correct |
| A prune during a slow pull of cached segments, local or remote, also with the site paused or killed | 6 | No pruned segment is yielded. |
| `upload_rate_limit` of 60 kbit/s to 8 Mbit/s | 4 | Saved, and never over 4% faster than the limit |
| A segment of 1 GB, raw, and compressed with a relay | 2 | Correct. No node exceeded 410 MB of memory. |
| Directories of 0.2.0 with learned, unlearned, pruned and queued segments, upgraded in place | 1 | Exactly the unlearned ones arrive. `verify` passes. |
| 5.5 minutes of load with cuts and prunes: 3,689 segments, 9 GB pulled | 1 | Descriptors, threads and memory are level after 30 s. No temporary or deleted file stays open. |

**Outside the documented requirements:** a proxy that closes each tunnel after a number of bytes. At 1 MB, an upload sent 12 times its size. At 300 kB,
it was not saved in 60 s. Downloads completed at both.

**Egress.** From reading the code, every upload passes `Uploader.send_segment`, which records it. Relayed ranges have no record, and
`export_schemas` does not apply to them. They are other sites' saved segments, and the manual now says so.

## Changed tests

The deleted tests of hedging, source load and download scheduling were matched by name to their successors, and most of those of hedging also by their assertions.

| Change | Verdict |
|---|---|
| `test_compression.py`: `downloaded_bytes` is a range | Justified on real processes, but no test kept the exact count. A simulated one now does. |
| `test_transfers.py`: other hubs serve probes | Justified. Downloads keep the exact total, and the best hub sent 12.3 to 12.7 of the 13 segments against a bound of 12. Uploads may repeat 0.5%. |
| `test_invalid_responses.py`: the first request to a stalled peer | It passed without any connection. It now requires one. |
| `test_hedging.py`: a second connection to the only hub | Its successor keeps the bound of 90 s, but lets the outbox retry. The two cases of a request that drains for 300 s went with whole-file requests. |
| `test_torch_distribution.py`: waits for its own prune | As strict |
