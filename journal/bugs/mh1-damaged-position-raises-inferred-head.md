# MH1: Two flipped bits in one hub's log stalled its recovery

- **Found by:** a model tester, on real processes. A model wrote the fix.
- **Symptom:** one bit was flipped in the log's page of `streams`, and one in a record's position. Although its peer was intact, the hub
  waited for 1,073,741,824 records, and accepting the loss did not make it ready within 100 s.
- **Cause:** the fix of [LH1](lh1-acceptance-order.md) took a stream's highest position as its head, and relied on page checksums.
  Pages in the log have none, and the copy for the salvage recomputes the frame checksums.
- **Fix:** the inferred head is the last record whose own checksum matches. That checksum covers the position.
- **Test:** `tests/network/test_catalog_salvage.py::test_record_with_a_damaged_position_does_not_raise_an_inferred_head`.
- **Cost:** one more query for each stream, and for each damaged record at its end. Not measured. The hub no longer waits for
  such records, which it cannot read, if its peers count as intact.

## Still open

No record's checksum covers its stream's ID. With the second bit in the index of IDs, the tester saw duplicate adds spread
under a wrong ID, while listings and deliveries stayed right. That is unchanged. Comparing the index with `streams` was suggested
and not coded: by reading, it would drop a stream that no peer knows when only its row of `streams` is damaged.
A second model tester saw the duplicate stream again, on real processes, and not in one run of commit 0fd341e.
Only a stream of adds was tried.
`tests/known_issues/test_catalog_damage.py` shows the wrong ID, as an expected failure.
