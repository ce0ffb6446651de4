# `find_excluded([1])` and `render_mode=None` raised a bare `TypeError`

- **Found by** a model tester.
- **Cause:** the IDs were not validated, and the environment lacked Gymnasium's standard parameter.
- **Fix:** IDs that are no strings raise `InvalidRequestError`, as does a `render_mode` other than `None`.
- **Tests:** `test_find_excluded_refuses_ids_that_are_not_strings` and `test_render_mode_must_be_none`.
- **Cost:** none.
