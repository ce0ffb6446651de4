# HD6: Accepting a loss drops the readable records of a catalog whose `streams` cannot be verified

- **Found by:** a model tester, by reading.
- **Cause:** `read_streams` needs the owner and the table checksum from `node_state`. Without them it returns no stream, so
  nothing is copied. The hubs wait for the operator first, and `damaged.db` and the segment files remain.
- **Open:** no fix was attempted. Without the owner, the file may hold another network's credentials and prunes, and without the
  checksum its rows may map to the wrong dots.
- **Test:** `tests/known_issues/test_catalog_damage.py::test_streams_are_salvaged_without_node_state`.
