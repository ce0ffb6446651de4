"""Runs one node in this process, on real disks, sockets and clocks."""

import asyncio
import contextlib
import errno
import faulthandler
import functools
import gc
import logging
import os
import random
import resource
import signal
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import apsw
import uvloop

from replayhub.catalog.damaged_catalog import read_checkpointed_commit_count, read_text_value
from replayhub.catalog.database import Database, DatabaseDamagedError, MismatchedLogError, MissingCommitsError
from replayhub.catalog.settings import HubMember, Settings
from replayhub.concurrency import repeat_forever, run_in_thread
from replayhub.config_files import Duration, Rate, Size, load_toml, read_text
from replayhub.deployment import renewal
from replayhub.deployment.config import PARENT_PIPE_VARIABLE, HubConfig, NodeDirectory, NodeIdentity, SiteConfig
from replayhub.deployment.damaged_database import DamagedDatabase
from replayhub.deployment.hub_client import HubDialer
from replayhub.deployment.hub_signer import IssuerSigner
from replayhub.deployment.known_hubs import record_next_change
from replayhub.deployment.malloc import configure_malloc
from replayhub.deployment.ownership import Ownership
from replayhub.deployment.relay_endpoint import RelayEndpoint
from replayhub.deployment.schema_files import load_export_schemas
from replayhub.errors import ConfigurationError, InvalidRequestError, ReplayHubError, StorageFullError
from replayhub.hub.hub import Hub, HubOptions
from replayhub.migrations.catalog_format import migrate_catalog
from replayhub.migrations.marker_format import is_directory_stale
from replayhub.migrations.owner_inference import OwnerInference
from replayhub.migrations.quarantine import restore_quarantined_files
from replayhub.monitoring.loop_lag import measure_loop_lag
from replayhub.monitoring.metrics import NodeMetrics
from replayhub.monitoring.usage_service import serve_usage
from replayhub.names import parse_address
from replayhub.node.environment import Environment
from replayhub.site.outbox.rows import read_unsaved_sizes
from replayhub.site.site import Site, SiteOptions
from replayhub.store.blocks import unmap_free_blocks
from replayhub.store.data_directory import DataDirectory
from replayhub.store.decoded_memory import DecodedMemory
from replayhub.store.disk import DiskVolume
from replayhub.store.leases import DirectoryLeases
from replayhub.store.line_file import LineFile
from replayhub.store.shared_memory import get_seal_path, open_shared_memory
from replayhub.store.volume import DiskError
from replayhub.store.zstd_contexts import release_idle_contexts
from replayhub.transport.application import Application
from replayhub.transport.server import Endpoint

logger = logging.getLogger(__name__)

DELETION_CHECK_INTERVAL_SECONDS = 1.0
DISK_THREAD_COUNT = 64
MAX_HUB_TLS_THREAD_COUNT = 8
EXIT_TIMEOUT_SECONDS = 30.0
SITE_TLS_THREAD_COUNT = 2

C = TypeVar("C", HubConfig, SiteConfig)
NodeFactory = Callable[[Environment], Awaitable[Hub | Site]]


def serve_hub(
    config_path: Path, *, listen: str | None = None, rebuild: bool = False, allow_shrink: bool = False
) -> None:
    """Run a hub until SIGINT or SIGTERM."""
    configure_malloc()
    config, directory, identity = _load_node(config_path, HubConfig)
    overrides = _drop_unset(
        storage_cap=config.storage_cap and int(config.storage_cap),
        repair_delay_seconds=config.repair_delay,
        cache_bytes=config.cache_size,
        scrub_bytes_per_second=config.scrub_rate,
        scrub_interval_seconds=config.scrub_interval,
        accept_expired_tokens=config.accept_expired_tokens,
    )

    async def create_hub(environment: Environment) -> Hub:
        hub = Hub(environment, HubOptions(identity.name, identity.settings, allow_shrink=allow_shrink, **overrides))
        await hub.retention.check_configured_cap()
        return hub

    process = _NodeProcess(directory, HubDialer(read_text(directory.ca_path), directory.load_token()), rebuild=rebuild)
    process.run(create_hub, listen or config.listen, min(len(os.sched_getaffinity(0)), MAX_HUB_TLS_THREAD_COUNT))


def serve_site(config_path: Path, *, listen: str | None = None, rebuild: bool = False) -> None:
    """Run a site node until SIGINT or SIGTERM."""
    configure_malloc()
    config, directory, identity = _load_node(config_path, SiteConfig)
    hubs = [setting for setting in identity.settings if isinstance(setting, HubMember)]
    export_schemas = (
        None if config.export_schemas is None else load_export_schemas(directory.path / config.export_schemas)
    )
    overrides = _drop_unset(
        preferred_hub=config.preferred_hub,
        cache_bytes=config.cache_size,
        memory_cache_bytes=config.memory_cache_size,
        outbox_bytes=config.outbox_size,
        download_bytes_per_second=config.download_rate_limit,
        upload_bytes_per_second=config.upload_rate_limit,
        prefetch_tasks=config.prefetch_tasks,
        export_schemas=export_schemas,
        is_relay=config.relay_listen is not None,
        relay_bytes_per_second=config.relay_rate_limit,
    )
    options = SiteOptions(identity.name, identity.network_id, hubs, directory.load_agent_token_hash(), **overrides)

    async def create_site(environment: Environment) -> Site:
        return Site(environment, options)

    ca_bundle = directory.path / config.ca_bundle if config.ca_bundle else None
    token = directory.load_token()
    try:
        dialer = HubDialer(read_text(directory.ca_path), token, config.proxy_url, ca_bundle)
    except ConfigurationError as error:
        raise ConfigurationError(f"{config_path}: {error}") from error
    process = _NodeProcess(directory, dialer, rebuild=rebuild)
    process.run(create_site, listen or config.listen, SITE_TLS_THREAD_COUNT, config.relay_listen)


def _load_node(config_path: Path, config_type: type[C]) -> tuple[C, NodeDirectory, NodeIdentity]:
    read_text(config_path)  # A wrong path is reported before the files beside it.
    directory = NodeDirectory(config_path.parent)
    directory.check_files()
    identity = directory.load_identity()
    role = "hub" if Settings(identity.settings).get(HubMember, identity.name) else "site"
    if (role == "hub") != (config_type is HubConfig):
        raise ConfigurationError(f"{identity.name} is a {role}. Run 'replayhub {role} serve' with its {role}.toml.")
    config = load_toml(config_path, config_type)
    for key in ("listen", "relay_listen"):
        try:
            if (address := getattr(config, key, None)) is not None:
                parse_address(address)
        except InvalidRequestError as error:
            raise ConfigurationError(f"{config_path}, key {key!r}: {error}") from error
    return config, directory, identity


def _drop_unset(**options: object) -> dict[str, Any]:
    """Also convert `Size`, `Duration` and `Rate` to plain numbers, which messages can encode."""
    return {
        key: value.real if isinstance(value, Size | Duration | Rate) else value
        for key, value in options.items()
        if value is not None
    }


def _is_disk_failure(error: BaseException) -> bool:
    if isinstance(error, OSError):
        return error.errno in {errno.EIO, errno.EROFS, errno.ENOSPC, errno.EDQUOT}
    return isinstance(error, apsw.FullError | apsw.IOError | apsw.CantOpenError | StorageFullError | DiskError)


@contextlib.contextmanager
def _translate_disk_failures(data_path: Path) -> Iterator[None]:
    """Replace the traceback of a disk failure that has ended the node by one message."""
    try:
        yield
    except ReplayHubError:
        raise
    except Exception as error:
        failure: BaseException | None = ExceptionGroup("", [error]).subgroup(_is_disk_failure)
        if failure is None:
            raise
        while isinstance(failure, BaseExceptionGroup):
            failure = failure.exceptions[0]
        raise DiskError(
            f"The disk of {data_path} is full or failing: {str(failure).rstrip('.')}. "
            "Free space or repair the disk, and start the node again."
        ) from error


class _NodeProcess:
    def __init__(self, directory: NodeDirectory, dialer: HubDialer, *, rebuild: bool) -> None:
        self._directory = directory
        self._dialer = dialer
        self._data = DataDirectory(directory.data_path, rebuild=rebuild)
        identity = directory.load_identity()
        self._ownership = Ownership(directory.data_path, identity)
        self._seal_path = get_seal_path(identity.network_id, directory.path)
        self._damaged_database = DamagedDatabase(directory.data_path, self._ownership.owner)
        self._relay_endpoint: RelayEndpoint | None = None

    def run(self, create_node: NodeFactory, listen: str, thread_count: int, relay_listen: str | None = None) -> None:
        _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
        tls_paths = self._directory.certificate_path, self._directory.key_path
        with (
            _translate_disk_failures(self._data.path),
            contextlib.closing(self._data),
            contextlib.closing(Endpoint(*parse_address(listen), *tls_paths)) as endpoint,
        ):
            self._relay_endpoint = RelayEndpoint(self._directory, relay_listen) if relay_listen else None
            uvloop.run(self._serve_until_signal(create_node, endpoint, listen, thread_count))

    async def _serve_until_signal(
        self, create_node: NodeFactory, endpoint: Endpoint, listen: str, thread_count: int
    ) -> None:
        loop, stop_requested = asyncio.get_running_loop(), asyncio.Event()
        loop.set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT, "disk"))

        def request_stop() -> None:
            if not stop_requested.is_set():
                # If a disk or a task stalls, log the stacks and exit. Whatever was acknowledged is already durable.
                faulthandler.dump_traceback_later(EXIT_TIMEOUT_SECONDS, exit=True)
            stop_requested.set()

        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, request_stop)
        loop.add_signal_handler(signal.SIGHUP, logger.info, "Ignored SIGHUP. A restart applies a new configuration.")

        def handle_parent_exit() -> None:
            loop.remove_reader(sys.stdin)
            request_stop()

        if os.environ.get(PARENT_PIPE_VARIABLE):
            loop.add_reader(sys.stdin, handle_parent_exit)
        while not stop_requested.is_set():
            try:
                with self._open_environment() as environment:
                    node = await create_node(environment)
                    metrics = NodeMetrics(node, node.list_admission_pools(), self._directory.metrics_token_path)
                    await self._verify_owner(node, metrics, endpoint, stop_requested)
                    if stop_requested.is_set():
                        return
                    usage = serve_usage(node, metrics, self._directory.traffic_path)
                    application = Application(node, metrics)
                    renewer = renewal.CredentialRenewer(node, self._directory, self._dialer, endpoint)
                    async with self._run_node(node), usage, endpoint.serve(application, thread_count):
                        logger.info("%s is listening on %s.", node.name, listen)
                        node.start_task(application.connections.enforce_limits(endpoint.port))
                        node.start_task(repeat_forever(functools.partial(record_next_change, node, self._directory)))
                        node.start_task(repeat_forever(renewer.check_credentials, renewal.CHECK_INTERVAL_SECONDS))
                        self._start_relay(node, metrics)
                        node.start_task(unmap_free_blocks())
                        node.start_task(release_idle_contexts())
                        node.start_task(measure_loop_lag(metrics.loop_lag))
                        gc.freeze()  # Full collections would otherwise traverse every imported module.
                        await self._wait_for_stop_or_deletion(stop_requested)
                    if isinstance(node, Site) and stop_requested.is_set():
                        await node.recovery.deposit_seal()
            except* DatabaseDamagedError as group:
                path = self._quarantine_database()
                logger.error("The catalog is damaged (%s). It was moved to %s.", group.exceptions[0], path)

    def _start_relay(self, node: Hub | Site, metrics: NodeMetrics) -> None:
        if self._relay_endpoint and isinstance(node, Site) and node.relay:
            serve = functools.partial(self._relay_endpoint.serve_while_granted, node.relay, metrics)
            node.start_task(repeat_forever(serve))

    async def _verify_owner(
        self, node: Hub | Site, metrics: NodeMetrics, endpoint: Endpoint, stop_requested: asyncio.Event
    ) -> None:
        inference = OwnerInference(node, self._directory.load_identity().settings, self._ownership.refuse_data)
        await inference.verify_owner(lambda service: endpoint.serve(Application(service, metrics), 1), stop_requested)
        self._ownership.check_unowned_segments(node)

    @contextlib.asynccontextmanager
    async def _run_node(self, node: Hub | Site) -> AsyncIterator[None]:
        async with node.run():
            await self._ownership.record_owner(node.database)
            yield

    async def _wait_for_stop_or_deletion(self, stop_requested: asyncio.Event) -> None:
        inodes = self._data.list_inodes()
        while None not in inodes and inodes == await run_in_thread(self._data.list_inodes):
            await run_in_thread(self._data.reserve.allocate_space)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(stop_requested.wait(), DELETION_CHECK_INTERVAL_SECONDS)
                return
        logger.error("Files in %s were deleted or replaced. Opening the directory again.", self._data.path)

    def _quarantine_database(self) -> Path:
        """Rename a damaged database, so that the node recovers with an empty one. No segment file is touched."""
        data, is_hub = self._data, self._ownership.is_hub
        data.marker.mark_stale()  # R12, Q7: first, so that the node recovers even after a crash between the renames.
        return self._damaged_database.quarantine_files(
            data.database_path, data.marker.read_commit_count(), is_hub=is_hub
        )

    def _release_space(self) -> None:
        """Free space for the catalog after a write has failed on a full disk."""
        self._data.reserve.release_space()
        self._damaged_database.release_space()

    def _open_database(self) -> Database:
        """A hub whose write-ahead log has lost commits keeps the earlier ones, and salvages the rest from a copy."""
        path, marker = self._data.database_path, self._data.marker
        open_database = functools.partial(Database, path, run_in_thread, marker.record_commit, self._release_space)
        expected_count = (self._ownership.is_hub and path.stat().st_size and marker.read_verified_commit_count()) or 0
        try:
            return open_database(min_commit_count=expected_count)
        except MismatchedLogError:
            if not self._is_restored_database_complete():
                raise
            # The log continues a file that the restore has overwritten. Without it, the directory equals the backup.
            logger.warning("Deleting %s-wal, which does not belong to the restored catalog.", path)
            Path(f"{path}-wal").unlink(missing_ok=True)
            return open_database()
        except MissingCommitsError as error:
            logger.error("The catalog or its write-ahead log is damaged or outdated: %s.", error)
        if read_text_value(path, "owner") in {None, self._ownership.owner}:  # The caller refuses any other database.
            self._damaged_database.copy_for_salvage(path, expected_count)
            marker.mark_stale()  # A restart before the first commit must not copy the overwritten log.
        return open_database()

    def _is_restored_database_complete(self) -> bool:
        """Return whether a hub's directory is a copy whose database file alone has the count in `identity`."""
        data, ownership = self._data, self._ownership
        return (
            ownership.is_hub
            and data.marker.read_verified_commit_count() is None
            and read_checkpointed_commit_count(data.database_path, ownership.owner) == data.marker.read_commit_count()
        )

    @contextlib.contextmanager
    def _open_environment(self) -> Iterator[Environment]:
        data = self._data
        data.check_locked()
        self._ownership.check_volumes()
        data.reserve.delete_file()  # A start on a full disk needs its space. The running node allocates it again.
        durable_volume = DiskVolume(data.path / "segments", is_durable=True)
        cache_volume = DiskVolume(data.path / "cache", is_durable=False)
        data.database_path.touch(mode=0o600)  # It holds a key. SQLite gives its other files the same mode.
        migrate_catalog(data.database_path)
        with (
            contextlib.closing(self._open_database()) as database,
            contextlib.closing(DirectoryLeases(cache_volume.root)) as cache_leases,
            contextlib.nullcontext() if self._ownership.is_hub else open_shared_memory(self._seal_path) as seal_file,
        ):
            self._ownership.check_database(database)
            restore_quarantined_files(durable_volume, None if self._ownership.is_hub else read_unsaved_sizes(database))
            is_disk_stale = is_directory_stale(data.path, data.marker, database.commit_count)
            if is_disk_stale and self._ownership.is_hub:  # This includes every start that follows `copy_for_salvage`.
                database.truncate_dropped_frames()
            yield Environment(
                database=database,
                durable_volume=durable_volume,
                cache_volume=cache_volume,
                get_catalog_free_bytes=data.get_free_bytes,
                is_disk_stale=is_disk_stale,
                run_blocking=run_in_thread,
                create_channel=self._dialer.create_channel,
                create_relay_channel=self._dialer.create_relay_channel,
                signer=IssuerSigner(self._directory),
                get_wall_time=time.time,
                random=random.SystemRandom(),
                damaged_database=self._damaged_database,
                egress_log=LineFile(self._directory.egress_log_path),
                cache_leases=cache_leases,
                decoded_memory=None if self._ownership.is_hub else DecodedMemory(),
                seal_file=seal_file,
            )
