"""Open bugs of the forges. Each has a row in docs/reference/known-issues.md."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from tests.forge.github import model
from tests.forge.github.test_adapter import forge, team  # noqa: F401
from tollgate.forge.gitea.action_runs import RunIds
from tollgate.forge.github import wire
from tollgate.forge.interface import ForgeRefused
from tollgate.forge.reconciler import Reconciler
from tollgate.forge.report import Comment


@pytest.mark.xfail(strict=True, raises=ForgeRefused, reason="the refusal ends every later group of writes")
async def test_a_refused_comment_holds_back_only_its_own_group_of_writes():
    locked = SimpleNamespace(comment=AsyncMock(side_effect=ForgeRefused("the issue is locked", 403)))
    reconciler, pull = SimpleNamespace(_forge=locked), SimpleNamespace(number=1)
    assert not await Reconciler._write(reconciler, pull, [Comment("lint failed")])


@pytest.mark.parametrize(
    "action",
    ["edited", pytest.param("unlabeled", marks=pytest.mark.xfail(strict=True, raises=AssertionError))],
)
async def test_github_reads_a_pull_request_again_when_it_loses_a_label(team, forge, action):  # noqa: F811
    number = team.open("a").number
    forge._news._read[number] = ()
    news = {"repository": {"full_name": model.REPO}, "action": action, "pull_request": {"number": number}}
    assert forge._news._worth_a_look(msgspec.convert(news, wire.Delivery)) == [number]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search has passed the newest id")
async def test_the_search_for_a_deleted_run_does_not_hide_the_next_run():
    numbers = {1: 1}
    ids = RunIds(AsyncMock(side_effect=numbers.get))
    await ids.find(2)
    numbers[3] = 3
    assert [await ids.find(3) for _ in range(3)][-1] == 3
