"""The sampled model's sites, and the processes of one agent name at each."""

from collections import Counter

from tests.quorum_model.hubs import HubModel
from tests.quorum_model.rules import EMPTY, READY, ROLLED_BACK
from tests.quorum_model.state import AbortedError, Learner, list_segments, select_latest, select_records, select_values


class SiteModel(HubModel):
    # A site's start.

    def create_seal(self, site):
        """Q7: a seal names the process, so it proves nothing once another one has started on the disk."""
        process = site.disk["processes"][-1:] if self.has_rule("seal_process") else None
        return site.disk["report"].version, process

    def record_process(self, site):
        """A new process records itself on the disk, and takes over a seal in shared memory that matches it."""
        site.initial_seal = self.create_seal(site)
        site.is_intact = self.has_rule("memory_seal") and site.memory_seals.get(site.host) == site.initial_seal
        site.disk["processes"] += (site.process,)
        if site.is_intact:
            site.memory_seals[site.host] = self.create_seal(site)

    def start_site(self, site):
        hub_count, disk = len(self.hubs), site.disk
        if not self.has_rule("site_start") and site.state != EMPTY and disk["known_epochs"]:
            site.state = READY
            return self.log_event("ready", f"{site.name}, without a read")
        is_small = hub_count <= 3 and self.has_rule("small_network")
        answers = yield from self.sync_quorum(site, {}, hub_count - 1 if is_small else None)
        states = [state for state, _ in answers.values()]
        is_complete = self.is_complete_read(answers)
        report = select_latest(disk["report"], *(hub_disk[site.name] for _, hub_disk in answers.values()))
        has_known_loss = site.state == EMPTY or report.version > disk["report"].version
        answer_count = states.count(READY) if has_known_loss else len(states) - states.count(EMPTY)
        if not is_complete and not (is_small and answer_count >= hub_count - 1):
            raise AbortedError
        records = disk["records"].union(*(hub_disk["records"] for _, hub_disk in answers.values()))
        epochs = select_records(records, "epoch", site.name) | disk["known_epochs"]
        if not self.has_rule("report_adoption"):
            report = disk["report"]
        epoch = "epoch", site.name, max((record[2] for record in epochs), default=0) + 1, site.process
        member_count = None if is_complete else hub_count - 1
        if self.has_rule("confirmed_epoch"):
            yield from self.sync_quorum(site, {"records": frozenset([epoch])}, member_count)
        else:
            self.select_item(self.list_reachable_hubs(site)).disk["records"] |= {epoch}
        records |= disk["records"]  # The site has kept mirroring.

        # Q7. This process's own earlier attempts have used no epoch.
        other_epochs = {record for record in epochs if record[3] != site.process}
        seals = {record[2] for record in select_records(records, "seal", site.name) if self.has_rule("hub_seal")}
        seals |= {site.memory_seals.get(site.host)} - {None} if self.has_rule("memory_seal") else set()
        is_sealed = site.is_intact or site.initial_seal in seals if self.has_rule("seal_match") else bool(seals)
        if self.variant == "witness_proof":
            is_sealed = len(answers) == hub_count and report.version == disk["report"].version
        new_processes = {record[3] for record in other_epochs - disk["known_epochs"]}
        own_processes = disk["processes"] if self.has_rule("own_epochs") else ()
        is_latest = new_processes.issubset(own_processes) or not self.has_rule("seal_epochs")
        is_trusted = is_complete or not self.has_rule("seal_complete_read")
        is_proven = is_trusted and (not other_epochs or (is_sealed and is_latest))
        self.check_start(site, states, is_complete, is_proven, epochs, records, report)

        was_presuming = disk["is_presuming"] and self.has_rule("durable_presumption")
        disk["is_presuming"] = was_presuming or (not is_proven and self.has_rule("presumption"))
        disk["records"], disk["known_epochs"] = records, epochs | {epoch}
        version = (epoch[2], 0) if self.has_rule("new_epoch") else report.version[:2]
        disk["report"] = report._replace(version=(*version, site.process))
        site.state = READY
        site.used_epochs.add(epoch)
        self.write_report(site)
        self.log_event("proven" if is_proven else "unproven", f"start of {site.name}, epoch {epoch[2]}")
        self.apply_pending_opens(site)
        if self.variant == "batch_id_proof":
            site.variant_state = is_complete and is_latest and not was_presuming
        elif self.variant == "absent_streams" and not is_proven:
            disk["handed"] |= select_records(records, "add")
            disk["absent"] = frozenset(index for index, hub in enumerate(self.hubs) if hub not in answers)
        elif self.variant == "older_adds" and not is_proven:
            disk["first_new_id"] = next(self.ids)
        elif not self.has_rule("presumption_duration"):
            self.end_presumption(site)

    def check_start(self, site, states, is_complete, is_proven, epochs, records, report):
        """Require that the start has every used epoch and confirmed record, except in the windows of small networks."""
        missed_prunes = site.required_prunes - select_values(records, "prune")
        has_missed_epoch = not site.used_epochs <= epochs
        has_missed_record = report.version < site.confirmed_version or missed_prunes & site.applied_prunes
        if has_missed_epoch or has_missed_record:
            has_rolled_back_answer = not is_complete and ROLLED_BACK in states
            is_window = site.has_loss and (has_rolled_back_answer or (len(self.hubs) == 2 and has_missed_epoch))
            self.require(is_window or site.exempt_prefixes, "start: an epoch or a confirmed record is missing")
            if is_window and len(self.hubs) <= 3:
                self.record_window("window_small_network")
                site.exempt_prefixes += "fencing", "owner", "skip", "reject", "discard"
            if is_window and is_proven and is_complete and len(self.hubs) == 2:
                self.record_window("window_two_hubs")
                site.exempt_prefixes += "once", "growth", "duplicate"
        if not is_complete and ROLLED_BACK in states:
            site.required_prunes -= missed_prunes
        if site.has_loss:
            site.lost_ids = site.operation_ids - site.confirmed_ids - report.operation_ids
        site.has_loss = False

    # A running site.

    def write_report(self, site, **changes):
        """Q4, Q7: every commit advances the counter, and updates the seal in shared memory before its response."""
        epoch, counter, process = site.disk["report"].version
        site.disk["report"] = site.disk["report"]._replace(version=(epoch, counter + 1, process), **changes)
        site.memory_seals[site.host] = self.create_seal(site)

    def record_operation(self, site, operation_id=None, **changes):
        operation_id = operation_id or next(self.ids)
        site.operation_ids.add(operation_id)
        site.lost_ids.discard(operation_id)
        self.write_report(site, operation_ids=site.disk["report"].operation_ids | {operation_id}, **changes)
        return operation_id

    def end_presumption(self, site):
        if site.disk["is_presuming"]:
            site.disk["handed"] |= select_records(site.disk["records"], "add")
            site.disk["is_presuming"] = False
            self.log_event("presumption ends", site.name)

    def mirror_catalog(self, site, hub=None):
        """The site reads one hub's records, and sends its report. A running site adopts no report."""
        hub, disk = hub or self.select_serving_hub(site), site.disk
        records = hub.disk["records"]
        if not self.has_rule("two_hub_effect"):
            holder_counts = Counter(record for other in self.hubs for record in other.disk["records"])
            records = {record for record in records if holder_counts[record] > len(self.hubs) // 2}
        previous_disk = dict(disk)
        if self.variant == "absent_streams":
            absent = disk.get("absent", frozenset())
            disk["handed"] |= {record for record in select_records(records, "add") if record[3] in absent}
            disk["absent"] = absent - {self.hubs.index(hub)}
        disk["records"] |= records
        if self.is_complete(hub) or not self.has_rule("complete_hubs"):
            site.synced_hubs.add(hub)
        if site.state == READY:
            if len(site.synced_hubs) >= len(self.hubs) - 1:
                self.end_presumption(site)
            if disk != previous_disk:
                self.write_report(site)
                self.trace.append(f"{site.name} mirrors {hub.name}")
            if self.random.random() < 0.5:
                self.store_batch(hub, {site.name: disk["report"]})

    def mirror_all_hubs(self, site):
        for hub in filter(self.is_serving, self.list_reachable_hubs(site)):
            self.mirror_catalog(site, hub)

    def confirm_report(self, site):
        if site.state == READY:
            report = site.disk["report"]
            yield from self.sync_quorum(site, {site.name: report}, 2 if self.variant == "two_hub_discards" else None)
            site.confirmed_ids |= report.operation_ids
            site.confirmed_version = max(site.confirmed_version, report.version)
            self.log_event("confirmed report", f"{report.version[:2]} of {site.name}")

    def check_accepting(self, site, rule="request_gate"):
        if not site.process or (site.state != READY and (self.has_rule(rule) or site.state == EMPTY)):
            raise AbortedError

    def set_committed_model(self, site, model):
        """A process that opens without a checkpoint continues with the model of the last commit, load or resume."""
        if not site.committed_model <= model:
            site.reset_id = self.record_operation(site)
        site.committed_model = model

    def import_cursor(self, site, cursor):
        return cursor if self.has_rule("unknown_dots") else cursor & site.disk["records"]

    def open_agent(self, site, kind, open_id=None, ticket=None):
        """`kind` is "open", "load" (of any earlier checkpoint), "rewind" or "remove". All are local (Q4).

        The repetition of an open that a start has applied has its `open_id` and `ticket`.
        """
        self.check_accepting(site)
        if not self.has_rule("local_opens") and len(self.list_reachable_hubs(site)) <= len(self.hubs) // 2:
            raise AbortedError
        cursor, learned = frozenset(), frozenset()
        if kind == "load":
            cursor, learned = self.select_item(site.checkpoints)
        elif kind == "open":
            cursor, learned = site.disk["report"].cursor, site.committed_model
            if not (segments := frozenset(dot[1] for dot in cursor)) <= learned:
                self.log_event("open", f"at {site.name} skips {sorted(segments - learned)}")
                self.require(site.reset_id in site.lost_ids, "skip: a cursor covers an unlearned segment", site)
                self.record_window("window_skip")
                learned |= segments
        elif kind == "remove":
            site.rejection_ids.clear()
            self.write_report(site, rejected=frozenset())
        if open_id is None:
            site.open_ids.append(open_id := self.record_operation(site, cursor=self.import_cursor(site, cursor)))
            self.write_report(site, ticket=(ticket := site.disk["report"].version), owner=None)
            self.record_direct_open(site, open_id)  # Each load of the model is by a new process.
        self.set_committed_model(site, learned)
        site.variant_state, site.disk["batch_id"] = None, open_id
        self.log_event(kind, f"by process {open_id} at {site.name}, ticket {ticket[:2]}")
        if kind != "remove":
            delivered = self.import_cursor(site, cursor)
            learner = Learner(open_id, ticket, site.process, cursor, learned, (cursor, learned), delivered, open_id)
            site.learners = [*site.learners[-2:], learner]

    def list_later_ids(self, site, open_id):
        return {key for key in site.open_ids if key > open_id}

    def check_served(self, site, open_id):
        if later_ids := self.list_later_ids(site, open_id):
            self.trace.append(f"replaced process {open_id} is served at {site.name}")
            exempt_ids = site.lost_ids | (site.unordered_ids - site.operation_ids)
            self.require(later_ids <= exempt_ids, "fencing: a replaced process is served", site)
            self.record_window("window_fence")

    def select_learner(self, site):
        """Q5: return a process whose request the site accepts. Replaced processes keep trying."""
        self.check_accepting(site)
        learner = self.select_item([*site.learners, *site.learners[-1:]] if self.is_faulty else site.learners[-1:])
        report, later_ids = site.disk["report"], self.list_later_ids(site, learner.open_id)
        is_unknown = learner.ticket > report.ticket and not self.has_rule("ticket_restoration")
        if (learner.ticket < report.ticket and self.has_rule("fencing")) or is_unknown:
            self.require(later_ids, "owner: the latest process is fenced", site)
            raise AbortedError
        self.check_served(site, learner.open_id)
        if learner.site_process != site.process:
            self.log_event("resume", f"by process {learner.open_id} at {site.name}")
            if site.variant_state and learner.batch_id == site.disk["batch_id"]:
                site.disk["is_presuming"] = False
            learner.site_process, cursor = site.process, self.import_cursor(site, learner.committed[0])
            learner.delivered = self.import_cursor(site, learner.cursor)
            if not self.has_rule("cursor_restoration"):
                cursor = learner.delivered = report.cursor
            self.record_operation(site, learner.open_id, ticket=learner.ticket, cursor=cursor, owner=None)
            self.set_committed_model(site, learner.committed[1])
            if site.reset_id in site.lost_ids:  # The process has restored the cursor, so the window is closed.
                self.record_operation(site, site.reset_id)
        self.require({dot[1] for dot in learner.delivered} <= learner.learned, "skip: a running process", site)
        return learner

    def is_flagged(self, site, dots):
        """Q6: return the `redelivered` flag of the segment with the adds `dots`."""
        disk = site.disk
        if self.variant == "older_adds":
            return bool(dots & disk["handed"]) or any(dot[2] < disk.get("first_new_id", 0) for dot in dots)
        return bool(dots & disk["handed"]) or (disk["is_presuming"] and self.variant != "absent_streams")

    def pull_segment(self, site, segment=None):
        """Return the `redelivered` flag of one delivery. Raise AbortedError if there is none."""
        learner, disk = self.select_learner(site), site.disk
        records = disk["records"]
        segments = list_segments(records) - select_values(learner.delivered & records, "add") - disk["report"].rejected
        segment = self.select_item(sorted(segments if segment is None else segments & {segment})[-3:])
        dots = select_records(records, "add", segment)
        is_redelivered = self.is_flagged(site, dots)
        disk["handed"], disk["batch_id"] = disk["handed"] | dots, next(self.ids)
        self.write_report(site)
        if self.is_faulty and self.random.random() < 0.05:
            raise AbortedError  # The response is lost.
        kind = "redelivered" if is_redelivered else "unseen"
        self.log_event(kind, f"segment {segment} to process {learner.open_id} at {site.name}")
        may_repeat = self.has_overlapping_loss and self.has_rule("single_add_loss")
        self.require(is_redelivered or segment not in site.received or may_repeat, "once: twice as unseen", site)
        if learned_dots := select_records(learner.cursor, "add", segment):
            is_window = (disk["is_presuming"] or may_repeat) and not learned_dots & records
            self.require(is_window, "duplicate: a process learns a segment twice", site)
            self.record_window("window_duplicate")
        if segment in site.rejection_ids:
            self.require(site.rejection_ids[segment] in site.lost_ids, "reject: the segment is delivered", site)
            self.record_window("window_reject")
        site.received.add(segment)
        learner.cursor, learner.delivered = learner.cursor | dots, learner.delivered | dots
        learner.learned, learner.batch_id = learner.learned | {segment}, disk["batch_id"]
        return is_redelivered

    def commit_cursor(self, site):
        learner = self.select_learner(site)
        learner.committed = learner.cursor, learner.learned
        site.checkpoints.append(learner.committed)
        self.write_report(site, cursor=learner.delivered)
        self.set_committed_model(site, learner.learned)
        self.log_event("commit", f"{sorted(learner.learned)} by process {learner.open_id} at {site.name}")

    def reject_segment(self, site):
        self.select_learner(site)
        segment = self.select_item(sorted(list_segments(site.disk["records"]))[-6:])
        site.rejection_ids[segment] = self.record_operation(site, rejected=site.disk["report"].rejected | {segment})
        self.log_event("reject", f"segment {segment} at {site.name}")

    def queue_publication(self, site):
        if site.process:
            site.disk["outbox"] |= {next(self.ids)}

    def discard_publication(self, site):
        self.check_accepting(site)
        disk = site.disk
        disk["outbox"] -= {key := self.select_item(sorted(disk["outbox"]))}
        site.discard_ids[key] = self.record_operation(site, discarded=disk["report"].discarded | {key})
        self.log_event("discard", f"publication {key} at {site.name}")

    def upload_publication(self, site):
        self.check_accepting(site, "upload_gate")
        self.select_serving_hub(site)
        disk = site.disk
        disk["outbox"] -= {key := self.select_item(sorted(disk["outbox"] - disk["report"].discarded))}
        self.log_event("upload", f"publication {key} from {site.name}")
        if key in site.discard_ids:
            self.require(site.discard_ids[key] in site.lost_ids, "discard: the publication is uploaded", site)
            self.record_window("window_discard")
