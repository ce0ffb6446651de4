import random
import zlib

import pytest

from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.dot_sets import DotSet, PullFilter, export_dot_set, import_dot_set
from replayhub.errors import InvalidCheckpointError
from tests.catalog.helpers import create_add, get_id, merge_records, open_catalog
from tests.harness.coroutines import run_async

TASKS = ["a", "b", "c"]


async def fill_streams(catalog, heads):
    for origin, head in heads.items():
        await merge_records(catalog, origin, [create_add(get_id((origin, index))) for index in range(head)])


def list_members(catalog, dot_set):
    pairs = ((position, task) for position in catalog.add_positions for task in TASKS)
    return {(catalog.get_dot(position), task) for position, task in pairs if dot_set.contains_any([position], task)}


@pytest.mark.parametrize("seed", range(5))
@run_async
async def test_members_survive_storage_and_export_to_other_stream_numbers(seed):
    generator, dot_set, expected = random.Random(seed), DotSet(), set()
    async with open_catalog() as source, open_catalog() as target:
        await fill_streams(source, {1: 20, 2: 1, 3: 30})
        await fill_streams(target, {4: 5, 3: 35, 2: 1, 1: 20})
        for _ in range(20):
            positions = BitMap64(generator.sample(list(source.add_positions), generator.randrange(12)))
            tasks = generator.sample(TASKS, generator.randrange(3)) or None
            dot_set = DotSet.deserialize(dot_set.with_positions(positions, PullFilter.from_names(tasks)).serialize())
            expected |= {(source.get_dot(position), task) for position in positions for task in tasks or TASKS}
            imported, is_covered = import_dot_set(target, export_dot_set(source, dot_set))
            assert is_covered
            assert list_members(source, dot_set) == list_members(target, imported) == expected


@run_async
async def test_lagging_catalog_imports_only_the_dots_that_it_holds():
    async with open_catalog() as source, open_catalog() as target:
        await fill_streams(source, {1: 10, 2: 10})
        await fill_streams(target, {2: 4})
        exported = export_dot_set(source, DotSet(source.add_positions))
        assert import_dot_set(target, exported) == (DotSet(target.add_positions), False)


@run_async
async def test_truncated_or_foreign_data_is_refused():
    async with open_catalog() as catalog:
        await fill_streams(catalog, {1: 10})
        exported = export_dot_set(catalog, DotSet(catalog.add_positions))
        for data in [*(exported[:length] for length in range(len(exported))), zlib.compress(b"text")]:
            with pytest.raises(InvalidCheckpointError):
                import_dot_set(catalog, data)
