"""What the gate keeps of a failed change for as long as its verdict may be overturned, or it may return.

    verdict ── the proof, if it is pending ── 2 runs ── 8 runs ── 32 runs ── a day
                                                │
                                                └─ a round: the opening build ─ passes ─> more builds
                                                              └ fails: the round is over

The opening build runs just as the verdict's did, and any such pass during a proof opens a round too. The
others run as builds of main do, with caches of results off, so that no pass is a replay of another. They make
one score over all rounds: a pass adds 1, and a failure takes 2 away. At 11 the verdict is overturned.

Let g be the golden ratio. If a tree fails half its runs, a build leaves the expected value of g ** score at
1, since (g + g ** -2) / 2 = 1. And g ** 11 is just over 199, so the score reaches 11 under once in 199,
however many builds and rounds there are. See journal/overturned-verdicts.md.
"""

from msgspec import Struct, field

from tollgate.core.model import Change
from tollgate.core.quarantine.model import Withheld
from tollgate.core.thresholds import Thresholds

# These verdicts rest on runs of a job, which trouble outside the tree can fail.
RUN_REASONS = ("tests", "timeout", "unbuildable")
# A return has one key for each commit, so the gate can't queue a commit again twice.
RETURN_KEY_PREFIX = "overturned-"
# It may return after any number of pending checks, so such a key names the change that left.
CHECK_KEY_PREFIX = "tollgate-after-check-"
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
    # If the change edits the jobs, its controls run these, from before the edit.
    control_job: str = ""
    # While the verdict is pending, this candidate has the proof's first builds, unless a restore lost it.
    suspect: int | None = None
    # A control of that proof last failed then, which gives the proof another day. See `pending.lapses_at`.
    control_failed_at: float = 0.0
    # This is the index of the first landing after the proof's first day. A newer main has then passed, so a
    # control that starts later and fails gives the proof no more time.
    landed_index: int = 0
    # Each round that is left may begin at its time here. The first may be under way.
    rounds: list[float] = field(default_factory=list)
    # The round under way has its opening build once that has passed, and counts how its builds have ended.
    opening: int | None = None
    round_passes: int = 0
    round_failures: int = 0
    losses: int = 0
    # These make the score over all rounds. Only builds with caches off count.
    passes: list[int] = field(default_factory=list)
    failures: int = 0
    # A build that ran for longer than the quickest of those passes before it was stopped counts as a failure.
    shortest_pass_seconds: float = 0.0
    # The other stopped builds had run for so long, shortest first.
    stops: list[float] = field(default_factory=list)
    # It failed for these changes. Each maps to the change that the gate has queued in its place, if any.
    parents: dict[int, int | None] = field(default_factory=dict)
    # These changes wait for it in that way.
    children: list[int] = field(default_factory=list)
    # Only approvals with no `work` set this. See `Change.replaced_by`.
    approved_again_as: int | None = None
    # Its tree has passed often enough, its proof has lapsed, or it waits for no parent.
    is_won: bool = False

    def passes_lacking(self, limits: Thresholds) -> int:
        return limits.passes_to_overturn + PASSES_PER_FAILURE * self.failures - len(self.passes)

    def has_lost_round(self, limits: Thresholds) -> bool:
        """Whether the round should end. That only saves workers, since the next one keeps the score."""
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
    return is_wanted and not change.no_return and (change.left_for_check or not has_used_its_return(change))


def has_used_its_return(change: Change) -> bool:
    return change.has_returned_before or bool(change.retry_of and change.key.startswith(RETURN_KEY_PREFIX))


def successor(change: Change) -> int | None:
    """The change that its children follow, once nothing stands against its work."""
    is_cleared = change.confirmation == "overturned" or change.reason not in RUN_REASONS
    return change.retried_as or (change.replaced_by if change.is_in_replacement and is_cleared else None)
