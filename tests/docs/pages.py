"""Reads commands, links and headings from the manual."""

import re
from pathlib import Path

from markdown_it import MarkdownIt

ROOT = Path(__file__).parents[2]
PAGE_NAMES = [
    "README.md",
    "CHANGELOG.md",
    "journal/README.md",
    "src/replayhub/RULES.md",
    "src/replayhub/transfer/README.md",
    *sorted(f"docs/{path.name}" for path in ROOT.glob("docs/*.md")),
]


def parse_page(path):
    return MarkdownIt().enable("table").parse(path.read_text())


def list_inline_tokens(path):
    return [child for token in parse_page(path) for child in token.children or []]


def list_commands(fence):
    lines = fence.content.replace("\\\n", " ").splitlines()
    if fence.info == "console":
        return [line.removeprefix("$ ") for line in lines if line.startswith("$ ")]
    return [line for line in lines if line and not line.startswith("#")] if fence.info in {"sh", "bash"} else []


def group_by_anchor(path):
    """Return each section's tokens, by the anchor that GitHub gives its heading."""
    sections, section_tokens, tokens = {}, [], parse_page(path)
    for index, token in enumerate(tokens):
        if token.type == "heading_open":
            title = "".join(child.content for child in tokens[index + 1].children)
            section_tokens = sections.setdefault(re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-"), [])
        section_tokens.append(token)
    return sections
