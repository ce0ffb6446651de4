# A site that restarts while two hubs are down only queues publications (open)

- **Known from** the design, which a model wrote. It is the cost of the fix of [K7](k7-uninformed-hub-ends-rollback-check.md).
- **Symptom:** the site saves and delivers nothing until one of the two returns, even if two other hubs are connected.
- **Cause:** its rollback check needs all hubs but one.
- **Test:** an expected failure in `tests/known_issues/test_offline_site.py`.

## Given up

The two silent hubs may be the only ones that saw the site's later state. See
[the proof](../rollback-witnesses.md#which-waits-are-necessary). No fix was coded.
