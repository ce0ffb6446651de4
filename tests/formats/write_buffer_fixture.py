"""Pickles a `ReplayBuffer` and its state to the path in the first argument. Run it with a release's interpreter.

From 0.3.0, the second argument names a directory for the same rows and their state.
"""

import json
import pickle
import sys
from pathlib import Path

import numpy as np

from replayhub import ReplayBuffer

if __name__ == "__main__":
    buffer = ReplayBuffer(max_bytes=6 * 9)  # Six rows, so the row with the value 0 is evicted.
    for segment_id, task, values in [("a", "liver", [0, 1]), ("b", "spleen", [11, 12, 13]), ("c", "liver", [2, 3])]:
        arrays = {"next": {"value": np.array(values, np.int64)}, "terminated": np.zeros(len(values), bool)}
        buffer.add_arrays(segment_id, task, "site-1", arrays)
    buffer.sample_sequences(1, 2, end_columns=["terminated"])  # The pickle then has cached sequence starts.
    Path(sys.argv[1]).write_bytes(pickle.dumps((buffer, buffer.state_dict())))
    for directory in sys.argv[2:]:
        stored = ReplayBuffer(buffer.max_bytes, directory=directory)
        stored.load_state_dict(buffer.state_dict())
        state = stored.state_dict()
        state["directory"]["path"] = "/nonexistent"
        Path(directory, "state.json").write_text(json.dumps(state))
