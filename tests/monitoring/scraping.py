"""Sends plain HTTPS requests to a test node, and reads its metrics."""

import contextlib
import http.client
import ssl

from prometheus_client.parser import text_string_to_metric_families


def open_connection(channel):
    context = ssl.create_default_context(cadata=channel.kit.ca_certificate)
    return http.client.HTTPSConnection(channel.url.removeprefix("https://"), context=context, timeout=60)


def send_request(channel, method, path, body=None, headers=None, token=None):
    """Return the status and the body of the response."""
    with contextlib.closing(open_connection(channel)) as connection:
        connection.request(
            method, path, body, {"Authorization": f"Bearer {token or channel.kit.token}", **(headers or {})}
        )
        response = connection.getresponse()
        return response.status, response.read()


def sum_metric(node, name, /, **labels):
    status, body = send_request(node.channel, "GET", "/metrics")
    assert status == 200, body
    return sum(
        sample.value
        for family in text_string_to_metric_families(body.decode())
        for sample in family.samples
        if sample.name == f"replayhub_{name}" and labels.items() <= sample.labels.items()
    )
