# OT3: a damaged `owner` file stopped a node

- **Found by** a model tester, on real processes.
- **Symptom:** one flipped bit caused a refusal, whose remedy dropped the site's outbox.
- **Cause:** any other text was taken for another owner.
- **Fix:** a file with this node's name and most digits of its network ID is rewritten. One that names no node counts as
  absent. Still open: damage that yields another valid name is refused, now with a harmless remedy. A checksum would change the format.
- **Test:** `tests/deployment/test_damaged_owner.py`.
- **Cost:** none.
