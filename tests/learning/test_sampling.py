import asyncio
import random

import pytest

from benchmarks.scale.history import open_database
from replayhub import UnavailableError
from replayhub.catalog import group_index
from replayhub.catalog.catalog import Catalog
from replayhub.catalog.records import Add, Prune
from replayhub.site.delivery import sampling
from replayhub.transport.messages.reader import SampleSegments
from tests.catalog.helpers import merge_records


def create_add(digest):
    return Add(digest, f"task-{digest[0] % 5}", 100, 1, f"site-{digest[1] % 7}", "agent", 0.0)


def create_sampler(catalog):
    return sampling.SegmentSampler(catalog, group_index.GroupIndex(catalog))


def test_the_index_holds_each_live_segment_once_through_duplicate_adds_and_prunes(tmp_path, monkeypatch):
    async def check_index():
        generator, added, pruned = random.Random(0), set(), set()
        digests = [generator.randbytes(32) for _ in range(200)]
        async with open_database(tmp_path / "catalog.db") as database:
            sampler = create_sampler(catalog := Catalog(database))
            for _ in range(40):
                added.update(new_digests := generator.sample(digests, 20))
                await merge_records(catalog, generator.randint(1, 3), list(map(create_add, new_digests)))
                pruned.update(victims := generator.sample(digests, 8))
                await merge_records(catalog, 1, [Prune(b"".join(sorted(victims)), "actor", "test", 0.0)])
                adds = await sampler.sample_adds(SampleSegments(len(added - pruned), seed=0, balance=[]))
                assert sorted(add.id for add in adds) == sorted(digest.hex() for digest in added - pruned)

    monkeypatch.setattr(group_index, "PAGE_POSITION_COUNT", 7)
    asyncio.run(check_index())


def test_a_retry_continues_the_indexing_and_no_partial_index_is_sampled(tmp_path, monkeypatch):
    async def check_retries():
        async with open_database(tmp_path / "catalog.db") as database:
            sampler, request = create_sampler(catalog := Catalog(database)), SampleSegments(30, 0, [])
            await merge_records(catalog, 1, [create_add(bytes([index] * 32)) for index in range(30)])
            for _ in range(2):
                with pytest.raises(UnavailableError, match="indexing"):
                    await sampler.sample_adds(request)
            assert len({add.id for add in await sampler.sample_adds(request)}) == 30

    monkeypatch.setattr(group_index, "PAGE_POSITION_COUNT", 10)
    monkeypatch.setattr(group_index, "MAX_INDEXING_SECONDS", 0)
    asyncio.run(check_retries())
