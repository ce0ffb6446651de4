"""Divides the rounds of the hard cases into the groups that the report shows apart."""

from benchmarks.rounds.plan import Plan, Round

TINY_GROUP = "tiny"


def find_large_indexes(plan: Plan) -> set[int]:
    """Return the indexes of the segments of `large_segment_fractions`."""
    size = round(plan.workload.large_segment_bytes * plan.workload.scale)
    return {row.index for row in plan.segments if row.size == size} if plan.workload.large_segment_fractions else set()


def list_groups(plan: Plan, entry: Round, large_indexes: set[int]) -> list[str]:
    workload = plan.workload
    if large_indexes.intersection(entry.segment_indexes):
        return ["large"]
    if large_indexes:
        is_beside_large = any(plan.get_round(index).site == entry.site for index in large_indexes)
        return [TINY_GROUP, "tiny, at the sites of the large"] if is_beside_large else [TINY_GROUP]
    if workload.synchronized_fraction is not None:
        is_synchronized = entry.end_time == workload.get_load_time(workload.synchronized_fraction)
        return ["synchronized" if is_synchronized else "other rounds"]
    if workload.first_region_share:
        return ["busy region" if plan.get_node(entry.site).region == plan.hubs[0].region else "other regions"]
    if workload.returning_site_fraction:
        is_returning = any(outage.node == entry.site for outage in plan.outages)
        return ["returning sites"] if is_returning else ["other sites", f"other sites, {entry.phase}"]
    return []
