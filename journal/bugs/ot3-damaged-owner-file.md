# OT3: a damaged `owner` file stopped a node

- **Found by** a model tester, on real processes.
- **Symptom:** one flipped bit caused a refusal, whose remedy dropped the site's outbox.
- **Cause:** any other text was taken for another owner.
- **Fix:** a file with this node's name and most digits of its network ID is rewritten. One that names no node counts as
  absent. Still open: damage that yields another valid name is refused, now with a harmless remedy. A checksum would change the format.
- **Test:** `tests/deployment/test_damaged_owner.py`.
- **Cost:** none.

## Given up

One flipped bit turns `site-1` into `site-3`, and the directory is then identical to that site's, whose outbox this node
must not upload. The catalog cannot rule that name out, because it may be a backup. A second copy of the name would tell
them apart only until a restore merges two directories. The refusal loses nothing, so it stays.
