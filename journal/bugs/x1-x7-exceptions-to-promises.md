# X1 to X4, X7: the manual had exceptions to its own promises (open)

- **Found by** a model that compared the documents. Each was then shown in the simulator.
- **Changed:** only the manual. Each promise that has an exception now names the known issue. No behaviour changed.

| ID | Exception | Cause | Expected failure in `tests/known_issues/` |
|---|---|---|---|
| X1 | An undetected rollback breaks P3 and P5. | Only the discarded disk had the later state, so [no node can detect it](../rollback-witnesses.md#what-cannot-be-had). | `test_undetected_rollback.py` |
| X2 | Some restores need a manual step. | A node trusts only the members that it knows. A token that a reissue withdrew must stay refused. | `test_outdated_backups.py`, for the member list |
| X3 | A restarted hub that can dial no peer answers no client. | R11 counts only a sync that the starting hub has dialled. | `test_single_dialler.py` |
| X4 | A suspended site delivers nothing after a restart. | Hubs refuse its token, so its rollback check gets no answer. | `test_offline_site.py` |
| X7 | Wrong clocks change what a prune selects. | The network's time is the median of the clocks. | `test_fast_clocks.py` |

No fix was attempted for X2, X3 or X4.

## Given up: X7

Tried: dating an add by the latest hub clock. The expected failure then passed, but one fast hub dated segments 20 days ahead, and
`tests/network/test_clocks.py::test_wrong_node_clocks_are_named_and_change_no_segment_time` failed. The hubs read the same clocks
whether most are behind or the others are ahead, so a rule that is right in one case is wrong in the other. If all hubs are behind,
no hub clock helps.
