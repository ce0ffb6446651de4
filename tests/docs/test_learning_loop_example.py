"""The first loop of docs/python-api.md."""

from unittest.mock import Mock

import numpy as np

from tests.docs.pages import ROOT, parse_page


def test_documented_loop_continues_beyond_the_rejection_limit(world, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("replayhub.site.agents.sessions.MAX_REJECTION_COUNT", 2)
    monkeypatch.setattr("replayhub.Agent", lambda name, kit: world.open_agent(name))
    world.add_segments(3)
    source = next(token.content for token in parse_page(ROOT / "docs/python-api.md") if token.info == "python")
    learner = Mock(collect_episodes=lambda: {"other_column": np.zeros(1)})
    exec(source.replace("while True", "for _ in [0]"), {"learner": learner, "checkpoint": None, "save": Mock()})
    learner.train.assert_called_once()
