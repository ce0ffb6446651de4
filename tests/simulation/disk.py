"""A disk that forgets what was not synced, and that can be full or fail an fsync."""

import itertools
from dataclasses import dataclass, field

from replayhub.errors import StorageFullError, UnavailableError
from replayhub.store.volume import DiskError, FileStatus
from tests.harness.stored_files import decode_stored_file

FREE_BYTES = 10**12

_modification_times = itertools.count()


@dataclass(eq=False)
class Inode:
    data: bytes = b""
    is_synced: bool = False
    has_failed_sync: bool = False  # As on Linux, later fsyncs then succeed without writing the lost pages.
    changed_ns: int = field(default_factory=lambda: next(_modification_times))
    modified_time: float = 0.0

    def read_segment(self):
        """Return the bytes that the file's ID hashes. Every check of a file's content uses this method."""
        return decode_stored_file(self.data)

    def damage_byte(self, offset=-1):
        """Increment one byte, so that a second call does not undo the first. No header check reads the last one."""
        data = bytearray(self.data)
        data[offset] = (data[offset] + 1) % 256
        self.data = bytes(data)


@dataclass
class Directory:
    names: dict = field(default_factory=dict)
    synced_names: dict = field(default_factory=dict)
    metadata: dict = field(default_factory=dict)  # Content by (directory, name). Each write of it is synced.

    def lose_power(self, generator):
        for name in sorted(self.names.keys() | self.synced_names.keys()):
            inode = generator.choice([self.names, self.synced_names]).get(name)
            self.names.pop(name, None)
            if inode:
                is_intact = inode.is_synced or generator.random() < 0.3
                data = inode.data if is_intact else bytes(len(inode.data))
                self.names[name] = Inode(data, is_synced=True, modified_time=inode.modified_time)
        self.synced_names = dict(self.names)

    def holds_durably(self, name, data):
        inodes = self.names.get(name), self.synced_names.get(name)
        return all(inode and inode.is_synced and inode.read_segment() == data for inode in inodes)

    def copy(self):
        names = {
            name: Inode(inode.data, is_synced=True, modified_time=inode.modified_time)
            for name, inode in self.names.items()
        }
        return Directory(names, dict(names), dict(self.metadata))


@dataclass
class Disk:
    durable: Directory = field(default_factory=Directory)
    cache: Directory = field(default_factory=Directory)
    is_stale: bool = False
    is_full: bool = False
    is_cache_full: bool = False
    sync_failure_probability: float = 0.0
    written_file_count: int = 0


class SimulatedFile:
    def __init__(self, volume, inode):
        self._volume = volume
        self._inode = inode

    @property
    def size(self):
        return len(self._inode.data)

    def read(self, offset, length):
        return self._inode.data[offset : offset + length]

    def read_cached(self, offset, length):
        """With an injected block size, the page cache holds only some blocks."""
        if (block_bytes := self._volume.block_bytes) is None:
            return self.read(offset, length)
        return self.read(offset, min(length, block_bytes)) if self._volume.generator.random() < 0.8 else None

    def drop_cached_pages(self):
        pass

    def close(self):
        pass

    def write(self, offset, data):
        if self._volume.is_full:
            raise StorageFullError("The simulated disk is full.")
        previous = self._inode.data
        self._inode.data = b"".join([previous[:offset].ljust(offset, b"\0"), data, previous[offset + len(data) :]])

    def write_chunks(self, offset, chunks):
        self.write(offset, b"".join(chunks))

    def duplicate(self):
        return self

    def sync(self):
        self._volume.sync_inode(self._inode)

    def publish(self, segment_id):
        self._volume.directory.names[segment_id] = self._inode
        self._volume.disk.written_file_count += 1


class SimulatedVolume:
    device_id = 0

    def __init__(self, disk, directory, generator, report_removal=lambda *_arguments: None, block_bytes=None):
        self.disk = disk
        self.directory = directory
        self.generator = generator
        self.block_bytes = block_bytes
        self._report_removal = report_removal

    @property
    def is_full(self):
        return self.disk.is_full or (self.disk.is_cache_full and self.directory is self.disk.cache)

    def create_temporary_file(self):
        return SimulatedFile(self, Inode())

    def open_file(self, segment_id):
        inode = self.directory.names.get(segment_id)
        return inode and SimulatedFile(self, inode)

    open_uncached = open_file

    def get_status(self, segment_id):
        inode = self.directory.names.get(segment_id)
        return inode and FileStatus(len(inode.data), inode.changed_ns, inode.modified_time)

    def set_modified_time(self, segment_id, time):
        if inode := self.directory.names.get(segment_id):
            inode.modified_time = time

    def get_path(self, segment_id):
        return segment_id

    def get_free_inode_count(self):
        return None

    def get_free_bytes(self):
        return 0 if self.is_full else FREE_BYTES

    def list_ids(self, shard):
        return sorted(name for name in self.directory.names if name[:2] == shard)

    def sync_inode(self, inode):
        if not inode.is_synced and self.generator.random() < self.disk.sync_failure_probability:
            inode.has_failed_sync = True
            raise UnavailableError("A simulated fsync failed.")
        inode.is_synced = not inode.has_failed_sync

    def sync_file(self, segment_id):
        if segment_id not in self.directory.names:
            raise DiskError("A disk operation failed: No such file or directory.")
        self.sync_inode(self.directory.names[segment_id])

    def sync_names(self, segment_ids):
        for segment_id in segment_ids:
            self.directory.synced_names.pop(segment_id, None)
            if inode := self.directory.names.get(segment_id):
                self.directory.synced_names[segment_id] = inode

    def read_metadata(self, directory):
        return {name: content for (parent, name), content in self.directory.metadata.items() if parent == directory}

    def write_metadata(self, directory, contents):
        if self.is_full:
            raise StorageFullError("The simulated disk is full.")
        self.directory.metadata.update({(directory, name): content for name, content in contents.items()})

    def delete_metadata(self, directory, names):
        for name in names:
            self.directory.metadata.pop((directory, name), None)

    def move_file(self, segment_id, destination):
        if inode := self._remove_file(segment_id, "move"):
            destination.directory.names[segment_id] = inode

    def delete_files(self, segment_ids):
        for segment_id in segment_ids:
            self._remove_file(segment_id, "delete")

    def quarantine_file(self, segment_id):
        self._remove_file(segment_id, "quarantine")

    def _remove_file(self, segment_id, operation):
        if inode := self.directory.names.pop(segment_id, None):
            self._report_removal(segment_id, inode, operation)
        return inode
