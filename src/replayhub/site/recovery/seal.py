"""Q7: proves that the disk has every commit of the previous process.

The copy in shared memory outlasts a crash. The copies that a clean stop leaves at the hubs outlast a reboot.
"""

import contextlib
from collections.abc import Callable, Iterable

import msgspec

from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.environment import VolatileFile
from replayhub.transport.messages.sync import DiskVersion


class Seal:
    def __init__(self, file: VolatileFile | None, disk: DiskIdentity, is_ready: Callable[[], bool]) -> None:
        self._versions: list[DiskVersion] = []  # In shared memory, at this start.
        self._file = file
        self._disk = disk
        self._is_ready = is_ready
        with contextlib.suppress(msgspec.DecodeError):
            self._versions = msgspec.json.decode(file.read_bytes() if file else b"", type=list[DiskVersion])
        previous = next(filter(disk.continues_version, self._versions), None)
        self._is_intact = previous is not None
        # A version with which the site may have answered an agent, and which a rollback has removed from the disk.
        is_contained = any(map(disk.contains_version, self._versions))
        self.lost_version = None if is_contained else next(iter(self._versions), None)
        if file and previous:
            # A crash may precede or follow the commit that records this start. Until that commit has replaced these
            # versions, the process has answered nobody, so either one proves the disk.
            file.write_bytes(msgspec.json.encode([previous, disk.get_version()]))

    def proves_disk(self, hub_seals: Iterable[DiskVersion]) -> bool:
        """The caller must rule out later processes. A seal in shared memory that does not match reveals one."""
        return self._is_intact if self._versions else any(map(self._disk.continues_version, hub_seals))

    def create_seal(self) -> DiskVersion | None:
        """A disk that is neither sealed nor checked gets no seal."""
        return self._disk.get_version() if self._is_intact or self._is_ready() else None

    def record_commit(self) -> None:
        """Call after each commit, before its response."""
        if self._file and (version := self.create_seal()):
            self._file.write_bytes(msgspec.json.encode([version]))
