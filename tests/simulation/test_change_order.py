"""The operator's changes keep their order across partitions, and no merge of them abandons a segment."""

import asyncio
import random
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from replayhub.catalog.settings import (
    ColumnSchema,
    Credential,
    HubMember,
    SchemaPolicy,
    SiteAccess,
    Succession,
    TaskSchema,
)
from replayhub.errors import AuthenticationError, ConflictError, StorageFullError, UnavailableError
from replayhub.transport.messages.access import InviteSite, JoinSite, ReplaceOperatorToken, SetSiteAccess
from replayhub.transport.messages.admin import AddHub, ListSettings
from replayhub.transport.messages.safety import SetSchema, SetSchemaPolicy
from replayhub.transport.tokens import hash_token
from tests.harness.scripted_world import run_script
from tests.simulation.operator import OPERATOR_TOKEN


async def heal_partition(world):
    """Return the settings of each hub, once all have the same records."""
    world.network.dropped_pairs.clear()
    catalogs = [hub.node.catalog for hub in world.hubs]
    await world.wait_until(
        lambda: all(item.vector.heads == catalogs[0].vector.heads and not item.pending_heads for item in catalogs)
    )
    return [catalog.settings for catalog in catalogs]


async def leave_pending(world, hub, request):
    world.partition_machines([hub])
    with pytest.raises(UnavailableError):
        await world.create_channel(hub).call(request)
    assert hub.node.catalog.pending_heads


async def leave_final_replacement_pending(world, hub, token):
    """Store a replacement of the operator's token that is not provisional, and that ratifies no later grant."""
    [credential] = [item for item in hub.node.catalog.settings.get_all(Credential).values() if item.role == "operator"]
    succession = Succession((hub.node.clock.get_time(),), tuple(hub.node.catalog.settings.list_valid_nonces()))
    credential = replace(credential, token_hashes=(hash_token(token),), epoch=1, succession=succession)
    world.partition_machines([hub])
    with pytest.raises(UnavailableError):
        await hub.node.author.publish_settings([credential], credential.name, "test")
    assert hub.node.catalog.pending_heads


async def add_hub(world, member, name):
    await world.create_channel(member).call(AddHub(name, f"https://{name}", hash_token(name)))
    machine = world.create_hub(name, member.node.catalog.settings.list_settings())
    machine.disk.is_stale = True
    return machine


@pytest.mark.parametrize("has_wrong_clocks", [False, True])
@pytest.mark.parametrize("seed", range(5))
def test_last_change_of_each_key_wins_after_a_partition(seed, has_wrong_clocks):
    async def script(world):
        generator, expected_reasons, site_name = random.Random(seed), {}, world.sites[0].name
        for hub in world.hubs:
            hub.clock_offset = generator.uniform(-86_400, 86_400) if has_wrong_clocks else 0
        world.partition_machines(world.hubs[2:])
        for index in range(20):
            await asyncio.sleep(1)
            reason = "x" * generator.randint(1, 9) + str(index)
            fields = {"reason": reason} | ({"version": 100 + index} if has_wrong_clocks else {})
            requests = {
                (SiteAccess, site_name): SetSiteAccess(site_name, generator.choice(["active", "suspended"]), **fields),
                (TaskSchema, "task"): SetSchema("task", {reason: ColumnSchema("F32")}, **fields),
                (SchemaPolicy, "network"): SetSchemaPolicy(generator.random() < 0.5, **fields),
                (Credential, site_name): InviteSite(site_name, hash_token(reason), 600, is_reissue=True, **fields),
            }
            key, hub = generator.choice(list(requests)), generator.choice(world.hubs)
            await world.create_channel(hub).call(requests[key])
            expected_reasons[key] = reason
        for settings in await heal_partition(world):
            assert {key: settings.get(*key).reason for key in expected_reasons} == expected_reasons

    run_script(script, seed, hub_count=4)


def test_request_that_arrives_after_a_later_one_is_refused():
    async def script(world):
        channel = world.create_channel(world.hubs[0])
        await channel.call(SetSchemaPolicy(is_required=True, version=20))
        with pytest.raises(ConflictError, match="Nothing was changed"):
            await channel.call(SetSchemaPolicy(is_required=False, version=10))
        assert all(settings.get(SchemaPolicy, "network").is_required for settings in await heal_partition(world))

    run_script(script)


def test_largest_version_does_not_block_later_changes():
    async def script(world):
        channel = world.create_channel(world.hubs[0])
        await channel.call(SetSchemaPolicy(is_required=False, version=2**63 - 1))
        await channel.call(SetSchemaPolicy(is_required=True))
        assert all(settings.get(SchemaPolicy, "network").is_required for settings in await heal_partition(world))

    run_script(script)


def test_failed_addition_of_a_hub_loses_to_its_retry():
    async def script(world):
        await leave_pending(world, world.hubs[0], AddHub("hub-new", "https://typo", hash_token("a"), reason="longer"))
        await world.create_channel(world.hubs[1]).call(
            AddHub("hub-new", "https://hub-new", hash_token("b"), reason="x")
        )
        for settings in await heal_partition(world):
            assert settings.get(HubMember, "hub-new").url == "https://hub-new"
            assert settings.get(Credential, "hub-new").token_hashes == (hash_token("b"),)

    run_script(script)


def test_site_with_the_name_of_an_unknown_hub_does_not_lock_that_hub_out():
    async def script(world):
        world.partition_machines(world.hubs[2:])
        await world.create_channel(world.hubs[0]).call(AddHub("north", "https://north", hash_token("hub")))
        await world.create_channel(world.hubs[2]).call(InviteSite("north", hash_token("code"), 600))
        assert {settings.get(Credential, "north").role for settings in await heal_partition(world)} == {"hub"}

    run_script(script, hub_count=4)


def test_abandoned_operator_token_loses_to_the_confirmed_one():
    async def script(world):
        await leave_pending(world, world.hubs[0], ReplaceOperatorToken(hash_token("abandoned"), is_provisional=True))
        await world.create_channel(world.hubs[1]).call(ReplaceOperatorToken(hash_token("new"), is_provisional=True))
        channel = world.create_channel(world.hubs[1], "new")
        await channel.call(ReplaceOperatorToken(hash_token("new")))
        await heal_partition(world)
        assert {hub.node.authenticate("new").role for hub in world.hubs} == {"operator"}
        with pytest.raises(ConflictError, match="replaced token"):
            await channel.call(ReplaceOperatorToken(hash_token(OPERATOR_TOKEN)))

    run_script(script)


@pytest.mark.xfail(strict=True, raises=AuthenticationError, reason="Operator lock-out: the record looks completed.")
def test_failed_replacement_that_is_not_provisional_loses_to_a_retry_with_another_token():
    async def script(world):
        await leave_pending(world, world.hubs[0], ReplaceOperatorToken(hash_token("abandoned")))
        await world.create_channel(world.hubs[1]).call(ReplaceOperatorToken(hash_token("new")))
        await heal_partition(world)
        assert {hub.node.authenticate("new").role for hub in world.hubs} == {"operator"}

    run_script(script)


@pytest.mark.parametrize("has_peer", [True, False])
def test_reissue_that_is_not_provisional_and_whose_token_is_used_beats_a_later_one(has_peer):
    async def script(world):
        await leave_pending(world, world.hubs[0], ReplaceOperatorToken(hash_token("new")))
        world.network.dropped_pairs.clear()
        world.partition_machines(world.hubs[2:])
        await world.wait_until(lambda: not world.hubs[0].node.catalog.pending_heads)
        if not has_peer:
            world.partition_machines(world.hubs[:1])
            await world.wait_until(lambda: not world.hubs[1].node.links.list_reachable())
        await world.create_channel(world.hubs[1], "new").call(ListSettings())
        await world.create_channel(world.hubs[2]).call(ReplaceOperatorToken(hash_token("later")))
        await heal_partition(world)
        assert {hub.node.authenticate("new").role for hub in world.hubs} == {"operator"}

    run_script(script, hub_count=4)


def test_failed_replacement_that_arrives_before_its_retry_voids_no_later_grant():
    async def script(world):
        site_name = world.sites[0].name

        async def check_grants():
            for settings in await heal_partition(world):
                assert settings.get_access_state(site_name) == "active"
                assert settings.get(HubMember, "hub-new").state == "active"

        await leave_pending(world, world.hubs[0], ReplaceOperatorToken(hash_token("new"), is_provisional=True))
        await world.create_channel(world.hubs[1]).call(SetSiteAccess(site_name, "active"))
        await world.create_channel(world.hubs[1]).call(AddHub("hub-new", "https://hub-new", hash_token("hub-new")))
        await check_grants()
        await world.create_channel(world.hubs[0], "new").call(ReplaceOperatorToken(hash_token("new")))
        await check_grants()

    run_script(script)


def test_void_hubs_drain_before_their_removal():
    async def script(world):
        original_hubs = list(world.hubs)
        await leave_final_replacement_pending(world, original_hubs[0], "new")
        added_hubs = [await add_hub(world, original_hubs[1], name) for name in ("hub-x", "hub-y")]
        world.partition_machines(original_hubs[:1])
        for hub in added_hubs:
            hub.start()
        await world.wait_until(lambda: sum(link.is_accepting for link in original_hubs[1].node.links) == 3)
        uploads = [world.create_upload(index) for index in range(20)]
        channel = world.create_channel(original_hubs[1], world.sites[0].name)
        for upload in uploads:
            await channel.put_segment(upload, world.read_chunks(upload))
        segment_ids = [upload.id for upload in uploads]
        assert any(hub in world.list_holders(item) for item in segment_ids for hub in added_hubs)
        world.network.dropped_pairs.clear()
        await world.wait_until(lambda: all(len(hub.node.catalog.settings.list_members()) == 3 for hub in original_hubs))
        assert all(len(set(world.list_holders(item)) & set(original_hubs)) >= 2 for item in segment_ids)
        for hub in added_hubs:  # A hub that is removed without a drain has no token.
            assert original_hubs[0].node.catalog.settings.get(Credential, hub.name).token_hashes

    run_script(script)


def test_refused_join_does_not_consume_the_code():
    async def script(world):
        hub = world.hubs[0]
        await world.create_channel(hub).call(InviteSite("joined", hash_token("code"), 600))
        world.partition_machines([hub])
        await world.wait_until(lambda: not hub.node.sync.has_peer())
        with pytest.raises(UnavailableError, match="Nothing was changed"):
            await world.create_channel(hub, "code").call(JoinSite(hash_token("first")))
        world.network.dropped_pairs.clear()
        await world.wait_until(hub.node.sync.has_peer)
        await world.create_channel(hub, "code").call(JoinSite(hash_token("second")))
        assert hub.node.authenticate("second").name == "joined"

    run_script(script)


def test_join_that_fails_on_a_full_disk_does_not_consume_the_code(monkeypatch):
    async def script(world):
        hub = world.hubs[0]
        await world.create_channel(hub).call(InviteSite("joined", hash_token("code"), 600))
        with monkeypatch.context() as patch:
            patch.setattr(hub.node.catalog, "append_records", AsyncMock(side_effect=StorageFullError("Full.")))
            with pytest.raises(StorageFullError):
                await world.create_channel(hub, "code").call(JoinSite(hash_token("first")))
        await world.create_channel(hub, "code").call(JoinSite(hash_token("second")))
        assert hub.node.authenticate("second").name == "joined"

    run_script(script)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K13: a schema does not record the token that set it.")
def test_replaced_operator_token_cannot_remove_a_schema_at_uninformed_hubs():
    async def script(world):
        await world.create_channel(world.hubs[0]).call(SetSchema("task", {"reward": ColumnSchema("F32")}))
        await heal_partition(world)
        world.partition_machines(world.hubs[2:])
        await world.create_channel(world.hubs[0]).call(ReplaceOperatorToken(hash_token("new")))
        await world.create_channel(world.hubs[2]).call(SetSchema("task", {}))
        return [settings.get(TaskSchema, "task").columns for settings in await heal_partition(world)]

    assert all(run_script(script, hub_count=4))
