"""Decides which of the records of one key wins."""

from collections.abc import Collection

import msgspec

from replayhub.catalog.settings.records import (
    Credential,
    Setting,
    Succession,
)


def get_precedence(setting: Setting) -> tuple[int, int, bytes, int, bytes]:
    """Of two copies of one record the longer wins, because an older release drops fields when it writes a copy."""
    provenance = msgspec.msgpack.encode((setting.actor, setting.reason, setting.time))
    body = msgspec.msgpack.encode(setting)
    return setting.finality, setting.version, provenance, len(body), body


def _get_succession(credential: Credential) -> Succession:
    return credential.succession or Succession((), ())


def _is_replaced(credential: Credential, successor: Credential) -> bool:
    """Return whether `successor` descends from `credential`. Records without `replaced_hashes` show it by times."""
    times, succession = _get_succession(credential).replacement_times, _get_succession(successor)
    return successor.epoch > credential.epoch and (
        any(token_hash in succession.replaced_hashes for token_hash in credential.token_hashes)
        or (bool(times) and succession.replacement_times[: len(times)] == times)
    )


def _get_fork_precedence(credential: Credential) -> tuple[object, ...]:
    """Of two replacements of one token, the earlier confirmed one wins, whatever followed the later one.

    If neither is confirmed, the later one is the operator's retry.
    """
    succession = _get_succession(credential)
    times = succession.replacement_times
    if succession.is_provisional:
        return False, times[-1:], get_precedence(credential)
    return True, credential.epoch - len(times), [-time for time in times], get_precedence(credential)


def select_operator_credential(records: Collection[Credential]) -> Credential:
    """Follow the replacements of the best record's token to a token that no record replaces.

    Tokens are replaced, not records: a failed command and its retry are two records of one token.
    """
    candidates = records
    while candidates:  # The epoch rises with each iteration.
        winner = max(candidates, key=_get_fork_precedence)
        attempts = [record for record in records if record.token_hashes == winner.token_hashes]
        candidates = [
            record
            for record in records
            if record.epoch > winner.epoch and any(_is_replaced(attempt, record) for attempt in attempts)
        ]
    if winner.succession is None:
        return winner
    nonces = {nonce for attempt in attempts for nonce in _get_succession(attempt).ratified_nonces}
    succession = msgspec.structs.replace(winner.succession, ratified_nonces=tuple(sorted(nonces)))
    return msgspec.structs.replace(winner, succession=succession)
