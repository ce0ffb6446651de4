"""Names and IDs may be NumPy strings, as `Generator.choice` returns them."""

import numpy as np
import pytest

from replayhub import InvalidRequestError, ReplayBuffer
from tests.harness import create_arrays, publish_saved


def test_buffer_state_has_only_plain_strings():
    buffer = ReplayBuffer(2000)
    buffer.add_arrays(np.str_("id"), np.str_("liver"), np.str_("site"), create_arrays())
    [(*names, _time, _is_trimmed, _row_count, _file_name)] = (state := buffer.state_dict())["segments"]
    assert list(map(type, [*names, *state["frames"], *state["frames"].values()])) == [str, str, str, str, bytes]


def test_calls_accept_numpy_strings(shared_network, unique_name):
    agent = shared_network.open_agent(np.str_(unique_name))
    segment_id, reader = np.str_(publish_saved(agent)[0]), agent.create_reader()
    assert reader.get_segment(segment_id).id == segment_id
    agent.reject(segment_id, "invalid")
    assert reader.find_excluded([segment_id]) == {segment_id}


def test_buffer_refuses_an_id_that_its_checkpoint_cannot_hold():
    with pytest.raises(InvalidRequestError, match="segment_id"):
        ReplayBuffer(2000).add_arrays(7, "liver", "site", create_arrays())


def test_options_and_checkpoints_accept_numpy_strings(shared_network, unique_name):
    agent = shared_network.open_agent(unique_name, start=np.str_("now"))
    state = agent.state_dict()
    agent.load_state_dict(state | {"cursor": np.str_(state["cursor"])})
    assert agent.state_dict() == state
    assert agent.create_reader().sample_segments(1, balance=np.str_("task"), tasks=unique_name) == []
