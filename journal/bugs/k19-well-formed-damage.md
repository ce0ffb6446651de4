# K19: the upgrade from 0.1.0 keeps well-formed damage in two tables (open)

- **Found by:** a model, with the bit flips in [page-checksums.md](../page-checksums.md).
- **Symptom:** an altered name or number in `publications` or `site_reports` survives the migration.
- **Cause:** format 1 has no checksum for these tables, and nothing derives them.
- **Test:** `tests/known_issues/test_catalog_damage.py`, expected to fail.

## Given up

The altered file can equal an intact one. A row whose agent differs from the add's also results when a second agent
publishes the same segment at a rebuilt site. Rejecting or rewriting such rows would damage intact catalogs, and deliver
that agent its own segment. A report's cursor has no second copy in the catalog either.
