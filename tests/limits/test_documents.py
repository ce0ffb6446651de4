"""Runs the examples of docs/http-api.md, docs/formats.md and docs/data-safety.md, and checks the names in the docs."""

import os
import re
import subprocess
from pathlib import Path

import numpy as np

from replayhub.segment.encoding import encode_segment
from tests.harness import create_segment
from tests.harness.https import send_request

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


def read_code_block(name, language):
    return re.search(f"```{language}\n(.*?)\n```", (DOCS_DIRECTORY / name).read_text(), re.DOTALL)[1]


def test_curl_examples_print_what_their_comments_show(shared_network, tmp_path):
    site, segment, script = shared_network.sites[0], create_segment(2_000_000), read_code_block("http-api.md", "bash")
    (tmp_path / f"{segment.id}.safetensors").write_bytes(b"".join(segment.buffers))
    (tmp_path / "site-ca.pem").write_text(site.channel.kit.ca_certificate)
    variables = {"PATH": os.environ["PATH"], "URL": site.channel.url, "TOKEN": site.channel.kit.token, "ID": segment.id}
    command = ["bash", "-ec", script.replace("  # ", "; printf '\\0' # ")]
    outputs = subprocess.check_output(command, cwd=tmp_path, env=variables, text=True, timeout=120).split("\0")[:-1]
    for expected, output in zip(re.findall("  # (.*)", script), outputs, strict=True):
        assert expected in output
    assert (tmp_path / "pulled.safetensors").read_bytes() == b"".join(segment.buffers)
    assert list(shared_network.open_agent("reader").pull()) == []


def test_documented_messages_exist(shared_network):
    rows = re.findall(r"^\| (?:Agent|Operator)\b.*", (DOCS_DIRECTORY / "http-api.md").read_text(), re.MULTILINE)
    names = re.findall("`([a-z-]+)`", "".join(rows))
    assert "pull" in names
    for name in names:
        nodes = shared_network.hubs[0], shared_network.sites[0]
        assert 400 in {send_request(node.channel, "POST", f"/v1/{name}", b"?").status for node in nodes}, name


def test_documented_header_is_canonical():
    segment = encode_segment({"next": {"image": np.ones((2, 3), np.uint8)}, "reward": np.ones(2, np.float32)}, "liver")
    assert segment.header.encoded[8:].decode().rstrip() == read_code_block("formats.md", "json")


def test_documented_schema_is_accepted(shared_network, tmp_path):
    (tmp_path / "schema.toml").write_text(read_code_block("data-safety.md", "toml"))
    shared_network.run_admin_cli("schema", "policy", "optional")  # The other tests publish other tasks.
    assert "2 columns" in shared_network.run_admin_cli("schema", "set", "documented", tmp_path / "schema.toml").stdout
    assert "documented" in shared_network.run_admin_cli("audit").stdout
