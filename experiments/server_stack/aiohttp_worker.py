"""One of several aiohttp processes that share a TLS port. It serves files, without authentication or admission."""

import asyncio
import ssl
import sys
from pathlib import Path

import uvloop
from aiohttp import web

CHUNK_BYTES = 256 * 1024


def serve_directory(directory: str, port: str, certificate_path: str, key_path: str) -> None:
    async def send_file(request: web.Request) -> web.StreamResponse:
        """This loop takes half the CPU time of `web.FileResponse` over TLS."""
        path, response = Path(directory, request.match_info["id"]), web.StreamResponse()
        response.content_length = path.stat().st_size
        await response.prepare(request)
        with path.open("rb", buffering=0) as file:
            while chunk := file.read(CHUNK_BYTES):
                await response.write(chunk)
                await asyncio.sleep(0)
        return response

    async def report_health(_request: web.Request) -> web.Response:
        return web.Response()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    application = web.Application()
    application.router.add_get("/v1/segments/{id:[0-9a-f]{64}}", send_file)
    application.router.add_get("/healthz", report_health)
    web.run_app(
        application,
        host="127.0.0.1",
        port=int(port),
        ssl_context=context,
        reuse_port=True,
        loop=uvloop.new_event_loop(),
    )


if __name__ == "__main__":
    serve_directory(*sys.argv[1:])
