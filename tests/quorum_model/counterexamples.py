"""Finds the violation that each removed rule, rejected alternative and residual window causes."""

from tests.quorum_model.exhaustive import search_core
from tests.quorum_model.rules import CORE_RULES, HUB_COUNTS, VARIANTS
from tests.quorum_model.voters import VOTER_RULES, search_voters
from tests.quorum_model.world import search_system

ALL_VARIANTS = [*CORE_RULES, *VARIANTS, *VOTER_RULES]
MAX_SEED_COUNT = 20_000
# The first failing seed of each variant. After a change of the model, the search continues from there.
FIRST_SEEDS = {
    "majority": 1,
    "prune_confirmation": 16,
    "site_start": 11,
    "request_gate": 12,
    "upload_gate": 146,
    "new_epoch": 23,
    "confirmed_epoch": 30,
    "report_adoption": 90,
    "ticket_restoration": 1,
    "cursor_restoration": 14,
    "unknown_dots": 20,
    "presumption_duration": 29,
    "complete_hubs": 77,
    "durable_presumption": 23,
    "seal_match": 20,
    "seal_epochs": 101,
    "seal_process": 1,
    "seal_complete_read": 1521,
    "single_add_loss": 4750,
    "absent_streams": 1345,
    "older_adds": 328,
    "batch_id_proof": 217,
    "witness_proof": 392,
    "two_hub_discards": 80,
    "window_prune": 21,
    "window_fence": 11,
    "window_skip": 38,
    "window_reject": 30,
    "window_discard": 4,
    "window_listing": 1,
    "window_duplicate": 695,
    "window_starting_hub": 17,
    "window_small_network": 90,
    "window_two_hubs": 80,
    "open_period": 46,
    "window_returned_host": 785,
    "joint_quorums": 6,
    "transfer": 2665,
    "successors": 9351,
    "unanimous_first_set": 69,
}


def find_counterexample(variant):
    """Return the violation's message and its trace, or None."""
    if variant in CORE_RULES:
        trace = next(filter(None, (search_core(hub_count, 2, variant)[1] for hub_count in (4, 3))), None)
        return trace and ("a read misses a confirmed record", trace)
    first_seed = FIRST_SEEDS.get(variant, 0)
    if variant in VOTER_RULES:
        failure = search_voters(MAX_SEED_COUNT, variant, first_seed)[1]
    else:
        failure = search_system(HUB_COUNTS.get(variant, [6]), MAX_SEED_COUNT, variant, first_seed)[1]
    return failure and failure[1:]
