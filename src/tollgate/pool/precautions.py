"""Remembers what a job needed to run undisturbed, so that the build which replaces a lost one has it.

A worker names each precaution, such as having its host to itself. See journal/one-start.md.
"""

from collections.abc import Iterable

from tollgate.protocol.messages import ALL_THE_ROOM

# What so many trees have needed is the job's habit, and no chance.
HABITUAL_TREES = 3
# A job that has a precaution never shows that it no longer needs it.
KEPT_SECONDS = 4 * 3600.0


class Precautions:
    def __init__(self) -> None:
        # By job and precaution: the trees that needed it, and when the last one did.
        self._trees: dict[str, dict[str, set[str]]] = {}
        self._needed_at: dict[tuple[str, str], float] = {}

    def learn(self, job: str, tree: str, names: Iterable[str], now: float) -> None:
        for name in names:
            self._trees.setdefault(job, {}).setdefault(name, set()).add(tree)
            self._needed_at[job, name] = now

    def forget_old(self, now: float) -> None:
        for job, name in [key for key, at in self._needed_at.items() if now - at > KEPT_SECONDS]:
            del self._needed_at[job, name], self._trees[job][name]

    def of(self, job: str, tree: str) -> tuple[str, ...]:
        return tuple(
            name
            for name, trees in self._trees.get(job, {}).items()
            if tree in trees or (len(trees) >= HABITUAL_TREES and name != ALL_THE_ROOM)
        )
