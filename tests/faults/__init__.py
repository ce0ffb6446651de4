"""The black-box fault test: real nodes under load, checked against docs/guarantees.md from what clients observe."""
