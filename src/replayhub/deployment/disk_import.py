"""Returns to the network the segments whose only copy is on the disk of a removed hub."""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path

import msgspec

from replayhub.catalog.database import Database, DatabaseDamagedError
from replayhub.catalog.settings import HubMember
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
    errors: dict[str, str] = {}  # By segment ID, or by the path of an unreadable directory.


def import_segments(
    client: NetworkClient, directory: NodeDirectory, show_progress: Callable[[str], None]
) -> ImportResult:
    """Upload the saved, unpruned segments in `directory` that no running hub holds. Nothing in it is changed."""
    identity = directory.load_identity()
    if identity.network_id != client.kit.network_id:
        raise ConfigurationError(f"{directory.path} belongs to another network than the kit.")
    if not client.settings.get(HubMember, identity.name):
        raise ConfigurationError(f"{directory.path} belongs to {identity.name}, which was never a hub.")
    with _open_catalog_copy(directory.data_path) as catalog:
        importer = _Importer(client, directory.data_path / "segments", catalog, show_progress)
        for batch in SegmentIdSet(importer.iterate_file_ids()).iterate_batches():
            importer.import_batch(batch)
        importer.report_abandoned_prunes()
    return importer.result


@contextlib.contextmanager
def _open_catalog_copy(data_path: Path) -> Iterator[CatalogView | None]:
    """Yield the disk's catalog, or None if it is missing or damaged. Opening a database writes, so this is a copy."""
    with tempfile.TemporaryDirectory() as copy_directory, contextlib.ExitStack() as stack:
        catalog = None
        with contextlib.suppress(OSError, DatabaseDamagedError):
            for path in (data_path / "catalog.db", *data_path.glob("catalog.db-wal")):
                shutil.copyfile(path, Path(copy_directory, path.name))
            migrate_catalog(Path(copy_directory, "catalog.db"))
            database = Database(Path(copy_directory, "catalog.db"), run_in_thread)
            catalog = CatalogView(stack.enter_context(contextlib.closing(database)), [])
        yield catalog


class _Importer:
    def __init__(
        self, client: NetworkClient, path: Path, catalog: CatalogView | None, show_progress: Callable[[str], None]
    ) -> None:
        self.result = ImportResult()
        self._hub = client.select_ready_hub()
        self._path = path
        self._catalog = catalog
        self._show_progress = show_progress

    def iterate_file_ids(self) -> Iterator[str]:
        for shard in [path for path in self._path.iterdir() if path.name in SHARDS]:
            try:
                yield from (path.name for path in shard.iterdir() if is_segment_id(path.name))
            except OSError as error:
                self.result.errors[str(shard)] = str(error)

    def import_batch(self, segment_ids: list[str]) -> None:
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
                else:
                    self._upload_file(Upload(segment_id, add.size, add.agent, add.site))
            else:  # The disk's catalog may be recovering, restored or behind, so absence from it proves nothing.
                result.unsaved_count += 1
                result.errors[segment_id] = (
                    "No catalog lists it, but it may have been saved. Keep the file until the import of another "
                    "removed hub or a new publication lists it, or give up on it with 'replayhub prune'."
                )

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
        try:
            return self._catalog.look_up(segment_ids) if self._catalog else None
        except (DatabaseDamagedError, UnavailableError):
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
