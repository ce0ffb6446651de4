"""Parses the manual's command lines with the real command line, and runs none."""

import itertools
import re
import shlex

import click
import pytest

from replayhub.cli import main
from tests.docs.pages import PAGE_NAMES, ROOT, list_commands, list_inline_tokens, parse_page

INVOCATION_PATTERN = re.compile(r"(?:^|[|;&] |/bin/|-m )(?:\w+=\S+ )*replayhub (?!COMMAND)(?=(.+))")


@pytest.fixture(autouse=True)
def accept_missing_files(monkeypatch):
    for parameter_type in (click.Path, click.File):
        monkeypatch.setattr(parameter_type, "convert", lambda _self, value, *_context: value)
    monkeypatch.delenv("REPLAYHUB_KIT", raising=False)


def parse_arguments(arguments, *, allow_missing):
    """With `allow_missing`, required parameters and a last option's value may be absent, as they are in prose."""
    command, context = main, click.Context(main, **main.context_settings)
    while isinstance(command, click.Group) and arguments and not arguments[0].startswith("-"):
        _, command, arguments = command.resolve_command(context, arguments)
    try:
        command.make_context(command.name, arguments, parent=context)
    except click.exceptions.Exit:
        pass  # --help or --version.
    except (click.MissingParameter, click.BadOptionUsage, click.exceptions.NoArgsIsHelpError):
        if not allow_missing:
            raise


def find_usage_errors(lines, *, allow_missing=False):
    for line in lines:
        for text in INVOCATION_PATTERN.findall(line):
            words = itertools.takewhile(
                lambda word: not re.match(r"\d?[<>|&;]", word), shlex.split(text, comments=True)
            )
            try:
                parse_arguments(list(words), allow_missing=allow_missing)
            except click.UsageError as error:
                yield f"{line}: {error.format_message()}"


def list_command_names(group):
    for name in group.list_commands(None):
        command = group.get_command(None, name)
        if isinstance(command, click.Group):
            yield from (f"{name} {child_name}" for child_name in list_command_names(command))
        else:
            yield name


@pytest.mark.parametrize("page_name", PAGE_NAMES)
def test_documented_command_lines_parse(page_name, monkeypatch):
    path = ROOT / page_name
    lines = [line for token in parse_page(path) if token.type == "fence" for line in list_commands(token)]
    mentions = [token.content for token in list_inline_tokens(path) if token.type == "code_inline"]
    if any("REPLAYHUB_KIT=" in line for line in lines):
        monkeypatch.setenv("REPLAYHUB_KIT", "admin.toml")
    assert [*find_usage_errors(lines), *find_usage_errors(mentions, allow_missing=True)] == []


@pytest.mark.parametrize(
    "line",
    [
        "replayhub hub restart",
        "replayhub verify",
        "cat ids | replayhub prune --kit admin.toml --ids -",
        "/opt/replayhub/bin/replayhub hub wait --kit admin.toml --timeout soon > log",
    ],
)
def test_invalid_command_lines_are_detected(line):
    assert len(list(find_usage_errors([line]))) == 1


def test_every_command_is_documented():
    text = (ROOT / "docs/cli.md").read_text()
    assert [name for name in list_command_names(main) if f"`{name}`" not in text] == []


def list_documented_kits():
    """Return each command of the table in cli.md with its kit. A semicolon separates groups with different kits."""
    rows = re.findall(
        r"^\| (`.+?`) \| ((?:admin|agent|either|none).*?) \|", (ROOT / "docs/cli.md").read_text(), re.MULTILINE
    )
    return [
        (name, kit)
        for names, kits in rows
        for group, kit in zip(names.split("; "), kits.split("; "), strict=True)
        for name in re.findall(r"`(.+?)`", group)
    ]


def test_help_names_the_documented_kit():
    expected_files = {
        "admin": ["admin.toml"],
        "agent": ["agent.toml"],
        "either": ["admin.toml", "agent.toml"],
        "none": [],
    }
    documented_kits = list_documented_kits()
    assert ("prune", "admin") in documented_kits
    for name, kit in documented_kits:
        command = main
        for word in name.split():
            command = command.get_command(click.Context(command), word)
        description = "".join(option.help for option in command.params if "--kit" in option.opts)
        assert re.findall(r"\w+\.toml", description) == expected_files[kit], name
