"""Patches whose effect on the tests is written by hand, or drawn by a storm."""

from dataclasses import dataclass

from tollgate.lab.sim import origin


@dataclass
class Patch(origin.Patch):
    effect: str = "none"  # or "breaks", "hangs", "aborts" or "kills"
    # The effect shows only beside this patch.
    only_with: str | None = None
    repairs: str | None = None
    conflicts_with: str | None = None


class Origin(origin.Origin[Patch]):
    def add(self, patch: Patch) -> None:
        if patch.conflicts_with:
            patch.conflicts = {patch.conflicts_with: ["both.txt"]}
        super().add(patch)

    def culprit(self, content: origin.Content) -> Patch | None:
        """The patch that keeps this tree from passing, if any."""
        patches = [self.patches[name] for name in sorted(content)]
        repaired = {patch.repairs for patch in patches}
        for patch in patches:
            if patch.effect != "none" and patch.name not in repaired and patch.only_with in (None, *content):
                return patch
        return None

    def is_red(self, content: origin.Content) -> bool:
        return self.culprit(content) is not None
