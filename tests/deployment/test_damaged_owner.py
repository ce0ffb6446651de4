"""Damage to an `owner` file is no evidence of another owner."""

import asyncio
from types import SimpleNamespace

import pytest

from replayhub.deployment.ownership import Ownership
from replayhub.errors import ConfigurationError

NETWORK_ID = "3001c71495960b67"
OWNER_TEXT = f"site-1 of network {NETWORK_ID}\n".encode()


def start_with_owner(data_path, content):
    """Return the content of the file after the steps of a start."""
    for name in ("segments", "cache"):
        (data_path / name).mkdir(exist_ok=True)
        (data_path / name / "owner").write_bytes(content)
    ownership = Ownership(data_path, SimpleNamespace(name="site-1", network_id=NETWORK_ID, settings=[]))
    ownership.check_volumes()
    asyncio.run(ownership.record_owner(SimpleNamespace(get_value=lambda *_: "recorded")))
    return (data_path / "segments" / "owner").read_bytes()


def flip_bits(index, mask):
    return OWNER_TEXT[:index] + bytes([OWNER_TEXT[index] ^ mask]) + OWNER_TEXT[index + 1 :]


@pytest.mark.parametrize(
    "content", [b"", bytes(35), flip_bits(0, 128), flip_bits(9, 1), flip_bits(20, 1), flip_bits(30, 128)]
)
def test_damaged_file_is_repaired(tmp_path, content):
    assert start_with_owner(tmp_path, content) == OWNER_TEXT


@pytest.mark.parametrize(
    "text", [f"hub-1 of network {NETWORK_ID}", "site-1 of network 8fa2d5e03c7b1149", "hub-1 of network ?"]
)
def test_other_owner_is_refused(tmp_path, text):
    with pytest.raises(ConfigurationError, match="belongs to"):
        start_with_owner(tmp_path, text.encode())


@pytest.mark.xfail(strict=True, raises=ConfigurationError, reason="OT3: the file has no checksum.")
def test_damage_that_yields_another_valid_name_is_repaired(tmp_path):
    assert start_with_owner(tmp_path, flip_bits(0, 1)) == OWNER_TEXT
