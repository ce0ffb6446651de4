# Very unequal caps leave single copies after a hub's loss (open)

- **Found by:** the journal admitted it, and a model tester reproduced it.
- **Symptom:** with caps of 10, 10 and 1 MB, 71 of 80 segments keep one copy after a large hub dies.
- **Cause:** the limit is 9 MB, and the survivors can hold only 1 MB twice.
- **Why it is open:** no repair can place those copies within the caps. The only remedy is a limit of 0.9 MB, which prunes
  as many segments while all hubs are healthy. That turns a loss after two failures into a certain one, and lets a
  small additional hub lower the limit. A network of two hubs has the same exposure.
- **Test:** `tests/simulation/test_full_network.py::test_very_unequal_caps_keep_two_copies_after_the_loss_of_a_large_hub`,
  expected to fail.

## Given up

A second model checked the argument. Two copies on the two survivors put every segment on the small hub, which holds 1 MB. So
any design that restores two copies retains at most 1 MB, or exceeds that cap. It must prune the other 8 MB either before the
loss, which an upgrade would do without consent, or after it, which R10 forbids. Both delete what K6 only endangers.

Tried: a limit of what fits twice without the largest hub, wherever there are three hubs. In the test above, the oracle stopped the run
at a prune of 10 kB of segments with all hubs healthy, where the present limit is 90 kB.
`test_more_capacity_never_lowers_the_limit` failed too.
