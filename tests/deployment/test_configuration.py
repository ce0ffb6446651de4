"""The documented configuration, and node directories that were copied to their hosts."""

import re
import shutil
from pathlib import Path

import pytest

from replayhub.deployment.config import HubConfig, SiteConfig
from tests.harness import publish_saved, run_cli

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"


@pytest.mark.parametrize(("file_name", "config_type"), [("hub.toml", HubConfig), ("site.toml", SiteConfig)])
def test_every_key_is_documented(file_name, config_type):
    section = (DOCS_DIRECTORY / "configuration.md").read_text().split(f"## {file_name}\n")[1].split("\n#")[0]
    assert set(re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE)) == set(config_type.__struct_fields__)


def test_documented_inventory_works_as_saved_on_windows(tmp_path):
    inventory = re.search(r"```toml\n(.*?)```", (DOCS_DIRECTORY / "deployment.md").read_text(), re.DOTALL)[1]
    (tmp_path / "inventory.toml").write_text(inventory, encoding="utf-8-sig", newline="\r\n")

    run_cli("init", tmp_path / "network", "--inventory", tmp_path / "inventory.toml")

    assert sorted(path.parent.name for path in tmp_path.glob("network/*/hub.toml")) == ["north", "south", "west"]


def test_network_starts_from_copied_directories(create_network, tmp_path):
    network = create_network(3, 1)
    for node in network.nodes.values():
        shutil.copytree(node.directory.rename(tmp_path / node.name), node.directory)

    network.start_nodes()

    network.wait_until_listed(publish_saved(network.open_agent("learner")))
