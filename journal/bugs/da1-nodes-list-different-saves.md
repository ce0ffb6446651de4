# DA1: nodes list different saves of one segment (open)

- **Found by** a model tester, in the [promise check](../promise-check.md).
- **Symptom:** after a partition had healed, two nodes listed a segment as site-3's, and eight as site-1's with a time 11 s later.
  A segment with one publication differed too, in its time: its site had lost the answer "saved", and had repeated the upload on the other side.
- **Cause:** each side wrote an add, and `_select_listed_position` in `catalog/view.py` lists the one that arrived first.
  Pulls choose the earliest add, and a filter matches any add, so no segment is skipped or escapes a recall.
- **Fix:** none was tried. The listed position must not change while a client reads pages. The entry could be replaced by the earliest
  add's, but only the later position is marked as a duplicate, so every listed add would need a look-up.
- **Test:** `tests/known_issues/test_duplicate_adds.py`, an expected failure.
