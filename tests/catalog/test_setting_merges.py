"""Seeded histories of the operator's token, merged in every arrival order."""

import itertools
import random

import pytest
from msgspec.structs import replace

from replayhub.catalog.settings import Authorization, Credential, HubMember, SchemaPolicy, Settings, Succession

ROOT = Credential(name="admin", role="operator", token_hashes=("root",))


def replace_token(parent, token_hash, time, nonces=(), *, is_provisional=False, has_hashes=True):
    previous = parent.succession or Succession((), ())
    hashes = (*previous.replaced_hashes, *parent.token_hashes) if has_hashes else ()
    succession = Succession((*previous.replacement_times, time), nonces, hashes, is_provisional)
    counts = {"epoch": parent.epoch + 1, "version": parent.version + 1}
    return replace(parent, token_hashes=(token_hash,), succession=succession, time=time, **counts)


def confirm_token(record):
    return replace(record, succession=replace(record.succession, is_provisional=False), version=record.version + 1)


def get_token_hash(settings):
    return settings.get(Credential, "admin").token_hashes[0]


def check_every_order(records, expected_hash):
    for permutation in itertools.permutations(records):
        settings, replaced_hashes = Settings([ROOT]), set()
        for record in permutation:
            settings.apply(record)
            replaced_hashes.update(record.succession.replaced_hashes if record.succession else ())
            assert get_token_hash(settings) not in replaced_hashes
        assert get_token_hash(settings) == expected_hash
        assert settings.list_settings() == Settings([*settings.list_settings(), *records]).list_settings()


@pytest.mark.parametrize("has_hashes", [True, False])
@pytest.mark.parametrize("seed", range(12))
def test_failed_attempts_with_the_same_token_never_undo_a_later_replacement(seed, has_hashes):
    generator, current, records = random.Random(seed), ROOT, []
    while len(records) < 5:
        token_hash, parent = f"token-{len(records)}", current
        for _ in range(generator.randint(1, 2)):  # The hubs' clocks are arbitrary.
            current = replace_token(parent, token_hash, generator.random(), has_hashes=has_hashes)
            records.append(current)
    check_every_order(records, token_hash)


@pytest.mark.parametrize("seed", range(12))
def test_failed_attempts_with_another_token_lose_to_the_confirmed_retry(seed):
    generator, current, records = random.Random(seed), ROOT, []
    for index in range(2):
        failed = replace_token(current, f"abandoned-{index}", generator.random(), is_provisional=True)
        retry = replace_token(current, f"token-{index}", generator.random(), is_provisional=True)
        current = confirm_token(retry)
        records += [failed, retry, current]
    check_every_order(records, "token-1")


def test_later_fork_loses_whatever_follows_either_replacement():
    first, fork = replace_token(ROOT, "first", 1.0), replace_token(ROOT, "fork", 2.0)
    second = replace_token(first, "second", 4.0, is_provisional=True)
    check_every_order([first, second, fork, replace_token(fork, "fork-2", 3.0)], "second")


@pytest.mark.parametrize("has_hashes", [True, False])
def test_copy_without_succession_does_not_outlast_its_token(has_hashes):
    first = replace_token(ROOT, "first", 1.0, has_hashes=has_hashes)
    second = replace_token(first, "second", 2.0, has_hashes=has_hashes)
    check_every_order([first, replace(first, succession=None), second], "second")


@pytest.mark.parametrize("releases", list(itertools.product(["epoch", "times", "hashes"], repeat=3)))
def test_hubs_of_any_release_may_take_turns_to_replace_the_token(releases):
    records = [ROOT]
    for index, release in enumerate(releases):
        record = replace_token(records[-1], f"token-{index}", index + 1.0, has_hashes=release == "hashes")
        records.append(replace(record, succession=None) if release == "epoch" else record)
    check_every_order(records, "token-2")


def test_copy_without_authorization_does_not_validate_a_void_grant():
    grant = Credential(name="site", role="site", token_hashes=("late",), authorization=Authorization("root", 1))
    for records in itertools.permutations([grant, replace(grant, authorization=None), replace_token(ROOT, "new", 1.0)]):
        assert Settings(records).get(Credential, "site").token_hashes == ()


@pytest.mark.parametrize("is_confirmed", [False, True])
@pytest.mark.parametrize("grantor", ["root", "first"])
def test_unratified_grant_is_valid_only_until_the_replacement_of_its_token_is_confirmed(grantor, is_confirmed):
    grant = Credential(name="site", role="site", token_hashes=("late",), authorization=Authorization(grantor, 1))
    first = replace_token(ROOT, "first", 1.0)
    second = replace_token(first, "second", 2.0, is_provisional=True)
    for records in itertools.permutations([grant, first, second, confirm_token(second) if is_confirmed else second]):
        assert Settings(records).is_void(grant) == (is_confirmed or grantor == "root")


def test_stored_records_of_equal_version_keep_their_winner():
    winner = SchemaPolicy(name="network", is_required=True, version=1, reason="longer", time=1.0)
    for records in itertools.permutations([winner, replace(winner, is_required=False, reason="short", time=2.0)]):
        assert Settings(records).list_settings() == [winner]


@pytest.mark.parametrize(
    ("is_ratified", "has_started", "cancellation_count", "expected_state"),
    [(True, False, 0, "active"), (False, True, 0, "leaving"), (False, True, 1, "active"), (False, False, 0, "removed")],
)
def test_hub_added_after_a_failed_replacement(is_ratified, has_started, cancellation_count, expected_state):
    credential = Credential(name="hub", role="hub", token_hashes=("hub",), authorization=Authorization("root", 7))
    records = [
        HubMember(name="hub", url="https://hub", cancellation_count=cancellation_count),
        credential,
        replace(credential, version=1, has_started=has_started),
        replace_token(ROOT, "new", 1.0),
        replace_token(ROOT, "new", 2.0, (7,) if is_ratified else ()),
    ]
    for permutation in itertools.permutations(records):
        settings = Settings(Settings(permutation).list_settings())
        assert settings.get(HubMember, "hub").state == expected_state
        assert bool(settings.get(Credential, "hub").token_hashes) == (expected_state != "removed")
