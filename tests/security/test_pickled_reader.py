import pickle

from replayhub.transport.kit import load_kit
from tests.harness import compute_sorted_hashes, publish_saved


def test_pickled_reader_has_no_token_and_works_in_another_directory(start_network, monkeypatch):
    network = start_network(2, 1)
    kit_path = network.get_agent_kit()
    monkeypatch.chdir(kit_path.parent)
    agent = network.open_agent("writer", kit=kit_path.name)
    monkeypatch.chdir("/")
    (segment_id,), reader = publish_saved(agent), agent.create_reader()
    for _ in range(2):
        encoded = pickle.dumps(reader)
        assert load_kit(kit_path).token.encode() not in encoded
        reader = pickle.loads(encoded)
        assert compute_sorted_hashes([reader.get_segment(segment_id)]) == [segment_id]
