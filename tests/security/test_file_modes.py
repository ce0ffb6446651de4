"""Other Unix users get no segment without the site's consent."""

import stat

from tests.harness import publish_saved, run_cli


def test_pulled_files_are_private_and_the_group_lists_no_segment(shared_network, tmp_path):
    [segment_id] = publish_saved(shared_network.open_agent("writer"))
    shared_network.wait_until_listed([segment_id])
    run_cli("pull", "--agent", "reader", "--kit", shared_network.get_agent_kit(), "--output", tmp_path)

    assert [stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()] == [0o600]
    paths = [path for node in shared_network.nodes.values() for path in node.find_segment_files(segment_id)]
    assert {path.parent.stat().st_mode & (stat.S_IRGRP | stat.S_IRWXO) for path in paths} == {0}
