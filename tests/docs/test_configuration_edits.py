"""The runbook's edits of a node's configuration also work if the key is set already."""

import re
import subprocess
import tomllib

import pytest

from tests.docs.runbook import COMMANDS_BY_ANCHOR


@pytest.mark.parametrize(
    ("anchor", "key", "expected_value"),
    [("free-a-full-disk", "storage_cap", "25 TB"), ("speed-up-a-slow-site", "prefetch_tasks", ["spleen"])],
)
def test_existing_key_is_replaced(tmp_path, anchor, key, expected_value):
    (path := tmp_path / "node.toml").write_text(f'{key} = "previous"\ncache_size = "1 GB"\n')
    script = "\n".join(re.sub(r"/var/lib/\S+", path.name, line) for line in COMMANDS_BY_ANCHOR[anchor] if key in line)
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    assert tomllib.loads(path.read_text()) == {key: expected_value, "cache_size": "1 GB"}
