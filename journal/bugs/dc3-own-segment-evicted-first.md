# DC3: the buffer evicted the agent's newest segment before older pulled ones

- **Found by** a model tester, on real processes at 9e916e8.
- **Symptom:** With another agent of the same site and task, the own segment was gone before training in 5 of 5 rounds.
- **Cause:** The fix of CL11 gave own arrays the time of the stratum's last entry, so everything in the next pull was newer.
- **Fix:** Own arrays stay the newest of their stratum until the next sample.
- **Failed attempt:** Dating them by the wall time made a resumed buffer's state differ from an uninterrupted one, which
  `tests/examples/test_examples.py` found. It also caused FC1.
- **Test:**
  `tests/learning/test_replay_buffer_order.py::test_own_arrays_are_newer_than_saved_segments_that_are_pulled_after_them`.
- **Cost:** A sample checks the last entry of each stratum.
