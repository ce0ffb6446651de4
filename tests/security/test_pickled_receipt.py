import pickle

import pytest

from replayhub.client.connection import NodeConnection
from replayhub.client.receipts import Receipt
from replayhub.errors import ConfigurationError
from replayhub.transport.kit import load_kit
from tests.harness import create_arrays


def test_pickled_receipt_has_no_token_and_works_in_another_directory(start_network, monkeypatch):
    network = start_network(2, 1)
    kit_path = network.get_agent_kit()
    monkeypatch.chdir(kit_path.parent)
    receipt = network.open_agent("writer", kit=kit_path.name).publish(create_arrays(), "liver")
    monkeypatch.chdir("/")
    for _ in range(2):
        encoded = pickle.dumps(receipt)
        assert load_kit(kit_path).token.encode() not in encoded
        receipt = pickle.loads(encoded)
        receipt.wait()
        assert receipt.status == "saved"


def test_receipt_of_an_earlier_release_loses_its_token_when_it_is_pickled_again():
    receipt = Receipt(NodeConnection("a channel with a secret-token", 60), "0" * 64)
    del vars(receipt._connection)["kit_path"]
    encoded = pickle.dumps(receipt)
    assert b"secret-token" not in encoded
    with pytest.raises(ConfigurationError, match=f"{receipt.segment_id} has no kit path"):
        pickle.loads(encoded).wait()
