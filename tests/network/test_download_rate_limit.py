"""`download_rate_limit` limits the bytes on the link, and not only their average."""

from tests.harness import wait_until
from tests.harness.stored_files import create_transitions


def test_download_rate_limit_holds_on_the_wire(start_network):
    network = start_network(2, 2, use_proxy=True, site_config={"download_rate_limit": "1 kB/s"})
    (site := network.sites[1]).kill()
    for _ in range(4):
        network.open_agent("producer").publish(create_transitions(4_000_000), "liver").wait()

    def count_wire_bytes():
        return sum(link.forwarded_bytes for (client, _), link in network.proxy.links.items() if client == site.name)

    initial_bytes = count_wire_bytes()
    site.restart()
    assert not list(network.open_agent("learner", site.name).pull(max_seconds=3))
    wait_until(lambda: site.get_status().downloaded_bytes)

    assert count_wire_bytes() - initial_bytes < 400_000  # The limit allows 60 kB a minute, beside the catalog's syncs.
