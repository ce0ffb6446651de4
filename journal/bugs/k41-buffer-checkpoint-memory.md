# K41: saving a buffer needed over five times its size

- **Found by** a model.
- **Symptom:** the peak memory of `torch.save(buffer.state_dict())`.
- **Cause:** pickle protocol 2 has no opcode for `bytes`. It keeps a Latin-1 copy of each, and writes that as UTF-8.
- **Fix:** version 2 of the state holds base64 text, in chunks of 256 KiB.
- **Failed attempt:** one base64 string for each segment, which needs no new version. Pickle copies a string while it
  writes it, so 8 segments of 1 MB still took 24.03 MB.
- **Test:** `tests/robustness/test_buffer_lifecycle.py::test_saving_a_buffer_needs_at_most_three_times_its_size`.
- **Cost:** the state is a third larger in memory and in a pickle of a later protocol, and a load decodes it.
  Earlier releases refuse it.
