"""What the gate keeps of a failed change for as long as its verdict may be overturned, or it may return.

    verdict ── the proof, if it is pending ── 2 runs ── 8 runs ── 32 runs ── a day
                                                │
                                                └─ a round: the opening build ─ passes ─> more builds
                                                              └ fails: the round is over

The opening build runs just as the verdict's did, and any such pass during a proof opens a round too. The
others run as builds of main do, with caches of results off, so that no pass is a replay of another. They make
one score over all rounds: a pass adds 1, and a failure takes 2 away. At 11 the verdict is overturned.

For a tree that fails half its runs, the golden ratio to the power of that score is a fair bet. So the score
reaches 11 under once in 199, however many builds and rounds there are. See journal/overturned-verdicts.md.
"""

from msgspec import Struct, field

from tollgate.core.model import Change
from tollgate.core.quarantine.model import Withheld
from tollgate.core.thresholds import Thresholds

# The verdicts that rest on runs of a job, which trouble outside the tree can fail.
RUN_REASONS = ("tests", "timeout", "unbuildable")
# One key for each commit, so the gate can't queue a commit again twice.
RETURN_KEY_PREFIX = "overturned-"
PASSES_PER_FAILURE = 2


class Appeal(Struct, kw_only=True, omit_defaults=True, gc=False):
    # These are the deciding build's. A change that failed only for its parents has no tree, and no rounds.
    tree: str = ""
    base: str = ""
    job: str = ""
    shards: int = 0
    skipped: tuple[int, ...] = ()
    patience: int = 1
    quarantine: str = ""
    withheld: tuple[Withheld, ...] = ()
    # If the change edits the jobs: those that its controls run.
    control_job: str = ""
    # While the verdict is pending: the candidate with the proof's first builds, unless a restore lost it.
    suspect: int | None = None
    # When a control of that proof last failed, and the record of the first landing after its first day.
    control_failed_at: float = 0.0
    landed_index: int = 0
    # When each round that is left may begin. The first may be under way.
    rounds: list[float] = field(default_factory=list)
    # The round under way: its opening build once that has passed, and how its builds have ended.
    opening: int | None = None
    round_passes: int = 0
    round_failures: int = 0
    losses: int = 0
    # Over all rounds, of the builds with caches off.
    passes: list[int] = field(default_factory=list)
    failures: int = 0
    # The quickest of those passes. A build that ran for longer before it was stopped counts as a failure.
    shortest_pass_seconds: float = 0.0
    # How long each of the other stopped builds had run, shortest first.
    stops: list[float] = field(default_factory=list)
    # The changes that it failed for, each with the change that the gate has queued in its place.
    parents: dict[int, int | None] = field(default_factory=dict)
    # The changes that wait for it in that way.
    children: list[int] = field(default_factory=list)
    # The change as which somebody has approved its very commit again. Those follow that after an overturn.
    approved_again_as: int | None = None
    # Its tree has passed often enough, its proof has lapsed, or all its parents have returned.
    is_won: bool = False

    def passes_lacking(self, limits: Thresholds) -> int:
        return limits.passes_to_overturn + PASSES_PER_FAILURE * self.failures - len(self.passes)

    def has_lost_round(self, limits: Thresholds) -> bool:
        """This only saves workers. The score stays, and the next round goes on from it."""
        has_fallen = PASSES_PER_FAILURE * self.round_failures - self.round_passes >= limits.fall_a_round
        return (
            has_fallen
            or self.round_failures >= limits.failures_a_round
            or self.losses >= limits.losses_a_round
        )


def is_returnable(change: Change) -> bool:
    """Whether the gate would queue it again, if it won an appeal.

    Once a verdict is confirmed, only a pull request shows that the change is still wanted.
    """
    is_wanted = change.pull is not None or change.confirmation == "pending"
    return is_wanted and not (has_used_its_return(change) or change.no_return)


def has_used_its_return(change: Change) -> bool:
    return bool(change.retry_of or change.has_returned_before)


def names_of(change: Change) -> list[str]:
    """A later approval that shares one of these is of the same work."""
    names = [f"commit {change.commit}"]
    if change.pull:
        names.append(f"pull {change.pull}")
    if change.ref:
        names.append(f"ref {change.ref.removeprefix('refs/').removeprefix('heads/')}")
    return names
