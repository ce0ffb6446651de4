"""`replayhub demo`: learning agents on a local network with injected faults, checked against the promises."""
