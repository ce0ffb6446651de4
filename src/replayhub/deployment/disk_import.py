"""Returns to the network the segments and prunes whose only copy is on the disk of a removed hub.

The import exits with 1 for a directory or catalog that it cannot read, each segment without a file that only the disk's
catalog lists, and each file that no catalog lists, or lists only under the agent `replayhub-repair`. It names each
added site, site reissue, access change and schema change that only the disk has, and exits with 1 until the operator
repeats or replaces it.

A prune by selectors misses segments that only removed hubs list. The import names and skips such segments if they match
the selectors of a prune since the removal, or if their site is suspended or revoked, or has been since the hub last
synced. So it does not undo a recall. It also skips them while absent hubs may know of such a prune.
"""

import contextlib
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterable, Iterator
from pathlib import Path

import msgspec

from replayhub.catalog.database import Database, DatabaseDamagedError, OutdatedLogError
from replayhub.catalog.records import Add, Dot, Kind, Prune, decode_prune
from replayhub.catalog.settings import HubMember, PruneSelectors, Settings, SiteAccess
from replayhub.catalog.view import CatalogView, Lookup, select_publications
from replayhub.client.confirmation import attempt_confirmation
from replayhub.client.network import NetworkClient
from replayhub.client.pruning import PrunePlan, PrunePreview, SegmentIdSet, catch_up_catalog
from replayhub.concurrency import run_in_thread
from replayhub.deployment.abandoned_settings import find_abandoned_commands
from replayhub.deployment.config import NodeDirectory
from replayhub.errors import ConfigurationError, InvalidRequestError, SegmentPrunedError, UnavailableError
from replayhub.migrations.catalog_format import migrate_catalog
from replayhub.names import REPAIR_AGENT, is_segment_id
from replayhub.segment.stored_file import StoredFileVerifier
from replayhub.store.volume import QUARANTINE, SHARDS
from replayhub.transport.messages.admin import ListPruneSelectors, LookUpSegments, PruneSegments, VerifyCopies
from replayhub.transport.messages.base import Upload, normalize_reason
from replayhub.transport.messages.status import SegmentFilter


class ImportResult(msgspec.Struct):
    imported_count: int = 0
    present_count: int = 0  # A ready hub has an intact replica.
    pruned_count: int = 0
    unsaved_count: int = 0  # No catalog lists them. Each is also in `errors`.
    applied_prune_count: int = 0  # IDs that only the disk's catalog had pruned.
    errors: dict[str, str] = {}  # By segment ID, unreadable path, or command of an abandoned change.
    confirmation_error: str | None = None  # Why no majority is known to store the disk's prunes.


def import_segments(
    client: NetworkClient,
    directory: NodeDirectory,
    show_progress: Callable[[str], None],
    allowed_sites: Collection[str] = (),
    confirm_prunes: Callable[[PrunePreview], bool] = lambda _preview: False,
) -> ImportResult:
    """Apply the prunes in `directory`, and upload its segments that no running hub holds. Nothing in it is changed."""
    identity = directory.load_identity()
    if identity.network_id != client.kit.network_id:
        raise ConfigurationError(f"{directory.path} belongs to another network than the kit.")
    if not client.settings.get(HubMember, identity.name):
        raise ConfigurationError(f"{directory.path} belongs to {identity.name}, which was never a hub.")
    client.check_site_names(allowed_sites)
    importer = _Importer(client, directory.data_path, show_progress, allowed_sites)
    with contextlib.ExitStack() as stack:
        with importer.report_catalog_error():
            importer.catalog = stack.enter_context(_open_catalog_copy(directory.data_path))
        importer.apply_abandoned_prunes(confirm_prunes)
        importer.confirm_applied_prunes()
        disk_settings = importer.catalog.settings if importer.catalog else Settings()
        excluded_sites = _find_possibly_recalled_sites(client.settings, disk_settings).difference(allowed_sites)
        file_ids = SegmentIdSet(importer.iterate_file_ids())
        for batch in file_ids.iterate_batches():
            importer.import_batch(batch, excluded_sites)
        importer.report_missing_files(file_ids)
    for command in find_abandoned_commands(client.settings, disk_settings):
        # Nothing authenticates a removed hub's disk, so only the operator changes access and schemas.
        importer.result.errors[command] = (
            "Only the disk's catalog has this change, so it is not in effect. Repeat it, or make another in its place."
        )
    return importer.result


def _find_possibly_recalled_sites(network_settings: Settings, disk_settings: Settings) -> set[str]:
    """A recall begins with a suspension, and cannot select the segments that only removed hubs list."""
    return {
        name
        for name, access in network_settings.get_all(SiteAccess).items()
        if access.state != "active" or access != disk_settings.get(SiteAccess, name)
    }


def _create_upload(add: Add, dot: Dot) -> Upload:
    return Upload(
        add.id,
        add.size,
        add.agent,
        add.site,
        save_time=add.time,
        earliest_save_time=add.earliest_time,
        replaced_stream=dot.stream,
        replaced_sequence=dot.sequence,
    )


def _may_match(selectors: PruneSelectors, add: Add) -> bool:
    fields = selectors.tasks, selectors.sites, selectors.agents, selectors.since, selectors.until
    return SegmentFilter(*fields).may_match(add)


@contextlib.contextmanager
def _open_catalog_copy(data_path: Path) -> Iterator[CatalogView]:
    """Yield the disk's catalog. Opening a database writes, so this is a copy."""
    with tempfile.TemporaryDirectory() as copy_directory:
        for path in (data_path / "catalog.db", *data_path.glob("catalog.db-wal")):
            shutil.copyfile(path, Path(copy_directory, path.name))
        migrate_catalog(copy_path := Path(copy_directory, "catalog.db"))
        try:
            database = Database(copy_path, run_in_thread)
        except OutdatedLogError:
            # A repeated backup keeps the log of an earlier one. The file's own checksum proves that it is complete.
            for path in Path(copy_directory).glob("catalog.db-*"):
                path.unlink()
            database = Database(copy_path, run_in_thread)
        with contextlib.closing(database):
            yield CatalogView(database, [])


class _Importer:
    def __init__(
        self,
        client: NetworkClient,
        data_path: Path,
        show_progress: Callable[[str], None],
        allowed_sites: Collection[str],
    ) -> None:
        self.result = ImportResult()
        self.catalog: CatalogView | None = None  # The disk's, unless it cannot be opened.
        self._hub = client.select_ready_hub()
        self._path = data_path / "segments"
        self._catalog_path = data_path / "catalog.db"
        self._show_progress = show_progress
        self._allowed_sites = allowed_sites
        self._incompleteness = catch_up_catalog(self._hub)
        self._selectors = self._hub.call(ListPruneSelectors())

    @contextlib.contextmanager
    def report_catalog_error(self) -> Iterator[None]:
        """Record a failed read of the disk's catalog as an error of the import, which continues."""
        try:
            yield
        except (OSError, DatabaseDamagedError, UnavailableError) as error:
            message = f"It is unreadable, and may have segments or prunes that the network lacks. {error}"
            self.result.errors.setdefault(str(self._catalog_path), message)

    def iterate_file_ids(self) -> Iterator[str]:
        for shard in [path for path in self._path.iterdir() if path.name in (*SHARDS, QUARANTINE)]:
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
            elif self.catalog and (adds := select_publications(disk.adds.get(segment_id, {}))):
                position, add = next(iter(adds.items()))
                if add.agent == REPAIR_AGENT:  # R4: hubs refuse it, because no recall by publisher would select it.
                    result.errors[segment_id] = (
                        "No hub lists it, and the disk's catalog does not name its publisher. Publish the file "
                        "again, or give up on it with 'replayhub prune'."
                    )
                elif error := self._describe_recalls(disk.adds[segment_id].values(), excluded_sites):
                    result.errors[segment_id] = error
                else:
                    self._upload_file(_create_upload(add, self.catalog.get_dot(position)))
            else:  # The disk's catalog may be recovering, restored or behind, so absence from it proves nothing.
                result.unsaved_count += 1
                result.errors[segment_id] = (
                    "No catalog lists it, but it may have been saved. Keep the file until the import of another "
                    "removed hub or a new publication lists it, or give up on it with 'replayhub prune'."
                )

    def _describe_recalls(self, adds: Iterable[Add], excluded_sites: set[str]) -> str | None:
        """Return an error message if a prune may have missed `adds` only because no member listed them.

        --allow-site overrides every cause, so the message names them all.
        """
        for add in adds:
            if add.site not in self._allowed_sites and (causes := list(self._iterate_causes(add, excluded_sites))):
                return (
                    f"No hub lists it, and it may have been recalled: {'; '.join(causes)}. If it was, prune this ID. "
                    f"Once the recalled IDs are pruned, --allow-site {add.site} imports all others of that site."
                )
        return None

    def _iterate_causes(self, add: Add, excluded_sites: set[str]) -> Iterator[str]:
        reasons = set()
        for selectors in self._selectors:
            # The disk's clock is trusted only if the disk has synced since the prune.
            is_on_disk = self.catalog and self.catalog.settings.get(PruneSelectors, selectors.name) == selectors
            if not (is_on_disk and add.time > selectors.time) and _may_match(selectors, add):
                reasons.add(selectors.reason)
        yield from (f"it matches the selectors of the prune {reason!r}" for reason in sorted(reasons))
        if add.site in excluded_sites:
            yield f"its site {add.site} is or was suspended or revoked"
        if self._incompleteness:
            yield f"some prunes may be unknown, because {self._incompleteness}"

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

    def apply_abandoned_prunes(self, confirm_prunes: Callable[[PrunePreview], bool]) -> None:
        """Repeat the disk's prunes that the network lacks, of listed and unlisted IDs, or else name those IDs."""
        self._show_progress("Looking for prunes that the network lacks")
        disk_ids = SegmentIdSet(segment_id for prune in self._iterate_prunes() for segment_id in prune.ids)
        abandoned_ids = SegmentIdSet(
            segment_id
            for batch in disk_ids.iterate_batches()
            for segment_id in set(batch).difference(self._hub.call(LookUpSegments(batch)).pruned_ids)
        )
        plan = PrunePlan(self._hub, self._show_progress)
        plan.select_ids(abandoned_ids)
        if not plan.preview.count or not confirm_prunes(plan.preview):
            message = "The disk's catalog has pruned it, but the network has not. Pass --yes, or prune it by its ID."
            for batch in abandoned_ids.iterate_batches():
                self.result.errors.update(dict.fromkeys(batch, message))
            return
        for prune in self._iterate_prunes():
            if segment_ids := [segment_id for segment_id in prune.ids if segment_id in abandoned_ids]:
                # R2, P5: the record has a valid checksum and was in effect, so two hubs had committed it. Nothing
                # authenticates a removed hub's disk, so the operator has also confirmed the deletion.
                self._hub.send_change(PruneSegments(segment_ids, normalize_reason(prune.reason)))
                self.result.applied_prune_count += len(segment_ids)
                self._show_progress(f"Pruned {self.result.applied_prune_count:,} segments")
        self.result.applied_prune_count = plan.preview.count  # Two records can name one ID.

    def confirm_applied_prunes(self) -> None:
        """Q2: this includes the prunes that an earlier run applied, and could not confirm."""
        if any(self._iterate_prunes()):
            self.result.confirmation_error = attempt_confirmation(self._hub)

    def _iterate_prunes(self) -> Iterator[Prune]:
        if catalog := self.catalog:
            for stream, head in catalog.get_heads(Kind.PRUNE).items():
                for position in catalog.get_positions(stream, 1, head):
                    with self.report_catalog_error():
                        yield from map(decode_prune, filter(None, catalog.read_bodies([position]).values()))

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
            path = self._path / upload.id[:2] / upload.id
            # An earlier release quarantined intact files after read errors.
            content = (path if path.exists() else self._path / QUARANTINE / upload.id).read_bytes()
            upload = msgspec.structs.replace(upload, size=len(content))  # The disk's stored file may be compressed.
            verifier = StoredFileVerifier(upload.id, upload.size)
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
