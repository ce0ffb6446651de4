"""Q10 in the sampled model: opens that a site receives before its start."""

from tests.quorum_model.rules import OPEN_VARIANTS, READY
from tests.quorum_model.sites import SiteModel
from tests.quorum_model.state import AbortedError, PendingOpen


class OpenModel(SiteModel):
    @property
    def has_pending_opens(self):
        """The other variants run without them, which keeps their first failing seeds."""
        return self.variant is None or self.variant in OPEN_VARIANTS

    def record_process(self, site):
        super().record_process(site)
        site.initial_epoch = max((record[2] for record in site.disk["known_epochs"]), default=0)
        site.period = site.memory_periods.setdefault(site.host, site.process)
        site.direct_id = None
        if not self.has_rule("stored_opens"):
            site.disk["pending"] = ()
        site.unordered_ids |= {key for key, period in site.stale_periods.items() if period != site.period}

    def defer_open(self, site):
        """A new process opens the name before the start. It gets no ticket, and makes its next call at any time."""
        if not site.process or site.state == READY:
            raise AbortedError
        site.open_ids.append(open_id := next(self.ids))
        site.disk["pending"] += (PendingOpen(open_id, site.period, site.initial_epoch),)
        site.waiting_ids, site.direct_id = [*site.waiting_ids[-3:], open_id], open_id
        site.deferred_hosts[open_id] = site.host
        if any(epoch[2] > site.initial_epoch for epoch in site.used_epochs):
            site.stale_periods[open_id] = site.period
        self.log_event("pending open", f"by process {open_id} at {site.name}")

    def retire_opens(self, site, opens):
        """Name `opens` in the report. The negated ID is the operation that does so."""
        for item in opens:
            pending_ids = site.disk["report"].pending_ids | {item.open_id}
            self.record_operation(site, -item.open_id, pending_ids=pending_ids)
        site.disk["pending"] = tuple(item for item in site.disk["pending"] if item not in opens)

    def apply_pending_opens(self, site):
        report = site.disk["report"]
        opens = site.disk["pending"] = tuple(
            item for item in site.disk["pending"] if item.open_id not in report.pending_ids
        )
        if opens and self.is_current(site, opens[-1]):
            session_id = open_id = opens[-1].open_id
            if self.list_later_ids(site, open_id) - (site.unordered_ids - site.operation_ids):
                self.require(open_id in site.moved_ids, "owner: a restored open fences its successor", site)
                self.record_window("window_returned_host")
                site.open_ids.append(open_id := next(self.ids))
            self.retire_opens(site, opens)
            self.record_operation(site, open_id)
            self.write_report(site, ticket=site.disk["report"].version, owner=(session_id, open_id))
            self.log_event("applied open", f"of process {session_id} at {site.name}")
        elif opens:
            if self.has_rule("open_order"):
                self.retire_opens(site, opens[:-1])
            if (bound := (opens[-1].epoch + 1, 0, 0)) > report.ticket and self.has_rule("open_bound"):
                self.write_report(site, ticket=bound, owner=None)
                self.log_event("bound", f"{bound[:2]} for process {opens[-1].open_id} at {site.name}")
        site.period = site.memory_periods[site.host] = -site.process
        site.moved_ids |= {key for key, host in site.deferred_hosts.items() if host != site.host}
        site.stale_periods.clear()

    def is_current(self, site, item):
        if self.variant == "restored_opens":
            return True
        return item.period == site.period if self.has_rule("open_period") else item.open_id == site.direct_id

    def record_direct_open(self, site, open_id):
        self.retire_opens(site, site.disk["pending"])
        site.direct_id = open_id

    def repeat_open(self, site):
        """A process whose open was pending makes its next call."""
        self.check_accepting(site)
        session_id, report = self.select_item(site.waiting_ids), site.disk["report"]
        site.waiting_ids.remove(session_id)
        if report.owner and report.owner[0] == session_id:
            self.check_served(site, report.owner[1])
            self.open_agent(site, "open", report.owner[1], report.ticket)
            return
        later_ids, is_displaced = self.list_later_ids(site, session_id), site.direct_id not in (None, session_id)
        is_retired = session_id in report.pending_ids and self.has_rule("reported_opens")
        if is_retired or (is_displaced and self.has_rule("direct_opens")):
            self.require(later_ids, "owner: the latest process is fenced", site)
            self.log_event("fenced repeat", f"of process {session_id} at {site.name}")
            raise AbortedError
        if later_ids:
            is_window = session_id in site.unordered_ids and -session_id not in site.confirmed_ids and not is_displaced
            self.require(is_window, "fencing: a replaced process fences its successor", site)
            self.record_window("window_pending_open")
        direct_id = site.direct_id
        self.open_agent(site, "open")
        site.direct_id = direct_id
