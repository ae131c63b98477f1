"""What the gate keeps of a side build.

None of it is among the state's builds or candidates, which are all that the rules and the policies read. So a
side build can't land or fail a change, and teaches the gate nothing. See journal/side-builds.md.
"""

from typing import Literal

from msgspec import Struct, field

from tollgate.core.model import Build, BuildState

# Nobody has reviewed the code of a `try`. An `advice` runs an approved change's jobs that do not vote.
SidePurpose = Literal["try", "advice"]
SideReason = Literal["tests", "conflict", "timeout", "jobs_file"]
SideEnding = Literal["passed", "failed", "cancelled", "lost"]

# Of each purpose, so many are kept after their end, with so many shards in all. The oldest goes first.
KEPT_SIDES, KEPT_SHARDS = 500, 10_000
# Of one side build's failed shards, so many keep the end of their log.
KEPT_EXCERPTS = 3
NEEDS_NO_JOB = "it needs none of the jobs"
# An executor says this of a side build whose workers it needs.
GAVE_WAY = "it gave its workers up to a more urgent build"


class SideRequest(Struct, kw_only=True, omit_defaults=True, gc=False):
    purpose: SidePurpose
    commit: str
    # It is merged into this commit. If that is empty, it is merged into main as that is when each run is
    # planned.
    onto: str = ""
    # It may run the jobs with these names, or with none any job that votes.
    jobs: tuple[str, ...] = ()
    key: str = ""
    # This is the name of a token, of a person who signed in, or of an account on the forge.
    by: str = ""
    title: str = ""
    # Its result is reported on this change, or on this pull request.
    change: int | None = None
    pull: int | None = None


class SideBuild(SideRequest, kw_only=True):
    # Its own id and those of its runs are taken from the builds' ids, which a restore never uses again.
    id: int
    asked_at: float
    state: BuildState = "waiting"
    # This is the present run, or the last one once it has ended. Its `candidate` is 0.
    run: Build | None = None
    # That run has this tree, and these jobs by shard.
    tree: str = ""
    shard_jobs: tuple[str, ...] = ()
    # A try's commit adds or edits these jobs. It runs them as main has them, if at all.
    edited_jobs: tuple[str, ...] = ()
    # So many runs have been planned, and so many of those were lost.
    runs: int = 0
    losses: int = 0
    ended_at: float | None = None
    reason: SideReason | None = None
    # The note says why it has no result, or why it is waiting again.
    note: str = ""
    conflicts: tuple[str, ...] = ()

    @property
    def live(self) -> bool:
        return self.state in ("waiting", "running")


class SideBuildTable(Struct, omit_defaults=True):
    # Both are by id. Those that have ended are in the order of their ends.
    live: dict[int, SideBuild] = field(default_factory=dict)
    ended: dict[int, SideBuild] = field(default_factory=dict)
    # Each run that is waiting or running maps to its side build.
    of_run: dict[int, int] = field(default_factory=dict)

    def get(self, id: int) -> SideBuild | None:
        return self.live.get(id) or self.ended.get(id)

    def with_run(self, run: int) -> SideBuild | None:
        if run in self.of_run:
            return self.live[self.of_run[run]]
        return next((each for each in self.ended.values() if each.run and each.run.id == run), None)

    def having(self, purpose: SidePurpose) -> list[SideBuild]:
        """Newest first."""
        found = (each for table in (self.live, self.ended) for each in table.values())
        return sorted((each for each in found if each.purpose == purpose), key=lambda each: -each.id)

    @property
    def live_runs(self) -> list[Build]:
        return [side.run for side in self.live.values() if side.run]
