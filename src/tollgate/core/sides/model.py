"""What the gate keeps of a side build.

None of it is among the state's builds or candidates, which are all that the rules and the policies read. So a
side build can't land or fail a change, and teaches the gate nothing. See journal/side-builds.md.
"""

from typing import Literal

from msgspec import Struct, field

from tollgate.core.model import Build, BuildState, ShardResult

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
    # The commit of main that it is merged into. Empty: main as it is when each run is planned.
    onto: str = ""
    # The names of the jobs that it may run. Empty: any that votes.
    jobs: tuple[str, ...] = ()
    key: str = ""
    # Who asked: the name of a token, of a person who signed in, or of an account on the forge.
    by: str = ""
    title: str = ""
    # What its result is reported on.
    change: int | None = None
    pull: int | None = None


class Side(SideRequest, kw_only=True):
    # Its own id and those of its runs are taken from the builds' ids, which a restore never uses again.
    id: int
    asked_at: float
    state: BuildState = "waiting"
    # The present run, or the last one once it has ended. Its `candidate` is 0.
    run: Build | None = None
    # Of that run: its tree, and the job of each shard.
    tree: str = ""
    shard_jobs: tuple[str, ...] = ()
    # The jobs that a try's commit adds or edits. It runs them as main has them, if at all.
    edited_jobs: tuple[str, ...] = ()
    # How many runs have been planned, and how many of those were lost.
    runs: int = 0
    losses: int = 0
    ended_at: float | None = None
    reason: SideReason | None = None
    # Why it has no result, or why it is waiting again.
    note: str = ""
    conflicts: tuple[str, ...] = ()

    @property
    def live(self) -> bool:
        return self.state in ("waiting", "running")

    def results_of(self, job: str) -> list[ShardResult]:
        return [each for each in self.run.results if self.shard_jobs[each.shard] == job] if self.run else []


class SideTable(Struct, omit_defaults=True):
    # All by id. Those that have ended are in the order of their ends.
    live: dict[int, Side] = field(default_factory=dict)
    ended: dict[int, Side] = field(default_factory=dict)
    # For each run that is waiting or running, its side build.
    of_run: dict[int, int] = field(default_factory=dict)

    def get(self, id: int) -> Side | None:
        return self.live.get(id) or self.ended.get(id)

    def with_run(self, run: int) -> Side | None:
        if run in self.of_run:
            return self.live[self.of_run[run]]
        return next((each for each in self.ended.values() if each.run and each.run.id == run), None)

    def having(self, purpose: SidePurpose) -> list[Side]:
        """Newest first."""
        found = (each for table in (self.live, self.ended) for each in table.values())
        return sorted((each for each in found if each.purpose == purpose), key=lambda each: -each.id)

    @property
    def live_runs(self) -> list[Build]:
        return [side.run for side in self.live.values() if side.run]
