from urllib.parse import unquote, urlsplit

import pytest

from tests.docs.pages import PAGE_NAMES, ROOT, group_by_anchor, list_inline_tokens


def find_broken_links(path):
    for token in list_inline_tokens(path):
        url = urlsplit(token.attrs.get("href") or token.attrs.get("src") or "")
        if url.geturl() and not url.scheme:
            target = path.parent / unquote(url.path) if url.path else path
            if not target.exists() or (url.fragment and url.fragment not in group_by_anchor(target)):
                yield url.geturl()


@pytest.mark.parametrize("page_name", PAGE_NAMES)
def test_relative_links_and_anchors_resolve(page_name):
    assert list(find_broken_links(ROOT / page_name)) == []


def test_broken_links_are_detected(tmp_path):
    path = tmp_path / "page.md"
    path.write_text("# A site's `hub.toml`\n[a](#a-sites-hubtoml) [b](page.md#other) ![c](missing.svg)")
    assert list(find_broken_links(path)) == ["page.md#other", "missing.svg"]
