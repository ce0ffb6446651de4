"""An earlier release quarantined intact files after read errors."""

import errno
from pathlib import Path
from unittest import mock

import pytest

from replayhub.errors import NotFoundError
from replayhub.migrations.quarantine import restore_quarantined_files
from replayhub.store.disk import DiskVolume
from replayhub.transport.messages.agent import Flush
from tests.harness import create_segment, upload_segment, wait_until


@pytest.mark.parametrize("state", ["intact", "unreadable", "damaged", "replaced"])
def test_only_damaged_and_replaced_files_stay_quarantined(tmp_path, state):
    volume, segment = DiskVolume(tmp_path, is_durable=True), create_segment()
    path = tmp_path / "quarantine" / segment.id
    path.write_bytes(b"".join(segment.buffers)[: -1 if state == "damaged" else None])
    if state == "replaced":
        Path(volume.prepare_path(segment.id)).write_bytes(path.read_bytes())
    side_effect = OSError(errno.EIO, "Input/output error") if state == "unreadable" else Path.open
    with mock.patch.object(Path, "open", autospec=True, side_effect=side_effect):
        restore_quarantined_files(volume)
    assert path.exists() == (state in {"damaged", "replaced"})
    assert bool(volume.get_status(segment.id)) == (state != "damaged")


@pytest.mark.parametrize("is_saved", [True, False])
def test_intact_only_copy_in_quarantine_is_replicated_after_a_start(start_network, is_saved):
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    for hub in () if is_saved else network.hubs:
        hub.stop()
    upload_segment(site.channel, segment)
    if is_saved:
        network.wait_until_settled([segment.id])
    for node in network.nodes.values():
        node.stop()
        for path in node.find_segment_files(segment.id):
            path.unlink()
    holder = network.hubs[0] if is_saved else site
    (holder.get_segment_path(segment.id).parents[1] / "quarantine" / segment.id).write_bytes(b"".join(segment.buffers))
    for node in network.nodes.values():
        node.start()
    wait_until(lambda: len(network.list_holders(segment.id)) == 2)
    network.wait_until_settled([segment.id])


def test_file_that_left_the_outbox_is_uploaded_only_after_a_manual_restore(start_network):
    """Release 0.1.0 kept no row or record of a quarantined outbox file, so a recall missed it."""
    network, segment = start_network(2, 1), create_segment()
    [site] = network.sites
    site.execute_sql("DROP TABLE unsaved_segments")
    outbox_path = site.get_segment_path(segment.id)
    quarantined_path = outbox_path.parents[1] / "quarantine" / segment.id
    quarantined_path.write_bytes(b"".join(segment.buffers))
    for _ in range(2):  # The first start writes a publication record for the loss.
        site.start()
        site.wait_until_ready()
        assert quarantined_path.exists()
        with pytest.raises(NotFoundError, match=segment.id):
            site.channel.call(Flush("writer"))
        site.stop()
    quarantined_path.rename(outbox_path)
    site.start()
    wait_until(lambda: len(network.list_holders(segment.id)) == 2)
