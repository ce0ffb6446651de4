"""Prints one table row for each scenario and digest: `python -m experiments.digests`."""

import argparse
import tempfile
from pathlib import Path

from benchmarks.scale.history import build_catalog
from experiments.digests.measurement import DIGESTS, measure_digest, prepare_scenario
from experiments.digests.scenarios import SCENARIOS

DIFFERENCE_COUNT = 3000
STREAM_COUNT = 24


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--record-count", type=int, default=2_000_000)
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    print(
        "scenario | digest | found | false | bytes | round trips | build s | exchange s | us/write | us/write, batched"
    )
    with tempfile.TemporaryDirectory() as directory:
        base_path = build_catalog(Path(directory), options.record_count, STREAM_COUNT)
        for scenario_name in SCENARIOS:
            paths, expected = prepare_scenario(
                scenario_name, base_path, Path(directory), DIFFERENCE_COUNT, options.seed
            )
            for digest_name in DIGESTS:
                result = measure_digest(digest_name, *paths)
                print(
                    f"{scenario_name} | {digest_name} | {len(result.positions & expected)} | "
                    f"{len(result.positions - expected)} | {result.byte_count} | {result.round_trip_count} | "
                    f"{result.build_seconds:.2f} | {result.exchange_seconds:.4f} | "
                    f"{result.single_write_seconds * 1e6:.1f} | {result.batched_write_seconds * 1e6:.1f}",
                    flush=True,
                )


if __name__ == "__main__":
    main()
