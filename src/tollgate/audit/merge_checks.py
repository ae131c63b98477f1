"""Checks that each landing and each conflict is what git gives for the approved commits.

A squash counts as a merge of its approved commit. Git is told that by grafts, and finds the bases itself.
"""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from itertools import combinations
from typing import NamedTuple

from tollgate.audit.findings import TRIMMED, Findings
from tollgate.audit.history import Change, History, Merge
from tollgate.audit.origin import Commit, Origin

GONE = "the approved commit is no longer on the origin or on record"
EARLIER = "a release before 0.5.0, which had another rule for squashed work, may have decided it"
MANY_MERGES = 200
# The gate looks at no more of one branch's merges.
MOST_OWN_MERGES = 100


class Landing(NamedTuple):
    merge: Merge
    commit: Commit
    approved: list[str]

    def __str__(self) -> str:
        return f"commit {self.commit.id[:12]} of changes {self.merge.step['changes']}"


class SquashedWork:
    """Asks git whether main had all the squashed work that a branch is built on.

    A squash counts as a merge, so git's merge brings nothing of a squashed parent, even if main undid it.
    `grafted` is `plain` with each squash as a merge.
    """

    def __init__(self, plain: Origin, grafted: Origin) -> None:
        self._plain, self._grafted = plain, grafted

    def lands_whole(self, main: str, commit: str) -> bool:
        if self.is_on(main, commit):
            return True
        [by_git], [by_gate] = (each.merge_each([(main, commit)]) for each in (self._plain, self._grafted))
        if by_git and by_git == by_gate:
            return True
        # Each parent counts as it was approved, and is surely there if nothing has come after it.
        squashes = self._squashes_under(main, commit)
        tip = self._plain.commit_tree(commit, [commit, *squashes.values()])
        # If it has merged main, it no longer shows what had been squashed by then.
        if not all(self.is_on(main, commit, each) for each in self._plain.merge_bases(main, tip)):
            return False
        return squashes.keys() == {main} or self.is_on(main, tip)

    def is_on(self, main: str, commit: str, squashed_by: str | None = None) -> bool:
        """Whether merging the squashed work of `commit` into `main` again is clean, and changes nothing."""
        real, grafted = (
            each.merge_bases(squashed_by or main, commit) for each in (self._plain, self._grafted)
        )
        if set(real) == set(grafted):
            return True
        work = self._plain.commit_tree(self._together(grafted), real)
        return self._plain.merge_each([(main, work)]) == [self._plain.commits([main])[main].tree]

    def _together(self, bases: Sequence[str]) -> str:
        """Git merges several bases into one, whatever conflicts they have."""
        merged, *others = bases
        for other in others:
            merged = self._plain.commit_tree(self._grafted.merge_anyhow(merged, other), [merged, other])
        return merged

    def _squashes_under(self, main: str, commit: str) -> dict[str, str]:
        """The squashes that brought its merge bases, with their approved commits."""
        real, graph = self._plain.ancestors(main), self._grafted.graph([main])
        bases = set(self._grafted.merge_bases(main, commit)) - real
        first = (next(filter(real.__contains__, self._grafted.descendants(base, main))) for base in bases)
        return {squash: graph[squash][-1] for squash in first}


class MergeChecks:
    """`grafted` is `plain` with each squash as a merge."""

    def __init__(self, plain: Origin, grafted: Origin, history: History, findings: Findings) -> None:
        self._plain, self._grafted, self._work = plain, grafted, SquashedWork(plain, grafted)
        self._history, self._require, self._skip = history, findings.require, findings.skip
        # Only an ending is checked against its commit, so a long queue costs nothing here.
        ended = (id for id, change in history.changes.items() if change.state != "queued")
        self._approved = plain.present(filter(None, map(history.commit_of, ended)))

    def run(self, merges: Iterable[tuple[Merge, Commit]]) -> None:
        landings = []
        for merge, commit in merges:
            approved = [self._history.commit_of(id) or "" for id in merge.step["changes"]]
            if commit.parents and approved and self._approved.issuperset(approved):
                landings.append(Landing(merge, commit, approved))
            else:
                self._skip(GONE)
        if landings:
            self._contents(landings)
            self._once_and_whole(landings)
        for change in self._history.changes.values():
            if (ending := change.ending) and ending["type"] == "rejected":
                build = self._history.builds.get(ending["build"])
                if build and build.candidate and build.candidate.broken == "conflict":
                    self._conflict(change.id, ending["main"], has_note=bool(ending.get("note")))

    def _contents(self, landings: Sequence[Landing]) -> None:
        """A tree may have passed and still be a wrong merge, which undoes or drops someone's work."""
        if sum(len(each.approved) for each in landings) > MANY_MERGES:
            self._plain.index(landings[-1].commit.id)
        trees = self._grafted.merge_series([(each.commit.parents[0], each.approved) for each in landings])
        for landing, tree in zip(landings, trees, strict=True):
            what = f"{landing} is not what git gives for main plus those changes"
            self._require("content", tree == landing.commit.tree, what)

    def _once_and_whole(self, landings: Sequence[Landing]) -> None:
        """Git merges in silence a commit that main holds, and one whose squashed parent main has undone."""
        tips = [id for each in landings for id in (each.commit.id, *each.approved)]
        graph, grafted = self._plain.graph(tips), self._grafted.graph(tips)
        in_main, held, last = set[str](), set[str](), None
        for landing in landings:
            onto = landing.commit.parents[0]
            if last and last != onto and not self._plain.holds(onto, last):
                in_main, held = set(), set()
            in_main.update(_walk(graph, onto, in_main))
            held.update(_walk(grafted, onto, held))
            last = landing.commit.id
            for commit in landing.approved:
                what = f"{landing} lands {commit[:12]}, which main held already"
                self._require("once", commit not in held, what)
            if any(not held.isdisjoint(_walk(graph, commit, in_main)) for commit in landing.approved):
                self._with_squashed_work(landing, held)

    def _with_squashed_work(self, landing: Landing, held: set[str]) -> None:
        onto = landing.commit.parents[0]
        for commit in landing.approved:
            is_whole = commit in held or self._work.lands_whole(onto, commit)
            if not is_whole and landing.merge.landed["index"] < self._history.format_5_since:
                self._skip(EARLIER)
            else:
                what = f"{landing} lacks squashed work that {commit[:12]} has, or git can't find it there"
                self._require("content", is_whole, what)
            if commit != landing.approved[-1]:
                onto = self._plain.commit_tree(
                    self._grafted.merge_each([(onto, commit)])[0] or onto, [onto, commit]
                )

    def _conflict(self, id: int, main: str, *, has_note: bool) -> None:
        commit = self._history.commit_of(id)
        if not (commit and commit in self._approved and self._plain.present([main])):
            self._skip(GONE)
        elif has_note:
            self._beyond_approval(id, commit, main)
        else:
            # Git refuses to merge unrelated histories.
            clean = self._grafted.merge_bases(main, commit) and self._grafted.merge_each([(main, commit)])[0]
            self._require("conflict", not clean, f"change {id} was failed for a conflict, but merges cleanly")

    def _beyond_approval(self, id: int, commit: str, main: str) -> None:
        """It must bring a commit that it may not, or main must have lost what it follows or is built on."""
        history, change = self._history, self._history.changes[id]
        approval = change.approval or {}
        approved = set(approval.get("covers", ())).difference(self._landed_since(change.approved_index))
        first = history.changes.get(approval.get("after", 0))
        has_cause = (
            self._grafted.beyond(main, commit) - approved
            or (first and first.merged_as and not self._plain.holds(main, first.merged_as))
            or not self._work.is_on(main, commit)
            or self._is_on_a_lost_landing(main, commit, approved)
            or self._has_edited_what_it_reverts(main, commit)
            or self._has_merged_across_a_squash(main, commit)
        )
        if not has_cause and (history.trimmed or history.restores):
            self._skip(TRIMMED)
        elif not has_cause and self._may_be_by_an_earlier_rule(change, main, commit):
            self._skip(EARLIER)
        else:
            what = f"change {id} was failed for bringing other work than was approved, but would not have"
            self._require("conflict", has_cause, what)

    def _is_on_a_lost_landing(self, main: str, commit: str, approved: set[str]) -> bool:
        """Whether main has lost its parent's landing, and it merges otherwise than right after that."""
        for each in self._history.changes.values():
            covers = each.approval.get("covers", ()) if each.merged_as and each.approval else ()
            fork = next((id for id in covers if id in approved and id != commit), None)
            if fork and each.merged_as and not self._plain.holds(main, each.merged_as):
                direct, first = self._grafted.merge_each([(main, commit), (main, fork)])
                onto = first and self._plain.commit_tree(first, [main, fork])
                if not onto or self._grafted.merge_each([(onto, commit)]) != [direct]:
                    return True
        return False

    def _landed_since(self, index: int) -> Iterator[str]:
        """An approval from before them no longer covers these commits, even if main loses them."""
        yield from (commit for commit, at in self._history.reached.items() if at > index)
        for each in self._history.changes.values():
            if each.merged_as and each.approval and each.ending and each.ending["index"] > index:
                yield from each.approval.get("covers", ())

    def _has_edited_what_it_reverts(self, main: str, commit: str) -> bool:
        """The gate's own revert must be clean without attributes, which could keep what is to go."""
        made = self._plain.commits([commit, *(merge.commit for merge in self._history.merges[-1:])])
        revert, *landing = made.values()
        if not (landing and revert.committer == landing[0].committer and len(revert.parents) == 1):
            return False
        own, others = (self._plain.edited_paths(revert.parents[0], each) for each in (commit, main))
        return not own.isdisjoint(others)

    def _has_merged_across_a_squash(self, main: str, commit: str) -> bool:
        """Its author's git merged from another base than the gate would have."""
        plain, grafted = self._plain, self._grafted

        def has_other_bases(one: str, other: str) -> bool:
            return set(plain.merge_bases(one, other)) != set(grafted.merge_bases(one, other))

        own = plain.commits(grafted.beyond(main, commit)).values()
        pairs = [pair for each in own for pair in combinations(each.parents, 2)]
        return len(pairs) > MOST_OWN_MERGES or any(has_other_bases(*pair) for pair in pairs)

    def _may_be_by_an_earlier_rule(self, change: Change, main: str, commit: str) -> bool:
        is_on_a_squash = self._plain.merge_bases(main, commit) != self._grafted.merge_bases(main, commit)
        return is_on_a_squash and change.approved_index < self._history.format_5_since


def _walk(graph: Mapping[str, list[str]], tip: str, known: set[str]) -> Iterator[str]:
    """`tip` and its ancestors, nearest first, but for those that are `known`."""
    found = [tip] if tip not in known else []
    seen = set(found)
    for id in found:
        yield id
        parents = [each for each in graph.get(id, ()) if each not in known and each not in seen]
        seen.update(parents)
        found += parents
