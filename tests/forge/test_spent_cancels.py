"""A `/try cancel` that has ended a try is never judged again."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from tollgate.forge.tries import TryCommands, TryMessages


@pytest.mark.parametrize(
    "state, target, mergers", [("merged", "main", {"ann"}), ("open", "other", {"ann"}), ("open", "main", ())]
)
async def test_it_is_not_refused_after_a_merge_a_new_target_or_a_loss_of_rights(state, target, mergers):
    events = [SimpleNamespace(id=text, text=text, by="ann", edited=False) for text in ("/try", "/try cancel")]
    pull = SimpleNamespace(number=1, state=state, target=target, events=events)
    terms = SimpleNamespace(branch="main", key=lambda pull, event: event.id)
    commands = TryCommands(forge := AsyncMock(), AsyncMock(), terms, TryMessages(""), Mock())
    commands._has_said = lambda *_: False
    await commands._answer(pull, events[1], frozenset(mergers), {"/try": SimpleNamespace(state="cancelled")})
    forge.comment.assert_not_called()
