"""Damages the catalog files of a simulated machine."""

import os

COMMIT_COUNT_SQL = "SELECT value FROM node_state WHERE key = 'commit_count'"


def flip_random_bit(paths, generator):
    """Flip one bit, drawn uniformly from the content of `paths`, and return its description."""
    [path] = generator.choices(paths, [path.stat().st_size for path in paths])
    offset, bit = divmod(generator.randrange(8 * path.stat().st_size), 8)
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit]), offset)
    return f"bit {bit} at offset {offset} of {path.name}"


def flip_catalog_bit(world, machine, state):
    """Flip a bit of the database or WAL of a running machine, which the oracle must count as a loss of its data.

    `state` is "running", or one after which the caller starts the machine: "stopped", or "killed", which keeps the WAL.
    """
    paths = [world.directory / f"{machine.name}.db{suffix}" for suffix in ("", "-wal")]
    commit_count = machine.query(COMMIT_COUNT_SQL)
    contents = {path: path.read_bytes() for path in paths}
    if state != "running":
        machine.crash()
    if state == "killed":
        for path, content in contents.items():
            path.write_bytes(content)
    description = flip_random_bit([path for path in paths if path.exists()], world.get_fault_generator())
    if state == "killed" and machine.query(COMMIT_COUNT_SQL) < commit_count:
        machine.disk.is_stale = True  # SQLite dropped the end of the WAL. `data/marker` holds the earlier count.
    return description
