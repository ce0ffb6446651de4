"""Q7: proves that the disk has every commit of the previous process.

The copy in shared memory outlasts a crash. The copies that a clean stop leaves at the hubs outlast a reboot.
"""

import contextlib
from collections.abc import Iterable

import msgspec

from replayhub.node.disk_identity import DiskIdentity
from replayhub.node.environment import VolatileFile
from replayhub.transport.messages.sync import DiskVersion


def _create_period_id(disk: DiskIdentity) -> str:
    """The result is unique, because each start commits its epoch."""
    version = disk.get_version()
    return f"{version.incarnation:x}:{version.commit_count:x}"


class Seal:
    def __init__(self, file: VolatileFile | None, disk: DiskIdentity) -> None:
        versions_line, _, period_line = (file.read_bytes() if file else b"").partition(b"\n")
        # Q10: it changes with each completed start on this host, and with each reboot.
        self.period_id = period_line.decode("ascii", "ignore") or _create_period_id(disk)
        self._versions: list[DiskVersion] = []  # In shared memory, at this start.
        self._file = file
        self._disk = disk
        with contextlib.suppress(msgspec.DecodeError):
            self._versions = msgspec.json.decode(versions_line, type=list[DiskVersion])
        previous = next(filter(disk.continues_version, self._versions), None)
        self._is_intact = previous is not None
        self._sealed_generation = disk.generation if previous else None
        # A crash may precede or follow the commit that records this start. Until that commit has replaced these
        # versions, the process has answered nobody, so either one proves the disk.
        self._write_file([previous, disk.get_version()] if previous else self._versions)

    def _write_file(self, versions: list[DiskVersion]) -> None:
        self._written_versions = versions
        if self._file:
            self._file.write_bytes(msgspec.json.encode(versions) + b"\n" + self.period_id.encode())

    def end_period(self) -> None:
        """Q10: call before a start serves any agent. A later open may replace those that are pending on a backup."""
        self.period_id = _create_period_id(self._disk)
        self._write_file(self._written_versions)

    def proves_disk(self, hub_seals: Iterable[DiskVersion]) -> bool:
        """The caller must rule out later processes. A seal in shared memory that does not match reveals one."""
        return self._is_intact or (not self._versions and any(map(self._disk.continues_version, hub_seals)))

    def accept_disk(self, generation: int) -> None:
        """Call once the disk has every hand-over, or has stored a presumption instead."""
        self._is_intact, self._sealed_generation = True, generation
        self.record_commit()

    def create_seal(self) -> DiskVersion | None:
        return self._disk.get_version() if self._sealed_generation == self._disk.generation else None

    def record_commit(self) -> None:
        """Call after each commit, before its response."""
        if self._file and (version := self.create_seal()):
            self._write_file([version])
