"""Says which failed commits the origin must keep, so that any leader and any CI can build their trees again.

A tree is merged anew from its commit and the main that it failed on. A host keeps LFS content while a ref
leads to it.
"""

from collections.abc import Iterable

from tollgate.core.model import Change, Landing, Rejection
from tollgate.core.state import State
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.failed_commits import FailedCommits, Keeping
from tollgate.git.origin.pins import Pin

# No rebuild can overturn a verdict for one of these reasons.
_UNBUILT = ("conflict", "refused", "jobs_file")


class FailedTrees:
    def __init__(self, state: State, mirror: Mirror, held: FailedCommits) -> None:
        self._state, self._mirror, self._held = state, mirror, held
        # The commits that the last review found to be of no more use, until a push has taken them along.
        self._spare: set[str] | None = None
        # The commits that changes have failed on, and that main has lost since.
        self._off_main: set[str] = set()
        # These spare commits may await a purge. Their changes may be archived before their turn comes.
        self._unwanted: set[str] = set()

    @property
    def needs_push(self) -> bool:
        return self._spare is not None

    async def review(self) -> None:
        """Call just after the refs are read, so that no push brings back one that a person has deleted."""
        state, mirror = self._state, self._mirror
        bases = {state.changes[id].failed_on for id in state.appeals} - {""} if state.forced_off else set()
        known = {each for each in bases if mirror.has(each)}
        outside = await mirror.ancestry.between(known, [state.main]) if known else {}
        self._off_main = bases - known | known.intersection(outside)
        spare = {commit for commit in self._held.commits if not self._is_wanted(commit)}
        self._unwanted = {each for each in spare if each in self._unwanted or self._is_unwanted(each)}
        self._spare = spare if spare or self._held.are_scattered else None

    def keeping(self, dropped: Iterable[Pin], landing: Landing | None) -> Keeping:
        """For the push that drops these pins."""
        state = self._state
        failing = {
            part.change
            for part in (landing.parts if landing else ())
            if isinstance(part, Rejection) and state.builds[part.build].reason not in _UNBUILT
        }
        approvals = (pin.approval for pin in dropped)
        new = {each.commit for each in approvals if each.id in failing or self._is_wanted(each.commit)}
        spare, self._spare = self._spare, None
        spare = spare and {commit for commit in spare if not self._is_wanted(commit)}
        return Keeping(new, spare, self._unwanted)

    def _is_unwanted(self, commit: str) -> bool:
        ended = map(self._state.changes.__getitem__, self._state.indexes.ended.get(commit, ()))
        return not all(map(self._needs_its_commit, ended))

    def _is_wanted(self, commit: str) -> bool:
        state = self._state
        ids = state.indexes.ended.get(commit, ())
        return any(self._needs_its_commit(state.changes[id]) for id in ids if id in state.appeals)

    def _needs_its_commit(self, failed: Change) -> bool:
        """What is withdrawn, or rests on what was forced off main, may hold a secret that awaits a purge."""
        return not (failed.is_called_off or failed.failed_on in self._off_main)
