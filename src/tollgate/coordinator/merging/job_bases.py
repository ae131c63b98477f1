"""Gives each build the commit that its job compares its tree with. `core/bases.py` says what must show."""

from collections.abc import Awaitable, Callable, Hashable

from tollgate.core.model import EVERYTHING, Build, Change, Span
from tollgate.core.state import State
from tollgate.git.merge import selection
from tollgate.git.merge.conflicts import MOST_LANDINGS, first_parent_steps
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.selection import Touched
from tollgate.git.mirror.mirror import Main, Mirror

# What a piece of work touched is forgotten once so many builds in a row have not needed it.
REMEMBERED_FOR_BUILDS = 200


class JobBases:
    def __init__(self, state: State, mirror: Mirror, merger: Merger) -> None:
        self._state, self._mirror, self._merger = state, mirror, merger
        # By build.
        self._made: dict[int, str] = {}
        mirror.maintenance.in_use["bases"] = lambda: list(self._made.values())
        self._touched: dict[Hashable, list[Touched] | None] = {}
        self._touched_earlier: dict[Hashable, list[Touched] | None] = {}
        self._served = 0

    async def base_of(self, build: Build, tree: str, main: Main) -> str:
        state, objects, at = self._state, self._mirror.objects, build.planned_at
        self._served += 1
        if self._served % REMEMBERED_FOR_BUILDS == 0:
            self._made = {id: each for id, each in self._made.items() if id in state.live_builds}
            self._touched, self._touched_earlier = {}, self._touched
        subject = state.changes.get(build.subject or 0)
        held = await self._held(build, main)
        also = [await self._remembered(span, self._of_span, span) for span in build.also]
        if None in also:
            base = selection.write_empty(objects, build.base, at)
        else:
            base = selection.before_recent_landings(objects, build.base) if build.with_landed else build.base
            others = [touched for each in also for touched in each or ()]
            base = await selection.write_showing(objects, base, tree, held, others, at)
            if subject:
                self._made[build.id] = base
                fork = await self._merger.fork_of(subject.commit, main.history)
                widely = build.purpose == "control"
                base = await selection.write_base(
                    objects, base, tree, subject.commit, fork, at, widely=widely, by_mode=build.with_landed
                )
        if base != build.base:
            self._made[build.id] = base
        return base

    async def _held(self, build: Build, main: Main) -> list[Touched]:
        """What its changes touch, and the landings since its base."""
        state, found = self._state, list[Touched]()
        if build.id not in state.builds:
            return found
        changes = [state.changes.get(id) for id in state.members(build)]
        # A scout is on the main of its day, which may be gone.
        is_on_main = build.kind != "scout" and not state.candidates[build.candidate].void
        commit = main.commit
        while is_on_main and commit != build.base and (parents := self._mirror.objects.parents_of(commit)):
            found += await self._remembered(commit, self._of_landing, commit) or ()
            commit = parents[0]
        for change in changes:
            if change and change.state != "merged" and (is_on_main or change.state == "queued"):
                found += (
                    await self._remembered((change.id, change.needs), self._of_change, change, main) or ()
                )
        return found

    async def _remembered(
        self, key: Hashable, find: Callable[..., Awaitable[list[Touched] | None]], *arguments: object
    ) -> list[Touched] | None:
        if key not in self._touched:
            earlier = self._touched_earlier
            self._touched[key] = earlier.pop(key) if key in earlier else await find(*arguments)
        return self._touched[key]

    async def _of_change(self, change: Change, main: Main) -> list[Touched]:
        return await self._since_fork(change.commit, main.history)

    async def _of_landing(self, commit: str) -> list[Touched]:
        """The changes that one pass carried may undo each other."""
        objects = self._mirror.objects
        before, *merged = objects.parents_of(commit)
        found = [await selection.touched_between(objects, before, commit)]
        for each in merged if len(merged) > 1 else ():
            found += await self._since_fork(each, before)
        return found

    async def _of_span(self, span: Span) -> list[Touched] | None:
        """None if that is every path, or can't be told any more."""
        mirror = self._mirror
        if span == EVERYTHING or await mirror.fetch(id for id in (span.old, span.new) if not mirror.has(id)):
            return None
        if not span.of_main:
            return await self._since_fork(span.new, span.old)
        if len(steps := await first_parent_steps(mirror, span.new, span.old)) >= MOST_LANDINGS:
            return None
        return [touched for after, _ in steps for touched in await self._of_landing(after)]

    async def _since_fork(self, commit: str, main: str) -> list[Touched]:
        fork = await self._merger.fork_of(commit, main)
        return [await selection.touched_between(self._mirror.objects, fork, commit)]
