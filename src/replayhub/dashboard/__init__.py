"""The live, read-only page of `replayhub dashboard`."""
