"""Wrong clocks, one-way links and reports of a withdrawn credential have no lasting effect on access."""

import time

import pytest

from replayhub.catalog.settings import Credential, RenewedToken, Settings
from replayhub.transport.messages.access import InviteSite, JoinSite, RenewToken, SetSiteAccess
from replayhub.transport.messages.admin import AddHub, ListSettings, PruneSegments
from replayhub.transport.messages.replication import MAX_DISCARD_COUNT, MAX_REVOKED_TOKEN_COUNT, Discard, SiteReport
from replayhub.transport.messages.sync import DiskVersion
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS, hash_token
from tests.harness import publish_saved, wait_until
from tests.harness.access import create_channel, is_token_accepted, read_token
from tests.harness.scripted_world import run_script


def test_tokens_expire_by_the_network_time(create_network):
    network, start_time = create_network(3, 0), time.time()
    hub = network.hubs[0]
    hub.set_clock_offset(-20 * 86_400)
    network.start_nodes()
    hub.channel.call(InviteSite("joined", hash_token("code"), 600))
    create_channel(hub, "code").call(JoinSite(hash_token("first")))
    create_channel(hub, "first").call(RenewToken(hash_token("second")))
    wait_until(lambda: is_token_accepted(network.hubs[1], "second"))
    hub.channel.call(AddHub("added", f"https://{network.allocate_address()}", hash_token("added")))

    settings = Settings(hub.channel.call(ListSettings()))
    [renewal] = settings.get_all(RenewedToken).values()
    for setting in (settings.get(Credential, "joined"), settings.get(Credential, "added"), renewal):
        assert setting.expiry_time == pytest.approx(start_time + TOKEN_LIFETIME_SECONDS, abs=3600)


def test_hub_that_can_no_longer_dial_receives_prunes_and_withdrawals(start_network):
    network = start_network(2, 1, use_proxy=True)
    passive_hub, dialling_hub = network.hubs
    segment_ids = publish_saved(network.open_agent("producer"), 2)
    network.wait_until_listed(segment_ids)
    network.partition_nodes([passive_hub], [dialling_hub], one_way=True)

    dialling_hub.channel.call(PruneSegments(segment_ids[:1], "recalled"))
    network.wait_until_listed(segment_ids[1:])
    dialling_hub.channel.call(SetSiteAccess("site-1", "revoked"))

    assert not is_token_accepted(passive_hub, read_token(network.sites[0]))


def test_full_lists_of_a_void_report_evict_nothing_and_leave_capacity():
    async def script(world):
        site = world.sites[0]
        recovery = site.node.recovery
        discarder, tokens = recovery._discarder, recovery._tokens
        own_discard, own_hash = Discard("f" * 16, 1), hash_token("replaced")
        await site.process.start_task(discarder.repeat_discards([own_discard], []))
        await site.process.start_task(tokens.revoke_hashes([own_hash]))
        discards = [Discard(f"{index:016x}", 2) for index in range(MAX_DISCARD_COUNT)]
        hashes = [*(f"{index:064x}" for index in range(MAX_REVOKED_TOKEN_COUNT)), "a" * 10_000]
        report = SiteReport(None, {}, 0, DiskVersion(0, 0, 0, b""), discards, hashes)

        await site.process.start_task(recovery._restore_withdrawals([], [report]))

        assert own_discard in discarder.list_discards()
        assert len(discarder.list_discards()) == MAX_DISCARD_COUNT // 2
        assert own_hash in tokens.revoked_hashes
        assert set(map(len, tokens.revoked_hashes)) == {64}

    run_script(script)
