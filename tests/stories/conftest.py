from collections.abc import Callable, Iterator
from typing import Any

import pytest

from tests.stories.story import Story
from tollgate.policy.registry import POLICIES


def pytest_generate_tests(metafunc: pytest.Metafunc) -> None:
    """A story is told in both orders, unless it counts the builds of the full proof and is marked so."""
    if "proof_order" not in metafunc.fixturenames:
        return
    orders = [pytest.param({"confirm_first": True}, id=pytest.HIDDEN_PARAM)]
    if not metafunc.definition.get_closest_marker("confirm_first"):
        orders.append(pytest.param({}, id="default order"))
    metafunc.parametrize("proof_order", orders)


@pytest.fixture
def begin(proof_order: dict[str, bool]) -> Iterator[Callable[..., Story]]:
    """Begins a story with its own settings. However it goes, it must come to a clean end."""
    stories: list[Story] = []

    def begin_story(*policy: Any, **settings: Any) -> Story:
        stories.append(Story(*policy, **proof_order | settings))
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
