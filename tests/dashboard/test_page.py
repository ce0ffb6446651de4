"""The page in a real browser."""

import contextlib
import re
import signal
import subprocess
import sys
import tomllib

import pytest
import urllib3

from replayhub.dashboard.overview import create_overview
from replayhub.errors import UnavailableError
from replayhub.names import MAX_NAME_LENGTH
from replayhub.transport.messages.status import LinkStatus, RelayStatus
from tests.dashboard.statuses import create_network_status
from tests.harness import publish_saved, pull_segments

expect = pytest.importorskip("playwright.sync_api").expect

MARKUP = "<img src=x onerror=alert(1)><b>consent</b> &amp; more"


@contextlib.contextmanager
def run_dashboard(network, kit):
    address = network.allocate_address()
    command = [sys.executable, "-m", "replayhub", "dashboard", "--kit", kit, "--listen", address, "--timeout", "20s"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"The dashboard is at http://{address}/\n"
            yield f"http://{address}/"
        finally:
            process.terminate()
        assert (process.stderr.read(), process.wait()) == ("", -signal.SIGTERM)


def open_status(page, serve_documents, get_status):
    server = serve_documents(status=lambda: create_overview(get_status(), 300))
    page.goto(f"http://127.0.0.1:{server.server_address[1]}/")


def test_page_follows_a_real_network(start_network, page):
    network = start_network(3, 2)
    recalled_id, rejected_id = publish_saved(network.open_agent("writer"), 2, size_bytes=100_000)
    pull_segments(learner := network.open_agent("learner", "site-2"), 2)
    learner.reject(rejected_id, MARKUP)
    network.run_admin_cli("prune", recalled_id, "--reason", MARKUP, "--yes")
    with run_dashboard(network, network.admin_kit) as url:
        page.goto(url)
        expect(page.locator("#hubs .badge")).to_have_text(["ready"] * 3)
        expect(page.locator("#changes li", has_text="prune 1 segment of liver")).to_contain_text(MARKUP)
        expect(page.locator("#rejections td")).to_have_text(["site-2/learner", rejected_id, MARKUP])
        expect(page.locator("main img, main b")).to_have_count(0)
        expect(page.locator("#chart polyline")).to_have_count(3)
        page.select_option("#usage-key", "task")
        expect(page.locator("#usage tr", has_text="liver").locator("td").nth(1)).to_have_text("1")

        network.hubs[2].kill()
        expect(page.locator("#hubs .badge")).to_have_text(["ready", "ready", "unreachable"])
        expect(page.locator("#problems")).to_contain_text("hub-3 is unreachable")
        expect(page.locator("#health")).to_contain_text("problem")
        token = tomllib.loads(network.admin_kit.read_text())["token"]
        for name in ("status", "traffic", "usage", "changes"):
            assert token.encode() not in urllib3.request("GET", f"{url}{name}.json", timeout=120).data
    expect(page.locator("#health")).to_have_text("No current data")

    with run_dashboard(network, network.get_agent_kit("site-2")) as url:
        page.goto(url)
        expect(page.locator("#sites td:first-child")).to_have_text(["site-2"])
        expect(page.locator("#usage")).to_be_hidden()


def test_large_network_fits_and_shows_its_worst_sites_first(page, serve_documents):
    status = create_network_status(24, 200)
    status.sites[150].download_lag_seconds, status.sites[70].outbox_lag_seconds = 900, 45
    status.silent_sites = {"site-9": 20}
    status.hubs[0].name = status.sites[0].name = status.sites[0].agents[0].name = "w" * MAX_NAME_LENGTH
    status.site_report_times[status.sites[0].name] = status.time
    status.problems = [f"{MARKUP} {'x' * 500}"] * 200
    open_status(page, serve_documents, lambda: status)

    expect(page.locator("#lag-grid button")).to_have_count(200)
    expect(page.locator("#hubs .card")).to_have_count(24)
    expect(page.locator("#problems li").first).to_have_text(status.problems[0])
    assert page.locator("#sites td:first-child").all_text_contents()[:4] == ["site-151", "site-9", "site-71", "site-2"]
    assert page.evaluate("document.documentElement.scrollHeight") < 2 * page.viewport_size["height"]
    for width in (1366, 400):
        page.set_viewport_size({"width": width, "height": 900})
        assert page.evaluate("document.documentElement.scrollWidth") <= width
    page.fill("#filter", "site-151")
    expect(page.locator("#sites tbody tr")).to_have_text([re.compile("site-151ready15 min")])
    expect(page.locator("#agents tbody tr")).to_have_count(4)


def test_relays_show_who_reaches_them(page, serve_documents):
    status = create_network_status(2, 5)
    *relays, ungranted, client = status.sites
    for relay in relays:
        relay.relay = RelayStatus(is_enabled=True, address=f"{relay.name}:7401", sent_bytes=3000)
    ungranted.relay, status.silent_sites = RelayStatus(is_enabled=True), {"site-3": 20}
    links = [LinkStatus(relay.name, "", relay.name == "site-1", None) for relay in relays]
    client.relay, client.downloaded_bytes = RelayStatus(received_bytes=3000, links=links), 4000
    open_status(page, serve_documents, lambda: status)

    expect(page.locator("#relays .badge")).to_have_text(["unreachable", "silent", "unused", "ready"])
    expect(page.locator("#relays .card").last).to_contain_text("3 kB sent · reached by 1 of 1 site")
    expect(page.locator("#relay-note")).to_contain_text("75%")


def test_page_without_current_data_does_not_look_healthy(page, serve_documents):
    errors = []

    def get_status():
        if errors:
            raise errors[0]
        return create_network_status(2, 1)

    open_status(page, serve_documents, get_status)
    expect(page.locator("#health")).to_have_text("Healthy")
    errors.append(UnavailableError(MARKUP))
    expect(page.locator("#error")).to_have_text(MARKUP)
    expect(page.locator("#health")).to_have_text("No current data")
    expect(page.locator("#summary")).to_have_class("stale")
    errors.clear()
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#error")).to_be_hidden()
