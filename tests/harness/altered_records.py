"""Alters catalog records at simulated hubs, and audits them."""

import asyncio

import msgspec
from msgspec.structs import replace

from replayhub.catalog import rows
from replayhub.catalog.records import Kind, decode_add, decode_prune
from replayhub.catalog.settings import decode_setting

DECODERS = {Kind.ADD: decode_add, Kind.PRUNE: decode_prune, Kind.SETTING: decode_setting}


async def alter_record(world, hub, kind, content, **changes):
    """Apply `changes` to the record of `kind` that contains the bytes `content`, and keep its checksum valid."""
    await asyncio.sleep(30)  # Every node has the record, so no sync sends the altered version.
    hub.process.after_step = None  # The oracle would report the injected record.
    world.oracle.has_unrepaired_loss = True
    catalog = hub.node.catalog
    matches = hub.query("SELECT position, body FROM records WHERE instr(body, ?)", content)
    [(position, body)] = [match for match in matches if catalog.get_kind_at(match[0]) == kind]
    bodies = {position: msgspec.msgpack.encode(replace(DECODERS[kind](body), **changes))}
    if kind == Kind.PRUNE:
        await hub.process.start_task(catalog.database.write(lambda transaction: rows.write_bodies(transaction, bodies)))
    else:
        await hub.process.start_task(catalog.restore_records(bodies))


async def count_unresolved_records(world):
    for _ in range(3):
        pages = [page for hub in world.hubs for page in await world.audit_catalog(hub)]
        await asyncio.sleep(1)
    return sum(page.unconfirmed_count + page.fault_count for page in pages)
