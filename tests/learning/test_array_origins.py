"""A publication of a view of exported columns marks exactly the rows that it contains."""

import numpy as np
import pytest

from replayhub.client.array_origins import record_publication, track_publications


@pytest.mark.parametrize("row_shape", [(), (3,)])
@pytest.mark.parametrize(("step", "expected_rows"), [(1, [0, 1, 2, 3, 4, 5, 6, 7]), (-2, [1, 3, 5, 7])])
def test_rows_that_are_published_as_sequences_are_marked(row_shape, step, expected_rows):
    column = np.zeros((10, *row_shape), np.float32)
    row_masks = track_publications([column])
    record_publication({"observation": column[:8].reshape(2, 4, *row_shape)[:, ::step]}, "segment")
    assert np.flatnonzero(row_masks["segment"]).tolist() == expected_rows
