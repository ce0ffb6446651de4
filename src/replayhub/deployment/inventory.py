"""The list of nodes from which a network is provisioned."""

from collections import Counter

import msgspec

from replayhub.catalog.settings import HubMember
from replayhub.config_files import Size
from replayhub.errors import ConfigurationError
from replayhub.names import Name, parse_address, validate_address

DEFAULT_BASE_PORT = 7400
MIN_HUB_COUNT = 2


def derive_listen_address(address: str) -> str:
    host, port = parse_address(address)
    is_loopback = host in {"localhost", "::1"} or host.startswith("127.")
    return address if is_loopback else f"{'[::]' if ':' in host else '0.0.0.0'}:{port}"


class NodeEntry(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    name: Name
    address: str  # HOST:PORT, as others reach the node: sites and peers for a hub, agents for a site.
    listen: str | None = None

    def __post_init__(self) -> None:
        validate_address(self.address)
        validate_address(self.get_listen_address())

    @property
    def url(self) -> str:
        return f"https://{self.address}"

    def get_listen_address(self) -> str:
        return self.listen or derive_listen_address(self.address)


class HubEntry(NodeEntry, kw_only=True):
    capacity: Size | None = None  # Its weight in placement, unless it has a `storage_cap`.

    def create_member(self) -> HubMember:
        return HubMember(name=self.name, url=self.url, capacity_bytes=self.capacity and int(self.capacity))


class SiteEntry(NodeEntry, kw_only=True):
    preferred_hub: Name | None = None
    relay_address: str | None = None  # HOST:PORT, as other sites reach its relay.

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.relay_address is not None:
            validate_address(self.relay_address)


class Inventory(msgspec.Struct):
    hubs: list[HubEntry]
    sites: list[SiteEntry] = []

    def validate_nodes(self) -> None:
        if len(self.hubs) < MIN_HUB_COUNT:
            raise ConfigurationError(f"A network needs at least {MIN_HUB_COUNT} hubs, one for each copy of a segment.")
        nodes = [*self.hubs, *self.sites]
        addresses = [hub.address for hub in self.hubs] + [site.relay_address for site in self.sites]
        for value, count in Counter([node.name for node in nodes] + list(filter(None, addresses))).items():
            if count > 1:
                raise ConfigurationError(f"The inventory uses {value!r} for {count} nodes. Make it unique.")
        for site in self.sites:
            if site.preferred_hub not in {None, *(hub.name for hub in self.hubs)}:
                raise ConfigurationError(
                    f"The preferred_hub of {site.name}, {site.preferred_hub!r}, is not listed. "
                    f"Use one of {', '.join(hub.name for hub in self.hubs)}."
                )


def create_local_inventory(
    hub_count: int, site_count: int, base_port: int = DEFAULT_BASE_PORT, relay_count: int = 0
) -> Inventory:
    """Place `hub-1`..., `site-1`... and then the relays of the last `relay_count` sites on consecutive local ports."""
    addresses = (f"127.0.0.1:{base_port + index}" for index in range(hub_count + site_count + relay_count))
    inventory = Inventory(
        hubs=[HubEntry(name=f"hub-{index + 1}", address=next(addresses)) for index in range(hub_count)],
        sites=[SiteEntry(name=f"site-{index + 1}", address=next(addresses)) for index in range(site_count)],
    )
    for site in inventory.sites[site_count - relay_count :]:
        site.relay_address = next(addresses)
    return inventory
