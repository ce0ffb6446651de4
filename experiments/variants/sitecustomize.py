"""Runs the modules named by REPLAYHUB_VARIANT in every Python process, so that they patch all nodes of a benchmark.

PYTHONPATH=.:experiments/variants REPLAYHUB_VARIANT=experiments.write_path.direct python -m benchmarks.rounds.idle
"""

import importlib
import os

for module_name in os.environ.get("REPLAYHUB_VARIANT", "").split():
    try:
        importlib.import_module(module_name)
    except Exception as error:  # Python would only print it, and the benchmark would time the unpatched code.
        raise SystemExit(f"Cannot apply REPLAYHUB_VARIANT={module_name}: {error!r}") from error
