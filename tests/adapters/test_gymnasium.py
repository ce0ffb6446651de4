import pytest

gymnasium = pytest.importorskip("gymnasium")

from gymnasium.utils.env_checker import check_env  # noqa: E402

ENVIRONMENT_ID = "replayhub.adapters.gymnasium:replayhub/Landmark-v0"


@pytest.mark.filterwarnings("error")
def test_the_environment_passes_the_checker_without_warnings():
    check_env(gymnasium.make(ENVIRONMENT_ID, task="dark-ramp", site_index=3).unwrapped)


def test_an_episode_is_truncated_after_40_steps():
    environment = gymnasium.make(ENVIRONMENT_ID)
    environment.reset(seed=0)
    assert [environment.step(index % 2)[2:4] for index in range(40)] == [(False, False)] * 39 + [(False, True)]


def test_following_the_reward_terminates_at_the_landmark():
    environment, action = gymnasium.make(ENVIRONMENT_ID).unwrapped, 0
    environment.reset(seed=0)
    for _ in range(100):
        _, reward, terminated, _, info = environment.step(action % 6)
        if reward < 0:
            environment.step(action % 6 ^ 1)  # The opposite move.
            action += 1
        if terminated:
            break
    assert terminated
    assert info["distance"] <= 1


@pytest.mark.filterwarnings("ignore:.*render_mode")
def test_render_mode_must_be_none():
    assert gymnasium.make(ENVIRONMENT_ID, render_mode=None).render_mode is None
    with pytest.raises(ValueError, match="render_mode must be None"):
        gymnasium.make(ENVIRONMENT_ID, render_mode="human")
