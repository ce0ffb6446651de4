import pytest

from replayhub.transport.body_length import create_length_headers, parse_body_length


@pytest.mark.parametrize("headers", [{}, {"content-length": "-1"}, {"content-encoding": "zstd", "content-length": "1"}])
def test_unusable_headers_are_refused(headers):
    with pytest.raises(ValueError, match=r"Content-Length|Content-Encoding"):
        parse_body_length(headers.get)


def test_length_is_known_after_a_proxy_removes_content_length():
    forwarded_headers = {name: value for name, value in create_length_headers(3) if name != "content-length"}
    assert parse_body_length(forwarded_headers.get) == 3
