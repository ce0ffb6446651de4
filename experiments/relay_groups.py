"""Compares ways to form groups of relays, in the link model: python -m experiments.relay_groups VARIANT SEED..."""

import sys
from unittest.mock import patch

from benchmarks.transfer_model import peak
from benchmarks.transfer_model.__main__ import report_load
from benchmarks.transfer_model.nodes import Node

RELAY_SHARE = 0.25
RELAY_REGION_COUNT = 3  # In the variants `own-region` and `other-region`, only the largest regions have relays.


def use_link_weights(_world):
    """The model's default, which needs each relay's link rate."""


def use_equal_weights(world):
    for site in world.sites:
        site.relay_weight = 1.0


def follow_the_hub(world):
    """When a hub dies, its sites and relays join the groups of the hubs to which they move."""
    use_equal_weights(world)
    relays = [site for site in world.sites if site in site.relays]

    def find_hub(site):
        return next(hub for hub in Node.rank_hubs(site, site.name) if hub is not world.hubs[0])

    def regroup_sites():
        for site in world.sites:
            site.relays = [relay for relay in relays if find_hub(relay) is find_hub(site)]

    world.clock.call_at(peak.KILL_SECONDS + 1, regroup_sites)


def use_own_region_only(world):
    use_equal_weights(world)
    for site in world.sites:
        site.relays = site.relays if site.region < RELAY_REGION_COUNT else []


def use_other_region(world):
    use_own_region_only(world)
    groups = [site.relays for site in world.sites if site in site.relays]  # Each occurs once for each of its relays.
    for index, site in enumerate(world.sites):
        site.relays = site.relays or groups[index % len(groups)]


VARIANTS = {
    "link-weights": use_link_weights,
    "equal-weights": use_equal_weights,
    "follow-hub": follow_the_hub,
    "own-region": use_own_region_only,
    "other-region": use_other_region,
}


def main(variant, *seeds):
    def create_load(*arguments, create_original=peak.create_load):
        world, rounds = create_original(*arguments)
        VARIANTS[variant](world)
        return world, rounds

    with patch.object(peak, "create_load", create_load):
        report_load("peak", list(map(int, seeds)), RELAY_SHARE)


if __name__ == "__main__":
    main(*sys.argv[1:])
