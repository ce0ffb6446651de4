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
@pytest.mark.parametrize(
    "template",
    [
        'KEY = "previous"\ncache_size = "1 GB"\n',
        'cache_size = "1 GB"\n  KEY\t= "previous"  # Comment\n',
        '# KEY = "example"\n"KEY" = [\n  "liver",\n]\ncache_size = "1 GB"\n',
        'cache_size = "1 GB"',
        'cache_size = "1 GB"  # Comment',
    ],
)
def test_existing_key_is_replaced(tmp_path, anchor, key, expected_value, template):
    (path := tmp_path / "node.toml").write_text(template.replace("KEY", key))
    script = "\n".join(re.sub(r"/var/lib/\S+", path.name, line) for line in COMMANDS_BY_ANCHOR[anchor] if key in line)
    subprocess.run(["sh", "-ec", script], cwd=tmp_path, check=True)
    assert tomllib.loads(path.read_text()) == {key: expected_value, "cache_size": "1 GB"}


def test_restore_does_not_revive_a_replaced_metrics_token(tmp_path):
    for name in ("north", "st-marys"):
        for directory, token in (("backup", "replaced"), ("hosts", "current")):
            (tmp_path / directory / name / "data/segments").mkdir(parents=True)
            (tmp_path / directory / name / "metrics.token").write_text(token)
    (tmp_path / "hosts/st-marys/metrics.token").unlink()
    commands = "\n".join(COMMANDS_BY_ANCHOR["restore-from-a-backup"])
    script = commands.replace("/var/lib/replayhub", "hosts").replace("/mnt/backup", "backup")
    subprocess.run(["sh", "-ec", f"systemctl() {{ :; }}; replayhub() {{ :; }}\n{script}"], cwd=tmp_path, check=True)
    assert (tmp_path / "hosts/north/metrics.token").read_text() == "current"
    assert not (tmp_path / "hosts/st-marys/metrics.token").exists()
