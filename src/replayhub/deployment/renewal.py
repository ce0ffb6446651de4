"""Renews a running node's token and TLS certificate. Each step replaces one file atomically, so a crash is harmless.

A node writes `token.next`, registers its hash, and changes to it once every hub accepts it, or once half of the old
token's lifetime has passed (for a hub, after a day's uptime). A wrong `issuer.key` loses nothing. While a wrong clock
makes new tokens look expired, the node keeps its token and retries at growing intervals of up to a day. A node with 100
unexpired tokens may add one in 30 days.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable

from replayhub.catalog.settings import Credential, RenewedToken
from replayhub.config_files import read_text, write_private_file
from replayhub.deployment.certificates import (
    SERVER_LIFETIME,
    get_chain_expiry_time,
    get_expiry_time,
    renew_server_certificate,
)
from replayhub.deployment.config import NodeDirectory
from replayhub.deployment.hub_client import HubDialer
from replayhub.errors import ConflictError, ReplayHubError
from replayhub.node.base import Node
from replayhub.node.links import HubLink
from replayhub.site.site import Site
from replayhub.transport.messages.access import RenewToken
from replayhub.transport.messages.sync import Ping
from replayhub.transport.server import Endpoint
from replayhub.transport.tokens import TOKEN_LIFETIME_SECONDS, create_token, hash_token

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 2.0
RENEWAL_AGE_SECONDS = 90 * 86_400.0  # Early, so that a backup or an offline node stays usable for two years.
MIN_DISCARD_INTERVAL_SECONDS = 10.0
MAX_DISCARD_INTERVAL_SECONDS = 86_400.0
ABSENT_PEER_TIMEOUT_SECONDS = 86_400.0


class CredentialRenewer:
    def __init__(self, node: Node, directory: NodeDirectory, dialer: HubDialer, endpoint: Endpoint) -> None:
        self._node = node
        self._directory = directory
        self._dialer = dialer
        self._endpoint = endpoint
        self._first_token_expiry_time = directory.load_identity().first_token_expiry_time
        self._failing_steps: set[str] = set()
        self._earliest_renewal_time = 0.0  # Monotonic. It limits a node whose wall clock runs ahead of the hubs'.
        self._earliest_discard_time = 0.0  # Monotonic.
        self._discard_interval_seconds = MIN_DISCARD_INTERVAL_SECONDS
        self._start_time = time.monotonic()
        self._report_expiry_time()

    async def check_credentials(self) -> None:
        for step in (self._load_reissued_tokens, self._renew_certificate, self._renew_token):
            await self._run_step(step)
            self._report_expiry_time()

    async def _run_step(self, step: Callable[[], Awaitable[None]]) -> None:
        """A failure, such as a full disk, must stop neither the node nor the other steps."""
        try:
            await step()
            self._failing_steps.discard(step.__name__)
        except (OSError, ValueError, ReplayHubError) as error:
            if step.__name__ not in self._failing_steps:
                logger.warning("Cannot renew the credentials in %s now: %s", self._directory.path, error)
            self._failing_steps.add(step.__name__)

    def _report_expiry_time(self) -> None:
        certificate_expiry_time = get_chain_expiry_time(self._endpoint.certificate_pem)
        self._node.credential_expiry_time = min(self._get_token_expiry_time(), certificate_expiry_time)

    def _get_token_expiry_time(self) -> float:
        return self._find_expiry_time(self._dialer.token) or self._first_token_expiry_time

    def _find_expiry_time(self, token: str) -> float | None:
        settings, name, token_hash = self._node.catalog.settings, self._node.name, hash_token(token)
        if renewal := settings.get(RenewedToken, f"{name}/{token_hash}"):
            return renewal.expiry_time
        credential = settings.get(Credential, name)
        return credential.expiry_time if credential and token_hash in credential.token_hashes else None

    async def _load_reissued_tokens(self) -> None:
        self._dialer.token = self._directory.load_token()
        if isinstance(self._node, Site):
            await self._node.agent_tokens.record_current(self._directory.load_agent_token_hash())

    async def _renew_certificate(self) -> None:
        path = self._directory.certificate_path
        chain_pem = read_text(path)
        age_seconds = time.time() + SERVER_LIFETIME.total_seconds() - get_expiry_time(chain_pem)
        if age_seconds >= RENEWAL_AGE_SECONDS:
            chain_pem = renew_server_certificate(chain_pem, read_text(self._directory.issuer_key_path))
            await asyncio.to_thread(write_private_file, path, chain_pem)
        if chain_pem != self._endpoint.certificate_pem:
            await self._endpoint.reload_certificate()
            logger.info("Loaded a renewed TLS certificate.")

    async def _renew_token(self) -> None:
        reachable_links = self._node.links.list_reachable()
        age_seconds = time.time() + TOKEN_LIFETIME_SECONDS - self._get_token_expiry_time()
        if age_seconds < RENEWAL_AGE_SECONDS or time.monotonic() < self._earliest_renewal_time or not reachable_links:
            return
        next_path = self._directory.next_token_path
        if not next_path.exists():
            await asyncio.to_thread(write_private_file, next_path, create_token())
        next_token = read_text(next_path).strip()
        next_expiry_time = self._find_expiry_time(next_token)
        if next_expiry_time is None:
            link = self._node.environment.random.choice(reachable_links)
            await link.channel.call(RenewToken(hash_token(next_token)))
        elif next_expiry_time <= max(time.time(), self._get_token_expiry_time()):
            self._discard_next_token()
        elif await self._is_accepted_by_hubs(next_token, self._list_required_hubs(age_seconds)):
            next_path.replace(self._directory.token_path)  # Both tokens are valid, so the rename need not be durable.
            self._dialer.token = next_token
            self._earliest_renewal_time = time.monotonic() + RENEWAL_AGE_SECONDS
            logger.info("Renewed the token.")

    def _discard_next_token(self) -> None:
        """It expired unused, or a clock is wrong. Then its successor fails too, so back off: each one is a record."""
        if time.monotonic() >= self._earliest_discard_time:
            self._directory.next_token_path.unlink()  # The node has never depended on it, and keeps its present token.
            self._earliest_discard_time = time.monotonic() + self._discard_interval_seconds
            self._discard_interval_seconds = min(2 * self._discard_interval_seconds, MAX_DISCARD_INTERVAL_SECONDS)
        raise ConflictError("the new token has expired, or expires before the present one. Check the nodes' clocks.")

    def _list_required_hubs(self, age_seconds: float) -> list[HubLink]:
        """Two hubs that each changed to a token unknown to the other could not sync, so every hub must accept it.

        Absent hubs are excepted after half of the token's lifetime. A hub also waits by its monotonic clock, so that a
        jump of the wall clocks during a partition cannot make that partition permanent.
        """
        has_waited = isinstance(self._node, Site) or time.monotonic() - self._start_time > ABSENT_PEER_TIMEOUT_SECONDS
        is_overdue = has_waited and age_seconds > TOKEN_LIFETIME_SECONDS / 2
        return self._node.links.list_reachable() if is_overdue else list(self._node.links)

    async def _is_accepted_by_hubs(self, token: str, links: list[HubLink]) -> bool:
        with contextlib.suppress(ReplayHubError):
            for link in links:
                if not link.is_up:
                    return False
                await self._dialer.create_channel(link.url, token).call(Ping())
            return bool(links)
        return False
