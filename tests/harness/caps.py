"""Changes of caps and members in a scripted simulation."""

import asyncio

from replayhub.transport.messages.admin import AddHub, ListSettings, RemoveHub
from replayhub.transport.tokens import hash_token

LARGE_CAP = {"storage_cap": 100_000, "allow_shrink": False}
SMALL_CAP = {"storage_cap": 10_000, "allow_shrink": False}


async def restart_hubs(hubs, hub_options, options):
    for hub in hubs:
        hub_options[hub.name] = options
        hub.crash()
    for hub in hubs:
        hub.start()
    await asyncio.sleep(20)


def get_limit(hub):
    return hub.node.retention.get_status().limit_bytes


async def add_hub(world, name):
    """Return the machine of a new member, which is not started."""
    await world.create_channel(world.hubs[0]).call(AddHub(name, f"https://{name}", hash_token(name)))
    machine = world.create_hub(name, await world.create_channel(world.hubs[0]).call(ListSettings()))
    machine.disk.is_stale = True
    return machine


async def remove_dead_hub(world, hub, **options):
    world.oracle.has_unrepaired_loss = True
    world.destroy_machine(hub)
    await asyncio.sleep(10)
    await world.create_channel(world.hubs[0]).call(RemoveHub(hub.name, is_dead=True, **options))
    await asyncio.sleep(10)


async def save_at_site(world, site, count):
    uploads = [world.create_upload(len(world.oracle.payloads)) for _ in range(count)]
    for upload in uploads:
        await world.publish_segment(upload, site)
    await world.wait_until(lambda: world.oracle.saved_ids >= {upload.id for upload in uploads})
