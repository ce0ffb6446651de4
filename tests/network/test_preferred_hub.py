"""A site reports a `preferred_hub` that is not a member, and keeps running."""

import pytest

from tests.harness import wait_until


@pytest.mark.parametrize(("name", "is_reported"), [("misspelled", True), ("hub-2", False)])
def test_unknown_preferred_hub_is_reported(start_network, name, is_reported):
    site = start_network(2, 1, site_config={"preferred_hub": name}).sites[0]
    wait_until(lambda: not site.get_status().is_catching_up)
    assert ("preferred_hub" in site.log_path.read_text()) == is_reported
