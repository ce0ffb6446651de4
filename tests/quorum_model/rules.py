"""The rules that a variant of the model can remove, and the quorum arithmetic of Q1."""

READY, STARTING, ROLLED_BACK, EMPTY = "ready", "starting", "rolled back", "empty"  # A hub cannot see ROLLED_BACK.
CRASH, CLEAN_STOP, POWER_LOSS = "crash", "clean stop", "power loss"

CORE_RULES = {
    "second_round": "Q1: a second round reaches the same processes",
    "starting_discount": "Q1: one starting hub does not count for a read",
    "empty_discount": "Q1: no hub with a known loss counts for a read",
    "single_rollback": "Fault model: an undetected rollback overlaps no other loss",
}
# Each variant has a description, and the prefix of the violation that it must cause.
SYSTEM_RULES = {
    "majority": ("Q1: a quorum is a majority, not two hubs", "P5"),
    "majority_reads": ("Q1: a read needs a majority, not every hub", "availability"),
    "two_hub_effect": ("Q2: a record takes effect on two hubs", "availability"),
    "prune_confirmation": ("Q2: a prune is reported as confirmed only after Q1", "P5"),
    "hub_start": ("Q3: a hub lists only after a complete read", "P5"),
    "starting_hub_service": ("Q3: a starting hub saves and serves after one peer's sync", "availability"),
    "site_start": ("Q3: a site with a valid-looking disk also reads a majority", "P5"),
    "request_gate": ("Q3: a starting site serves no agent", "fencing"),
    "upload_gate": ("Q3: a starting site uploads nothing", "discard"),
    "new_epoch": ("Q3: each site start takes a new epoch", "fencing|skip"),
    "confirmed_epoch": ("Q3: the epoch is confirmed before its use", "fencing|skip|once"),
    "small_network": ("Q3: with 2 or 3 hubs, a site starts on all but one", "availability"),
    "local_opens": ("Q4: opens and loads need no hub", "availability"),
    "report_adoption": ("Q4: a start adopts the highest report", "skip"),
    "fencing": ("Q5: a lower ticket is fenced", "fencing"),
    "ticket_restoration": ("Q5: a higher ticket becomes the owner", "owner"),
    "cursor_restoration": ("Q5: a resuming process restores its cursor", "skip"),
    "unknown_dots": ("Q5: cursors keep dots that the catalog lacks", "duplicate"),
    "presumption": ("Q6: an unproven start flags deliveries", "once"),
    "presumption_duration": ("Q6: the flags last until all hubs but one are read", "once"),
    "complete_hubs": ("Q6: only complete hubs count", "once"),
    "durable_presumption": ("Q6: a proven start does not end an earlier presumption", "once"),
    "memory_seal": ("Q7: a seal in shared memory proves a crash restart", "false flag"),
    "hub_seal": ("Q7: a seal at the hubs proves a clean reboot", "false flag"),
    "seal_match": ("Q7: the seal equals the disk's version", "once"),
    "seal_epochs": ("Q7: the read has no unknown epoch", "once"),
    "own_epochs": ("Q7: the epochs of the disk's own processes are known", "false flag"),
    "seal_process": ("Q7: the seal is of the disk's previous process", "once"),
    "seal_complete_read": ("Q7: only a complete read proves a start", "once"),
    "single_add_loss": ("Fault model: for adds, a hub's loss lasts until it is complete", "once"),
}
ALTERNATIVES = {
    "absent_streams": ("Flag only the streams of hubs that did not answer; no content is saved twice", "once"),
    "older_adds": ("Flag exactly the adds that were created before the start", "once"),
    "batch_id_proof": ("A running owner's batch ID proves the disk", "once"),
    "witness_proof": ("The disk is proven if all hubs answer and none has seen a later version", "once"),
    "two_hub_discards": ("A discard is reported as safe on two hubs", "discard"),
}
WINDOWS = {
    "window_prune": ("An unconfirmed prune is undone at a node that lost its disk", "window"),
    "window_fence": ("An unconfirmed open or removal is lost, and a replaced process is served", "window"),
    "window_skip": ("An unconfirmed load is lost, and an open without a checkpoint skips segments", "window"),
    "window_reject": ("An unconfirmed rejection is lost", "window"),
    "window_discard": ("An unconfirmed discard is lost, and a backup uploads the publication", "window"),
    "window_listing": ("An incomplete site lists fewer segments than before", "window"),
    "window_duplicate": ("An incomplete site redelivers learned content under a second add", "window"),
    "window_starting_hub": ("A starting hub serves a segment despite a confirmed prune", "window"),
    "window_small_network": ("With 2 or 3 hubs, a start misses an epoch or a confirmed record", "window"),
    "window_two_hubs": ("With 2 hubs, a lost epoch lets an old seal prove a rolled-back disk", "window"),
}
OPEN_VARIANTS = {
    "stored_opens": ("Q10: pending opens are stored on the disk", "fencing"),
    "restored_opens": ("Q10: a start applies no open that another start can have followed", "owner"),
    "open_period": ("Q10: shared memory shows that no start has followed an open", "fencing"),
    "open_bound": ("Q10: any other stored open fences the tickets up to its disk's epoch", "fencing"),
    "open_order": ("Q10: it also fences the earlier stored opens", "fencing"),
    "reported_opens": ("Q10: a pending open that the report names is not repeated", "fencing"),
    "direct_opens": ("Q10: an open that was pending elsewhere precedes those that this process received", "fencing"),
    "window_pending_open": ("After a disk loss, a pending open takes effect at its process's next call", "window"),
    "window_returned_host": ("A site returns to its former host and disk, which apply a replaced open", "window"),
}
VARIANTS = SYSTEM_RULES | ALTERNATIVES | WINDOWS | OPEN_VARIANTS
HUB_COUNTS = {"small_network": [3], "seal_complete_read": [2], "window_small_network": [3], "window_two_hubs": [2]}


def get_quorum_size(hub_count, removed_rule):
    return 2 if removed_rule == "majority" else hub_count // 2 + 1


def is_read_complete(hub_count, states, removed_rule):
    """Q1: return whether hubs in `states` include one that has kept each confirmed record."""
    if removed_rule in ("majority", "majority_reads"):
        return removed_rule == "majority" or len(states) == hub_count
    empty_count = states.count(EMPTY) if removed_rule != "empty_discount" else 0
    has_starting = any(state != READY for state in states) and removed_rule != "starting_discount"
    return len(states) - max(empty_count, has_starting) >= (hub_count + 1) // 2


def is_within_fault_model(states, removed_rule):
    losses = [state for state in states if state in (ROLLED_BACK, EMPTY)]
    return len(losses) <= 1 or ROLLED_BACK not in losses or removed_rule == "single_rollback"
