"""Sends plain HTTPS requests to a test node, and reads its metrics."""

import contextlib
import http.client
import ssl

from prometheus_client.parser import text_string_to_metric_families

from replayhub.transport.messages.base import API_PREFIX
from replayhub.transport.release import RELEASE_PREFIX


def open_connection(channel):
    context = ssl.create_default_context(cadata=channel.kit.ca_certificate)
    return http.client.HTTPSConnection(channel.url.removeprefix("https://"), context=context, timeout=60)


def start_request(channel, method, path, body=None, headers=None, token=None, prefix=RELEASE_PREFIX):
    """`prefix` precedes the paths of the API. A hub's or site's token needs it."""
    path = prefix + path if path.startswith(API_PREFIX) else path
    connection = open_connection(channel)
    connection.request(method, path, body, {"Authorization": f"Bearer {token or channel.kit.token}", **(headers or {})})
    return connection


def send_request(*arguments, **options):
    """Return the response, with its content in `body`."""
    with contextlib.closing(start_request(*arguments, **options)) as connection:
        response = connection.getresponse()
        response.body = response.read()
        return response


def sum_metric(node, name, /, **labels):
    response = send_request(node.channel, "GET", "/metrics")
    assert response.status == 200, response.body
    return sum(
        sample.value
        for family in text_string_to_metric_families(response.body.decode())
        for sample in family.samples
        if sample.name == f"replayhub_{name}" and labels.items() <= sample.labels.items()
    )
