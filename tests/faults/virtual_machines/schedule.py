"""The phases of a run: 217 faults in all."""

import functools
import time

from tests.faults.virtual_machines.nodes import ALL_NODES, EAST_HUBS, SITES, WEST_HUBS

EAST_HALF = (*EAST_HUBS, SITES[0])
OVERLAP_PROBABILITY = 0.25  # That a fault does not wait for nodes that are still starting.


def list_single_targets(indexes):
    return [[index] for index in indexes]


def inject_shuffled(faults, generator, *entries):
    """Each entry has a count, a fault, the targets from which one is drawn, and the fault's other arguments."""
    draws = [entry for count, *entry in entries for _ in range(count)]
    generator.shuffle(draws)
    for inject_fault, targets, *arguments in draws:
        if faults.stop_requested.is_set():
            break
        if generator.random() > OVERLAP_PROBABILITY:
            faults.wait_until_ready()
        if inject_fault != faults.cut_power_after_save:
            time.sleep(generator.uniform(0.5, 1.5))
        inject_fault(generator.choice(targets), *arguments)
    faults.wait_until_ready()


def inject_slow_disks(faults, _generator):
    faults.throttle_disks([0], 25)
    faults.throttle_disks(ALL_NODES, 20, mebibytes_per_second=20, iops=200, ends_with_power_loss=True)
    faults.wait_until_ready()
    time.sleep(20)


def inject_disk_replacements(faults, _generator):
    for index in (3, 0):
        faults.replace_disk(index)


def inject_mixed_faults(faults, generator):
    inject_shuffled(
        faults,
        generator,
        (10, faults.cut_power, list_single_targets(ALL_NODES), 0.3),
        (6, faults.cut_power, [EAST_HUBS], 0.3),
        (4, faults.pause_machine, list_single_targets(ALL_NODES), 2),
        (10, faults.partition_nodes, [[0]], 4),
        (9, faults.partition_nodes, [EAST_HALF], 3),
    )


def inject_triggered_power_losses(faults, generator):
    target_lists = (list_single_targets(EAST_HUBS), list_single_targets(WEST_HUBS), [ALL_NODES])
    inject_shuffled(faults, generator, *((12, faults.cut_power_after_save, targets) for targets in target_lists))


def inject_long_partitions(faults, generator):
    with faults.hold_partition(WEST_HUBS):
        time.sleep(30)
        inject_shuffled(faults, generator, (12, faults.cut_power_after_save, [EAST_HUBS]))
    time.sleep(30)
    faults.partition_nodes(EAST_HALF, 70)
    time.sleep(30)


def inject_site_and_link_faults(faults, generator):
    inject_shuffled(
        faults,
        generator,
        (8, faults.cut_power, list_single_targets(SITES), 0.5),
        (7, faults.pause_machine, list_single_targets(ALL_NODES), 1),
        (10, functools.partial(faults.partition_nodes, is_one_way=True), [[2]], 2),
        (7, faults.partition_nodes, [[4]], 2),
        (9, faults.throttle_disks, list_single_targets(ALL_NODES), 3),
    )


def inject_hub_power_losses(faults, generator):
    inject_shuffled(
        faults,
        generator,
        (59, faults.cut_power, list_single_targets(EAST_HUBS + WEST_HUBS), 0.3),
        (23, faults.pause_machine, list_single_targets(ALL_NODES), 1),
    )


PHASES = {
    phase.__name__.removeprefix("inject_"): phase
    for phase in (
        inject_slow_disks,
        inject_disk_replacements,
        inject_mixed_faults,
        inject_triggered_power_losses,
        inject_long_partitions,
        inject_site_and_link_faults,
        inject_hub_power_losses,
    )
}
