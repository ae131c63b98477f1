from collections.abc import Callable, Iterator
from typing import Any

import pytest

from tests.stories.story import Story
from tollgate.policy.registry import POLICIES


@pytest.fixture
def begin() -> Iterator[Callable[..., Story]]:
    """Begins a story with its own settings. However it goes, it must come to a clean end."""
    stories: list[Story] = []

    def begin_story(*policy: Any, **settings: Any) -> Story:
        stories.append(Story(*policy, **settings))
        return stories[-1]

    yield begin_story
    for story in stories:
        story.the_end()


@pytest.fixture
def gate(begin: Callable[..., Story]) -> Story:
    return begin()


@pytest.fixture(params=sorted(POLICIES))
def policy(request: pytest.FixtureRequest) -> str:
    return request.param
