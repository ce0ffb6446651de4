"""Deliberate violations of the rules. Each is applied to a copy of the package, to show that the checks can fail."""

import os
import shutil
from pathlib import Path
from typing import NamedTuple

import replayhub

PACKAGE_DIRECTORY = Path(replayhub.__file__).parent


class Mutant(NamedTuple):
    description: str
    path: str
    original: str
    replacement: str


MUTANTS = {
    "R1": Mutant(
        "Every hub process uses the same origin",
        "hub/catalog/record_writer.py",
        "environment.random.getrandbits(ORIGIN_BITS)",
        "1",
    ),
    "R1-restart": Mutant(
        "A hub derives its origin from its name",
        "hub/catalog/record_writer.py",
        "environment.random.getrandbits(ORIGIN_BITS)",
        "int.from_bytes(check_writable.__self__.name.encode()[-6:])",
    ),
    "R2": Mutant(
        "A record takes effect without a second hub",
        "hub/catalog/record_writer.py",
        "        # R2: a dot is in effect",
        "        await self._catalog.confirm_pending(dict([dot]))\n        # R2: a dot is in effect",
    ),
    "R4": Mutant(
        'A hub answers "saved" without the second copy',
        "hub/replication/upload.py",
        ", self._forward_segment(incoming, upload))",
        ")",
    ),
    "R5": Mutant(
        "A hub deletes files that its database does not know",
        "hub/replicas/store.py",
        "await self.index.insert_held(Upload(item, status.size) for item, status in statuses.items() if status)",
        "self._volume.delete_files(statuses)",
    ),
    "R6": Mutant(
        "A hub evicts a replica that is not at home without any vouch",
        "hub/replication/repair.py",
        "        await self._index.record_attempts(settled, unsettled)",
        "        ids = [row.id for row in unsettled if own_name not in placement.select_homes(row.id)]\n"
        "        with self._replicas.mark_for_eviction(ids) as nonce:\n"
        "            await self._replicas.evict_replicas(ids, nonce)\n"
        "        await self._index.record_attempts(settled, unsettled)",
    ),
    "R6-hash": Mutant(
        "A hub vouches for a replica without hashing it",
        "hub/replicas/store.py",
        " if await self.verify_replica(item, from_disk=True)]",
        "]",
    ),
    "R7": Mutant(
        "Receivers do not compare the hash",
        "segment/verifier.py",
        "(actual_id := self._hasher.hexdigest()) != self.segment_id",
        "actual_id := None",
    ),
    "R8": Mutant(
        "An add that arrives after its prune is listed",
        "catalog/catalog.py",
        "if segment_id in known.prunes:",
        "if False:",
    ),
    "R9": Mutant(
        "A sender puts adds and gaps before prunes",
        "catalog/delta.py",
        "return sorted(lagging, key=get_kind)",
        "return sorted(lagging, key=get_kind)[-1:]",
    ),
    "R10": Mutant(
        "A hub still counts the bytes of pruned segments",
        "hub/retention/usage_index.py",
        "site.byte_count -= size",
        "site.byte_count -= size // 2",
    ),
    "R10-consent": Mutant(
        "Lower caps prune without consent",
        "hub/retention/capacity.py",
        "return max(limits)",
        "return current_limit or math.inf",
    ),
    "R12": Mutant(
        "A hub with an old disk answers clients at once",
        "hub/hub.py",
        "return self._catalog_stall or self.readiness.get_not_ready_reason()",
        "return self._catalog_stall",
    ),
    "R12-majority": Mutant(
        "A hub recovers from a majority instead of from every member",
        "hub/recovery/readiness.py",
        "lambda: not self.list_awaited_hubs() or",
        "lambda: 2 * len(self.list_awaited_hubs()) <= len(disks) or",
    ),
    "R13": Mutant(
        "A leaving hub does not wait for its replicas to move",
        "hub/membership/changes.py",
        "self._replicas.is_empty",
        "True",
    ),
    "R14": Mutant(
        "A batch is handed over before it is durable",
        "site/delivery/pull_requests.py",
        "await self._cursors.save([",
        "self._cursors.by_agent[cursor.agent], = ([",
    ),
    "R15": Mutant(
        "A commit covers segments that were not yielded",
        "site/agents/sessions.py",
        "request.unyielded_ids + unreceived_ids",
        "[]",
    ),
    "R16": Mutant(
        "A rebuilt site does not treat the catalog as handed",
        "site/recovery/procedure.py",
        "DotSet(self._catalog.add_positions.copy())",
        "DotSet()",
    ),
    "R16-generation": Mutant(
        "A node ignores a later state of its disk if that has another generation",
        "node/disk_identity.py",
        "or generation in self._state.superseded_generations:",
        "or generation != self.generation:",
    ),
    "R16-removal": Mutant(
        "A recovering site skips a hub that has not synced since a dead hub's removal",
        "site/recovery/procedure.py",
        "await self._check_hub_is_redundant(hub_name)",
        "pass",
    ),
    "R17": Mutant(
        "A segment whose download fails is skipped",
        "site/delivery/pull_scan.py",
        "self._deferred.update(",
        "self.skipped.update(",
    ),
}


def apply_mutant(mutant, source):
    if mutant.original not in source:
        raise ValueError(f"{mutant.path} no longer contains {mutant.original!r}. Update the mutant.")
    return source.replace(mutant.original, mutant.replacement)


def create_mutant_environment(rule, directory):
    """Copy the package into `directory` with `rule` violated, and return the variables that make Python import it."""
    mutant = MUTANTS[rule]
    path = shutil.copytree(PACKAGE_DIRECTORY, directory / "replayhub") / mutant.path
    path.write_text(apply_mutant(mutant, path.read_text()))
    return {**os.environ, "PYTHONPATH": os.pathsep.join([str(directory), os.environ.get("PYTHONPATH", "")])}
