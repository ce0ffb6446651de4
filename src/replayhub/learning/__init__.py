"""A reference learner on synthetic 3-D landmark tasks. It needs only NumPy and the public `replayhub.Agent`."""
