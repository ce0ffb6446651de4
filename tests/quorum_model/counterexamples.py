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
    "prune_confirmation": 4,
    "site_start": 9,
    "request_gate": 10,
    "upload_gate": 144,
    "new_epoch": 16,
    "confirmed_epoch": 1,
    "report_adoption": 11,
    "cursor_restoration": 14,
    "unknown_dots": 14,
    "presumption_duration": 4,
    "complete_hubs": 77,
    "durable_presumption": 14,
    "seal_match": 3,
    "seal_epochs": 19,
    "seal_complete_read": 71,
    "single_add_loss": 776,
    "absent_streams": 853,
    "older_adds": 268,
    "batch_id_proof": 124,
    "witness_proof": 150,
    "two_hub_discards": 26,
    "window_prune": 4,
    "window_fence": 2,
    "window_skip": 34,
    "window_reject": 14,
    "window_discard": 4,
    "window_duplicate": 540,
    "window_starting_hub": 17,
    "window_small_network": 45,
    "window_two_hubs": 54,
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
