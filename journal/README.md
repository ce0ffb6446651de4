# Design journal

Each file records one decision: the problem, the options with their measurements, and what failed. A file describes the code of its
time, and later files can supersede it. The [manual](../README.md#documentation) describes the present product.

| Topic | Files |
|---|---|
| Overall design | [design-review](design-review.md), [process-model](process-model.md), [protocol-without-io](protocol-without-io.md), [storage-assumptions](storage-assumptions.md), [transport-assumptions](transport-assumptions.md) |
| Measurements of the whole system | [peak-benchmark](peak-benchmark.md), [full-size-transfers](full-size-transfers.md), [growth-run](growth-run.md), [final-figures](final-figures.md), [overload](overload.md), [scale-figures](scale-figures.md), [baseline](baseline.md), [earlier-measurements](earlier-measurements.md), [learning-experiment](learning-experiment.md), [soak](soak.md) |
| Saves and uploads | [write-path](write-path.md), [save-latency](save-latency.md), [small-save-latency](small-save-latency.md), [range-uploads](range-uploads.md), [upload-route](upload-route.md), [upload-streams](upload-streams.md), [upload-hedging](upload-hedging.md), [outbox-losses](outbox-losses.md), [receipt-ids](receipt-ids.md) |
| Downloads and transfers | [transfer-planner](transfer-planner.md), [send-window](send-window.md), [native-sending](native-sending.md), [receiving-cost](receiving-cost.md), [relays](relays.md), [download-route](download-route.md), [download-scheduling](download-scheduling.md), [small-segments](small-segments.md), [mixed-sizes](mixed-sizes.md), [tcp-buffers](tcp-buffers.md), [block-transfers-not-landed](block-transfers-not-landed.md) |
| Compression and caches | [compression](compression.md), [wire-compression](wire-compression.md), [decoding-agents](decoding-agents.md), [cache-verification](cache-verification.md) |
| The catalog | [catalog-sync](catalog-sync.md), [digests](digests.md), [catalog-at-scale](catalog-at-scale.md), [catalog-scans](catalog-scans.md), [bulk-load](bulk-load.md), [mesh-cost](mesh-cost.md), [tombstone-collection](tombstone-collection.md), [page-checksums](page-checksums.md), [catalog-salvage](catalog-salvage.md), [setting-order](setting-order.md), [network-time](network-time.md) |
| Majorities, starts and rollbacks | [quorum](quorum.md), [hub-starts](hub-starts.md), [tickets](tickets.md), [rollback-witnesses](rollback-witnesses.md), [disk-identity](disk-identity.md), [reconnection](reconnection.md), [release-mismatch](release-mismatch.md) |
| Repair, membership and caps | [repair](repair.md), [repair-pacing](repair-pacing.md), [repair-after-outage](repair-after-outage.md), [lost-segments](lost-segments.md), [hub-removal](hub-removal.md), [storage-caps](storage-caps.md) |
| Learners | [bounded-pulls](bounded-pulls.md), [agent-needs](agent-needs.md), [own-segments](own-segments.md), [client-consistency](client-consistency.md), [buffer-checkpoints](buffer-checkpoints.md), [sampling-index](sampling-index.md), [adapter-costs](adapter-costs.md) |
| Security and data safety | [credentials](credentials.md), [withdrawn-access](withdrawn-access.md), [connection-limit](connection-limit.md), [untrusted-responses](untrusted-responses.md), [export-control](export-control.md), [discard-order](discard-order.md) |
| Monitoring | [egress-and-monitoring](egress-and-monitoring.md), [lag-and-usage](lag-and-usage.md) |
| Tests and checks | [black-box-check](black-box-check.md), [simulator-findings](simulator-findings.md), [simulated-transfers](simulated-transfers.md), [process-test-findings](process-test-findings.md), [review-findings](review-findings.md), [restored-tests](restored-tests.md), [check-0.3.0](check-0.3.0.md), [promise-check](promise-check.md), [release-check](release-check.md), [check-data-path](check-data-path.md), [check-transfers](check-transfers.md), [check-majority-starts](check-majority-starts.md), [check-tickets](check-tickets.md), [check-final-changes](check-final-changes.md), [final-check-0.2.0](final-check-0.2.0.md) |
| Bugs | [bugs/](bugs) has one file for each bug, and [open-leads](open-leads.md) the untested suspicions. |
