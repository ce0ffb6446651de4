"""The Python interface for learning agents. `replayhub` exports its public names."""
