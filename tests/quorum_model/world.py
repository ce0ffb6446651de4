"""The sampled model's faults, scheduler and availability checks."""

import contextlib
from collections import Counter

from tests.quorum_model.opens import OpenModel
from tests.quorum_model.rules import CLEAN_STOP, CRASH, EMPTY, POWER_LOSS, READY, ROLLED_BACK, STARTING, VARIANTS
from tests.quorum_model.state import AbortedError, ViolationError, list_segments, select_values


class World(OpenModel):
    # Faults and the scheduler.

    def stop_node(self, node, kind=CRASH):
        if node in self.sites:
            if kind == CLEAN_STOP and node.state == READY:  # Q7: the seal needs no confirmation.
                for hub in self.list_reachable_hubs(node):
                    hub.disk["records"] |= {("seal", node.name, self.create_seal(node))}
            if kind != CRASH:  # The host reboots.
                node.memory_seals.pop(node.host, None)
                node.memory_periods.pop(node.host, None)
        node.process = None
        self.log_event(kind, node.name)

    def start_node(self, node, fault=STARTING):
        if fault != STARTING:
            has_snapshot = fault == ROLLED_BACK and node.snapshots
            node.disk = dict(self.random.choice(node.snapshots)) if has_snapshot else self.create_disk(node)
            node.has_loss = True
            if node in self.sites:
                node.lost_ids = node.operation_ids - node.confirmed_ids - node.disk["report"].operation_ids
                node.unordered_ids |= node.deferred_hosts.keys()
        node.state = node.state if fault == STARTING and node.state != READY else fault
        node.process, node.synced_hubs, node.required_prunes = next(self.ids), set(), set(self.confirmed_prunes)
        self.log_event(f"start ({fault})", node.name)
        if node in self.sites:
            self.record_process(node)
        start = self.start_site if node in self.sites else self.start_hub
        self.start_task(node, self.repeat_until_done(lambda: start(node)))

    def restart_hub(self, hub):
        fault = self.random.choice((STARTING, ROLLED_BACK, EMPTY))
        others = [other for other in self.hubs if other is not hub]
        if any(other.state in (ROLLED_BACK, EMPTY) for other in others):
            fault = STARTING
        elif fault != STARTING and any(other.has_loss for other in others):
            fault = fault if self.allows_overlap else STARTING
            self.has_overlapping_loss |= self.allows_overlap
        self.start_node(hub, fault)

    def restart_site(self, site):
        """The site may restart on another host, or on the other side of a partition."""
        self.stop_node(site, self.random.choice((CRASH, CRASH, CLEAN_STOP, CLEAN_STOP, POWER_LOSS)))
        if self.random.random() < 0.3:
            self.take_snapshot(site)
        site.host = self.random.randrange(2) if self.random.random() < 0.2 else site.host
        if self.random.random() < 0.6:
            self.move_node(site, self.random.choice(self.hubs).side)
        self.start_node(site, self.random.choice((STARTING, STARTING, ROLLED_BACK, ROLLED_BACK, EMPTY)))
        if self.random.random() < 0.3:  # The snapshot has this process, but not its epoch.
            self.take_snapshot(site)

    def run_pending_opens(self, site):
        """Processes open between restarts that precede the site's start. Later, some of them make a call."""
        for _ in range(self.random.randint(1, 3)):
            self.restart_site(site)
            for _ in range(self.random.randrange(3)):
                self.try_action(self.defer_open, site)
            if self.random.random() < 0.4:
                self.take_snapshot(site)
        if self.random.random() < 0.2:  # The site runs on the other host, and returns to a snapshot on this one.
            for fault in EMPTY, ROLLED_BACK:
                self.stop_node(site)
                site.host = 1 - site.host
                self.start_node(site, fault)
                self.run_agent_steps(site)
        for _ in range(4):
            self.run_step(self.random.choice((self.repeat_open, self.commit_cursor, self.start_confirmation)), site)

    def take_snapshot(self, node):
        node.snapshots = [*node.snapshots[-1:], dict(node.disk)]
        self.trace.append(f"snapshot of {node.name}")

    def move_node(self, node, side):
        if node.side != side:
            node.side = side
            self.log_event("partition", [other.side for other in self.nodes])

    def partition_network(self, minority):
        for node in self.nodes:
            node.side = int(node in minority)
        self.log_event("partition", [node.side for node in self.nodes])

    def partition_randomly(self):
        hub_count = self.random.choice((0, 0, 1, 2, 2, len(self.hubs) // 2))
        sites = [site for site in self.sites if hub_count and self.random.random() < 0.6]
        self.partition_network([*self.random.sample(self.hubs, hub_count), *sites])

    def advance_task(self):
        self.tasks = [task for task in self.tasks if task[0].process == task[1]]
        if self.tasks and self.random.random() < (task := self.random.choice(self.tasks))[3] + (not self.is_faulty):
            try:
                next(task[2])
            except (StopIteration, AbortedError):
                self.tasks.remove(task)

    def check_listings(self):
        for node in self.nodes:
            records = node.disk["records"]
            if node in self.hubs and node.state == READY and self.is_complete(node):
                node.has_loss = False
            if self.pruned:
                node.applied_prunes |= (prunes := select_values(records, "prune"))
                if node.process and not node.applied_prunes | node.required_prunes <= prunes:
                    self.check_prunes(node, list_segments(records))
        for site in self.sites:
            if site.process and site.state == READY:
                listing = list_segments(site.disk["records"])
                if not site.listed - self.pruned <= listing:
                    is_window = site.disk["is_presuming"] or self.has_overlapping_loss
                    self.require(is_window, "growth: a complete listing shrinks", site)
                    self.record_window("window_listing")
                site.listed |= listing

    def check_prunes(self, node, listing):
        if node.state == READY:
            self.require(not listing & node.required_prunes, f"P5: {node.name} lists despite a confirmed prune")
            if listing & node.applied_prunes:
                self.record_window("window_prune")
        elif node in self.hubs and self.is_serving(node) and listing & node.required_prunes & node.applied_prunes:
            self.record_window("window_starting_hub")

    def try_action(self, action, *arguments):
        with contextlib.suppress(AbortedError):
            action(*arguments)

    def run_step(self, action, *arguments):
        self.try_action(action, *arguments)
        for _ in range(self.random.randrange(self.random.choice((2, 12)) * len(self.hubs))):
            if self.tasks:
                self.advance_task()
        self.check_listings()

    def start_confirmation(self, site):
        if site.process:
            self.start_task(site, self.confirm_report(site))

    def run_agent_steps(self, site):
        """Run one round of an agent in its usual order. Each step has a probability."""
        steps = (
            (0.3, self.open_agent, self.random.choice(("open", "open", "load", "rewind"))),
            (0.7, self.save_segment),
            (0.9, self.mirror_all_hubs),
            (0.9, self.pull_segment),
            (0.7, self.pull_segment),
            (0.5, self.commit_cursor),
            (0.4, self.upload_publication),
            (0.3, self.discard_publication),
            (0.1, self.reject_segment),
            (0.1, self.prune_segment),
            (0.4, self.start_confirmation),
        )
        for probability, action, *arguments in steps:
            if self.random.random() < probability:
                self.run_step(action, site, *arguments)

    def run_minority_incident(self, site):
        """The site works with two hubs, and restarts without them. Uniform sampling rarely produces this order."""
        if self.random.random() < 0.5:
            self.heal_network()
        self.run_agent_steps(site)
        self.queue_publication(site)
        pair = self.random.sample(self.hubs, 2)
        for node in *pair, site:
            self.take_snapshot(node)
        self.partition_network([*pair, site])
        self.run_agent_steps(site)
        if self.random.random() < 0.5:
            self.move_node(pair[0], 0)
            self.run_step(self.restart_hub, pair[0])
        if self.random.random() < 0.2:
            self.partition_network([])
        self.move_node(site, 0)
        self.run_step(self.restart_site, site)
        self.run_agent_steps(site)
        self.partition_network([])
        if self.random.random() < 0.3:
            self.run_step(self.restart_hub, pair[1])
        self.run_agent_steps(site)

    def run_faults(self, step_count):
        """Each seed scales every weight, so that rare combinations get a share."""

        def choose_hub():
            return self.random.choice(self.hubs)

        actions = {
            lambda _: self.exchange_records(): 2,
            lambda _: self.exchange_records(choose_hub()): 2,
            self.save_segment: 4,
            self.prune_segment: 0.5,
            self.mirror_catalog: 4,
            self.mirror_all_hubs: 2,
            self.pull_segment: 8,
            self.commit_cursor: 3,
            self.reject_segment: 0.4,
            self.queue_publication: 1,
            self.upload_publication: 0.7,
            self.discard_publication: 0.7,
            self.start_confirmation: 1.5,
            self.run_minority_incident: 0.6,
            lambda site: self.open_agent(site, "open"): 1.5,
            lambda site: self.open_agent(site, "load"): 0.7,
            lambda site: self.open_agent(site, "rewind"): 0.3,
            lambda site: self.open_agent(site, "remove"): 0.2,
            lambda _: self.restart_hub(choose_hub()): 0.8,
            self.restart_site: 1,
            lambda _: self.stop_node(choose_hub()): 0.05,
            lambda _: self.take_snapshot(choose_hub()): 1,
            self.take_snapshot: 1,
            lambda _: self.partition_randomly(): 1,
        }
        if self.has_pending_opens:
            actions |= {self.defer_open: 1, self.repeat_open: 1, self.run_pending_opens: 1}
        weights = [weight * self.random.choice((0.1, 0.5, 1, 1, 3)) for weight in actions.values()]
        for action in self.random.choices(list(actions), weights, k=step_count):
            self.run_step(action, self.sites[self.random.random() < 0.1])

    # Availability. Each scenario continues from the state that the faults have left.

    def run_until(self, predicate, description):
        for _ in range(500 * len(self.hubs)):
            if predicate():
                return self.check_listings()
            self.advance_task()
        raise ViolationError(f"availability: {description}")

    def wait_for_starts(self, nodes, description):
        self.run_until(lambda: all(node.state == READY for node in nodes), description)

    def sync_reachable_nodes(self):
        for hub in self.hubs * 2:
            self.exchange_records(hub)
        for site in self.sites:
            self.mirror_all_hubs(site)
        self.check_listings()

    def heal_network(self):
        """Start every node, and require that each presumption ends."""
        self.is_faulty = False
        self.partition_network([])
        for hub in self.hubs:
            if not hub.process:
                self.start_node(hub)
        self.run_until(lambda: not self.tasks, "the healed network starts")
        self.sync_reachable_nodes()
        self.require(not any(site.disk["is_presuming"] for site in self.sites), "availability: flags never end")
        self.is_faulty = True

    def run_rounds(self, site, description, *, can_save=True):
        """Save, open, pull and commit with each kind of open. Return the `redelivered` flags of the new segments."""
        flags = []
        try:
            for kind in "rewind", "open", "load", "remove":
                segment = -next(self.ids)
                if can_save:
                    self.save_segment(site, segment)
                self.mirror_all_hubs(site)
                self.open_agent(site, kind)
                if kind == "remove":
                    self.open_agent(site, "open")
                flags += [self.pull_segment(site, segment)] if can_save else []
                self.commit_cursor(site)
        except AbortedError:
            raise ViolationError(f"availability: {description}") from None
        return flags

    def check_partitions(self):
        """Running sites work on each side of a split, even after a hub on the minority side has restarted."""
        for minority_count in sorted({2, len(self.hubs) // 2}) if len(self.hubs) >= 4 else ():
            self.is_faulty = False
            minority = self.random.sample(self.hubs, minority_count)
            self.partition_network([*minority, self.sites[0]])
            for is_restarted in False, True:
                if is_restarted:
                    self.start_node(minority[0])
                    self.start_node(minority[1])
                    self.sync_reachable_nodes()
                for site in self.sites:
                    flags = self.run_rounds(site, f"{site.name} learns in a split with {minority_count} hubs")
                    self.require(not any(flags), "false flag: at a running site in a split")
            self.prune_segment(self.sites[0], segment := -next(self.ids))
            self.sync_reachable_nodes()
            self.require(segment in self.sites[0].applied_prunes, "availability: a prune takes effect in a minority")
            self.heal_network()

    def check_starts(self):
        """Stop the largest minority. With an odd hub count, one of them returns before the other hubs restart."""
        self.is_faulty, hub_count = False, len(self.hubs)
        for site in self.sites:  # This start reads the epochs of starts that other disks have aborted.
            self.start_node(site)
        self.heal_network()
        self.is_faulty = False
        stopped = self.random.sample(self.hubs, (hub_count - 1) // 2)
        for hub in stopped:
            self.stop_node(hub)
        site = self.sites[0]
        for kind, fault in (CRASH, STARTING), (CLEAN_STOP, STARTING), (POWER_LOSS, STARTING), (POWER_LOSS, EMPTY):
            self.stop_node(site, kind)
            self.start_node(site, fault)
            if kind == CRASH:
                for _ in range(self.random.randrange(4 * hub_count)):
                    self.advance_task()
                self.start_node(site)  # It crashes again, perhaps between the proposal of its epoch and its use.
            self.wait_for_starts([site], f"a site starts with {len(stopped)} hubs down")
            flags = self.run_rounds(site, f"a site learns with {len(stopped)} hubs down")
            self.require(kind == POWER_LOSS or not any(flags), f"false flag: after a {kind}")
        if hub_count % 2:
            self.start_node(hub := stopped.pop())
            self.wait_for_starts([hub], "a hub starts")
        nodes = [node for node in self.nodes if node not in stopped]
        for node in nodes:
            self.stop_node(node, POWER_LOSS)
        for node in nodes:
            self.start_node(node, self.random.choice((ROLLED_BACK, EMPTY)) if node in (nodes[0], site) else STARTING)
        self.wait_for_starts(nodes, f"all other nodes start together with {len(stopped)} hubs down")
        for site in self.sites:
            self.run_rounds(site, "a site learns after all nodes have started")
        self.heal_network()

    def check_small_network(self):
        """With 2 or 3 hubs and one of them down, sites start as in release 0.2.0, even while the hubs cannot."""
        self.is_faulty = False
        self.stop_node(self.hubs[0])
        for site, fault in zip(self.sites, (EMPTY, STARTING), strict=True):
            for hub in self.hubs[1:] if fault == STARTING else ():
                self.start_node(hub)
            self.stop_node(site, POWER_LOSS)
            self.start_node(site, fault)
            self.wait_for_starts([site], f"a site starts with 1 of {len(self.hubs)} hubs down")
            self.sync_reachable_nodes()
            self.run_rounds(site, "a site learns with 1 hub down", can_save=len(self.hubs) == 3)
        self.heal_network()

    def check_final_delivery(self):
        """After a heal, a running process learns every listed segment that it has not rejected."""
        self.is_faulty = False
        for site in self.sites:
            if site.learners and site.learners[-1].open_id == site.open_ids[-1]:
                listing = list_segments(site.disk["records"]) - site.disk["report"].rejected
                for segment in sorted(listing):
                    self.try_action(self.pull_segment, site, segment)
                self.require(listing <= site.learners[-1].learned, "skip: a segment is never delivered", site)

    def check_availability(self):
        self.heal_network()
        self.check_final_delivery()
        self.check_partitions()
        self.check_starts()
        if len(self.hubs) <= 3:
            self.check_small_network()


def search_system(hub_counts, seed_count, variant=None, first_seed=0):
    """Return the event counts of the fault phases, and the first (seed, violation, trace) or None."""
    counts = Counter()
    for seed in range(first_seed, first_seed + seed_count):
        world = World(seed, hub_counts[seed % len(hub_counts)], variant)
        try:
            world.run_faults(300)
            counts += world.counts
            counts["exempt seeds"] += any(site.exempt_prefixes for site in world.sites)
            if variant is None or VARIANTS[variant][1] in ("availability", "false flag"):
                world.check_availability()
        except ViolationError as violation:
            return counts, (seed, f"{violation} ({len(world.hubs)} hubs, seed {seed})", world.trace)
    return counts, None
