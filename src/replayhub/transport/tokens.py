"""Bearer tokens. They have 256 random bits, so an unsalted hash of one is no secret."""

import secrets

from blake3 import blake3


def create_token() -> str:
    return f"rh1_{secrets.token_urlsafe(32)}"


def hash_token(token: str) -> str:
    return blake3(token.encode()).hexdigest()
