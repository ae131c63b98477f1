"""Gives each build the commit that its job compares its tree with. The core says what must show."""

import functools
from collections.abc import Awaitable, Callable, Hashable
from typing import NamedTuple

from tollgate.core.model import ALL_FILES, Build, Debt, Probe, Span
from tollgate.core.state import State
from tollgate.git.commits import parse_landed
from tollgate.git.merge import selection
from tollgate.git.merge.conflicts import MOST_LANDINGS, first_parent_steps
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.moves import Moves
from tollgate.git.merge.selection import Touched
from tollgate.git.mirror.mirror import Main, Mirror

# What a piece of work touched is forgotten once so many builds in a row have not needed it.
REMEMBERED_FOR_BUILDS = 200


class _Work(NamedTuple):
    """A change's fork from main moves on when main gets some of its commits."""

    id: int
    commit: str
    times_reached: int | None


class JobBases:
    def __init__(self, state: State, mirror: Mirror, merger: Merger) -> None:
        self._state, self._mirror, self._merger = state, mirror, merger
        self._moves = Moves(mirror)
        # By build.
        self._made: dict[int, str] = {}
        mirror.maintenance.in_use["bases"] = lambda: list(self._made.values())
        self._touched: dict[Hashable, list[Touched] | None] = {}
        self._touched_earlier: dict[Hashable, list[Touched] | None] = {}
        self._served = 0

    async def base_of(self, build: Build, tree: str, main: Main) -> str:
        """`main` is the state's main at the call."""
        if self._state.runs_all_tests:
            return build.base
        objects, subject = self._mirror.objects, self._state.changes.get(build.subject or 0)
        base = self._true_base(build)
        made, widest_on = await self._showing(build, base, tree, await self._held(build, main), main)
        if subject:
            fork, at = await self._merger.fork_of(subject.commit, main.history), build.planned_at
            made = self._made[build.id] = await selection.write_base(
                objects,
                self._moves,
                made,
                tree,
                subject.commit,
                fork,
                at,
                widely=build.purpose != "fix_search" and not widest_on,
            )
        if widest_on:
            made = await self._widened(build, widest_on, made, tree)
        if subject and build.with_landed:
            # After the suspect's, so that each file keeps the status which the suspect's own diff gives it.
            before = selection.before_recent_landings(objects, build.base)
            landed = await self._landed_between(before, build.base, main)
            made = self._made[build.id] = await selection.write_showing(
                objects, self._moves, made, tree, landed, [], at
            )
        if subject and ALL_FILES in build.also:
            # The suspect's own build lacks these, and the job may want one, such as a news file. So it gets
            # every file only if main passes without them. After a failure, a moved file's tests must run.
            has_failed_so = ALL_FILES in self._state.debts.get(subject.id, Debt()).spans
            made = self._made[build.id] = await selection.write_hiding_deletions(
                objects, self._moves, made, tree, subject.commit, fork, at, and_moves=not has_failed_so
            )
        return made

    def with_true_base(self, build: Build, base: str) -> tuple[str, ...]:
        """As `Ticket.bases`. A base that was made, in however many steps, becomes one commit."""
        objects, true_base = self._mirror.objects, self._true_base(build)
        if base == true_base:
            return (base,)
        tree, message, at = objects.tree_of(base), "A base that selects tests\n", int(build.planned_at)
        made = self._made[build.id] = objects.write_commit(tree, [true_base], message, at=at)
        return made, true_base

    def _true_base(self, build: Build) -> str:
        """The real commit of main from which its base is made."""
        if build.with_landed and not build.subject and not self._state.runs_all_tests:
            return selection.before_recent_landings(self._mirror.objects, build.base)
        return build.base

    async def base_of_probe(self, build: Build, probe: Probe, tree: str, main: Main) -> str:
        if self._state.runs_all_tests:
            return build.base
        change = self._state.changes[build.change or 0]
        held = await self._landed_between(build.base, probe.onto, main)
        for commit in (*probe.carried, change.commit):
            held += await self._beyond(commit, probe.onto, main)
        # An earlier main may lack the squash of a parent that it undoes.
        held += await self._beyond(change.commit, change.failed_on or probe.onto, main)
        made, widest_on = await self._showing(build, build.base, tree, held, main)
        if widest_on:
            made = await self._widened(build, widest_on, made, tree)
        if other := probe.also_selects:
            history = await self._mirror.squashes.history_of(probe.onto, main.history)
            fork, at = await self._merger.fork_of(other, history), build.planned_at
            made = await selection.write_base(
                self._mirror.objects, self._moves, made, tree, other, fork, at, widely=False
            )
        return made

    async def _showing(
        self, build: Build, base: str, tree: str, held: list[Touched], main: Main
    ) -> tuple[str, str | None]:
        """If every other file must show too, the second is a base that shows all but what is borrowed."""
        self._served += 1
        if self._served % REMEMBERED_FOR_BUILDS == 0:
            self._made = {id: each for id, each in self._made.items() if id in self._state.live_builds}
            self._touched, self._touched_earlier = {}, self._touched
        landed, borrowed, is_widest = list[Touched](), list[Touched](), False
        for span in build.also:
            key = (span, build.base) if span.reached else span
            touched = await self._remembered(key, self._of_span, span, build.base, main)
            (landed if span.of_main or span.reached else borrowed).extend(touched or ())
            is_widest |= touched is None
        write = functools.partial(selection.write_showing, self._mirror.objects, self._moves, base, tree)
        made = await write(held + landed, borrowed, build.planned_at)
        if made != build.base:
            self._made[build.id] = made
        return made, await write(held + landed, [], build.planned_at) if is_widest else None

    async def _widened(self, build: Build, base: str, made: str, tree: str) -> str:
        widest = await selection.write_widest(self._mirror.objects, base, made, tree, build.planned_at)
        self._made[build.id] = widest
        return widest

    async def _held(self, build: Build, main: Main) -> list[Touched]:
        """What its changes touch, and the landings since its base."""
        state = self._state
        if build.id not in state.builds:
            return []
        # A scout is on the main of its day, which may be gone.
        is_on_main = build.kind != "scout" and not state.candidates[build.candidate].void
        # Read before any wait, since a landing alters the changes and leaves `main` behind.
        changes = list(filter(None, map(state.changes.get, state.members(build))))
        keys = [_Work(each.id, each.commit, each.times_reached) for each in changes if each.state == "queued"]
        ended = [each.commit for each in changes if each.state != "queued" and not is_on_main]
        found = await self._landed_between(build.base, main.commit, main) if is_on_main else []
        for commit in filter(self._mirror.has, ended):
            found += await self._beyond(commit, build.base, main)
        for key in keys:
            found += await self._remembered(key, self._since_fork, key.commit, main.history) or ()
        return found

    async def _landed_between(self, base: str, commit: str, main: Main) -> list[Touched]:
        found = list[Touched]()
        while commit != base and (parents := self._mirror.objects.parents_of(commit)):
            found += await self._remembered(commit, self._of_landing, commit, main) or ()
            commit = parents[0]
        return found

    async def _remembered(
        self, key: Hashable, find: Callable[..., Awaitable[list[Touched] | None]], *arguments: object
    ) -> list[Touched] | None:
        if key not in self._touched:
            known = self._touched_earlier
            found = known.pop(key) if key in known else await find(*arguments)
            self._touched[key] = found
        return self._touched[key]

    async def _of_landing(self, commit: str, main: Main) -> list[Touched]:
        """A change touches more than its landing shows, if main or a change beside it has the same edit."""
        mirror, objects = self._mirror, self._mirror.objects
        before = objects.parents_of(commit)[0]
        found = [(await selection.touched_between(objects, before, commit))._replace(landed_as=commit)]
        landed = parse_landed(commit, "", objects.message_of(commit))
        for each in landed.changes if landed else ():
            if mirror.has(each.commit):
                key = _Work(each.id, each.commit, None)
                found += await self._remembered(key, self._beyond, each.commit, before, main) or ()
        return found

    async def _beyond(self, commit: str, earlier_main: str, main: Main) -> list[Touched]:
        return await self._since_fork(
            commit, await self._mirror.squashes.history_of(earlier_main, main.history)
        )

    async def _of_span(self, span: Span, base: str, main: Main) -> list[Touched] | None:
        """None if that is every path, or can't be told any more."""
        mirror = self._mirror
        commits = filter(None, (span.old, span.new))
        if not span.new or await mirror.fetch(id for id in commits if not mirror.has(id)):
            return None
        if span.is_last_landings:
            before = selection.before_recent_landings(mirror.objects, span.new, only_landings=True)
            return await self._landed_between(before, span.new, main)
        if span.reached:
            (then,), (now,) = [await self._beyond(span.new, each, main) for each in (span.old, base)]
            return [
                (await selection.touched_between(mirror.objects, then.fork, now.fork))._replace(
                    landed_as=now.fork
                )
            ]
        if not span.of_main:
            return await self._beyond(span.new, span.old, main)
        if len(steps := await first_parent_steps(mirror, span.new, span.old)) >= MOST_LANDINGS:
            return None
        return [touched for after, _ in steps for touched in await self._of_landing(after, main)]

    async def _since_fork(self, commit: str, main: str) -> list[Touched]:
        fork = await self._merger.fork_of(commit, main)
        return [await selection.touched_between(self._mirror.objects, fork, commit)]
