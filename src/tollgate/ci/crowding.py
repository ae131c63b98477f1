"""Finds a CI that cancels a run whenever a newer one starts, and gives it one build at a time.

Its losses look like those of trees that it can't run. See journal/bugs/new-ci-cancels-older-runs.md.
"""

GROWTH, MOST_LONE_RESULTS = 8, 64
NOTICE = (
    "the CI loses builds that run at the same time, so it gets one at a time."
    " If it cancels older runs, have it do that only within one branch"
)


class Crowding:
    def __init__(self) -> None:
        self._lost_trees = set[str]()
        self._is_suspected = False
        # So many more results are had one at a time, of so many. Then several builds are tried again.
        self._lone_results = self._spell = 0

    @property
    def takes_only_one(self) -> bool:
        return self._lone_results > 0

    @property
    def notices(self) -> list[str]:
        """An outage may begin the first spell."""
        return [NOTICE] * (self._spell > 1)

    def note_result(self, *, has_outlived_a_push: bool, is_of_main: bool = False) -> None:
        # A build of main comes between two tries at a tree.
        self._lone_results = max(0, self._lone_results - (not is_of_main))
        if has_outlived_a_push:
            self._lost_trees.clear()
            self._is_suspected, self._lone_results, self._spell = False, 0, 0

    def excuses_loss(self, tree: str, *, was_crowded: bool, has_hung: bool = False) -> bool:
        """Notes it. True if it says nothing of the tree, which is next built alone."""
        if not was_crowded:
            self._lone_results, self._spell = min(self._lone_results, 1), 0
            return False
        self._is_suspected |= tree in self._lost_trees
        if not self._is_suspected:
            self._lost_trees.add(tree)
            # Each try at a hang is long, so the next ones run alone, and all count.
            self._lone_results = max(self._lone_results, int(has_hung))
        elif not self._lone_results:
            self._lone_results = self._spell = min(GROWTH * self._spell or 1, MOST_LONE_RESULTS)
        return self._is_suspected
