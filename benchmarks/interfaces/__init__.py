"""The duration of every public call and command, by segment size and by catalog size."""
