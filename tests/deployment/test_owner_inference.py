"""A site tells its own data from foreign data, even if release 0.1.0 wrote it and it names no owner."""

import asyncio
import contextlib
from types import SimpleNamespace

from replayhub.deployment.ownership import Ownership
from replayhub.migrations.owner_inference import OwnerInference
from replayhub.transport.tokens import hash_token


def test_rebuilt_site_accepts_its_own_data_after_both_of_its_tokens_were_reissued(world, tmp_path):
    site = world.site
    world.add_segments(1)
    world.rebuild_site()  # The site's registration now names an earlier disk generation.
    world.run_coroutine(site.node.database.set_value("agent_token", hash_token("previous")), site)
    world.advance_time(10)
    world.reissue_site_token()
    identity = SimpleNamespace(name=site.name, network_id="network", settings=site.node.list_bootstrap_settings())
    inference = OwnerInference(site.node, identity.settings, Ownership(tmp_path, identity).refuse_data)
    verification = inference.verify_owner(lambda _service: contextlib.nullcontext(), asyncio.Event())
    world.run_coroutine(asyncio.wait_for(verification, 60), site)
