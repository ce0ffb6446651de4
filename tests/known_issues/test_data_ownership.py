"""A site tells its own data from foreign data, even if release 0.1.0 wrote it and it names no owner."""

import asyncio
import contextlib
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from replayhub import ConfigurationError
from replayhub.deployment.owner_inference import OwnerInference
from replayhub.deployment.ownership import Ownership
from replayhub.transport.tokens import hash_token
from tests.harness import wait_until


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K18: files of a damaged database pass")
def test_site_refuses_a_foreign_outbox_with_a_damaged_database(start_network, tmp_path):
    shutil.unpack_archive(Path(__file__).parents[1] / "formats/version-1.zip", tmp_path)
    [site] = start_network(2, 1).sites
    site.wipe_data()
    shutil.copytree(tmp_path / "site-1/segments", site.data_path / "segments")
    (site.data_path / "catalog.db").write_bytes(b"damaged" * 1000)
    site.start()
    wait_until(lambda: not site.is_running or not site.get_status().is_catching_up)
    if site.is_running:
        pytest.fail(f"{site.name} is ready with the outbox of another network.")


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="Owner inference: a void report names no generation")
def test_rebuilt_site_accepts_its_own_data_after_both_of_its_tokens_were_reissued(world, tmp_path):
    site = world.site
    world.add_segments(1)
    world.rebuild_site()  # The site's registration now names an earlier disk generation.
    world.run_coroutine(site.node.database.set_value("agent_token", hash_token("previous")), site)
    world.reissue_site_token()
    identity = SimpleNamespace(name=site.name, network_id="network", settings=site.node.list_bootstrap_settings())
    inference = OwnerInference(site.node, identity, Ownership(tmp_path, identity))
    verification = inference.verify_owner(lambda _service: contextlib.nullcontext(), asyncio.Event())
    world.run_coroutine(asyncio.wait_for(verification, 60), site)
