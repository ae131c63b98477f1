"""The model origin, filled with a workload's commits and their defects."""

from collections import defaultdict

from tollgate.lab.sim.origin import Content, Origin, Patch
from tollgate.lab.workloads.truth import OwnedDefect, Truth
from tollgate.lab.workloads.workload import Approve, Edit, OutsidePush, Workload, file_path


class WorkloadOrigin(Origin[Patch]):
    def __init__(self, workload: Workload, truth: Truth) -> None:
        super().__init__(workload.commits)
        # By component, as the names of its tests begin.
        self._editors: dict[str, set[str]] = defaultdict(set)
        editors: dict[Edit, list[str]] = defaultdict(list)
        for name, commit in workload.commits.items():
            on = commit.after if isinstance(commit, Approve) else None
            family = {name, *self.ancestry(on)}
            conflicts: dict[str, list[str]] = defaultdict(list)
            for edit in commit.edits:
                for other in editors[edit]:
                    if other not in family:
                        conflicts[other].append(file_path(*edit[:2]))
                editors[edit].append(name)
                self._editors[f"c{edit[0]}"].add(name)
            self.add(Patch(name, on, conflicts))
        pushes = (commit for commit in workload.commits.values() if isinstance(commit, OutsidePush))
        self._reverts = {push.id: push.reverts for push in pushes if push.reverts}
        self._defects: dict[str, list[OwnedDefect]] = defaultdict(list)
        for owned in truth.defects:
            self._defects[owned.owner].append(owned)
        self._named = self.empty.plus([*truth.named_changes, *self._reverts])
        self._owners, self._reverting = self.empty.plus(self._defects), self.empty.plus(self._reverts)

    def markers(self, content: Content) -> set[str]:
        """The `.change` files in that tree on which some defect depends."""
        present = set(content.shared_with(self._named))
        return present - {reverted for name, reverted in self._reverts.items() if name in present}

    def firing(self, content: Content) -> list[OwnedDefect]:
        markers = self.markers(content) if content.shared_with(self._reverting) else content
        owners = sorted(content.shared_with(self._owners))
        return [owned for owner in owners for owned in self._defects[owner] if owned.fires_in(markers)]

    def selected(self, firing: list[OwnedDefect], diff: Content) -> list[OwnedDefect]:
        """Those that a selective job finds: its diff holds their change, or edits their test's component."""
        return [
            owned
            for owned in firing
            if owned.owner in diff
            or any(name in diff for name in self._editors[owned.defect.test.split("/")[0]])
        ]

    def is_red(self, content: Content, diff: Content) -> bool:
        firing = self.selected(self.firing(content), diff) if self.selective else self.firing(content)
        return any(owned.defect.chance == 1 for owned in firing)
