"""Checks that no change lands on one pass after a failure that nothing else can explain."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from tollgate.lab.sim.attempts import Attempt, Path, promise


class LuckReferee:
    def __init__(self, builds_of: Mapping[Path, Sequence[Attempt]]) -> None:
        self._builds_of = builds_of
        self._passes: list[Attempt] = []
        # By test: how many builds have named it as failed.
        self._named = Counter[str]()
        # The changes that were queued while a control or main failed, which may forgive their failures.
        self._doubted: set[int] = set()

    def doubt(self, changes: Iterable[int]) -> None:
        self._doubted.update(changes)

    def ended(self, build: Attempt, queue: Sequence[int]) -> None:
        self._named.update(build.named)
        if build.kind == "main" and build.state == "failed":
            self.doubt(queue)
        elif build.state == "passed" and build.kind == "chain":
            self._passes.append(build)

    def check_landing(self, path: Path, changes: Sequence[int]) -> None:
        for change in reversed(changes):
            if change not in self._doubted and any(map(self._is_new_failure, self._builds_of.get(path, ()))):
                passes = (each for each in reversed(self._passes) if _holds(each.path, path))
                promise(4, next(passes, None) and next(passes, None), f"luck may land change {change}")
            path = path.before or path

    def _is_new_failure(self, build: Attempt) -> bool:
        is_known = build.named and all(self._named[test] > 1 for test in build.named)
        return build.kind == "chain" and build.reason == "tests" and not (is_known or build.displaced)


def _holds(path: Path, prefix: Path) -> bool:
    while path.length > prefix.length and path.before:
        path = path.before
    return path is prefix
