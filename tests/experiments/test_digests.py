"""Each digest finds exactly the differences that it can detect by design, and none otherwise."""

import pytest

from benchmarks.scale.history import build_catalog
from experiments.digests.measurement import DIGESTS, measure_digest, prepare_scenario
from experiments.digests.scenarios import SCENARIOS

ONLY_DETECTED_SCENARIO = {"version vector": "partition", "row checksums": "damaged"}


@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_digests_find_exactly_the_differences(tmp_path, scenario_name):
    base_path = build_catalog(tmp_path, segment_count=6000, stream_count=6)
    paths, positions = prepare_scenario(scenario_name, base_path, tmp_path, difference_count=600, seed=0)
    assert len(positions) == 600
    for digest_name in DIGESTS:
        is_detectable = ONLY_DETECTED_SCENARIO.get(digest_name, scenario_name) == scenario_name
        assert measure_digest(digest_name, *paths).positions == (positions if is_detectable else set()), digest_name
