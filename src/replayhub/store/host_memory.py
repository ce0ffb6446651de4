"""Reads how much memory this process can take, from the host and from each of its control groups that has a limit."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

# By the controller in /proc/self/cgroup (none in version 2): the limits' files, and what the kernel cannot reclaim.
_CONTROLLERS = {
    "": (("memory.max", "memory.high"), ("anon", "shmem")),
    "memory": (("memory.limit_in_bytes",), ("total_rss", "total_shmem")),
}
_STRICT_OVERCOMMIT_MODE = 2  # Beyond CommitLimit, a write to a memfd raises SIGBUS, however much memory is free.


class MemoryLimit(NamedTuple):
    total_bytes: int
    available_bytes: int  # It includes the page cache.


def _read_counters(path: Path) -> dict[str, int]:
    return {name: int(value) for name, value, *_ in map(str.split, path.read_text().splitlines())}


def read_memory_limits(root: Path = Path("/")) -> Iterator[MemoryLimit]:
    """Raise OSError if /proc is unreadable."""
    kibibytes = _read_counters(root / "proc/meminfo")
    yield (host := MemoryLimit(1024 * kibibytes["MemTotal:"], 1024 * kibibytes["MemAvailable:"]))
    with contextlib.suppress(FileNotFoundError):
        if int((root / "proc/sys/vm/overcommit_memory").read_text()) == _STRICT_OVERCOMMIT_MODE:
            commit_limit = kibibytes["CommitLimit:"]
            yield MemoryLimit(1024 * commit_limit, 1024 * (commit_limit - kibibytes["Committed_AS:"]))
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controller, group = line.split(":", 2)
        limit_names, counter_names = _CONTROLLERS.get(controller, ((), ()))
        for name in limit_names:
            for ancestor in (Path(group[1:]), *Path(group[1:]).parents):  # A container sees its group as the root.
                directory = root / "sys/fs/cgroup" / controller / ancestor
                with contextlib.suppress(FileNotFoundError, ValueError):  # No limit is "max".
                    if (limit_bytes := int((directory / name).read_text())) < host.total_bytes:
                        counters = _read_counters(directory / "memory.stat")
                        yield MemoryLimit(limit_bytes, limit_bytes - sum(counters.get(key, 0) for key in counter_names))
