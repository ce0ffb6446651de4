import base64
import contextlib
import random
import tracemalloc
import zlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from replayhub import InvalidCheckpointError
from replayhub.catalog import rows
from replayhub.catalog.bitmap import BitMap64
from replayhub.catalog.database import Database
from replayhub.catalog.dot_sets import MAX_PORTABLE_BYTES, DotSet, export_dot_set, import_dot_set
from replayhub.catalog.view import CatalogView
from replayhub.concurrency import run_in_thread
from tests.harness import publish_saved, pull_segments
from tests.limits.mutation import generate_mutations, mutate_bytes

position_sets = st.sets(st.builds(rows.create_position, st.integers(0, 1), st.integers(1, 40))).map(BitMap64)
dot_sets = st.builds(DotSet, position_sets, st.dictionaries(st.sampled_from(["liver", "spleen"]), position_sets))


@pytest.fixture(scope="module")
def catalog(tmp_path_factory):
    """Two streams of 40 adds."""
    with contextlib.closing(Database(tmp_path_factory.mktemp("catalog") / "catalog.db", run_in_thread)) as database:
        database.create_tables(rows.SCHEMA + "INSERT INTO streams VALUES (0, 10, 40, 40), (1, 6, 40, 40)")
        yield CatalogView(database, ())


@settings(derandomize=True, deadline=None, database=None)
@given(dot_set=dot_sets)
def test_export_and_import_are_inverse(catalog, dot_set):
    assert import_dot_set(catalog, export_dot_set(catalog, dot_set)) == (dot_set, True)


def test_a_mutated_cursor_is_refused_or_stays_within_the_catalog(catalog):
    generator, dot_set = random.Random(1), DotSet(BitMap64([1, 2, 9]), {"liver": BitMap64([2**32 + 5])})
    data = export_dot_set(catalog, dot_set)
    for _ in range(2000):  # Damage in storage never changes the meaning.
        with contextlib.suppress(InvalidCheckpointError):
            assert import_dot_set(catalog, mutate_bytes(generator, data)) == (dot_set, True)
    content = zlib.decompress(data)
    contents = [mutate_bytes(generator, content) for _ in range(2000)]
    for mutated in [*contents, *map(msgspec.msgpack.encode, generate_mutations(msgspec.msgpack.decode(content)))]:
        with contextlib.suppress(InvalidCheckpointError):
            assert import_dot_set(catalog, zlib.compress(mutated))[0].get_scanned() <= catalog.add_positions


@pytest.mark.parametrize(
    "create_content",
    [lambda: bytes(8 * MAX_PORTABLE_BYTES), lambda: msgspec.msgpack.encode([1, [], [[]] * 4_000_000, {}])],
    ids=["oversized", "empty_lists"],
)
def test_a_highly_compressed_cursor_is_refused_in_bounded_memory(catalog, create_content):
    data = zlib.compress(create_content(), 1)
    tracemalloc.start()
    try:
        with pytest.raises(InvalidCheckpointError):
            import_dot_set(catalog, data)
        assert tracemalloc.get_traced_memory()[1] < 3 * MAX_PORTABLE_BYTES
    finally:
        tracemalloc.stop()


def test_a_foreign_or_damaged_checkpoint_is_refused_by_name(shared_network):
    agent = shared_network.open_agent("reader")
    state = agent.state_dict()
    for invalid_state, expected_message in [
        (shared_network.open_agent("other").state_dict(), "for agent 'other', not 'reader'"),
        (shared_network.open_agent("reader", "site-2").state_dict(), "for site 'site-2', not 'site-1'"),
        (state | {"network": "elsewhere"}, f"for network 'elsewhere', not '{state['network']}'"),
        (state | {"version": 3}, "for version 3, not 2"),
        (state | {"cursor": "é"}, "damaged"),
        (state | {"cursor": base64.b64encode(b"garbage").decode()}, "damaged"),
        ({"replayhub": state}, "not the result of Agent.state_dict"),
        (None, "not the result of Agent.state_dict"),
    ]:
        with pytest.raises(InvalidCheckpointError, match=expected_message):
            agent.load_state_dict(invalid_state)
    expected_ids = publish_saved(shared_network.open_agent("writer"))
    assert [segment.id for segment in pull_segments(agent, 1)] == expected_ids
