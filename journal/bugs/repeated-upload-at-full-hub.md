# A full hub refused the repeat of an upload that it had stored

- **Found by** a model, when other changes altered the timing of a simulated test of the caps.
- **Symptom:** the last segment that fitted was listed with two copies, but stayed in its site's outbox.
- **Cause:** the site had received no confirmation, and its retry needed space under the cap a second time.
- **Fix:** an upload that replaces a held replica of its size needs only disk space.
- **Test:** `tests/simulation/test_full_network.py::test_repeated_upload_needs_no_space_under_the_cap`.
- **Cost:** its temporary file can exceed the cap during the transfer.
