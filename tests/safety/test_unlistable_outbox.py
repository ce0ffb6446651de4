"""An unlistable shard of the outbox is reported, and delays only its own segments."""

import pytest

from tests.harness import create_segment, wait_until


def test_site_starts_with_an_unlistable_outbox_shard(start_network):
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    site.kill()
    path = site.data_path / "segments" / segment.id[:2]
    path.symlink_to(path)  # Unlike a mode of 000, the loop also fails for root.
    site.start()
    wait_until(lambda: not site.is_running or site.get_status())
    assert site.is_running
    assert f"segments/{path.name} cannot be listed" in site.get_status().outbox_faults.stall_reason

    repaired_path, link_path = network.directory / "shard", site.data_path / "link"
    repaired_path.mkdir()
    (repaired_path / segment.id).write_bytes(b"".join(segment.buffers))
    link_path.symlink_to(repaired_path)
    link_path.replace(path)
    wait_until(lambda: segment.id in network.hubs[0].list_segment_ids())
    wait_until(lambda: site.get_status().outbox_faults.stall_reason is None)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Unlistable outbox: the site exits at its start")
@pytest.mark.parametrize("directory_name", ["publications", "discards"])
def test_site_starts_with_an_unlistable_record_directory(start_network, directory_name):
    [site] = start_network(2, 1).sites
    site.kill()
    path = site.data_path / "segments" / directory_name
    path.symlink_to(path)
    site.start()
    wait_until(lambda: not site.is_running or site.get_status())
    if not site.is_running:
        assert f"segments/{directory_name} cannot be listed" in site.log_path.read_text()
        pytest.fail(f"{site.name} has exited.")
