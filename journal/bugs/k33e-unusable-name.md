# K33e: a name that can be neither opened nor replaced kept its segment at one copy

- **Found by** a model that read the journal and the documents, which admitted it.
- **Symptom:** no other hub got a copy.
- **Cause:** each attempt marked the row as held before the rename, which reset its count of failures and let the unusable
  file count.
- **Fix:** a missing row becomes held only after the rename, and a failed rename verifies the old file.
- **Test:** `tests/simulation/test_single_copies.py::test_name_that_can_be_neither_opened_nor_replaced_gets_a_substitute`.
- **Cost:** a restoration commits after its sync instead of during it. With only two hubs there is no substitute, so the
  checks fail until the file system is repaired.
