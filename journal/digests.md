# Finding the differences between two catalogs

Sync uses version vectors, and the audit uses row checksums and a Merkle tree by sequence range. Those were chosen by
reasoning ([catalog-sync.md](catalog-sync.md)). General set reconciliation would need one mechanism instead of three, so
we built its two usual forms: a Merkle tree by hash prefix, and a rateless invertible Bloom lookup table (IBLT).

## Method

`python -m experiments.digests --seed N` runs two processes over loopback TCP, each with its own SQLite catalog of 2
million adds in 24 streams. Our three mechanisms run the production code; the rivals use NumPy.

- Bytes count both directions, without TLS, HTTP or the differing records themselves.
- Times are process CPU time on a shared, busy AMD EPYC machine. Read them as ratios.
- *Scan* builds a rival's digest from the rows of one node. *Exchange* is everything else, on both nodes together.
- The tables show seed 0. Each listed digest found exactly the 3,000 expected positions; each unlisted one found none.
- Seeds 1 and 2 agree: bytes differ by at most 12% for the IBLT and 2% for the others, and CPU times by up to half.

## A partition: 1,500 new adds on each side

| Digest | Bytes | Round trips | Exchange CPU |
|---|--:|--:|--:|
| **Version vector** | 690 | 1 | 1 ms |
| Vector, then range Merkle | 14,442 | 265 | 8.1 s |
| Prefix Merkle, fan-out 4 | 565,673 | 11 | 84 ms |
| Prefix Merkle, fan-out 16 | 833,035 | 6 | 88 ms |
| Rateless IBLT | 110,716 | 9 | 81 ms |

The IBLT requests 512 symbols at a time. Streaming them would take one round trip, and waste the symbols in flight.

## Damage: 1,500 rows deleted and 1,500 overwritten

A digest that writes keep current describes what was written, not what the disk holds. So the rivals must scan first.

| Digest | Bytes | Round trips | Exchange CPU | Scan CPU |
|---|--:|--:|--:|--:|
| **Row checksums** | 0 | 0 | 1.6 s | included |
| Range Merkle | 2,034,071 | 1,045 | 21 s | included |
| Prefix Merkle, fan-out 4 | 809,825 | 11 | 0.11 s | 4.4 s |
| Prefix Merkle, fan-out 16 | 1,174,651 | 6 | 0.13 s | 4.2 s |
| Rateless IBLT | 159,924 | 13 | 0.09 s | 8.1 s |

## Wrong rows with valid checksums: 3,000

| Digest | Bytes | Round trips | Exchange CPU | Scan CPU |
|---|--:|--:|--:|--:|
| Range Merkle | 2,034,071 | 1,045 | 20 s | included |
| Prefix Merkle, fan-out 4 | 1,020,641 | 11 | 0.12 s | 3.9 s |
| Prefix Merkle, fan-out 16 | 1,466,263 | 6 | 0.11 s | 4.0 s |
| **Rateless IBLT** | 196,830 | 16 | 0.07 s | 8.3 s |

## Upkeep per write

| Digest | Alone | In a batch of 1,000 | What changes |
|---|--:|--:|---|
| Version vector | 2.5 µs | under 0.1 µs | One entry for each batch |
| Row checksums | 0.6 µs | 0.4 µs | One column of the row |
| Range Merkle | 0 | 0 | Nothing |
| Prefix Merkle, fan-out 4 | 43 µs | 2.2 µs | 11 nodes of an 11 MB tree |
| Prefix Merkle, fan-out 16 | 25 µs | 2.0 µs | 6 nodes of a 9 MB tree |
| Rateless IBLT | 343 µs | 2.9 µs | About 18 symbols of a 393 kB table |

These figures exclude persistence, and the prefix tree's index of items. The rivals' single writes mostly measure NumPy's
call overhead, so the batched column is the fair one. Upkeep rules out none of them.

## Choice

We keep all three mechanisms. After a partition the vector needs 1/160 of the IBLT's bytes, because each difference is
the end of a stream. Row checksums find damage with no traffic, and also on the read that would have used the row.

Our range Merkle tree loses its own case: ten times the IBLT's bytes and 65 times its round trips, because it compares
one page at a time and sends 32 ranges for each node that differs. Alone it would just miss the target of 2 MB for 3,000
damaged rows; the audit repairs checksum failures before it compares. It stays because it stores nothing, works in small
slices on a catalog that is changing, and has no limit on the size of a difference. If wrong rows with valid checksums
ever become common, an IBLT for each page should replace it.
