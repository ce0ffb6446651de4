"""An HTTPS server on loopback whose responses and timing a test controls."""

import asyncio
import contextlib
import ssl

from replayhub.concurrency import cancel_tasks
from replayhub.deployment.certificates import create_authority, issue_server_certificate
from replayhub.transport.kit import Kit


@contextlib.asynccontextmanager
async def run_mock_server(directory, handle_request, port=0, *, passes_request=False):
    """Yield an agent kit for a server that awaits `handle_request(reader, writer)` after each request's headers.

    With `passes_request`, those headers are a third argument.
    """
    authority, chain_path, tasks = create_authority("Mock CA"), directory / "mock.pem", []
    certificate = issue_server_certificate(authority, "mock", ["127.0.0.1"])
    chain_path.write_text(certificate.chain_pem + certificate.key_pem)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain_path)

    async def handle_connection(reader, writer):
        with contextlib.suppress(OSError, asyncio.IncompleteReadError), contextlib.closing(writer):
            request = await reader.readuntil(b"\r\n\r\n")
            await handle_request(reader, writer, *[request] * passes_request)

    server = await asyncio.start_server(
        lambda *streams: tasks.append(asyncio.create_task(handle_connection(*streams))), "127.0.0.1", port, ssl=context
    )
    urls = {"mock": "https://{}:{}".format(*server.sockets[0].getsockname())}
    try:
        yield Kit(
            version=1, role="agent", network_id="", token="t", ca_certificate=authority.certificate_pem, urls=urls
        )
    finally:
        server.close()
        await cancel_tasks(tasks)


def write_headers(writer, content_length):
    writer.write(f"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {content_length}\r\n\r\n".encode())
