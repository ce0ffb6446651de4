# HI2 = AC12: an adopted upload was listed under the site `unknown`

- **Found by** two model testers, on real processes at 91a5c58.
- **Symptom:** a hub rebuilt its catalog while it held an interrupted upload. The site's recall then missed that segment.
- **Cause:** a file without a row gets default names, and the hub completed the upload with them. The site's retry added nothing.
- **Fix:** a hub does not list a replica whose publisher it does not know. It keeps two copies, moves them in a drain, and names
  the ID in `status --check`, until the site's retry lists it or an operator prunes it.
- **Rejected:** listing it as `unknown` until a publication corrects that. A recall in between would still miss it.
- **Tests:** `tests/simulation/test_attribution.py`: `test_adopted_file_is_reported_and_stays_unlisted_until_its_site_uploads_it`,
  `test_drain_moves_a_replica_that_cannot_be_listed`. The simulator's oracle checks the site of every add.
- **Cost:** if the site has lost its disk too, or every hub that had the add has lost its catalog, the file is listed only after
  somebody publishes it again.
