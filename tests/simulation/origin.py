"""Patches whose effect on the tests is written by hand, or drawn by a storm."""

from collections.abc import Sequence
from dataclasses import dataclass

from tollgate.lab.sim import origin
from tollgate.lab.sim.jobs_referee import jobs_in


@dataclass
class Patch(origin.Patch):
    effect: str = "none"  # or "breaks", "hangs", "aborts" or "kills", or in a timed story "is quiet"
    # The effect shows only beside this patch.
    only_with: str | None = None
    # A selective job shows the effect only if this patch is in its diff. By default, the patch itself.
    tested_with: str | None = None
    # Its diff selects the tests of this patch too.
    touches: str | None = None
    repairs: str | None = None
    conflicts_with: str | None = None
    # If set, the effect shows only in a build that runs this shard.
    shard: int | None = None
    # Under a jobs file, the effect shows only in the job of this name.
    found_by: str | None = None


class Origin(origin.Origin[Patch]):
    def add(self, patch: Patch) -> None:
        if patch.conflicts_with:
            patch.conflicts = {patch.conflicts_with: ["both.txt"]}
        super().add(patch)

    def culprit(
        self,
        content: origin.Content,
        diff: origin.Content | None = None,
        shards: Sequence[int] = (),
        jobs: Sequence[str] = (),
    ) -> Patch | None:
        """The patch that keeps this tree from passing, if any. With no `diff`, every test is run.

        By default, the `jobs` are all those in the tree.
        """
        patches = [self.patches[name] for name in sorted(content)]
        repaired = {patch.repairs for patch in patches}
        patches = [each for each in patches if not shards or each.shard in (None, *shards)]
        jobs = jobs or [job.name for job in jobs_in(self.jobs_file(content))]
        patches = [each for each in patches if each.found_by in (None, *jobs)]
        if self.selective and diff is not None:
            selected = {*diff, *(self.patches[name].touches for name in diff)}
            # A tree that can't be checked out fails before any test is chosen.
            patches = [
                each
                for each in patches
                if each.effect == "aborts" or (each.tested_with or each.name) in selected
            ]
        for patch in patches:
            if patch.effect != "none" and patch.name not in repaired and patch.only_with in (None, *content):
                return patch
        return None

    def is_red(self, content: origin.Content, diff: origin.Content) -> bool:
        return self.culprit(content, diff) is not None

    def is_red_in(self, shards: Sequence[int], content: origin.Content, diff: origin.Content) -> bool:
        return self.culprit(content, diff, shards) is not None
