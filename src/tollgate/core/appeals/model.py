"""What the gate keeps of a failed change for as long as its verdict may be overturned, or it may return.

    verdict ── 2 runs ── 8 runs ── 32 runs ── a day
                 │
                 └─ a round:  the opening build ─ passes ─> a try: 11 passes in a row ─> overturned
                                    └ fails: the round is over          └ a failure: the next try, of 3

The opening build runs just as the verdict's did. The others run as builds of main do, with caches of results
off, so that no pass is a replay of another. A tree that fails half its runs gets through one try in 2,048,
so through 4 rounds of 3 tries under 0.6 times in 100 even if its opening builds always pass.
A try is spoilt if one of its builds is stopped after it has run for longer than another took to pass. A few
of those are given back, each for one more pass, which raises that figure to under 0.7.
See journal/overturned-verdicts.md.
"""

from msgspec import Struct, field

from tollgate.core.model import Change
from tollgate.core.thresholds import Thresholds

# The verdicts that rest on runs of a job, which trouble outside the tree can fail.
RUN_REASONS = ("tests", "timeout", "unbuildable")
# One key for each commit, so the gate can't queue a commit again twice.
RETURN_KEY_PREFIX = "overturned-"


class Appeal(Struct, kw_only=True, omit_defaults=True, gc=False):
    # These are the deciding build's. A change that failed only for its parents has no tree, and no rounds.
    tree: str = ""
    base: str = ""
    job: str = ""
    shards: int = 0
    patience: int = 1
    # When each round that is left may begin. The first may be under way.
    rounds: list[float] = field(default_factory=list)
    # In that round: the opening build once it has passed, the tries that have failed, and the lost builds.
    opening: int | None = None
    failed_tries: int = 0
    losses: int = 0
    # In all rounds: the tries that were given back, because a stopped build may have hidden a hang.
    spoilt_tries: int = 0
    # The try under way has the builds from this id on, of which these have passed.
    first_build: int = 0
    passes: list[int] = field(default_factory=list)
    # In that try: the quickest pass, and the longest that a build ran before it was stopped.
    shortest_pass_seconds: float = 0.0
    longest_stop_seconds: float = 0.0
    # The changes that it failed for, each with the change that the gate has queued in its place.
    parents: dict[int, int | None] = field(default_factory=dict)
    # The changes that wait for it in that way.
    children: list[int] = field(default_factory=list)
    # Its tree has passed often enough, or all its parents have returned.
    is_won: bool = False

    def passes_needed(self, limits: Thresholds) -> int:
        """Each try that is given back halves the chance of a lucky one, so together they add little to it."""
        return limits.passes_to_overturn + self.spoilt_tries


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
