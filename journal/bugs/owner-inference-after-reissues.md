# A rebuilt site refused its own data of 0.1.0 after two reissues

- **Found by** a model, by reading, and reproduced in the simulator.
- **Cause:** after a rebuild and a `kit reissue`, only the disk generation in the site's report identifies its database.
  After a `site reissue`, hubs removed that from the void report.
- **Fix:** they return it as `void_generation`, which only the inference reads.
- **Test:** `tests/deployment/test_owner_inference.py`.
- **Cost:** one field. A hub that has the report must be upgraded first, which is the documented order.
