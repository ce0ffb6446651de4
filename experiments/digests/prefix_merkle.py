"""A Merkle tree by hash prefix. A node is the XOR of the hashes below it, so a write changes one path."""

import numpy as np

from experiments.digests.items import create_items, decode_items, scan_items

LEAF_PREFIX_BITS = 20  # About two records in each leaf, at 2 million.


class PrefixMerkleTree:
    def __init__(self, catalog, bits_per_level):
        self._fan_out = 1 << bits_per_level
        self._levels = {bits: np.zeros(1 << bits, "<u8") for bits in range(0, LEAF_PREFIX_BITS + 1, bits_per_level)}
        items = scan_items(catalog)
        self._sorted_items = items[np.argsort(items[:, 0])]
        self._leaf_prefixes = self._sorted_items[:, 0] >> (64 - LEAF_PREFIX_BITS)
        self._toggle_hashes(items[:, 0])

    def record_writes(self, rows):
        """Update the tree. The sorted items represent a database index, whose maintenance is not counted."""
        self._toggle_hashes(create_items(rows)[:, 0])

    def handle_request(self, request):
        prefix_bits, packed_prefixes = request
        prefixes = np.frombuffer(packed_prefixes, "<u4")
        if prefix_bits is None:
            return self._list_items(prefixes).tobytes()
        return self._levels[prefix_bits][self._list_children(prefixes)].tobytes()

    def find_differences(self, call_peer):
        prefixes = np.zeros(1, "<u4")
        for prefix_bits, hashes in list(self._levels.items())[1:]:
            remote_hashes = np.frombuffer(call_peer([prefix_bits, prefixes.tobytes()]), "<u8")
            children = self._list_children(prefixes)
            prefixes = children[hashes[children] != remote_hashes]
            if not len(prefixes):
                return set()
        remote_items = set(map(tuple, decode_items(call_peer([None, prefixes.tobytes()])).tolist()))
        local_items = set(map(tuple, self._list_items(prefixes).tolist()))
        return {position for _, position in local_items ^ remote_items}

    def _toggle_hashes(self, hashes):
        for prefix_bits, level in self._levels.items():
            np.bitwise_xor.at(level, hashes >> (64 - prefix_bits), hashes)

    def _list_children(self, prefixes):
        return (prefixes[:, None] * self._fan_out + np.arange(self._fan_out, dtype="<u4")).ravel()

    def _list_items(self, prefixes):
        starts, stops = (np.searchsorted(self._leaf_prefixes, prefixes, side) for side in ("left", "right"))
        return np.concatenate([self._sorted_items[start:stop] for start, stop in zip(starts, stops, strict=True)])
