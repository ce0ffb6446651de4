import pytest

from replayhub import InvalidRequestError
from replayhub.units import format_duration, format_size, parse_duration, parse_rate, parse_size


@pytest.mark.parametrize(
    ("parse", "text", "expected"),
    [
        (parse_size, "27 TB", 27 * 10**12),
        (parse_size, " 512MiB\n", 512 * 2**20),
        (parse_size, "4.35 gb", 4_350_000_000),
        (parse_size, "1\N{NO-BREAK SPACE}KB", 1000),
        (parse_size, "0 B", 0),
        (parse_duration, "250ms", 0.25),
        (parse_duration, "10min", 600),
        (parse_duration, "1.5 Hours", 5400),
        (parse_duration, "30d", 2_592_000),
        (parse_duration, "2w", 1_209_600),
        (parse_rate, "100 Mbit/s", 12_500_000),
        (parse_rate, "1 Gbps", 125_000_000),
        (parse_rate, "50 MB/s", 50_000_000),
    ],
)
def test_quantities_are_parsed_exactly(parse, text, expected):
    assert parse(text) == expected


@pytest.mark.parametrize(
    ("parse", "text"),
    [
        *((parse_size, text) for text in ("", "27", "TB", "27 T", "1 Gb", "-1 GB", "1,5 GB", "1e3 B", "9999 PB", "1s")),
        *((parse_duration, text) for text in ("30", "5m", "1 month", "1h30min", "inf s", "9" * 16 + "s")),
        *((parse_rate, text) for text in ("100", "100 MB", "100 Mb/s", "100 mb/s", "100 MBps")),
    ],
)
def test_ambiguous_or_malformed_quantities_are_refused(parse, text):
    with pytest.raises(InvalidRequestError, match="a number and a unit"):
        parse(text)


@pytest.mark.parametrize(
    ("format_quantity", "quantity", "expected"),
    [
        (format_size, 0, "0 B"),
        (format_size, 999, "999 B"),
        (format_size, 999_940, "999.9 kB"),
        (format_size, 999_999, "1 MB"),
        (format_size, -40_500_000, "-40.5 MB"),
        (format_size, 80 * 10**12, "80 TB"),
        (format_duration, 0.5, "0.5 s"),
        (format_duration, 59.99, "1 min"),
        (format_duration, 5400, "1.5 h"),
        (format_duration, 30 * 86_400, "30 d"),
    ],
)
def test_quantities_are_formatted_in_the_largest_unit(format_quantity, quantity, expected):
    assert format_quantity(quantity) == expected
