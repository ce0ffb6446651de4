import re

from tests.docs.pages import ROOT


def test_architecture_names_existing_modules_and_definitions():
    text = (ROOT / "docs/architecture.md").read_text() + (ROOT / "src/replayhub/transfer/README.md").read_text()
    references = re.findall(r"(?:`(\w+)` in )?`([\w/]+\.py)`", text)
    assert ("publish", "client/agent.py") in references
    for name, path in references:
        source = (ROOT / "src/replayhub" / path).read_text()
        assert not name or re.search(rf"(def|class) {name}\b", source), f"{path} does not define {name}"
