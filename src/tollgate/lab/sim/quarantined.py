"""Plays the leader's part in giving a build its quarantined tests. The model's changes have exact paths."""

from msgspec.structs import replace

from tollgate.core.effects import Dispatch
from tollgate.core.gate import Gate
from tollgate.core.quarantine.model import Withheld
from tollgate.core.quarantine.own_files import Owners


class QuarantinedTests:
    def __init__(self, gate: Gate) -> None:
        self._gate, self._state = gate, gate.state
        # By version of the list, and then by change.
        self._owners: dict[str, Owners] = {}
        self._edited: dict[tuple[str, int], set[str]] = {}
        # It has written records that are not stored yet.
        self.has_written = False

    def given_to(self, now: float, dispatch: Dispatch) -> Dispatch:
        state = self._state
        if not ((build := state.builds.get(dispatch.build)) and build.quarantine):
            return dispatch
        if not build.is_spare:
            held = filter(None, map(state.changes.get, state.members(build)))
            unlanded = (each.id for each in held if each.state != "merged")
            editors = {test: id for id in unlanded for test in self._edited_by(build.quarantine, id)}
            if editors:
                self.has_written = True
                self._gate.tests_withheld(
                    now, build.id, tuple(sorted(Withheld(*each) for each in editors.items()))
                )
        return replace(dispatch, quarantined=state.quarantine.names(build.quarantine, build.withheld))

    def _edited_by(self, version: str, change: int) -> set[str]:
        if (tests := self._edited.get((version, change))) is None:
            owners = self._owners.get(version) or Owners(self._state.quarantine.listings[version])
            tests = set[str]().union(*map(owners.of_path, self._state.changes[change].paths))
            self._owners[version], self._edited[version, change] = owners, tests
        return tests
