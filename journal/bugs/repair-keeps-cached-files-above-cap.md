# Repair kept cached files above the cap

- **Found by:** `test_repair_does_not_take_a_hub_above_its_cap`, in a run by a model developer.
- **Symptom:** a hub stored 35,264 bytes under a cap of 33,000.
- **Cause:** the census marks a segment with one replica as having no known partner, which exempted its cached file from
  eviction. A cached file also stays while it is copied into a replica.
- **Fix:** a replica that the current batch's survey found ends the exemption. That alone left 33,408 bytes. So if the
  cap cannot hold both files, the hub first tries a download. Cached files of later batches stay exempt until their
  survey.
- **Cost:** one download of a cached segment at a hub that is at its cap.
