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
    test_id: str  # Of the scenario that detects it, relative to tests/simulation.
    expected_failure: str  # A part of that scenario's error.


MUTANTS = {
    "R1": Mutant(
        "Every hub process uses the same origin",
        "hub/catalog/record_writer.py",
        "environment.random.getrandbits(ORIGIN_BITS)",
        "1",
        "test_safety_rules.py::test_hubs_that_save_concurrently_store_two_copies_of_distinct_records",
        "R1: two records",
    ),
    "R1-restart": Mutant(
        "A hub derives its origin from its name",
        "hub/catalog/record_writer.py",
        "environment.random.getrandbits(ORIGIN_BITS)",
        "int.from_bytes(check_writable.__self__.name.encode()[-6:])",
        "test_safety_rules.py::test_hub_that_was_rolled_back_reuses_no_dot",
        "R1: two records",
    ),
    "R2": Mutant(
        "A record takes effect without a second hub",
        "hub/catalog/record_writer.py",
        "        # R2: a dot is in effect",
        "        await self._catalog.confirm_pending(dict([dot]))\n        # R2: a dot is in effect",
        "test_safety_rules.py::test_hubs_that_save_concurrently_store_two_copies_of_distinct_records",
        "applied a record on one hub",
    ),
    "R4": Mutant(
        'A hub answers "saved" without the second copy',
        "hub/replication/upload.py",
        "self._forward_segment(incoming, upload))",
        "self._replicas.index.schedule_checks([]))",
        "test_safety_rules.py::test_hubs_that_save_concurrently_store_two_copies_of_distinct_records",
        "lacks a copy",
    ),
    "R5": Mutant(
        "A hub deletes files that its database does not know",
        "hub/replicas/store.py",
        "await self.index.insert_held(Upload(item, status.size) for item, status in statuses.items() if status)",
        "self._volume.delete_files(statuses)",
        "test_safety_rules.py::test_hub_that_lost_its_catalog_keeps_the_last_copy",
        "without two other copies",
    ),
    "R6": Mutant(
        "A hub evicts a replica that is not at home without any vouch",
        "hub/replication/repair.py",
        "        await self._index.record_attempts(settled, unsettled)",
        "        ids = [row.id for row in unsettled if own_name not in placement.select_homes(row.id)]\n"
        "        with self._replicas.mark_for_eviction(ids) as nonce:\n"
        "            await self._replicas.evict_replicas(ids, nonce)\n"
        "        await self._index.record_attempts(settled, unsettled)",
        "test_safety_rules.py::test_replica_stays_away_from_its_home_while_that_hub_is_down",
        "without two other copies",
    ),
    "R6-hash": Mutant(
        "A hub vouches for a replica without hashing it",
        "hub/replicas/store.py",
        "await self._verify_from_disk(self.list_held(segment_ids))",
        "self.list_held(segment_ids)",
        "test_repair.py::test_surplus_replica_is_kept_until_an_undetected_damaged_copy_is_repaired",
        "without two other copies",
    ),
    "R6-marks": Mutant(
        "A new copy keeps the eviction mark of the one that it replaces",
        "hub/replicas/store.py",
        "self._clear_eviction_marks(segment_ids)\n        self._node.cache.discard",
        "self._node.cache.discard",
        "test_safety_rules.py::test_earlier_vouches_do_not_evict_a_copy_that_was_acknowledged_again",
        "R6: an earlier vouch",
    ),
    "R7": Mutant(
        "Receivers do not compare the hash",
        "segment/verifier.py",
        "actual_hash != self.segment_id",
        "False",
        "test_safety_rules.py::test_hub_refuses_bytes_that_do_not_match_their_id",
        "DID NOT RAISE",
    ),
    "R7-decode": Mutant(
        "A hub trusts the checksum of an uploaded compressed file",
        "hub/replicas/store.py",
        ", self._files.verify_while_arriving(incoming))",
        ")",
        "test_safety_rules.py::test_hub_refuses_a_compressed_file_that_matches_its_checksum_but_not_its_id",
        "DID NOT RAISE",
    ),
    "R7-follower": Mutant(
        "A follower gets the last bytes before the hash is compared",
        "store/incoming.py",
        "self._verifier.finish()  # R7",
        "pass  # R7",
        "test_safety_rules.py::test_node_never_forwards_the_whole_of_a_damaged_segment",
        "R7: a reader received",
    ),
    "R7-pass-through": Mutant(
        "A node without cache space forwards the last bytes before the hash is compared",
        "node/segment_sources.py",
        "withheld = bytes(selected)",
        "yield selected",
        "test_safety_rules.py::test_node_never_forwards_the_whole_of_a_damaged_segment",
        "R7: a reader received",
    ),
    "R8": Mutant(
        "An add that arrives after its prune is listed",
        "catalog/catalog.py",
        "if segment_id in known.prunes:",
        "if False:",
        "test_safety_rules.py::test_add_that_arrives_after_its_prune_is_not_listed",
        "lists a pruned segment",
    ),
    "R8-publish": Mutant(
        "A hub stores a segment that was pruned during its transfer",
        "hub/replicas/store.py",
        "self._node.catalog.check_not_pruned(upload.id)  # R8",
        "pass",
        "test_safety_rules.py::test_segment_that_is_pruned_during_its_transfer_is_not_stored",
        "R8: a hub stored",
    ),
    "R9": Mutant(
        "A sender puts adds and gaps before prunes",
        "catalog/delta.py",
        "return sorted(lagging, key=get_kind)",
        "return sorted(lagging, key=get_kind)[-1:]",
        "test_safety_rules.py::test_returning_site_gets_a_prune_no_later_than_the_gap_of_its_add",
        "passed an add without its prune",
    ),
    "R10": Mutant(
        "A hub still counts the bytes of pruned segments",
        "hub/retention/usage_index.py",
        "site.byte_count -= size",
        "site.byte_count -= size // 2",
        "test_safety_rules.py::test_cap_prunes_remove_only_the_excess",
        "bytes fit the limit",
    ),
    "R10-consent": Mutant(
        "Lower caps prune without consent",
        "hub/retention/capacity.py",
        "return max(limits)",
        "return current_limit or math.inf",
        "test_safety_rules.py::test_lower_caps_prune_nothing_without_consent",
        "without consent",
    ),
    "R12": Mutant(
        "A hub with an old disk answers clients at once",
        "hub/hub.py",
        "return self._catalog_stall or self.readiness.get_not_ready_reason()",
        "return self._catalog_stall",
        "test_safety_rules.py::test_hub_with_an_old_disk_lists_nothing_until_it_has_synced_with_every_member[empty]",
        "P3: the listing",
    ),
    "Q3-records": Mutant(
        "A hub is complete with the vector of a hub that it cannot dial, before it has those records",
        "hub/catalog/catch_up.py",
        " and covers(self._catalog.vector.heads, heads)",
        "",
        "test_hub_catch_up.py::test_answer_of_an_undialled_hub_counts_only_with_its_records",
        "DID NOT RAISE",
    ),
    "Q3-voters": Mutant(
        "A site starts from a leaving hub, without either of two voters",
        "site/reports/quorum.py",
        "len(voters - names) <= 1",
        "len(voters - names) <= 2",
        "test_leaving_voters.py::test_rebuilt_site_does_not_start_from_a_leaving_hub_that_lacks_a_prune",
        "lists a pruned segment",
    ),
    "R12-majority": Mutant(
        "A hub recovers from a majority instead of from every member",
        "hub/recovery/readiness.py",
        "lambda: not self.list_awaited_hubs() or",
        "lambda: 2 * len(self.list_awaited_hubs()) <= len(disks) or",
        "test_safety_rules.py::test_hub_with_an_old_disk_lists_nothing_until_it_has_synced_with_every_member[empty]",
        "P3: the listing",
    ),
    "R13": Mutant(
        "A leaving hub does not wait for its replicas to move",
        "hub/membership/changes.py",
        "self._replicas.is_empty",
        "True",
        "test_safety_rules.py::test_hub_leaves_only_after_its_replicas_have_moved",
        "left with one of two copies",
    ),
    "R13-publish": Mutant(
        "A hub that began to leave during a transfer acknowledges the copy",
        "hub/replicas/store.py",
        "self._check_active()  # R13\n            if self.index",
        "if self.index",
        "test_safety_rules.py::test_leaving_hub_awaits_its_incoming_copy_and_then_refuses_it",
        "R13: a leaving hub acknowledged",
    ),
    "R13-incoming": Mutant(
        "A leaving hub does not wait for its incoming transfers",
        "hub/replicas/store.py",
        " and not self._reserved_bytes",
        "",
        "test_safety_rules.py::test_leaving_hub_awaits_its_incoming_copy_and_then_refuses_it",
        "R13: a hub left during",
    ),
    "R14": Mutant(
        "A batch is handed over before it is durable",
        "site/delivery/pull_requests.py",
        "await self._cursors.save([",
        "self._cursors.by_agent[cursor.agent], = ([",
        "test_safety_rules.py::test_site_hands_no_segment_twice_as_unseen_after_a_fault",
        "twice as unseen",
    ),
    "R15": Mutant(
        "A commit covers segments that were not yielded",
        "site/agents/sessions.py",
        "unyielded_ids + unreceived_ids",
        "[]",
        "test_safety_rules.py::test_checkpoint_omits_segments_that_were_handed_but_not_yielded",
        "was never handed",
    ),
    "R16": Mutant(
        "A rebuilt site does not treat the catalog as handed",
        "site/recovery/procedure.py",
        "self._catalog.add_positions.copy() if is_covered else BitMap64()",
        "BitMap64()",
        "test_safety_rules.py::test_site_hands_no_segment_twice_as_unseen_after_a_fault",
        "twice as unseen",
    ),
    "R16-generation": Mutant(
        "A node ignores a later state of its disk if that has another generation",
        "node/disk_identity.py",
        "or generation in self._state.superseded_generations:",
        "or generation != self.generation:",
        "test_safety_rules.py::test_hub_with_an_old_disk_lists_nothing_until_it_has_synced_with_every_member[replaced]",
        "P3: the listing",
    ),
    "R16-removal": Mutant(
        "A recovering site skips a hub that has not synced since a dead hub's removal",
        "site/recovery/hub_coverage.py",
        "not await self._is_redundant(hub_name)",
        "False",
        "test_site_recovery.py::test_presumption_awaits_a_hub_that_may_hold_the_last_copy_of_a_removed_hubs_records",
        "lists a pruned segment",
    ),
    "R17": Mutant(
        "A segment whose download fails is skipped",
        "site/delivery/pull_scan.py",
        "self._deferred.update(",
        "self.skipped.update(",
        "test_safety_rules.py::test_segment_whose_download_fails_is_handed_later",
        "was never handed",
    ),
    "Q1": Mutant(
        "A starting hub counts for a read, although it may have been rolled back",
        "node/voter_sets.py",
        '"starting" in answers',
        "0",
        "test_quorum.py::test_hub_that_lost_a_confirmed_prune_lists_only_with_another_holder[5-rollback]",
        "missed a confirmed prune",
    ),
    "Q1-rounds": Mutant(
        "Another process may answer the second round",
        "hub/quorum/quorum_sync.py",
        " if item.incarnation == first[name].incarnation",
        "",
        "test_quorum.py::test_hub_that_restarts_between_the_rounds_does_not_count",
        "assert not True",
    ),
    "Q2": Mutant(
        "A hub counts for a confirmation before it stores the records",
        "hub/quorum/quorum_sync.py",
        "JoinQuorum(batch_heads)",
        "JoinQuorum({})",
        "test_quorum.py::test_hub_that_cannot_store_a_prune_does_not_confirm_it",
        "assert [] ==",
    ),
    "Q1-reports": Mutant(
        "A rebuilt hub counts for a site's read without copying the reports",
        "hub/sites/report_replication.py",
        "await self._reports.adopt_copy(site_name, copy)",
        "pass",
        "test_site_starts.py::test_confirmed_discard_outlasts_the_rebuild_of_the_holders_that_a_site_reads",
        "assert not",
    ),
    "Q4": Mutant(
        "An unproven start keeps the cursors of its disk",
        "site/recovery/procedure.py",
        "        if later_reports:",
        "        if False:",
        "test_unchecked_site.py::test_agent_opened_before_the_start_resumes_from_the_mirrored_cursor",
        "assert not",
    ),
    "Q5": Mutant(
        "A cursor drops the adds that the catalog lacks",
        "catalog/dot_sets.py",
        "if last_absent < last_known:",
        "if last_absent < head:",
        "test_site_starts.py::test_cursor_keeps_the_adds_that_only_absent_hubs_have[True]",
        "twice",
    ),
    "Q6": Mutant(
        "A recovery from a majority presumes only what it lists",
        "site/recovery/procedure.py",
        "presumed_handed, is_complete=is_covered",
        "self._catalog.add_positions, is_complete=True",
        "test_site_starts.py::test_site_saves_and_delivers_while_two_hubs_are_down[6-rebuild]",
        "AssertionError",
    ),
    "Q7": Mutant(
        "An unchecked process seals its disk",
        "site/recovery/seal.py",
        "self._sealed_generation == self._disk.generation",
        "True",
        "test_site_starts.py::test_seal_alone_reveals_a_rollback_that_no_hub_has_seen",
        "AssertionError",
    ),
    "Q7-epoch": Mutant(
        "A seal proves a disk despite a later epoch",
        "site/recovery/procedure.py",
        "not self._epochs.accounts_for(read.epochs)",
        "False",
        "test_site_starts.py::test_seal_at_the_hubs_proves_only_the_next_start",
        "AssertionError",
    ),
    "Q8": Mutant(
        "A quorum is a majority of the members that a hub knows",
        "node/voter_sets.py",
        "has_quorum(names, states, purpose) for",
        "has_quorum(_list_possible_members(settings), states, purpose) for",
        "test_quorum.py::test_removal_of_a_lost_majority_restores_the_quorum",
        "assert []",
    ),
    "Q9-read": Mutant(
        "A complete read restores no vote on cap prunes",
        "hub/quorum/quorum_sync.py",
        'needs_vote=purpose == "read"',
        "needs_vote=False",
        "test_cap_votes.py::test_hub_regains_its_vote_from_a_complete_read[rollback]",
        "assert ((2, 1)",
    ),
    "Q9-rounds": Mutant(
        "A vote counts after its process has ended",
        "hub/retention/paxos.py",
        "item.incarnation == votes[name].incarnation",
        "1",
        "test_cap_votes.py::test_vote_of_a_process_that_has_ended_does_not_count[PrepareCapPrune]",
        "assert not True",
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
