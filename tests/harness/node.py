"""One node of a test network, with the faults of its process, disk and clock."""

import contextlib
import fcntl
import os
import shutil
import signal
import tempfile
import tomllib
from pathlib import Path

import tomli_w
from blake3 import blake3

from replayhub.catalog.page_checksums import open_connection
from replayhub.client.listing import iterate_segments
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.local_network import LocalNode
from replayhub.deployment.reissue import reissue_agent_kit
from replayhub.errors import AuthenticationError
from replayhub.store.shared_memory import get_seal_path
from replayhub.transport.messages.status import GetStatus, ListSegments
from tests.harness.process_hooks.pausable_checks import CHECK_NAMES, FLAG_NAME
from tests.harness.stored_files import decode_stored_file
from tests.harness.waiting import wait_until

HOOK_DIRECTORY = Path(__file__).with_name("process_hooks")


def flip_bit(path):
    """Damage a file, and keep its size and modification time."""
    status, data = path.stat(), bytearray(path.read_bytes())
    data[-1] ^= 1
    with path.open("r+b") as file:
        file.write(data)
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


def read_segment_file(path):
    """Return the bytes that the file's ID hashes, or None if it is missing. Every check of a file's content uses it."""
    with contextlib.suppress(FileNotFoundError):
        return decode_stored_file(path.read_bytes())
    return None


def is_intact(path):
    data = read_segment_file(path)
    return data is not None and blake3(data).hexdigest() == path.name


def is_unlocked(path):
    with contextlib.suppress(BlockingIOError), path.open() as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return True
    return False


class Node(LocalNode):
    def __init__(self, config_path):
        super().__init__(config_path)
        self.data_path = self.directory / "data"
        self.channel = self.create_channel()
        self.environment = {}  # Applies from the next start.
        self._check_directory = self.directory / "checks"

    def start(self, *options, environment=None):
        super().start(*options, environment={**self.environment, **(environment or {})})

    def request_stop(self):
        if self.is_running:
            self.resume()
        super().request_stop()

    def restart(self, *options):
        """Kill the process if it runs, start it, and wait until it is ready."""
        self.kill()
        self.start(*options)
        self.wait_until_ready()

    def pause(self):
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)

    def update_config(self, **values):
        self.config_path.write_text(tomli_w.dumps(tomllib.loads(self.config_path.read_text()) | values))

    def _enable_hook(self, **variables):
        inherited_path = (os.environ | self.environment).get("PYTHONPATH")
        python_path = os.pathsep.join(filter(None, [str(HOOK_DIRECTORY), inherited_path]))
        self.environment |= {"PYTHONPATH": python_path, **variables}

    def set_clock_offset(self, offset_seconds):
        """Shift the node's wall clock from its next start."""
        self._enable_hook(CLOCK_OFFSET_SECONDS=str(offset_seconds))

    def make_checks_pausable(self):
        """Let `pause_background_checks` control this hub from its next start."""
        self._check_directory.mkdir(exist_ok=True)
        self._enable_hook(CHECK_CONTROL_DIRECTORY=str(self._check_directory))

    @contextlib.contextmanager
    def pause_background_checks(self):
        """Within the block, also after a restart, only a request can make this hub notice a damaged replica."""
        lock_paths = [self._check_directory / name for name in CHECK_NAMES]
        if missing_names := [path.name for path in lock_paths if not path.exists()]:
            raise RuntimeError(f"{self.name} has not started the checks {missing_names} with can_pause_checks=True.")
        (flag_path := self._check_directory / FLAG_NAME).touch()
        try:
            wait_until(lambda: all(map(is_unlocked, lock_paths)))
            yield
        finally:
            flag_path.unlink()

    def reissue_agent_kit(self):
        """Replace the agents' token once this site is running, and wait until it accepts the new one."""
        wait_until(self.get_status)
        reissue_agent_kit(NodeDirectory(self.directory), None)
        self.channel = self.create_channel()

        def try_token():
            with contextlib.suppress(AuthenticationError):
                return self.get_status()

        wait_until(try_token)

    def wipe_data(self):
        """Kill the node and delete its state. Its next start needs `--rebuild`."""
        self.kill()
        shutil.rmtree(self.data_path)

    def back_up_data(self):
        """Return a crash-consistent copy of the node's state. A running node is killed for it, and restarted."""
        was_running = self.is_running
        self.kill()
        backup_path = Path(tempfile.mkdtemp(prefix="backup-", dir=self.directory)) / "data"
        shutil.copytree(self.data_path, backup_path)
        if was_running:
            self.restart()
        return backup_path

    def restore_data(self, backup_path):
        """Kill the node and replace its state with the backup."""
        self.wipe_data()
        shutil.copytree(backup_path, self.data_path)

    def delete_seal(self):
        """Clear a stopped node's shared memory, as a reboot does."""
        get_seal_path(NodeDirectory(self.directory).load_identity().network_id, self.directory).unlink(missing_ok=True)

    def damage_database(self):
        """Kill the node, and overwrite its database and write-ahead log."""
        self.kill()
        for path in self.data_path.glob("catalog.db*"):
            path.write_bytes(b"\xa5" * path.stat().st_size)

    def execute_sql(self, statement, *parameters):
        """Kill the node, and return the rows of a statement on its database."""
        self.kill()
        with contextlib.closing(open_connection(self.data_path / "catalog.db")) as connection:
            return connection.execute(statement, parameters).fetchall()

    def get_status(self):
        return self.channel.call(GetStatus())

    def list_segment_ids(self):
        """Return the sorted live catalog, duplicates included."""
        return sorted(entry.id for entry in iterate_segments(self.channel.call, ListSegments()))

    def get_segment_path(self, segment_id, volume="segments"):
        return self.data_path / volume / segment_id[:2] / segment_id

    def read_segment(self, segment_id, volume="segments"):
        return read_segment_file(self.get_segment_path(segment_id, volume))

    def has_intact_segment(self, segment_id, volume="segments"):
        return is_intact(self.get_segment_path(segment_id, volume))

    def damage_segment(self, segment_id, volume="segments"):
        flip_bit(self.get_segment_path(segment_id, volume))

    def find_segment_files(self, segment_id, volume="*"):
        """`volume` is "segments" for replicas and the outbox, or "cache"."""
        return list(self.data_path.glob(f"{volume}/**/*{segment_id}*"))

    def list_temporary_files(self):
        """Return the files of incoming transfers."""
        return list(self.data_path.glob("*/tmp/*"))
