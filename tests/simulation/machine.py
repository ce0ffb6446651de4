"""A machine: one disk, and the successive processes of the node that runs on it.

The catalog is a real SQLite database, and SQLite is trusted to commit atomically. A crash can fall before or after any
commit, and a commit can fail.
"""

import asyncio
import contextlib
import functools
import random

import apsw

from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.catalog.page_checksums import open_connection
from replayhub.concurrency import defer_cancellation, repeat_forever
from replayhub.node.environment import Environment
from replayhub.transport.messages.sync import HubSignature
from tests.simulation.disk import FREE_BYTES, Disk, SimulatedVolume
from tests.simulation.loop import Process
from tests.simulation.network import SimulatedChannel, SimulatedRelayChannel
from tests.simulation.relays import serve_while_granted


class SimulatedSigner:
    """A machine's URL stands for its certificate, and a message for its own signature."""

    def __init__(self, name):
        self._url = f"https://{name}"

    def sign_message(self, message):
        return HubSignature(self._url.encode(), message)

    def verify_signature(self, signature, message, url):
        return signature == HubSignature(url.encode(), message)


class SimulatedMemory:
    data = b""

    @property
    def has_seal(self):
        return self.data.startswith(b"[[")

    def read_bytes(self):
        return self.data

    def write_bytes(self, data):
        self.data = data


class Machine:
    def __init__(self, world, name, create_node, bootstrap_settings):
        self.name = name
        self.is_hub = name.startswith("hub")
        self.disk = Disk()
        self.disk_loss_count = 0
        self.clock_offset = 0.0
        self.relay_fault = None  # One of RELAY_FAULTS.
        self.backup = None
        self.memory = SimulatedMemory()
        self.is_disabled = False  # It ignores `start`.
        self.process = None
        self.node = None  # Set while the node accepts requests.
        self._world = world
        self._create_node = create_node
        self._bootstrap_settings = bootstrap_settings  # `node.json`, which is not on the data disk.
        self._database = None
        self._database_path = world.directory / f"{name}.db"
        self._inspection_connection = None

    def start(self):
        if self.process is None and not self.is_disabled and self.name in self._world.machines:
            self.process = Process(self._world.loop, self.name)
            self.process.start_task(self._run_node(self.process))

    def crash(self, *, loses_power=False):
        if self.node:
            self._bootstrap_settings = self.node.list_bootstrap_settings()
        if self.process:
            self.process.kill()
        for connection in filter(None, [self._database, self._inspection_connection]):
            with contextlib.suppress(apsw.CorruptError):  # The last connection's checkpoint reads the WAL.
                connection.close()
        self.process = self.node = self._database = self._inspection_connection = None
        if loses_power:
            self.memory = SimulatedMemory()
            for directory in (self.disk.durable, self.disk.cache):
                directory.lose_power(self._world.get_generator("power loss", self.name))

    def take_backup(self):
        path = self._world.directory / "backup"
        path.write_bytes(b"")
        self.query("VACUUM INTO ?", str(path))
        self.backup = self.disk.durable.copy(), self.disk.cache.copy(), path.read_bytes()

    def create_clone(self):
        """Return a machine with this name and a copy of `backup`. It has another address, so no node dials it."""
        clone = Machine(self._world, self.name, self._create_node, self._bootstrap_settings)
        durable, cache, database_bytes = self.backup
        clone.disk = Disk(durable.copy(), cache.copy(), is_stale=True)
        clone._database_path = self._world.directory / f"clone-{self.name}.db"
        clone._database_path.write_bytes(database_bytes)
        return clone

    def replace_disk(self, backup=None, *, keeps_seal=False):
        """Install an empty disk, or one restored from `backup`. Unless `keeps_seal`, only hubs can reveal that."""
        self.crash()
        if not keeps_seal:
            self.memory = SimulatedMemory()
        self.disk_loss_count += 1
        for path in self._world.directory.glob(f"{self.name}.db*"):
            path.unlink()
        self.disk = Disk(is_stale=True)
        if backup:
            durable, cache, database_bytes = backup
            self.disk = Disk(durable.copy(), cache.copy(), is_stale=True)
            self._database_path.write_bytes(database_bytes or b"")

    def query(self, sql, *parameters):
        """Run `sql` on the committed state of the catalog, whether or not the node is running."""
        self._inspection_connection = self._inspection_connection or open_connection(self._database_path)
        with contextlib.suppress(apsw.SQLError, apsw.BusyError, apsw.CorruptError):  # A new disk has no tables.
            return self._inspection_connection.execute(sql, parameters).fetchall()
        return []

    async def _run_node(self, process):
        try:
            node = self._create_node(self._create_environment(process), self._bootstrap_settings)
            self._world.oracle.attach_node(self, node)
            async with node.run():
                self.node = node
                if getattr(node, "relay", None):
                    node.start_task(repeat_forever(functools.partial(serve_while_granted, node.relay)))
                await asyncio.Event().wait()
        except* apsw.IOError:
            process.check_alive()
            self.crash()
            self._world.schedule(0.5, self.start)
        except* DatabaseDamagedError:
            process.check_alive()
            self.replace_disk((self.disk.durable, self.disk.cache, b""))
            self._world.schedule(0, self.start)

    def _create_environment(self, process):
        world, disk = self._world, self.disk
        generator = world.get_generator("disk", self.name)

        async def run_blocking(function):
            process.check_alive()
            future = world.loop.create_future()

            def run_function():
                try:
                    process.check_alive()
                    future.set_result(function())
                except asyncio.CancelledError:
                    future.cancel()
                except Exception as error:
                    future.set_exception(error)

            is_slow = generator.random() < world.network.fault_probability
            world.loop.call_later(generator.expovariate(10 if is_slow else 1000), run_function)
            return await defer_cancellation(future)

        async def run_database_sync(function):
            if disk.is_full and self.node and generator.random() < 0.3:
                raise apsw.FullError("The simulated disk is full.")
            if generator.random() < disk.sync_failure_probability / 10:
                if generator.random() < 0.5:
                    await run_blocking(function)
                raise apsw.IOError("A simulated fsync failed.")
            return await run_blocking(function)

        def record_commit(_commit_count):
            disk.is_stale = False

        disk.durable.synced_names = dict(disk.durable.names)  # DiskVolume syncs its directories when it opens.
        self._database = Database(self._database_path, run_database_sync, record_commit)
        report_removal = functools.partial(world.oracle.observe_removal, self)
        return Environment(
            database=self._database,
            durable_volume=SimulatedVolume(disk, disk.durable, generator, report_removal, world.block_bytes),
            cache_volume=SimulatedVolume(disk, disk.cache, generator, block_bytes=world.block_bytes),
            get_catalog_free_bytes=lambda: FREE_BYTES,
            is_disk_stale=disk.is_stale,
            run_blocking=run_blocking,
            create_channel=functools.partial(SimulatedChannel, world, process, self.name),
            create_relay_channel=functools.partial(SimulatedRelayChannel, world, process),
            signer=SimulatedSigner(self.name),
            get_wall_time=lambda: 1.8e9 + world.loop.time() + self.clock_offset,
            random=random.Random(world.get_generator("process", self.name).random()),
            seal_file=self.memory,
        )
