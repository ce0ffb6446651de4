import json
import tomllib

import pytest
import tomli_w

from tests.harness import publish_saved, run_cli, wait_until


def run_doctor(kit):
    """Return the (check, subject) of each error."""
    result = run_cli("doctor", "--json", "--timeout", "30s", "--kit", kit, expected_exit_code=None)
    findings = json.loads(result.stdout)["findings"]
    assert all(bool(finding["remedy"]) == (finding["level"] != "ok") for finding in findings)
    errors = {(finding["check"], finding["subject"]) for finding in findings if finding["level"] == "error"}
    assert result.returncode == bool(errors)
    return errors


def test_healthy_network_passes(shared_network):
    for kit in (shared_network.admin_kit, shared_network.get_agent_kit()):
        assert run_doctor(kit) == set()
    text = run_cli("doctor", "--kit", shared_network.get_agent_kit()).stdout
    assert all(check in text for check in ("reachability", "disk", "bandwidth"))


@pytest.mark.parametrize(("key", "expected_check"), [("token", "credential"), ("ca_certificate", "trust")])
def test_kit_of_another_network(shared_network, create_network, tmp_path, key, expected_check):
    foreign_value = tomllib.loads(create_network(2, 0).admin_kit.read_text())[key]
    for kit in (shared_network.admin_kit, shared_network.get_agent_kit()):
        values = tomllib.loads(kit.read_text()) | {key: foreign_value}
        (tmp_path / "kit.toml").write_text(tomli_w.dumps(values))
        assert run_doctor(tmp_path / "kit.toml") == {(expected_check, name) for name in values["urls"]}


def test_stopped_nodes_and_a_refusing_proxy_are_named(start_network):
    network = start_network(3, 1, use_proxy=True)
    network.partition_nodes(network.sites)
    wait_until(
        lambda: run_doctor(network.get_agent_kit()) == {("proxy", f"site-1 to {hub.name}") for hub in network.hubs}
    )
    network.sites[0].kill()
    network.hubs[2].kill()
    assert run_doctor(network.get_agent_kit()) == {("reachability", "site-1")}
    assert ("reachability", "hub-3") in run_doctor(network.admin_kit)


def test_only_a_site_whose_link_is_too_slow_is_told(create_network):
    network = create_network(2, 3, use_proxy=True)
    _, slow_site, filtering_site = network.sites
    filtering_site.update_config(prefetch_tasks=["spleen"], download_rate_limit="1 kB/s")
    network.start_nodes()
    network.throttle_links([slow_site], network.hubs, 50_000)  # For each connection.
    publish_saved(network.open_agent("writer"), 60, size_bytes=1_000_000)
    wait_until(lambda: slow_site.get_status().is_link_too_slow)

    result = run_cli("status", "--check", "--kit", network.get_agent_kit("site-2"), expected_exit_code=1)
    assert "site-2 cannot keep up" in result.stdout
    assert ("bandwidth", "site-2") in run_doctor(network.get_agent_kit("site-2"))
    assert run_doctor(network.get_agent_kit("site-1")) == run_doctor(network.get_agent_kit("site-3")) == set()
