"""Asks git whether main had all the squashed work that a branch is built on.

A squash counts as a merge, so git's merge brings nothing of a squashed parent, even if main has undone it.
"""

from collections.abc import Sequence

from tollgate.audit.origin import Origin


class SquashedWork:
    """`grafted` is `plain` with each squash as a merge."""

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
