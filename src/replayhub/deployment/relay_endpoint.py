"""The port on which a relay serves other sites. It is open only while the operator grants a `relay_address`."""

import asyncio
import contextlib
import logging
from pathlib import Path

from replayhub.concurrency import cancel_tasks
from replayhub.config_files import write_private_file
from replayhub.deployment.certificates import create_authority, issue_server_certificate
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.renewal import RENEWAL_AGE_SECONDS
from replayhub.errors import ConfigurationError, NotFoundError
from replayhub.monitoring.metrics import NodeMetrics
from replayhub.names import parse_address
from replayhub.site.relay.service import RelayService
from replayhub.store.disk import translate_os_errors
from replayhub.transport.application import Application
from replayhub.transport.exchange import Exchange
from replayhub.transport.server import Endpoint

logger = logging.getLogger(__name__)

TLS_THREAD_COUNT = 2


class _RelayMetrics:
    """Counts the relay's requests among the node's, under routes of their own, and exposes nothing on this port."""

    def __init__(self, metrics: NodeMetrics) -> None:
        self._metrics = metrics

    def record_exchange(self, exchange: Exchange) -> None:
        exchange.route = f"relay-{exchange.route}"
        self._metrics.record_exchange(exchange)

    async def render_metrics(self, token: str) -> bytes:
        raise NotFoundError("There is no route GET '/metrics'.")


class RelayEndpoint:
    def __init__(self, directory: NodeDirectory, listen: str) -> None:
        self._listen = listen
        self._paths = directory.relay_certificate_path, directory.relay_key_path
        # This only checks the port. It writes no file, because a site must be able to start on a full disk.
        self._create_endpoint(directory.certificate_path, directory.key_path).close()

    def _create_endpoint(self, certificate_path: Path, key_path: Path) -> Endpoint:
        try:
            return Endpoint(*parse_address(self._listen), certificate_path, key_path)
        except ConfigurationError as error:
            raise ConfigurationError(str(error).replace("'listen'", "'relay_listen'")) from error

    async def serve_while_granted(self, relay: RelayService, metrics: NodeMetrics) -> None:
        """Wait for the operator's grant, and serve until it changes or the certificate is due for renewal."""
        address = await relay.announcer.wait_for_address()
        authority_pem = await asyncio.to_thread(self._write_certificate, parse_address(address)[0])
        application = Application(relay, _RelayMetrics(metrics))
        async with contextlib.AsyncExitStack() as stack:
            endpoint = stack.enter_context(contextlib.closing(self._create_endpoint(*self._paths)))
            await stack.enter_async_context(endpoint.serve(application, TLS_THREAD_COUNT))
            limiter = asyncio.create_task(application.connections.enforce_limits(endpoint.port))
            stack.push_async_callback(cancel_tasks, [limiter])
            logger.info("The relay is listening on %s, for %s.", self._listen, address)
            with relay.announcer.announce_listener(address, authority_pem):
                await relay.announcer.wait_for_other_address(address, RENEWAL_AGE_SECONDS)

    @translate_os_errors()
    def _write_certificate(self, host: str) -> str:
        """Return the certificate of a new authority, whose key is discarded.

        Sites get it from a hub, and trust it for this relay only. So the relay's key cannot be used to pose as a hub.
        """
        authority = create_authority("replayhub relay")
        server = issue_server_certificate(authority, "relay", [host])
        for path, text in zip(self._paths, (server.chain_pem, server.key_pem), strict=True):
            write_private_file(path, text)
        return authority.certificate_pem
