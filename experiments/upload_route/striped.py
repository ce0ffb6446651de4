"""Variant: each copy of an upload travels over REPLAYHUB_STREAMS connections. See journal/upload-streams.md.

With REPLAYHUB_NEW_CONNECTIONS=1 they are opened for each copy, instead of being taken from the pool.
"""

import functools
import os
import urllib.parse
from unittest.mock import patch

import msgspec

from experiments.upload_route.stripes import Stripe, StripeAssembler, send_striped
from replayhub.deployment import hub_client
from replayhub.transport.application import Application
from replayhub.transport.client import HttpsChannel, create_client
from replayhub.transport.messages.base import REPLICAS_PATH, Upload

STREAM_COUNT = int(os.environ.get("REPLAYHUB_STREAMS", "4"))
USES_NEW_CONNECTIONS = os.environ.get("REPLAYHUB_NEW_CONNECTIONS") == "1"

assembler = StripeAssembler()
stripe_clients = {}  # By the client that carries the other requests.
receive_segment = Application._receive_segment


class StripeUpload(Upload, frozen=True):
    query: str = ""

    def get_path(self):
        return f"{Upload.get_path(self)}&{self.query}"


class StripeChannel(HttpsChannel):
    put_segment = HttpsChannel.put_segment

    def _build_request(self, method, path):
        builder = super()._build_request(method, path)
        return builder.header("connection", "close") if USES_NEW_CONNECTIONS else builder


def create_clients(*arguments):
    client = create_client(*arguments)
    stripe_clients[client] = create_client(*arguments) if USES_NEW_CONNECTIONS else client
    return client


async def put_striped_segment(channel, upload, chunks):
    stripe_channel = StripeChannel(stripe_clients[channel._client], channel._url, channel._get_token)

    async def send_stripe(stripe, body):
        fields = msgspec.structs.asdict(upload) | {"size": stripe.body_size, "query": stripe.get_query()}
        return await stripe_channel.put_segment(StripeUpload(**fields), body)

    return await send_striped(chunks, upload.size, STREAM_COUNT, send_stripe)


async def receive_stripe(application, exchange, segment_id):
    fields = dict(urllib.parse.parse_qsl(exchange.scope.query_string))
    if "transfer" not in fields:
        return await receive_segment(application, exchange, segment_id)
    stripe = msgspec.convert(fields, Stripe, strict=False)
    is_replica = exchange.path.startswith(REPLICAS_PATH)
    upload = msgspec.convert(fields | {"id": segment_id, "size": stripe.segment_size, "is_replica": is_replica}, Upload)
    principal = application._service.authenticate(exchange.get_token())
    put_segment = functools.partial(application._service.put_segment, principal, upload)
    body = application._read_authenticated_chunks(exchange)
    return exchange.send_message(await assembler.receive_stripe((principal, upload), stripe, body, put_segment))


patch.object(hub_client, "create_client", create_clients).start()
patch.object(HttpsChannel, "put_segment", put_striped_segment).start()
patch.object(Application, "_receive_segment", receive_stripe).start()
