import contextlib
import shutil
import threading

import pytest

from replayhub.dashboard.server import DashboardServer, Document

# A busy machine delays the browser by seconds. A passing test waits only as long as it must.
TIMEOUT_MILLISECONDS = 90_000


@pytest.fixture
def serve_documents():
    """Return a function that serves documents, given as functions by name, and returns the server."""
    with contextlib.ExitStack() as stack:

        def serve_documents(**builders):
            builders = dict.fromkeys(("traffic", "usage", "changes"), lambda: None) | builders
            documents = {f"/{name}.json": Document(build, 0.0) for name, build in builders.items()}
            server = stack.enter_context(DashboardServer("127.0.0.1", 0, documents))
            threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
            stack.callback(server.shutdown)
            return server

        yield serve_documents


@pytest.fixture
def page():
    """A page in Chromium. The test fails if a script does, or if the page requests anything from another host."""
    api = pytest.importorskip("playwright.sync_api")
    if not (executable_path := shutil.which("chromium")):
        pytest.skip("needs the Debian package 'chromium'")
    api.expect.set_options(timeout=TIMEOUT_MILLISECONDS)
    # Playwright runs an event loop in this thread, so it must end before another test starts one.
    with api.sync_playwright() as playwright:
        arguments = [
            "--disable-gpu",
            "--disable-quic",
            "--no-proxy-server",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        ]
        browser = playwright.chromium.launch(executable_path=executable_path, args=arguments)
        page, errors, urls = browser.new_page(viewport={"width": 1366, "height": 900}), [], []
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda message: "Content Security Policy" in message.text and errors.append(message.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        browser.close()
    assert not errors
    assert all(url.startswith("http://127.0.0.1:") for url in urls)
