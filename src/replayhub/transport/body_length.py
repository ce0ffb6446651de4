"""The length of a segment's body. A proxy that inspects a body may forward it in chunks, without `Content-Length`."""

import re
from collections.abc import Callable

LENGTH_HEADER = "replayhub-length"


def create_length_headers(length: int) -> list[tuple[str, str]]:
    return [("content-length", str(length)), (LENGTH_HEADER, str(length))]


def parse_body_length(get_header: Callable[[str], str | None]) -> int:
    """Raise ValueError if the headers are unusable."""
    if (encoding := get_header("content-encoding") or "identity").lower() != "identity":
        raise ValueError(f"Content-Encoding must be identity, not {encoding!r:.50}")
    length = get_header("content-length") or get_header(LENGTH_HEADER) or ""
    if not re.fullmatch(r"[0-9]{1,20}", length):
        raise ValueError("it needs a Content-Length header with a number of bytes")
    return int(length)


def parse_file_size(get_header: Callable[[str], str | None], start: int, stop: int | None, length: int) -> int:
    """Return the size in `Content-Range`. Raise ValueError unless a body of `length` bytes is the requested range."""
    byte_range, _, size_text = (get_header("content-range") or "").partition("/")
    is_valid = byte_range == f"bytes {start}-{start + length - 1}" and re.fullmatch(r"[0-9]{1,20}", size_text)
    if not is_valid or start + length != min(size := int(size_text), stop or size):
        raise ValueError(f"its Content-Range does not match the {length} bytes at offset {start}")
    return size
