"""Pickles the attributes of a buffer with imports and exports to the first argument. Run it with a release's source."""

import pickle
import sys
from pathlib import Path

import numpy as np
from gymnasium import spaces
from stable_baselines3.common.buffers import ReplayBuffer

from replayhub.adapters.stable_baselines3 import export_transitions, import_transitions
from replayhub.client.array_origins import record_publication
from replayhub.segment.encoding import decode_arrays, encode_segment

if __name__ == "__main__":
    buffer = ReplayBuffer(12, spaces.Box(0, 99, (1,)), spaces.Discrete(2), "cpu", n_envs=2)
    for values in np.arange(6).reshape(3, 2, 1):
        buffer.add(values, values, np.zeros(2), np.zeros(2), np.zeros(2), [{}, {}])
    arrays = export_transitions(buffer, 6)
    record_publication({name: column[4:5] for name, column in arrays.items()}, "own")  # The second step.
    segment = encode_segment({name: column[:2] for name, column in arrays.items()} | {"observation": [[10], [11]]}, "a")
    import_transitions(buffer, decode_arrays(b"".join(segment.buffers)))
    import_transitions(buffer, {name: column[:2] for name, column in arrays.items()} | {"observation": [[20], [21]]})
    attributes = {name: value for name, value in vars(buffer).items() if not name.endswith(("_space", "device"))}
    Path(sys.argv[1]).write_bytes(pickle.dumps((attributes, segment.id)))
