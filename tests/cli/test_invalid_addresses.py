"""An unusable host name is refused with a message."""

import pytest

from replayhub.errors import InvalidRequestError
from replayhub.names import validate_address
from tests.harness import run_cli


def test_init_refuses_a_host_name_that_ends_in_a_dot(tmp_path):
    hubs = [f'[[hubs]]\nname = "{name}"\naddress = "{name}.example.org.:7400"\n' for name in ("north", "south")]
    (tmp_path / "inventory.toml").write_text("".join(hubs))
    result = run_cli("init", tmp_path / "network", "--inventory", tmp_path / "inventory.toml", expected_exit_code=1)
    assert "trailing dot" in result.stderr


def test_host_name_with_an_oversized_label_is_refused():
    with pytest.raises(InvalidRequestError):
        validate_address(f"{'a' * 64}.example.org:7400")


def test_listen_address_with_an_empty_label_is_refused_with_its_file_and_key(create_network):
    site = create_network(2, 1).sites[0]
    site.update_config(listen="127..0.1:7400")
    assert "site.toml, key 'listen'" in run_cli("site", "serve", site.config_path, expected_exit_code=1).stderr
