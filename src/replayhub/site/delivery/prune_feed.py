"""Lists prunes for learners, so that they can drop recalled experience from their own buffers."""

import base64

import msgspec

from replayhub.catalog.catalog import Catalog
from replayhub.catalog.delta import read_delta
from replayhub.catalog.records import Kind, decode_prune
from replayhub.catalog.vectors import Heads
from replayhub.errors import InvalidRequestError
from replayhub.transport.messages.agent import PruneEntry, PrunePage

PAGE_ID_COUNT = 8192


def list_prunes(catalog: Catalog, since: str | None) -> PrunePage:
    """A position is a version vector of prunes, so it stays valid when the site is rebuilt."""
    heads: Heads = {}
    if since is not None:
        try:
            heads = msgspec.msgpack.decode(base64.b64decode(since.removeprefix("v1."), validate=True), type=Heads)
        except ValueError as error:
            raise InvalidRequestError(f"Invalid position {since!r:.100}: pass the one of an earlier call.") from error
    runs, is_complete = read_delta(catalog, catalog.get_heads(Kind.PRUNE), heads, PAGE_ID_COUNT)
    heads |= {run.stream: run.last_sequence for run in runs}
    prunes = (decode_prune(body) for run in runs for body in run.bodies if body)
    entries = [
        PruneEntry(prune.ids, prune.actor, prune.reason, prune.time, prune.tasks, prune.agents) for prune in prunes
    ]
    return PrunePage(entries, "v1." + base64.b64encode(msgspec.msgpack.encode(heads)).decode(), is_complete)
