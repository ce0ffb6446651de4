"""Sets of a file's blocks, as the bits of an integer. Bit 0 is the first BLOCK_BYTES of the file."""

from collections.abc import Iterator

from replayhub.transfer.flow_control import BLOCK_BYTES, RANGE_BYTES

BLOCKS_PER_RANGE = RANGE_BYTES // BLOCK_BYTES


def create_mask(size: int) -> int:
    """Return all blocks of a file of `size` bytes."""
    return (1 << -(-size // BLOCK_BYTES)) - 1


def get_first_index(blocks: int) -> int:
    return (blocks & -blocks).bit_length() - 1


def select_first_run(blocks: int, max_bytes: float) -> int:
    """Return the first consecutive blocks: at least one, at most `max_bytes`, and within one aligned range."""
    first = get_first_index(blocks)
    run_length = get_first_index(~(blocks >> first))
    count = min(run_length, BLOCKS_PER_RANGE - first % BLOCKS_PER_RANGE, max(1, int(max_bytes / BLOCK_BYTES)))
    return ((1 << count) - 1) << first


def select_even_run(blocks: int, max_bytes: float) -> int:
    """Like `select_first_run`, but split the run into equal parts, without a small remainder."""
    block_count = select_first_run(blocks, RANGE_BYTES).bit_count()
    part_count = -(-block_count // max(1, int(max_bytes / BLOCK_BYTES)))
    return select_first_run(blocks, -(-block_count // part_count) * BLOCK_BYTES)


def split_runs(blocks: int) -> Iterator[int]:
    while blocks:
        yield (run := select_first_run(blocks, RANGE_BYTES))
        blocks ^= run


def get_offsets(run: int, size: int) -> tuple[int, int]:
    """Return the start and stop of consecutive blocks in a file of `size` bytes."""
    return get_first_index(run) * BLOCK_BYTES, min(size, run.bit_length() * BLOCK_BYTES)
