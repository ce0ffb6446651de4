# K1: a one-way link carried no setting, prune or second copy

- **Found by** a model that read the history, and by the simulator's `has_one_way_cuts`.
- **Symptom:** with two hubs, no site registered and no prune took effect. After the listener's restart, nothing was saved.
- **Cause:** a hub believed only a peer that it had dialled, because a token may belong to a removed hub.
- **Fix:** the dialler signs the listener's session nonce with `issuer.key`. The listener checks that the network's CA
  certified that key for the member's host. Once it holds such a peer's records, it counts as synced.
- **Failed attempt:** `f359628` accepted a token alone while all other known members were in sync. That is always true
  with two hubs.
- **Rejected:** signing with `tls.key`. A wrong server certificate is one cause of a one-way link, and it expires. So new
  `issuer.key` files also hold the issuer's certificate; older directories take it from `tls.pem`.
- **Tests:** `tests/simulation/test_one_way_links.py`; `test_trust.py` and `test_hub_signatures.py` in `tests/security/`.
- **Cost:** optional fields in `sync`; both hubs need 0.2.0. A token alone still writes no setting or prune, but a removed
  hub's token *with its `issuer.key`* then did so from any address, which
  [EH2](eh2-removed-hub-signature.md) restricts. A hub that can dial no peer still answers no client after a restart (R11).
