"""Checks the quarantined tests that workers were really given. It uses none of the core's code."""

from collections.abc import Container, Mapping

from tollgate.lab.sim.attempts import Attempt, Json, Path, promise


class QuarantineReferee:
    """The simulator's tests all have named files."""

    def __init__(self, approvals: Mapping[int, Json], endings: Container[int]) -> None:
        self._approvals, self._endings = approvals, endings
        # Each test with its files.
        self._listed: frozenset[tuple[str, tuple[str, ...]]] = frozenset()
        # By failed change.
        self._verdicts: dict[int, Attempt] = {}
        # By prefix and change: the tests whose files were unlanded edits when any of its builds was planned.
        self._edited_in_proof: dict[tuple[Path | None, int], set[str]] = {}
        # The same, by build that has yet to start.
        self._edited_at_first: dict[int, set[str]] = {}

    def edited(self, record: Json) -> None:
        order = record["order"]
        self._listed = frozenset(each for each in self._listed if each[0] != order["test"])
        if record["type"] == "quarantined":
            self._listed |= {(order["test"], tuple(order.get("files", ())))}
        elif record["expired"]:
            promise(1, record["at"] >= order["until"], f"the quarantine of {order['test']} expired early")

    def planned(self, build: Attempt, *, repeats_a_verdict: bool) -> None:
        build.listed = self._verdicts[build.path.last].listed if repeats_a_verdict else self._listed
        if build.listed and not repeats_a_verdict:
            suspect = (build.path, build.subject) if build.subject else (build.path.before, build.path.last)
            edited = self._edited_in_proof.setdefault(suspect, set())
            edited |= self._edited_in(build)
            self._edited_at_first[build.id] = edited

    def started(self, build: Attempt, given: tuple[str, ...]) -> None:
        build.excuses, what = frozenset(given), f"build {build.id} excuses {sorted(given)}"
        tests = {test for test, _ in build.listed}
        promise(1, tests.issuperset(given), f"{what}, and its list had {sorted(tests)}")
        if (edited := self._edited_at_first.pop(build.id, None)) is not None:
            promise(1, build.excuses.isdisjoint(self._edited_in(build)), f"{what}, and edits a file of those")
            promise(3, tests - edited <= build.excuses, f"{what}, though it edits no other's file")
        elif tests and build.purpose != "partner":
            self.check_alike(self._verdicts[build.path.last], build)

    def failed(self, change: int, deciding: Attempt) -> None:
        self._verdicts[change] = deciding

    def check_alike(self, deciding: Attempt, other: Attempt) -> None:
        """Of another build of its proof. A control may also excuse what only the suspect edits."""
        is_control = other.kind == "main" or other.purpose == "proof_control"
        own = self._edited_by(deciding.path.last, deciding) if is_control else set()
        is_alike = (
            other.excuses <= deciding.excuses | own if is_control else other.excuses == deciding.excuses
        )
        promise(
            3, other.listed == deciding.listed and is_alike, f"builds {deciding.id} and {other.id} differ"
        )

    def _edited_in(self, build: Attempt) -> set[str]:
        unlanded = (id for id in build.path if id not in self._endings)
        return {test for id in unlanded for test in self._edited_by(id, build)}

    def _edited_by(self, change: int, build: Attempt) -> set[str]:
        paths = self._approvals[change].get("paths", ())
        return {test for test, files in build.listed if any(each in paths for each in files)}
