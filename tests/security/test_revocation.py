"""Suspension, revocation and the audit log."""

import itertools
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from replayhub.catalog.settings import Credential, RenewedToken, Settings, SiteAccess
from replayhub.catalog.vectors import VersionVector
from replayhub.errors import AuthenticationError, UnreachableError
from replayhub.hub.auth.authentication import Authenticator
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.sync import Sync
from replayhub.transport.tokens import hash_token
from tests.harness import create_arrays, create_segment, publish_saved, upload_segment, wait_until
from tests.harness.access import invite_site, is_token_accepted, read_token, run_join

CREDENTIAL = Credential(name="site", role="site", token_hashes=(hash_token("first"),), version=9)
RENEWAL = RenewedToken(name=f"site/{hash_token('renewed')}", root_hash=hash_token("first"), expiry_time=1.0, version=9)
RESUMPTION = SiteAccess(name="site", state="active", version=9)


def authenticate_token(settings, token):
    return Authenticator(Settings(settings), lambda: 0.0, accept_expired_tokens=False).authenticate(token)


@pytest.mark.parametrize(
    "change", [SiteAccess(name="site", state="revoked"), Credential(name="site", role="site", token_hashes=(), epoch=1)]
)
def test_no_renewal_or_resumption_undoes_a_revocation_or_reissue(change):
    assert authenticate_token([CREDENTIAL, RENEWAL, RESUMPTION], "renewed").name == "site"
    for settings in itertools.permutations([CREDENTIAL, RENEWAL, RESUMPTION, change]):
        for token in ("first", "renewed"):
            with pytest.raises(AuthenticationError):
                authenticate_token(settings, token)


def test_suspended_site_keeps_its_outbox_until_it_is_resumed(start_network):
    network = start_network(2, 1)
    agent = network.open_agent("learner")
    network.run_admin_cli("site", "suspend", "site-1")
    wait_until(lambda: all("suspended" in (link.error or "") for link in network.sites[0].get_status().links))

    receipt = agent.publish(create_arrays(), task="liver")
    with pytest.raises(TimeoutError):
        receipt.wait(timeout=1)

    network.run_admin_cli("site", "resume", "site-1")
    wait_until(lambda: receipt.status == "saved")


def test_suspension_ends_an_open_poll_upload_and_download(start_network):
    network = start_network(2, 1)
    hub = network.hubs[0]
    channel = network.create_site_channel(network.sites[0], hub)
    network.sites[0].stop()
    saved, refused = create_segment(64_000_000), create_segment(4_000_000)
    upload_segment(channel, saved)
    vector = VersionVector()
    for run in channel.call(Sync(vector.summarize(in_full=True), 100)).runs:
        vector.advance(run.stream, len(run.bodies))

    def suspend_during_upload():
        data = b"".join(refused.buffers)
        yield data[:-1]
        wait_until(hub.list_temporary_files)
        network.run_admin_cli("site", "suspend", "site-1", "--hub", hub.name)
        yield data[-1:]

    with ThreadPoolExecutor() as executor, pytest.raises(UnreachableError), channel.get_segment(saved.id) as download:
        poll = executor.submit(channel.call, Sync(vector.summarize(in_full=True), 100, wait_seconds=30), 60)
        with pytest.raises(AuthenticationError, match="suspended"):
            channel.put_segment(Upload(refused.id, refused.size), suspend_during_upload())
        list(download[1])
    assert isinstance(poll.exception(), AuthenticationError)
    assert hub.list_segment_ids() == [saved.id]


def test_revocation_reaches_a_hub_that_was_down_and_is_final(start_network):
    network = start_network(3, 1)
    hub = network.hubs[2]
    hub.kill()
    assert "Not confirmed" in network.run_admin_cli("site", "revoke", "site-1", expected_exit_code=1).stderr
    network.run_admin_cli("site", "revoke", "site-1", "--yes")

    hub.restart()

    assert not is_token_accepted(hub, read_token(network.sites[0]))
    for arguments in (["resume"], ["reissue", "--yes"]):
        assert "final" in network.run_admin_cli("site", *arguments, "site-1", expected_exit_code=1).stderr


def test_audit_lists_who_changed_what_and_why(start_network):
    network = start_network(2, 1)
    segment_ids = publish_saved(network.open_agent("learner"))
    hub_option = "--hub", "hub-1"
    network.run_admin_cli("prune", *segment_ids, "--reason", "consent \x1b[2J withdrawn", "--yes", *hub_option)
    run_join(network, invite_site(network, "st-marys", "--reason", "contract signed", *hub_option), "st-marys")
    network.run_admin_cli("site", "revoke", "st-marys", "--reason", "contract ended", "--yes", *hub_option)

    events = list(map(json.loads, network.run_admin_cli("audit", "--json", *hub_option).stdout.splitlines()))

    events.sort(key=lambda event: event["time"])
    assert [(event["actor"], event["action"], event["subject"], event["reason"]) for event in events[-4:]] == [
        ("admin", "prune", "1 segment", "consent \x1b[2J withdrawn"),
        ("admin", "site add", "st-marys", "contract signed"),
        ("st-marys", "site join", "st-marys", "used its join code"),
        ("admin", "site revoke", "st-marys", "contract ended"),
    ]
    assert events[-4]["segment_ids"] == segment_ids
    assert r"consent \x1b[2J withdrawn" in network.run_admin_cli("audit", *hub_option).stdout
