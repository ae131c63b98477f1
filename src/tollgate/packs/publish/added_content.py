"""The submodule commits and LFS objects that passed trees add, so that a landing can ask for them again.

Only a worker knows exactly what a checkout needs. It names the tree when it confirms them after a pass.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from tollgate.base.errors import TollgateError
from tollgate.packs.faults import Unbuildable
from tollgate.packs.publish.blame import NoObject, NoRepository
from tollgate.packs.requests import AnyQuestion, Confirm
from tollgate.packs.transfer import SourceRequest

# A server that is down holds up no landing for longer, since it has not said that anything is gone.
ANSWER_SECONDS = 5.0


class AddedContent:
    def __init__(self, ask: Callable[[SourceRequest], Awaitable[object]]) -> None:
        self._ask = ask
        self.by_tree: dict[str, set[Confirm]] = {}

    def note(self, request: SourceRequest) -> SourceRequest:
        """Returns it without the tree, so that the builds of several trees share one request to a server."""
        question = msgspec.json.decode(request.json, type=AnyQuestion)
        if not (isinstance(question, Confirm) and question.passed_tree):
            return request
        plain = msgspec.structs.replace(question, passed_tree="")
        self.by_tree.setdefault(question.passed_tree, set()).add(plain)
        return SourceRequest.of(plain)

    def keep_only(self, trees: set[str | None]) -> None:
        self.by_tree = {tree: added for tree, added in self.by_tree.items() if tree in trees}

    async def first_dropped(self, steps: Sequence[tuple[str, str]]) -> tuple[str, str] | None:
        """Takes each tree with the one that it lands on. Returns one that lacks content now, and why."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(ANSWER_SECONDS):
                for onto, tree in steps:
                    for question in self.by_tree.get(tree, set()) - self.by_tree.get(onto, set()):
                        if why := await self._why_missing(question):
                            return tree, why
        return None

    async def _why_missing(self, question: Confirm) -> str | None:
        with contextlib.suppress(TollgateError):
            try:
                await self._ask(SourceRequest.of(question))
            except (Unbuildable, NoObject, NoRepository) as error:
                return str(error)
        return None
