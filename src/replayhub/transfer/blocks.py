"""Sets of a file's blocks, as the bits of an integer. Bit 0 is the first BLOCK_BYTES of the file."""

from collections.abc import Iterator

from replayhub.transfer.flow_control import BLOCK_BYTES, LONG_RANGE_BYTES, RANGE_BYTES


def create_mask(size: int) -> int:
    """Return all blocks of a file of `size` bytes."""
    return (1 << -(-size // BLOCK_BYTES)) - 1


def get_first_index(blocks: int) -> int:
    return (blocks & -blocks).bit_length() - 1


def _get_alignment(max_bytes: float) -> int:
    return LONG_RANGE_BYTES if max_bytes > RANGE_BYTES else RANGE_BYTES


def select_first_run(blocks: int, max_bytes: float) -> int:
    """Return the first consecutive blocks: at least one, at most `max_bytes`, and within one aligned range."""
    first, aligned_count = get_first_index(blocks), _get_alignment(max_bytes) // BLOCK_BYTES
    run_length = get_first_index(~(blocks >> first))
    count = min(run_length, aligned_count - first % aligned_count, max(1, int(max_bytes / BLOCK_BYTES)))
    return ((1 << count) - 1) << first


def select_even_run(blocks: int, max_bytes: float) -> int:
    """Like `select_first_run`, but split the run into equal parts, without a small remainder."""
    block_count = select_first_run(blocks, _get_alignment(max_bytes)).bit_count()
    part_count = -(-block_count // max(1, int(max_bytes / BLOCK_BYTES)))
    return select_first_run(blocks, -(-block_count // part_count) * BLOCK_BYTES)


def split_runs(blocks: int) -> Iterator[int]:
    while blocks:
        yield (run := select_first_run(blocks, RANGE_BYTES))
        blocks ^= run


def get_offsets(run: int, size: int) -> tuple[int, int]:
    """Return the start and stop of consecutive blocks in a file of `size` bytes."""
    return get_first_index(run) * BLOCK_BYTES, min(size, run.bit_length() * BLOCK_BYTES)
