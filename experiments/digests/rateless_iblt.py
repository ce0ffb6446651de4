"""A rateless invertible Bloom lookup table (Yang, Gilad and Alizadeh, SIGCOMM 2024).

Symbol `i` is the XOR of the items mapped to it, each with probability 1 / (1 + i / 2), and of their checksums. Shared
items cancel between two nodes, and any sufficiently long prefix of the symbols can be peeled. Symbols have no count,
because a node can look up which side holds an item.
"""

import numpy as np

from experiments.digests.items import create_items, scan_items

SYMBOL_COUNT = 16_384  # The prefix that writes keep current. It decodes about 12,000 items.
BATCH_SYMBOL_COUNT = 512


def mix_bits(values):
    """Apply one step of SplitMix64."""
    values = values + np.uint64(0x9E3779B97F4A7C15)
    values = (values ^ values >> 30) * np.uint64(0xBF58476D1CE4E5B9)
    values = (values ^ values >> 27) * np.uint64(0x94D049BB133111EB)
    return values ^ values >> 31


def compute_checksums(items):
    return mix_bits(items[:, 0] ^ mix_bits(items[:, 1]))


def toggle_items(symbols, items):
    """Add `items` to `symbols`, or remove those that are present."""
    values = np.column_stack([items, compute_checksums(items)])
    random_states, indexes = items[:, 0], np.zeros(len(items))
    while len(values):
        np.bitwise_xor.at(symbols, indexes.astype(np.intp), values)
        random_states = mix_bits(random_states)
        indexes += np.maximum(1, np.ceil((indexes + 1.5) * (2**32 / np.sqrt(random_states + 1.0) - 1)))
        is_in_range = indexes < len(symbols)
        values, random_states, indexes = values[is_in_range], random_states[is_in_range], indexes[is_in_range]


class RatelessIblt:
    def __init__(self, catalog):
        self._symbols = np.zeros((SYMBOL_COUNT, 3), "<u8")
        toggle_items(self._symbols, scan_items(catalog))

    def record_writes(self, rows):
        toggle_items(self._symbols, create_items(rows))

    def handle_request(self, start):
        return self._symbols[start : start + BATCH_SYMBOL_COUNT].tobytes()

    def find_differences(self, call_peer):
        symbols, positions = self._symbols.copy(), set()
        for start in range(0, SYMBOL_COUNT, BATCH_SYMBOL_COUNT):
            received = symbols[: start + BATCH_SYMBOL_COUNT]
            received[start:] ^= np.frombuffer(call_peer(start), "<u8").reshape(-1, 3)
            while len(items := np.unique(received[compute_checksums(received) == received[:, 2], :2], axis=0)):
                toggle_items(symbols, items)
                positions.update(items[:, 1].tolist())
            if not symbols[0].any():  # Every item maps to symbol 0.
                return positions
        raise ValueError(f"The difference needs more than SYMBOL_COUNT={SYMBOL_COUNT} symbols.")
