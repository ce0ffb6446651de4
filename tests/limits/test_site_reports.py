"""No report of one site can break the operator's view of the network."""

import msgspec

from replayhub.cli.status import format_status
from replayhub.client.health import NetworkStatus
from replayhub.client.lag import describe_link, suggest_link_remedy
from replayhub.monitoring.status_metrics import generate_samples
from replayhub.transport.messages.status import SiteStatus
from tests.limits.mutation import generate_mutations


def test_a_mutated_status_is_refused_or_displayed(shared_network):
    list(shared_network.open_agent("learner").pull())
    accepted_count = 0
    for fields in generate_mutations(msgspec.to_builtins(shared_network.sites[0].get_status())):
        try:
            site = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=SiteStatus)
        except msgspec.ValidationError:
            continue
        accepted_count += 1
        text = format_status(NetworkStatus(1e9, [], {}, [site], {site.name: 1e9}, [])) + describe_link(site)
        text += suggest_link_remedy(site)
        assert text.replace("\n", "").isprintable()
        assert list(generate_samples(site, 1e9))
    assert site.agents
    assert accepted_count > 100
