"""Fixtures of the scripted simulations."""

import dataclasses

import pytest

from replayhub.hub.hub import Hub
from tests.harness.caps import LARGE_CAP


@pytest.fixture
def hub_options(monkeypatch):
    """`HubOptions` fields by hub name, which apply from the hub's next start."""
    overrides = {}

    def create_hub(environment, options):
        return Hub(environment, dataclasses.replace(options, **overrides.get(options.name, LARGE_CAP)))

    monkeypatch.setattr("tests.simulation.world.Hub", create_hub)
    return overrides
