"""Value limits and a hospital's `export_schemas` stop a segment before its first byte leaves the site."""

import json
import math
import re
import types
from pathlib import Path

import numpy as np
import pytest

from replayhub import SchemaMismatchError
from replayhub.catalog.settings import ColumnSchema, Settings, TaskSchema
from replayhub.deployment.schema_files import load_export_schemas
from replayhub.errors import ConfigurationError
from replayhub.segment.encoding import encode_segment
from replayhub.site.outbox.export_policy import ExportPolicy
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.safety import ListSchemas, SetSchema, SetSchemaPolicy
from tests.harness import run_cli, upload_segment, wait_until
from tests.harness.coroutines import run_async
from tests.safety.test_schemas import count_uploads

EXPORTS_TOML = re.search(
    r"(?s)```toml\n(\[tasks.*?)```", (Path(__file__).parents[2] / "docs/data-safety.md").read_text()
)[1]


def create_round(reward=0.0):
    observation = np.random.default_rng().integers(256, size=(3, 45, 45, 1000), dtype=np.uint8)
    return {"observation": observation, "reward": np.array([0, 0, reward], np.float32)}


@pytest.mark.parametrize(
    ("dtype", "value", "limits", "expected_message"),
    [
        ("float32", math.nan, {"finite": True}, "finite"),
        ("float16", -math.inf, {"finite": True}, "finite"),
        ("complex64", complex(0, math.nan), {"finite": True}, "finite"),
        ("float64", math.nan, {"maximum": 1}, "at most 1"),
        ("float64", -0.5, {"minimum": 0}, "at least 0"),
        ("int64", 2**62 + 1, {"maximum": 2**62}, f"at most {2**62}"),
        ("uint8", 3, {"maximum": 2.5}, "at most 2.5"),
        ("bool", True, {"maximum": 0}, "at most 0"),
        ("float32", math.inf, {"minimum": 0}, None),
        ("float16", math.inf, {"maximum": 1e9}, "at most 1000000000.0"),
        ("float32", 0.1, {"maximum": 0.1, "finite": True}, None),
        ("uint8", 255, {"minimum": -1000, "maximum": 1000, "finite": True}, None),
    ],
)
@pytest.mark.parametrize("chunk_bytes", [1, 13, 10**6])
@run_async
async def test_value_limits(dtype, value, limits, expected_message, chunk_bytes):
    async def read_chunks(start, stop):
        for offset in range(start, stop, chunk_bytes):
            yield memoryview(data)[offset : min(stop, offset + chunk_bytes)]

    async def check_arrival():
        assert b"".join([chunk async for chunk in policy.check_arrival(segment.id, read_chunks(0, len(data)))]) == data

    limited = np.zeros((9, 2), dtype)
    limited[7, 1] = value
    segment = encode_segment({"a": np.full(9, math.nan), "limited": limited, "z": np.full(9, 255, np.uint8)}, "liver")
    data = b"".join(segment.buffers)
    columns = {
        column.name: ColumnSchema(column.dtype, column.shape[1:], **(limits if column.name == "limited" else {}))
        for column in segment.header.columns
    }
    catalog = types.SimpleNamespace(settings=Settings([TaskSchema(name="liver", columns=columns)]), get_add={}.get)
    policy = ExportPolicy(catalog, None)
    for check in (check_arrival, lambda: policy.check_segment(Upload(segment.id, len(data)), read_chunks)):
        if expected_message:
            with pytest.raises(SchemaMismatchError, match=f"'limited' has a value in row 7 .* not {expected_message}"):
                await check()
        else:
            await check()


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("", "lacks the required key 'tasks'"),
        ("[tasks.liver]\ncolums = {}", "colums"),
        ('[tasks.liver.columns]\na = { dtype = "int8", maximun = 1 }', "maximun"),
        ('[tasks.liver.columns]\na = { dtype = "int8", maximum = nan }', "maximum"),
        ('[tasks.liver.columns]\na = { dtype = "int8", minimum = 2, maximum = 1 }', "minimum of 2 exceeds"),
        ('[tasks.liver.columns]\n"a//b" = { dtype = "int8" }', "a//b"),
    ],
)
def test_invalid_export_schemas_are_refused(tmp_path, text, expected_message):
    (path := tmp_path / "exports.toml").write_text(text)
    with pytest.raises(ConfigurationError, match=expected_message):
        load_export_schemas(path)


def test_value_limits_refuse_a_publication_and_hold_a_queued_segment(start_network, tmp_path):
    network = start_network(2, 1, use_proxy=True)
    site, kit = network.sites[0], network.get_agent_kit()
    network.partition_nodes([site])
    queued = encode_segment(create_round(2.0), "liver")
    assert upload_segment(site.channel, queued) == "queued"
    site.kill()
    text = EXPORTS_TOML.replace("tasks.liver.", "").replace("finite = true", "finite = true, maximum = 1")
    (tmp_path / "schema.toml").write_text(text)
    network.run_admin_cli("schema", "set", "liver", tmp_path / "schema.toml")
    network.heal_links()
    site.start()

    wait_until(lambda: site.get_status().held_count == 1)
    assert (
        "row 2 that is not at most 1"
        in json.loads(run_cli("outbox", "list", "--json", "--kit", kit).stdout)["hold_reason"]
    )
    assert "F32[] finite <= 1" in run_cli("schema", "list", "--kit", kit).stdout
    agent = network.open_agent("writer")
    with pytest.raises(SchemaMismatchError, match="not finite"):
        agent.publish(create_round(math.nan), "liver")
    assert count_uploads(network) == 0

    receipt = agent.publish(create_round(1.0), "liver")
    receipt.wait()
    network.run_admin_cli("schema", "remove", "liver")
    network.wait_until_listed([queued.id, receipt.segment_id])


def test_no_setting_or_record_of_the_network_overrides_export_schemas(start_network):
    network = start_network(2, 2)
    site, hub, forbidden = network.sites[0], network.hubs[0], create_round() | {"patient_id": np.arange(3)}
    (site.directory / "exports.toml").write_text(EXPORTS_TOML)
    site.update_config(export_schemas="exports.toml")
    site.restart()
    listed = network.open_agent("other", "site-2").publish(forbidden, "liver")
    listed.wait()
    columns = {
        column.name: ColumnSchema.from_column(column) for column in encode_segment(forbidden, "x").header.columns
    }
    hub.channel.call(SetSchemaPolicy(is_required=False))
    hub.channel.call(SetSchema("spleen", columns))
    wait_until(lambda: site.channel.call(ListSchemas()).schemas)
    network.wait_until_listed([listed.segment_id])
    agent, upload_count = network.open_agent("writer"), count_uploads(network)

    for arrays, task, expected_message in [
        (forbidden, "liver", "export schema of task liver: column 'patient_id' is not allowed"),
        (forbidden, "spleen", "spleen is not in this site's export_schemas"),
        (create_round(math.inf), "liver", "export schema of task liver: .* not finite"),
    ]:
        with pytest.raises(SchemaMismatchError, match=expected_message):
            agent.publish(arrays, task)
    assert count_uploads(network) == upload_count
    agent.publish(create_round(), "liver").wait()
    assert "export_schemas" in run_cli("schema", "list", "--kit", network.get_agent_kit()).stdout


def test_empty_export_schemas_hold_everything_that_is_queued(start_network):
    network = start_network(2, 1, use_proxy=True)
    site = network.sites[0]
    network.partition_nodes([site])
    segment = encode_segment(create_round(), "liver")
    assert upload_segment(site.channel, segment) == "queued"
    site.kill()
    (site.directory / "exports.toml").write_text("[tasks]")
    site.update_config(export_schemas="exports.toml")
    network.heal_links()
    site.start()
    wait_until(lambda: site.get_status().held_count == 1)
    assert count_uploads(network) == 0

    (site.directory / "exports.toml").write_text(EXPORTS_TOML)
    site.restart()
    network.wait_until_listed([segment.id])
