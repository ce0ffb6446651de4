"""A withdrawn credential reads nothing, and has no lasting effect."""

import contextlib
import stat

import pytest

from replayhub.catalog.settings import SchemaPolicy
from replayhub.errors import AuthenticationError, UnavailableError
from replayhub.transport.messages.replication import ReadSmallReplicas
from replayhub.transport.messages.safety import ListSchemas
from tests.harness import publish_saved, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K12: an uninformed hub relays a removed hub's records")
@pytest.mark.parametrize("world", [4], indirect=True)
def test_setting_that_a_hub_writes_after_its_removal_has_no_lasting_effect(world):
    removed_hub = world.hubs[3]
    world.partition_machines(world.hubs[2:])
    world.remove_hub(removed_hub)
    with contextlib.suppress(UnavailableError):
        world.publish_setting(removed_hub, SchemaPolicy(name="policy", is_required=True))
    world.destroy_machine(removed_hub)
    world.network.dropped_pairs.clear()
    world.advance_time(60)
    assert not world.call_node(world.site, ListSchemas()).is_required


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K12: a rolled-back hub has lost its copy of a removal")
@pytest.mark.parametrize("world", [3], indirect=True)
def test_rolled_back_hub_accepts_no_signature_of_a_removed_hub(world):
    _, listener, removed_hub = world.hubs
    removed_hub.crash()
    listener.take_backup()
    bootstrap_settings = list(listener._bootstrap_settings)
    world.advance_time(10)
    world.remove_hub(removed_hub)
    listener.replace_disk(listener.backup)
    listener.disk.is_stale = False  # A snapshot of the whole disk leaves no local evidence.
    listener._bootstrap_settings = bootstrap_settings
    world.partition_machines([listener, removed_hub])
    world.network.refused_pairs.add((listener.name, removed_hub.name))
    listener.start()
    removed_hub.start()
    world.advance_time(10)
    with contextlib.suppress(UnavailableError):
        world.publish_setting(removed_hub, SchemaPolicy(name="policy", is_required=True))
    assert listener.node.catalog.settings.get(SchemaPolicy, "policy") is None


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K14: a cut-off hub serves a removed hub")
@pytest.mark.parametrize("world", [4], indirect=True)
def test_removed_hub_reads_no_segment_from_an_uninformed_hub(world):
    segment_ids, (uninformed_hub, removed_hub) = world.add_segments(4), world.hubs[2:]
    world.partition_machines(world.hubs[2:])
    world.remove_hub(removed_hub)
    with pytest.raises((AuthenticationError, UnavailableError)):
        world.call_node(uninformed_hub, ReadSmallReplicas(segment_ids), removed_hub.name)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="K16: cache paths do not depend on the token")
@pytest.mark.usefixtures("group_writable_umask")
def test_group_member_cannot_open_a_known_cache_path_after_a_kit_reissue(start_network):
    network = start_network(2, 1)
    [site], [segment_id] = network.sites, publish_saved(network.open_agent("writer"))
    wait_until((path := site.get_segment_path(segment_id, "cache")).exists)
    site.reissue_agent_kit()
    directories = [parent for parent in path.parents if parent.is_relative_to(site.directory)]
    with contextlib.suppress(FileNotFoundError):
        if path.stat().st_mode & stat.S_IRGRP and all(item.stat().st_mode & stat.S_IXGRP for item in directories):
            pytest.fail(f"The site's group can still open {path}.")
