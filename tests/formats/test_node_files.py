"""The files that a release wrote outside `data/` are read whole. Their tokens are removed."""

import json
import shutil
from pathlib import Path

import msgspec
import pytest

from replayhub.catalog.settings import HubMember
from replayhub.config_files import load_toml
from replayhub.deployment.config import HubConfig, NodeDirectory, SiteConfig
from replayhub.monitoring.traffic_store import TrafficStore
from replayhub.transport.kit import load_kit
from replayhub.transport.messages.safety import EgressRecord


def unpack_fixture(name, directory):
    shutil.unpack_archive(Path(__file__).with_name(f"{name}.zip"), directory)


@pytest.mark.parametrize(
    ("name", "directory_name"),
    [("node-files", "9010845"), ("node-files", "91a5c58"), ("node-files", "0.2.0"), ("version-4", "files")],
)
def test_kits_identities_and_configurations_load(tmp_path, name, directory_name):
    unpack_fixture(name, tmp_path)
    directory = tmp_path / directory_name
    admin_kit, agent_kit = load_kit(directory / "admin.toml"), load_kit(directory / "site-1/agent.toml")
    assert (admin_kit.role, agent_kit.role, agent_kit.network_id) == ("operator", "agent", admin_kit.network_id)
    for node_name in ("hub-1", "hub-2", "site-1"):
        identity = NodeDirectory(directory / node_name).load_identity()
        assert (identity.name, identity.network_id) == (node_name, admin_kit.network_id)
        assert {item.name: item.url for item in identity.settings if isinstance(item, HubMember)} == admin_kit.urls
    assert admin_kit.urls["hub-1"].endswith(load_toml(directory / "hub-1/hub.toml", HubConfig).listen)
    assert agent_kit.get_site_url().endswith(load_toml(directory / "site-1/site.toml", SiteConfig).listen)


def test_egress_log_names_every_uploaded_segment(tmp_path):
    unpack_fixture("version-4", tmp_path)
    ids = json.loads((tmp_path / "expected.json").read_text())["ids"]
    records = msgspec.json.Decoder(EgressRecord).decode_lines((tmp_path / "files/site-1/egress.jsonl").read_bytes())
    assert {record.id for record in records} == set(ids.values()) - {ids["queued"]}


def test_traffic_database_keeps_the_uploads_of_each_task(tmp_path):
    unpack_fixture("version-4", tmp_path)
    stores = {name: TrafficStore(tmp_path / "files" / name / "traffic.db") for name in ("hub-1", "hub-2")}
    items = [item for name, store in stores.items() for item in store.sum_usage(since=0, now=0)[name]]
    uploads = {(item.site, item.task) for item in items if item.uploaded_bytes}
    assert uploads == {("site-1", "liver"), ("site-1", "spleen")}
