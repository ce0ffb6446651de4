"""An old credential gains no lasting access through hubs that have not heard of its withdrawal."""

import itertools

import msgspec
import pytest

from replayhub.catalog.records import Dot, Kind, Prune, Run, create_stream_id
from replayhub.catalog.settings import Authorization, Credential, Settings, SiteAccess, Succession
from replayhub.catalog.vectors import VersionVector
from replayhub.errors import UnavailableError
from replayhub.transport.messages.access import InviteSite, JoinSite, RenewToken, ReplaceOperatorToken, SetSiteAccess
from replayhub.transport.messages.admin import AddHub, ListSettings
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import DiskVersion, GetRecords, HubState, Sync
from replayhub.transport.tokens import hash_token
from tests.harness import create_segment, wait_until
from tests.harness.access import create_channel, is_token_accepted, read_token


def add_site(hub, operator_token, name):
    create_channel(hub, operator_token).call(InviteSite(name, hash_token(f"{name}-code"), 600))
    create_channel(hub, f"{name}-code").call(JoinSite(hash_token(f"{name}-token")))


def push_operator_credential(hub, sender):
    """Send `hub` a credential for the token "pushed", with the token of `sender`."""
    credential = Credential(name="second-admin", role="operator", token_hashes=(hash_token("pushed"),))
    push_record(hub, sender, create_stream_id(7, Kind.SETTING), credential)


def push_record(hub, sender, stream, record):
    channel = create_channel(hub, read_token(sender))
    runs = [Run(stream, 1, [msgspec.msgpack.encode(record)])]
    state = HubState(sender.name, DiskVersion(1, 1, 1, b""), is_ready=True, is_accepting=True, has_peer=True)
    request = Sync(VersionVector().summarize(in_full=True), 0, sender=state, runs=runs)
    request.session = channel.call(request).session
    channel.call(request)


def test_grants_of_a_replaced_operator_token_end_with_the_partition(start_network):
    network = start_network(4, 1, use_proxy=True)
    informed_hub, isolated_hub = network.hubs[0], network.hubs[2]
    old_token = informed_hub.channel.kit.token
    informed_hub.channel.call(SetSiteAccess("site-1", "suspended"))
    informed_hub.channel.call(InviteSite("invited", hash_token("invited-code"), 600))
    add_site(informed_hub, old_token, "early")
    wait_until(lambda: is_token_accepted(isolated_hub, "early-token"))
    network.partition_nodes(network.hubs[2:])
    informed_hub.channel.call(ReplaceOperatorToken(hash_token("new")))
    create_channel(informed_hub, "invited-code").call(JoinSite(hash_token("invited-token")))

    add_site(isolated_hub, old_token, "late")
    create_channel(isolated_hub, "late-token").call(RenewToken(hash_token("late-renewed")))
    isolated_hub.channel.call(SetSiteAccess("site-1", "active"))
    isolated_hub.channel.call(AddHub("late-hub", f"https://{network.allocate_address()}", hash_token("late-hub")))
    isolated_hub.channel.call(ReplaceOperatorToken(hash_token("fork-1")))
    create_channel(isolated_hub, "fork-1").call(ReplaceOperatorToken(hash_token("fork-2")))
    add_site(isolated_hub, "fork-2", "forked")
    network.heal_links()

    valid_tokens = ["new", "early-token", "invited-token"]
    tokens = [*valid_tokens, old_token, read_token(network.sites[0]), "fork-1", "fork-2", "forked-token"]
    tokens += ["late-code", "late-token", "late-renewed", "late-hub"]

    def check_access(hub):
        wait_until(lambda: is_token_accepted(hub, "invited-token"))
        channel = create_channel(hub, "new")
        wait_until(lambda: Settings(channel.call(ListSettings())).get(Credential, "forked"))
        assert [token for token in tokens if is_token_accepted(hub, token)] == valid_tokens
        assert len(Settings(channel.call(ListSettings())).list_members()) == 4

    for hub in network.hubs:
        check_access(hub)
    isolated_hub.kill()
    isolated_hub.start()
    check_access(isolated_hub)
    create_channel(informed_hub, "new").call(ReplaceOperatorToken(hash_token("newest")))
    assert [token for token in tokens if is_token_accepted(informed_hub, token)] == valid_tokens[1:]


def test_hub_token_writes_no_setting_or_prune_at_an_isolated_or_starting_hub(start_network):
    network = start_network(3, 0)
    hub, peer, stopped_hub = network.hubs
    stopped_hub.kill()  # The other two cannot know whether it has been removed.
    push_operator_credential(hub, stopped_hub)
    assert not is_token_accepted(hub, "pushed")
    prune_stream = create_stream_id(7, Kind.PRUNE)
    push_record(hub, stopped_hub, prune_stream, Prune(bytes(32), "admin", "pushed", 1.0))
    assert create_channel(hub, read_token(peer)).call(GetRecords([Dot(prune_stream, 1)])).bodies == []

    peer.kill()
    hub.kill()
    hub.start()
    wait_until(hub.get_status)
    push_operator_credential(hub, stopped_hub)
    assert not is_token_accepted(hub, "pushed")
    with pytest.raises(UnavailableError, match="Nothing was changed"):
        hub.channel.call(AddHub("late-hub", f"https://{network.allocate_address()}", hash_token("late-hub")))
    segment = create_segment(1000)
    with pytest.raises(UnavailableError, match="is starting"):
        create_channel(hub, read_token(stopped_hub)).put_segment(
            Upload(segment.id, segment.size, is_replica=True), segment.buffers
        )


def test_withdrawals_by_a_replaced_operator_token_stay_in_any_order():
    late = Authorization("old", 1)
    records = [
        Credential(name="admin", role="operator", token_hashes=("new",), epoch=1, succession=Succession((1.0,), ())),
        Credential(name="reissued", role="site", token_hashes=("leaked",)),
        Credential(name="reissued", role="site", token_hashes=("joined",), epoch=1, authorization=late),
        SiteAccess(name="revoked", state="revoked", authorization=late),
    ]
    for permutation in itertools.permutations(records):
        settings = Settings(permutation)
        assert settings.get(Credential, "reissued").token_hashes == ()
        assert settings.get_access_state("revoked") == "revoked"
