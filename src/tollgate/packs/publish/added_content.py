"""The submodule commits and LFS objects that passed trees add, so that a landing can ask for them again.

A worker names the tree when it confirms them after a pass. On a team's own CI, the leader lists them itself.
"""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence

import msgspec

from tollgate.base.errors import TollgateError
from tollgate.packs.faults import Unbuildable
from tollgate.packs.requests import AnyQuestion, Confirm
from tollgate.packs.transfer import SourceRequest
from tollgate.runtime.tasks import all_of

# A landing rides out this much of a server's trouble. After that its tree is built again, and a build knows
# how long to wait and whom to blame.
PATIENCE_SECONDS = 10.0
RETRY_SECONDS = 0.5
AT_ONCE = 8


class AddedContent:
    def __init__(self, ask: Callable[[SourceRequest], Awaitable[object]]) -> None:
        self._ask = ask
        self.by_tree: dict[str, set[Confirm]] = {}
        # Trees that add something, and whose lists did not reach this leader.
        self.unknown: set[str] = set()
        # Returns once the next leader would know of both.
        self.save: Callable[[], Awaitable[None]] | None = None
        # The leader sets this where no worker lists them. It takes a base and a tree.
        self.list_needs: Callable[[str, str], Awaitable[set[Confirm]]] | None = None

    async def note(self, request: SourceRequest) -> SourceRequest:
        """Returns it without the tree, so that the builds of several trees share one request to a server."""
        question = msgspec.json.decode(request.json, type=AnyQuestion)
        if not (isinstance(question, Confirm) and question.passed_tree):
            return request
        plain = msgspec.structs.replace(question, passed_tree="")
        self.by_tree.setdefault(question.passed_tree, set()).add(plain)
        # The worker reports its pass only after this.
        if self.save:
            await self.save()
        return SourceRequest.of(plain)

    def keep_only(self, trees: set[str | None]) -> None:
        self.by_tree = {tree: added for tree, added in self.by_tree.items() if tree in trees}
        self.unknown = {tree for tree in self.unknown if tree in trees}

    def forget(self, tree: str) -> None:
        """Its pass is void, and the next will name all that it adds."""
        self.by_tree.pop(tree, None)
        self.unknown.discard(tree)

    async def first_unconfirmed(self, steps: Sequence[tuple[str, str]]) -> tuple[str, str] | None:
        """Takes each tree with the one that it lands on. Returns one that may lack content now, and why."""
        confirmed: set[Confirm] = set()
        for onto, tree in steps:
            if tree in self.unknown:
                return (
                    tree,
                    "the list of the LFS objects and submodule commits that it adds went with a leader",
                )
            try:
                confirmed |= await self._confirm_added(onto, tree, confirmed)
            except (TollgateError, OSError) as error:
                return tree, str(error)
        return None

    async def defect(self, base: str, tree: str) -> str | None:
        """Why no clone could check the tree out. Raises while a server's trouble is not the tree's fault."""
        try:
            await self._confirm_added(base, tree, set())
        except Unbuildable as error:
            return str(error)
        return None

    async def _confirm_added(self, onto: str, tree: str, confirmed: set[Confirm]) -> set[Confirm]:
        if self.list_needs:
            added = await self.list_needs(onto, tree)
        else:
            added = self.by_tree.get(tree, set()) - self.by_tree.get(onto, set())
        questions = list(added - confirmed)
        for first in range(0, len(questions), AT_ONCE):
            await all_of(map(self.confirm, questions[first : first + AT_ONCE]))
        return added

    async def confirm(self, question: Confirm) -> None:
        give_up_at = time.monotonic() + PATIENCE_SECONDS
        while True:
            try:
                await self._ask(SourceRequest.of(question))
                return
            except TollgateError as error:
                if isinstance(error, Unbuildable) or time.monotonic() >= give_up_at:
                    raise
            await asyncio.sleep(RETRY_SECONDS)
