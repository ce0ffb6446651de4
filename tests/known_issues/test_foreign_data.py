"""Data of another network that names no owner, because release 0.1.0 wrote it."""

import shutil
from types import SimpleNamespace

import pytest

from replayhub.deployment.ownership import Ownership
from replayhub.errors import ConfigurationError
from replayhub.store.disk import DiskVolume
from tests.robustness.test_ownership import UNOWNED_ARCHIVE_PATH

UNOWNED_DATABASE = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="K18: a site's database without an owner accepts any files"
)


@pytest.mark.parametrize("has_owner", [True, pytest.param(False, marks=UNOWNED_DATABASE)])
def test_site_refuses_a_foreign_outbox_beside_its_own_database(world, tmp_path, monkeypatch, has_owner):
    world.add_segments(1)
    shutil.unpack_archive(UNOWNED_ARCHIVE_PATH, tmp_path)
    node, data_path = world.site.node, tmp_path / "site-1"
    ownership = Ownership(data_path, SimpleNamespace(name=node.name, network_id="network", settings=[]))
    if has_owner:
        world.run_coroutine(node.database.set_value("owner", ownership.owner), world.site)
    monkeypatch.setattr(node.durable_files, "volume", DiskVolume(data_path / "segments", is_durable=True))

    with pytest.raises(ConfigurationError, match="another catalog"):
        ownership.check_unowned_segments(node)
