# `verify` silently skipped the catalog scrub

- **Found by** a model, by reading the first fix of [EO2](eo2-two-damaged-catalogs.md), and reproduced on real processes.
- **Symptom:** while one hub was down, `verify` reported 0 damaged records for a hub with a damaged page.
- **Cause:** a failed scrub starts a rebuild, which needs every hub, so no scrub ran after another problem.
- **Fix:** it then runs with `is_report_only`, which names the damage and leaves the hub in service.
- **Test:** `tests/network/test_catalog_scrub.py::test_verify_reports_a_damaged_page_while_a_hub_is_down`.
- **Cost:** one field of `ScrubCatalog`.
