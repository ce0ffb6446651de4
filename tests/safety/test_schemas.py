import asyncio
import json
import types

import numpy as np
import pytest

from replayhub import SchemaMismatchError
from replayhub.catalog.settings import ColumnSchema, SchemaPolicy, Settings, TaskSchema
from replayhub.node.schemas import enforce_schema
from replayhub.segment.encoding import encode_segment
from replayhub.transport.messages.safety import ListSchemas, SetSchema, SetSchemaPolicy
from tests.harness import create_arrays, publish_saved, run_cli, upload_segment, wait_until
from tests.harness.https import sum_metric

COLUMNS = {"observation": ColumnSchema("U8")}
SCHEMA_TOML = """\ufeff[columns]\r
"next/image" = { dtype = "uint8", shape = [2, "any"] }\r
reward = { dtype = "float32" }\r
"""


def create_forbidden_arrays(size_bytes=1000):
    return create_arrays(size_bytes) | {"patient_id": np.zeros(size_bytes, np.uint8)}


def count_uploads(network):
    return sum(sum_metric(hub, "requests_total", route="upload") for hub in network.hubs if hub.is_running)


def test_publish_names_each_difference(shared_network, unique_name, tmp_path):
    (tmp_path / "schema.toml").write_text(SCHEMA_TOML)
    shared_network.run_admin_cli("schema", "set", unique_name, tmp_path / "schema.toml")
    wait_until(lambda: "U8[2, any]" in run_cli("schema", "list", "--kit", shared_network.get_agent_kit()).stdout)
    agent = shared_network.open_agent("writer")
    valid = {"next": {"image": np.ones((3, 2, 7), np.uint8)}, "reward": np.ones(3, np.float32)}
    for arrays, expected_message in [
        (valid | {"patient_id": np.arange(3)}, "'patient_id' is not allowed"),
        ({"reward": valid["reward"]}, "'next/image' is missing"),
        (valid | {"reward": np.ones(3)}, r"'reward' is F64\[\], expected F32\[\]"),
        (valid | {"next": {"image": np.ones((3, 9, 7), np.uint8)}}, r"is U8\[9, 7\], expected U8\[2, any\]"),
        (valid | {"next": {"image": np.ones((3, 2), np.uint8)}}, r"is U8\[2\]"),
    ]:
        with pytest.raises(SchemaMismatchError, match=expected_message):
            agent.publish(arrays, unique_name)
    agent.publish(valid, unique_name).wait()

    shared_network.run_admin_cli("schema", "remove", unique_name)
    assert unique_name not in shared_network.run_admin_cli("schema", "list", "--json").stdout
    assert "has no schema" in shared_network.run_admin_cli("schema", "remove", unique_name, expected_exit_code=1).stderr


def test_hub_refuses_a_mismatch_but_confirms_an_earlier_save(shared_network, unique_name):
    hub = shared_network.hubs[0]
    channel = shared_network.create_site_channel(shared_network.sites[0], hub)
    earlier, later = (encode_segment(create_forbidden_arrays(), unique_name) for _ in range(2))
    hub.channel.call(SetSchemaPolicy(is_required=False))  # Another test may have left a schema.
    upload_segment(channel, earlier)
    hub.channel.call(SetSchema(unique_name, COLUMNS))
    with pytest.raises(SchemaMismatchError, match="patient_id"):
        upload_segment(channel, later)
    assert shared_network.list_holders(later.id) == []
    assert upload_segment(channel, earlier) == "saved"


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ('a = { dtype = "text" }', "float32"),
        ('a = { dtype = "int8", shap = [1] }', "shap"),
        ('"a//b".dtype = "int8"', "a//b"),
    ],
)
def test_invalid_schema_file_is_refused(shared_network, tmp_path, text, expected_message):
    (tmp_path / "schema.toml").write_text(f"[columns]\n{text}")
    result = shared_network.run_admin_cli("schema", "set", "task", tmp_path / "schema.toml", expected_exit_code=1)
    assert expected_message in result.stderr


def test_misspelled_task_is_refused_unless_schemas_are_optional(start_network, tmp_path):
    network = start_network(2, 1)
    np.savez(tmp_path / "example.npz", **create_arrays())
    assert "are refused" in network.run_admin_cli("schema", "set", "liver", tmp_path / "example.npz").stdout
    wait_until(lambda: network.sites[0].channel.call(ListSchemas()).is_required)
    agent = network.open_agent("writer")
    with pytest.raises(SchemaMismatchError, match="Liver has no schema"):
        agent.publish(create_forbidden_arrays(20_000_000), "Liver")
    assert count_uploads(network) == 0
    channel = network.create_site_channel(network.sites[0], network.hubs[0])  # Of two hubs, both store a change.
    with pytest.raises(SchemaMismatchError, match="Liver has no schema"):
        upload_segment(channel, encode_segment(create_forbidden_arrays(), "Liver"))
    publish_saved(agent, task="liver")

    network.run_admin_cli("schema", "policy", "optional")
    wait_until(lambda: not network.sites[0].channel.call(ListSchemas()).is_required)
    publish_saved(agent, task="spleen")


@pytest.mark.parametrize(
    ("columns", "policy", "is_required"),
    [(None, None, False), (COLUMNS, None, True), ({}, None, False), (COLUMNS, False, False), (None, True, True)],
)
def test_policy_overrides_the_default(columns, policy, is_required):
    settings = Settings([] if columns is None else [TaskSchema(name="liver", columns=columns)])
    if policy is not None:
        settings.apply(SchemaPolicy(name="network", is_required=policy))
    assert settings.requires_schemas == is_required


def test_queued_segment_of_a_task_without_a_schema_is_held_until_it_has_one(start_network):
    network = start_network(2, 1, use_proxy=True)
    site = network.sites[0]
    network.partition_nodes([site])
    segment = encode_segment(create_arrays(), "spleen")
    assert upload_segment(site.channel, segment) == "queued"
    site.kill()
    network.hubs[0].channel.call(SetSchema("liver", COLUMNS))
    network.heal_links()
    site.start()

    wait_until(lambda: site.get_status().held_count == 1)
    assert count_uploads(network) == 0
    network.hubs[0].channel.call(SetSchema("spleen", COLUMNS))
    network.wait_until_listed([segment.id])


def test_rebuilt_site_holds_what_it_queued_before_it_knew_the_schema(start_network):
    network = start_network(2, 1, use_proxy=True)
    site, kit = network.sites[0], network.get_agent_kit()
    network.hubs[0].channel.call(SetSchema("liver", COLUMNS))
    site.wipe_data()
    network.partition_nodes([site])
    site.start("--rebuild")
    site.reissue_agent_kit()
    forbidden = encode_segment(create_forbidden_arrays(), "liver")
    wait_until(lambda: upload_segment(site.channel, forbidden) == "queued")

    network.heal_links()
    wait_until(lambda: site.get_status().held_count == 1)
    assert count_uploads(network) == 0
    entry = json.loads(run_cli("outbox", "list", "--json", "--kit", kit).stdout)
    assert (entry["id"], entry["task"], entry["needs_prune"]) == (forbidden.id, "liver", False)
    assert "patient_id" in entry["hold_reason"]
    assert "match no schema" in run_cli("status", "--check", "--kit", kit, expected_exit_code=1).stdout
    allowed_ids = publish_saved(network.open_agent("writer"))
    assert count_uploads(network) > 0

    network.run_admin_cli("schema", "remove", "liver")
    network.wait_until_listed([forbidden.id, *allowed_ids])


@pytest.mark.parametrize("chunk_size", [1, 7, 8, 100, 10**6])
@pytest.mark.parametrize("is_allowed", [True, False])
def test_no_byte_precedes_the_check(chunk_size, is_allowed):
    segment = encode_segment(create_arrays() if is_allowed else create_forbidden_arrays(), "liver")
    data, released = b"".join(segment.buffers), bytearray()
    catalog = types.SimpleNamespace(settings=Settings([TaskSchema(name="liver", columns=COLUMNS)]), get_add={}.get)

    async def generate_chunks():
        for offset in range(0, len(data), chunk_size):
            yield memoryview(data)[offset : offset + chunk_size]

    async def copy_chunks():
        try:
            async for chunk in enforce_schema(catalog, segment.id, generate_chunks()):
                released.extend(chunk)
        except SchemaMismatchError:
            return False
        return True

    assert asyncio.run(copy_chunks()) == is_allowed
    assert released == (data if is_allowed else b"")
