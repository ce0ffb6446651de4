"""Proves that an added hub has never exchanged data with this one, so that no rollback check awaits it (R11).

A hub that knows of an unstarted hub J stores a gate. From that commit on, it refuses J until a third hub reports a
durable record of its own contact with J. So if a disk has the gate and no contact, and every other hub reports none
either, then no process that continued from this disk has exchanged data with J. See journal/rollback-witnesses.md.
"""

from replayhub.catalog.settings import Credential, HubMember
from replayhub.concurrency import gather_all, repeat_forever
from replayhub.errors import UnavailableError
from replayhub.hub.disk_states import DiskStates
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.transport.messages.recovery import WitnessedDisk

MIN_THIRD_HUB_COUNT = 2  # With fewer, the failure of one hub would keep a gate closed.
GATE_INTERVAL_SECONDS = 0.5


class FirstContacts:
    def __init__(self, node: Node, states: DiskStates) -> None:
        self._node = node
        self._states = states

    async def run(self) -> None:
        await gather_all(repeat_forever(self._store_gates, GATE_INTERVAL_SECONDS), self._skip_unstarted_hubs())

    def has_never_started(self, link: HubLink) -> bool:
        """R12: an added hub serves no client before it has synced with every member, which includes this hub."""
        if not self._is_unannounced(link) or link.state is not None:
            return False
        return self._states.get_witnessed(link.name) == WitnessedDisk() and self._node.is_ready

    def get_report(self) -> dict[str, bool]:
        """Return `HubState.first_contacts`. It omits a hub for which neither value is certain."""
        contacts = {link: self._has_contact(link) for link in self._node.links if self._is_unannounced(link)}
        return {link.name: value for link, value in contacts.items() if value or self.has_never_started(link)}

    async def admit_hub(self, link: HubLink) -> None:
        """Record the contact with an unannounced hub, and raise UnavailableError while its gate is closed."""
        if not self._is_unannounced(link):
            return
        if not self._has_contact(link):
            await self._node.database.set_value(f"first_contact/{link.name}", True)
        states = [other.state for other in self._node.links if other is not link and other.state]
        if self._has_gate(link) and not any(state.first_contacts.get(link.name) for state in states):
            raise UnavailableError(
                f"Hub {link.name} is new, and syncs with {self._node.name} only once a third, upgraded hub has seen it."
            )

    def _is_unannounced(self, link: HubLink) -> bool:
        credential = self._node.catalog.settings.get(Credential, link.name)
        return credential is not None and credential.authorization is not None and not credential.has_started

    def _has_contact(self, link: HubLink) -> bool:
        return bool(self._node.database.get_value(f"first_contact/{link.name}", bool))

    def _has_gate(self, link: HubLink) -> bool:
        """A change of members voids a gate. A third hub stores that change, so a rolled-back hub applies it again."""
        return self._node.database.get_value(f"contact_gate/{link.name}", list[list[str]]) == self._list_membership()

    def _list_membership(self) -> list[list[str]]:
        settings = self._node.catalog.settings
        return [sorted(settings.get_all(HubMember)), settings.list_removed_hub_names()]

    def _list_uncontacted_hubs(self) -> list[HubLink]:
        return [link for link in self._node.links if self.has_never_started(link) and not self._has_contact(link)]

    def _count_reporters(self, link: HubLink) -> int:
        """Count the hubs that report no contact with `link`. Those of earlier releases report nothing."""
        return sum(
            bool(other.state and other.state.first_contacts.get(link.name) is False) for other in self._node.links
        )

    async def _store_gates(self) -> None:
        def list_ungated_hubs() -> list[HubLink]:
            links = self._list_uncontacted_hubs() if self._node.rollback_check.is_confirmed else []
            return [
                link
                for link in links
                if self._count_reporters(link) >= MIN_THIRD_HUB_COUNT and not self._has_gate(link)
            ]

        await self._node.links.changed.wait_until(list_ungated_hubs)
        for link in list_ungated_hubs():
            await self._node.database.set_value(f"contact_gate/{link.name}", self._list_membership())

    async def _skip_unstarted_hubs(self) -> None:
        check = self._node.rollback_check
        while not check.is_confirmed:
            links = [link for link in self._list_uncontacted_hubs() if self._has_gate(link)]
            if links and all(self._denies_contact(other, links) for other in self._node.links if other not in links):
                check.skip_hubs({link.name for link in links})
            await self._node.links.changed.wait()

    def _denies_contact(self, peer: HubLink, links: list[HubLink]) -> bool:
        """Any one peer may have opened a gate, and an unconfirmed one may have lost that contact in a rollback too."""
        state, sync = peer.state, peer.completed_sync
        if state is None or state.is_unconfirmed or sync is None:
            return False
        return all(state.first_contacts.get(link.name) is False for link in links)
