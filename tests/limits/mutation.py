"""Seeded mutations of bytes and of decoded messages."""

import math

BOUNDARY_VALUES = [
    None, True, -1, 0, 1, 2**32 - 1, 2**32, 2**63 - 1, 2**64 - 1, -(2**63), math.inf, math.nan, 1e300,
    "", "x" * 1000, "\0\n\x1b", "é", "1:1", "-1:0", f"{2**70}:{2**40}", "f" * 64,
    b"", b"\xff" * 33, [], [[]], {}, {"a": 1},
]  # fmt: skip


def mutate_bytes(generator, data):
    start = generator.randrange(len(data) + 1)
    stop = start + generator.choice([0, 1, 1, 1, 4, len(data)])
    return data[:start] + generator.randbytes(generator.choice([0, 1, 1, 1, 4])) + data[stop:]


def generate_mutations(value):
    """Yield every copy of `value` in which one element, at any depth, is replaced by one of BOUNDARY_VALUES."""
    yield from BOUNDARY_VALUES
    if isinstance(value, dict):
        for key, item in value.items():
            yield from (value | {key: mutated} for mutated in generate_mutations(item))
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield from ([*value[:index], mutated, *value[index + 1 :]] for mutated in generate_mutations(item))
