"""For each rule, the arguments of a `setattr` that disables it."""

import math

from benchmarks.transfer_model import nodes
from replayhub.transfer import assignment, flow_control, outstanding, planner

ABLATIONS = {
    "races": (assignment.RangeAssigner, "race_overdue_ranges", lambda _self: None),
    "probes": (assignment.RangeAssigner, "_probe_routes", lambda _self, _transfer: None),
    "diversion": (assignment.RangeAssigner, "_may_divert", lambda _self, _transfer: False),
    "suspect-list": (planner.Planner, "list_suspects", lambda _self, _direction: []),
    "batches": (outstanding, "MAX_BATCH_LENGTH", 1),
    "link-window": (flow_control.Link, "has_room", lambda link, now: now >= link.send_time),
    "route-windows": (flow_control.Route, "window_bytes", property(lambda _route: 2**25, lambda _route, _value: None)),
    "small-ranges": (flow_control.Link, "get_range_bytes", lambda _link, _route=None: flow_control.RANGE_BYTES),
    "parallel-ranges": (flow_control, "MIN_REQUEST_COUNT", 1),
    "refusals": (nodes, "REFUSAL_SECONDS", math.inf),
}
