"""Returns to the network the segments whose only copy is on the disk of a removed hub."""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

import msgspec

from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.catalog.settings import HubMember, Settings, SiteAccess
from replayhub.catalog.view import CatalogView, Lookup, select_publications
from replayhub.client.listing import iterate_pages
from replayhub.client.network import NetworkClient
from replayhub.client.pruning import SegmentIdSet
from replayhub.concurrency import run_in_thread
from replayhub.deployment.catalog_migration import migrate_catalog
from replayhub.deployment.config import NodeDirectory
from replayhub.errors import ConfigurationError, InvalidRequestError, SegmentPrunedError, UnavailableError
from replayhub.names import REPAIR_AGENT, is_segment_id
from replayhub.segment.verifier import SegmentVerifier
from replayhub.store.volume import SHARDS
from replayhub.transport.messages.admin import LookUpSegments, VerifyCopies
from replayhub.transport.messages.base import Upload
from replayhub.transport.messages.status import ListSegments


class ImportResult(msgspec.Struct):
    imported_count: int = 0
    present_count: int = 0  # A ready hub has an intact replica.
    pruned_count: int = 0
    unsaved_count: int = 0  # No catalog lists them. Each is also in `errors`.
    errors: dict[str, str] = {}  # By segment ID, or by the path of an unreadable directory or catalog.


def import_segments(
    client: NetworkClient,
    directory: NodeDirectory,
    show_progress: Callable[[str], None],
    allowed_sites: Collection[str] = (),
) -> ImportResult:
    """Upload the saved, unpruned segments in `directory` that no running hub holds. Nothing in it is changed."""
    identity = directory.load_identity()
    if identity.network_id != client.kit.network_id:
        raise ConfigurationError(f"{directory.path} belongs to another network than the kit.")
    if not client.settings.get(HubMember, identity.name):
        raise ConfigurationError(f"{directory.path} belongs to {identity.name}, which was never a hub.")
    client.check_site_names(allowed_sites)
    importer = _Importer(client, directory.data_path, show_progress)
    with contextlib.ExitStack() as stack:
        with importer.report_catalog_error():
            importer.catalog = stack.enter_context(_open_catalog_copy(directory.data_path))
        disk_settings = importer.catalog.settings if importer.catalog else Settings()
        excluded_sites = _find_possibly_recalled_sites(client.settings, disk_settings).difference(allowed_sites)
        file_ids = SegmentIdSet(importer.iterate_file_ids())
        for batch in file_ids.iterate_batches():
            importer.import_batch(batch, excluded_sites)
        importer.report_missing_files(file_ids)
        importer.report_abandoned_prunes()
    return importer.result


def _find_possibly_recalled_sites(network_settings: Settings, disk_settings: Settings) -> set[str]:
    """A recall begins with a suspension, and cannot select the segments that only removed hubs list."""
    return {
        name
        for name, access in network_settings.get_all(SiteAccess).items()
        if access.state != "active" or access != disk_settings.get(SiteAccess, name)
    }


@contextlib.contextmanager
def _open_catalog_copy(data_path: Path) -> Iterator[CatalogView]:
    """Yield the disk's catalog. Opening a database writes, so this is a copy."""
    with tempfile.TemporaryDirectory() as copy_directory:
        for path in (data_path / "catalog.db", *data_path.glob("catalog.db-wal")):
            shutil.copyfile(path, Path(copy_directory, path.name))
        migrate_catalog(Path(copy_directory, "catalog.db"))
        with contextlib.closing(Database(Path(copy_directory, "catalog.db"), run_in_thread)) as database:
            yield CatalogView(database, [])


class _Importer:
    def __init__(self, client: NetworkClient, data_path: Path, show_progress: Callable[[str], None]) -> None:
        self.result = ImportResult()
        self.catalog: CatalogView | None = None  # The disk's, unless it cannot be opened.
        self._hub = client.select_ready_hub()
        self._path = data_path / "segments"
        self._catalog_path = data_path / "catalog.db"
        self._show_progress = show_progress

    @contextlib.contextmanager
    def report_catalog_error(self) -> Iterator[None]:
        """Record a failed read of the disk's catalog as an error of the import, which continues."""
        try:
            yield
        except (OSError, DatabaseDamagedError, UnavailableError) as error:
            message = f"It is unreadable, and may have segments or prunes that the network lacks. {error}"
            self.result.errors.setdefault(str(self._catalog_path), message)

    def iterate_file_ids(self) -> Iterator[str]:
        for shard in [path for path in self._path.iterdir() if path.name in SHARDS]:
            try:
                yield from (path.name for path in shard.iterdir() if is_segment_id(path.name))
            except OSError as error:
                self.result.errors[str(shard)] = str(error)

    def import_batch(self, segment_ids: list[str], excluded_sites: set[str]) -> None:
        result, network, disk = self.result, self._hub.call(LookUpSegments(segment_ids)), self._look_up(segment_ids)
        listed = {entry.id: entry for entry in network.live}
        # P5: hubs that were removed together may have been the only ones with a prune, so the disk's prunes count too.
        pruned_ids = {*network.pruned_ids, *(disk.prunes.keys() - listed.keys() if disk else ())}
        intact_ids = self._find_intact_ids(list(listed))
        for segment_id in segment_ids:
            if segment_id in pruned_ids:
                result.pruned_count += 1
            elif segment_id in intact_ids:
                result.present_count += 1
            elif entry := listed.get(segment_id):
                self._upload_file(Upload(segment_id, entry.size, entry.agent, entry.site))
            elif disk is None:
                result.errors[segment_id] = (
                    "No hub lists it, and the disk's catalog, which may prune it, is unreadable."
                )
            elif add := next(iter(select_publications(disk.adds.get(segment_id, {})).values()), None):
                if add.agent == REPAIR_AGENT:  # R4: hubs refuse it, because no recall by publisher would select it.
                    result.errors[segment_id] = (
                        "No hub lists it, and the disk's catalog does not name its publisher. Publish the file "
                        "again, or give up on it with 'replayhub prune'."
                    )
                elif sites := excluded_sites.intersection(item.site for item in disk.adds[segment_id].values()):
                    result.errors[segment_id] = (
                        f"No hub lists it, and its site {min(sites)} is or was suspended or revoked. If its data was "
                        f"recalled, prune this ID. Otherwise pass --allow-site {min(sites)}."
                    )
                else:
                    self._upload_file(Upload(segment_id, add.size, add.agent, add.site))
            else:  # The disk's catalog may be recovering, restored or behind, so absence from it proves nothing.
                result.unsaved_count += 1
                result.errors[segment_id] = (
                    "No catalog lists it, but it may have been saved. Keep the file until the import of another "
                    "removed hub or a new publication lists it, or give up on it with 'replayhub prune'."
                )

    def report_missing_files(self, file_ids: SegmentIdSet) -> None:
        """Name the saved segments that have no file on the disk, and that the network neither lists nor has pruned."""
        self._show_progress("Looking for saved segments without a file")
        absent_ids = SegmentIdSet(segment_id for segment_id in self._iterate_saved_ids() if segment_id not in file_ids)
        for batch in absent_ids.iterate_batches():
            network = self._hub.call(LookUpSegments(batch))
            for segment_id in sorted(set(batch).difference(network.pruned_ids, (entry.id for entry in network.live))):
                self.result.errors[segment_id] = (
                    f"It was saved, but no hub lists it, and its file is not in {self._path}. Mount or copy all of "
                    "that directory, import another removed hub, or give up on it with 'replayhub prune'."
                )

    def _iterate_saved_ids(self) -> Iterator[str]:
        position: int | None = 0
        with self.report_catalog_error():
            while self.catalog and position is not None:
                adds, position = self.catalog.list_page(position)
                yield from (add.id for add in adds)

    def report_abandoned_prunes(self) -> None:
        """Name the listed segments that the disk has pruned. A removed hub is not trusted to delete anything itself."""
        self._show_progress("Looking for prunes that the network lacks")
        for page in iterate_pages(self._hub.call, ListSegments()):
            if (disk := self._look_up([entry.id for entry in page.segments])) is not None:
                message = "The disk's catalog has pruned it, but the network lists it. Prune it again by its ID."
                self.result.errors.update(dict.fromkeys(disk.prunes, message))

    def _find_intact_ids(self, segment_ids: list[str]) -> set[str]:
        results: dict[str, bool] = {}
        while remaining_ids := [segment_id for segment_id in segment_ids if segment_id not in results]:
            self._show_progress(f"Hashing the hubs' copies: {self.result.present_count + len(results):,} checked")
            results |= self._hub.call(VerifyCopies(remaining_ids))
        return {segment_id for segment_id, is_intact in results.items() if is_intact}

    def _look_up(self, segment_ids: list[str]) -> Lookup | None:
        with self.report_catalog_error():
            if self.catalog:
                return self.catalog.look_up(segment_ids)
        return None

    def _upload_file(self, upload: Upload) -> None:
        connection = self._hub.connection
        try:
            content = (self._path / upload.id[:2] / upload.id).read_bytes()
            verifier = SegmentVerifier(upload.id, upload.size)
            verifier.update(content)
            verifier.finish()
            connection.retry(lambda: connection.channel.put_segment(upload, [content]))
        except SegmentPrunedError:  # R8: the hub checks again, so a prune during the import wins too.
            self.result.pruned_count += 1
        except (OSError, InvalidRequestError) as error:
            self.result.errors[upload.id] = str(error)
        else:
            self.result.imported_count += 1
            self._show_progress(f"Imported {self.result.imported_count:,} segments")
