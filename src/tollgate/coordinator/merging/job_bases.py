"""Gives each build the commit that its job compares its tree with. The core says what must show."""

import functools
from collections.abc import Awaitable, Callable, Container, Hashable
from typing import NamedTuple

from tollgate.core.model import ALL_FILES, Build, Candidate, Change, Debt, Probe, Span
from tollgate.core.state import State
from tollgate.core.verdicts import controls, lost_builds
from tollgate.git.commits import parse_landed
from tollgate.git.merge import selection
from tollgate.git.merge.conflicts import MOST_LANDINGS, first_parent_steps
from tollgate.git.merge.hidden import NOTHING_HIDDEN, Hidden, HiddenPaths, Stretch
from tollgate.git.merge.merger import Merger
from tollgate.git.merge.moves import Moves
from tollgate.git.merge.selection import Touched
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.runtime.turns import Turns

TIDIED_EVERY_BUILDS = 200
# What a piece of work touched is forgotten once the state lacks it, and so many views have not needed it.
REMEMBERED_FOR_VIEWS = 200
KEPT_VIEWS, REMEMBERED_EDITS = 64, 200_000

# A candidate, and its tree.
_Place = tuple[int, str]


class _Work(NamedTuple):
    """A change's fork from main moves on when main gets some of its commits."""

    id: int
    commit: str
    times_reached: int | None


class _View(NamedTuple):
    """All that decides which paths are hidden, besides the candidate."""

    true_base: str
    base: str
    main: str
    # A scout is on the main of its day, which may be gone. It holds no landings, but changes that have ended.
    is_on_main: bool
    # It holds the changes beyond this depth.
    depth: int


class _Cut(NamedTuple):
    """A stretch, by the trees at its ends. Each change that has ended is given as its commit and a main."""

    before: str
    after: str
    changes: tuple[_Work | tuple[str, str], ...]


class JobBases:
    def __init__(
        self, state: State, mirror: Mirror, merger: Merger, saved_tree: Callable[[int], str | None]
    ) -> None:
        """`saved_tree` gives a candidate's tree, if that is on disk."""
        self._state, self._mirror, self._merger, self._saved_tree = state, mirror, merger, saved_tree
        self._moves, self._turns = Moves(mirror), Turns()
        # By build.
        self._made: dict[int, str] = {}
        self._touched: dict[Hashable, list[Touched] | None] = {}
        self._touched_earlier: dict[Hashable, list[Touched] | None] = {}
        self._builds_served = self._views_made = 0
        self.forget()
        mirror.maintenance.in_use["bases"] = lambda: list(self._made.values())

    def forget(self) -> None:
        """Drops all that assumes an object to be on disk."""
        self._generation, self._hidden = self._mirror.generation, HiddenPaths(self._mirror)
        self._sweeps, self._written = self._mirror.maintenance.sweeps, selection.Written()
        self._views: dict[_View, dict[_Place, Hidden]] = {}
        # By the candidate at the end of each.
        self._stretches: dict[int, tuple[_Cut, Stretch]] = {}

    async def base_of(self, build: Build, tree: str, main: Main) -> str:
        """`main` is the state's main at the call."""
        if self._state.runs_all_tests:
            return build.base
        self._tidy()
        objects, subject = self._mirror.objects, self._state.changes.get(build.subject or 0)
        base = self._true_base(build)
        suspect = self._state.candidates.get(self._state.suspect_of(build)) if subject else None
        # The suspect's content may be what no worker can fetch.
        copies = bool(suspect and lost_builds.last_abort(self._state, suspect))
        failed = controls.files_of_failed_tests(self._state, build, suspect) if suspect else []
        made, widest_on = await self._showing(build, base, tree, await self._held(build, tree, main), main)
        if subject:
            fork, at = await self._merger.fork_of(subject.commit, main.history), build.planned_at
            written, widely = self._written, build.purpose != "fix_search" and not widest_on
            if (key := (made, tree, subject.commit, fork, widely, copies)) not in written.controls:
                written.edits += 1
                written.controls[key] = await selection.write_base(
                    objects, self._moves, made, tree, subject.commit, fork, at, widely=widely, copies=copies
                )
            made = self._made[build.id] = written.controls[key]
        if widest_on:
            made = await self._widened(build, widest_on, made, tree)
        if subject and build.with_landed:
            # After the suspect's, so that each file keeps the status which the suspect's own diff gives it.
            before = selection.before_recent_landings(objects, build.base)
            landed = await self._landed_between(before, build.base, main)
            made = self._made[build.id] = await selection.write_showing(
                objects, self._moves, made, tree, landed, [], at
            )
        if subject and failed and (build.with_landed or await self._adds_or_deletes(subject, main)):
            # A job may run less for this diff than for the suspect's, even if it shows more.
            made = self._made[build.id] = await selection.write_showing_files(objects, made, tree, failed, at)
        if subject and ALL_FILES in build.also:
            # The suspect's own build lacks these, and the job may want one, such as a news file. So it gets
            # every file only if main passes without them. After a failure, a moved file's tests must run.
            has_failed_so = ALL_FILES in self._state.debts.get(subject.id, Debt()).spans
            made = self._made[build.id] = await selection.write_hiding_deletions(
                objects, self._moves, made, tree, subject.commit, fork, at, and_moves=not has_failed_so
            )
        return made

    async def _adds_or_deletes(self, subject: Change, main: Main) -> bool:
        key = _Work(subject.id, subject.commit, subject.times_reached)
        touched = await self._remembered(key, self._since_fork, subject.commit, main.history) or ()
        return not all(edit.old.id and edit.new.id for each in touched for edit in each.files.values())

    def with_true_base(self, build: Build, base: str) -> tuple[str, ...]:
        """As `Ticket.bases`. A base that was made, in however many steps, becomes one commit."""
        objects, true_base = self._mirror.objects, self._true_base(build)
        if base == true_base:
            return (base,)
        made = objects.write_base(objects.tree_of(base), true_base, "tests", build.planned_at)
        self._made[build.id] = made
        return made, true_base

    def _true_base(self, build: Build) -> str:
        """The real commit of main from which its base is made."""
        if build.with_landed and not build.subject and not self._state.runs_all_tests:
            return selection.before_recent_landings(self._mirror.objects, build.base)
        return build.base

    async def base_of_probe(self, build: Build, probe: Probe, tree: str, main: Main) -> str:
        if self._state.runs_all_tests:
            return build.base
        self._tidy()
        change = self._state.changes[build.change or 0]
        held = await self._landed_between(build.base, probe.onto, main)
        if not probe.is_bare:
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
        landed, borrowed, is_widest = list[Touched](), list[Touched](), False
        for span in build.also:
            key = (span, build.base) if span.reached else span
            touched = await self._remembered(key, self._of_span, span, build.base, main)
            (landed if span.of_main or span.reached else borrowed).extend(touched or ())
            is_widest |= touched is None
        write = functools.partial(
            selection.write_showing, self._mirror.objects, self._moves, base, tree, written=self._written
        )
        made = await write(held + landed, borrowed, build.planned_at)
        if made != build.base:
            self._made[build.id] = made
        return made, await write(held + landed, [], build.planned_at) if is_widest else None

    async def _widened(self, build: Build, base: str, made: str, tree: str) -> str:
        widest = await selection.write_widest(self._mirror.objects, base, made, tree, build.planned_at)
        self._made[build.id] = widest
        return widest

    def _tidy(self) -> None:
        if self._generation != self._mirror.generation:
            self.forget()
        if self._sweeps != self._mirror.maintenance.sweeps or self._written.edits > REMEMBERED_EDITS:
            self._sweeps, self._written = self._mirror.maintenance.sweeps, selection.Written()
        self._builds_served += 1
        if self._builds_served % TIDIED_EVERY_BUILDS == 0:
            candidates = self._state.candidates
            self._made = {id: each for id, each in self._made.items() if id in self._state.live_builds}
            for gone in [id for id in self._stretches if id not in candidates or candidates[id].void]:
                del self._stretches[gone]
            for known in self._views.values():
                for place in [each for each in known if each[0] not in self._stretches]:
                    del known[place]

    async def _held(self, build: Build, tree: str, main: Main) -> list[Touched]:
        """What its changes touch, and the landings since its base, as far as a plain diff may hide it."""
        state = self._state
        if build.id not in state.builds:
            return []
        candidate = state.candidates[build.candidate]
        is_on_main = build.kind != "scout" and not candidate.void
        depth = state.root.depth if is_on_main else build.base_depth
        view = _View(self._true_base(build), build.base, main.commit, is_on_main, depth)
        known = self._known_in(view)
        # Read before any wait, since a landing alters the changes and leaves `main` behind.
        lowest, cuts = self._cut(view, candidate, tree, known)
        if not (hidden := known.get(lowest)):
            landed = await self._landed_between(build.base, main.commit, main) if is_on_main else []
            stretch = await self._hidden.of_landings(landed, main.commit)
            hidden = known[lowest] = await self._hidden.after(NOTHING_HIDDEN, stretch, view.true_base)
        for id, cut in reversed(cuts.items()):
            stretch = await self._stretch(id, cut, main)
            hidden = known[id, cut.after] = await self._hidden.after(hidden, stretch, view.true_base)
        return list(hidden.work())

    def _known_in(self, view: _View) -> dict[_Place, Hidden]:
        if view not in self._views:
            present = [each for each in self._views.items() if each[0].main == view.main]
            self._views = dict([*present[-KEPT_VIEWS:], (view, {})])
            self._views_made += 1
            if self._views_made % REMEMBERED_FOR_VIEWS == 0:
                known, changes = self._touched, self._state.changes.values()
                kept = (_Work(each.id, each.commit, each.times_reached) for each in changes)
                self._touched, self._touched_earlier = (
                    {key: known[key] for key in kept if key in known},
                    known,
                )
        return self._views[view]

    def _cut(
        self, view: _View, candidate: Candidate, tree: str, known: Container[_Place]
    ) -> tuple[_Place, dict[int, _Cut]]:
        """The nearest place that is known, or else the lowest, and the stretches from there, last first."""
        state, cuts = self._state, dict[int, _Cut]()
        lowest_tree = self._mirror.objects.tree_of(view.main if view.is_on_main else view.base)
        top, changes = candidate.id, list[_Work | tuple[str, str]]()
        while candidate.depth > view.depth and (top, tree) not in known:
            if (change := state.changes.get(candidate.change or 0)) and change.state == "queued":
                changes.append(_Work(change.id, change.commit, change.times_reached))
            elif change and not view.is_on_main:
                changes.append((change.commit, view.base))
            candidate = state.candidates[candidate.parent or 0]
            if before := self._saved_tree(candidate.id) if candidate.depth > view.depth else lowest_tree:
                cuts[top] = _Cut(before, tree, tuple(reversed(changes)))
                top, tree, changes = candidate.id, before, []
        return (top, tree), cuts

    async def _stretch(self, candidate: int, cut: _Cut, main: Main) -> Stretch:
        if (known := self._stretches.get(candidate)) and known[0] == cut:
            return known[1]
        work = list[Touched]()
        for each in cut.changes:
            if isinstance(each, _Work):
                work += await self._remembered(each, self._since_fork, each.commit, main.history) or ()
            elif self._mirror.has(each[0]):
                work += await self._remembered(each, self._beyond, *each, main) or ()
        stretch = await self._hidden.of_changes(work, cut.before, cut.after)
        self._stretches[candidate] = cut, stretch
        return stretch

    async def _landed_between(self, base: str, commit: str, main: Main) -> list[Touched]:
        found = list[Touched]()
        while commit != base and (parents := self._mirror.objects.parents_of(commit)):
            found += await self._remembered(commit, self._of_landing, commit, main) or ()
            commit = parents[0]
        return found

    async def _remembered(
        self, key: Hashable, find: Callable[..., Awaitable[list[Touched] | None]], *arguments: object
    ) -> list[Touched] | None:
        if key in self._touched:
            return self._touched[key]
        known = self._touched_earlier
        found = self._touched[key] = known.pop(key) if key in known else await find(*arguments)
        await self._turns.take()
        return found

    async def _of_landing(self, commit: str, main: Main) -> list[Touched]:
        """A change touches more than its landing shows, if main or a change beside it has the same edit."""
        objects = self._mirror.objects
        before = objects.parents_of(commit)[0]
        found = [(await selection.touched_between(objects, before, commit))._replace(landed_as=commit)]
        landed = parse_landed(commit, "", objects.message_of(commit))
        for each in landed.changes if landed else ():
            if self._merger.has(each.commit):
                # It touches what it did while it was queued, unless main got part of it in between.
                change = self._state.changes.get(each.id)
                is_known = change and (change.commit, change.merged_as) == (each.commit, commit)
                key = _Work(each.id, each.commit, change.times_reached if change and is_known else None)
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
        if not span.old:
            # Its change left at a take-over, before the new gate had read main.
            return None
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
