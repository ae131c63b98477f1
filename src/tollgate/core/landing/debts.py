"""What the queue's failed builds leave behind, so that a restore, which loses them, is no new lottery.

The fence lists each queued change whose tree has failed, with the passes that it owes for that.
"""

from functools import reduce

from tollgate.core import records as r
from tollgate.core.model import NOTHING_OWED, Candidate, Change, PassesOwed
from tollgate.core.state import State

# In `Change.owed_by_tree`, this stands for the trees of builds that a restore has lost.
LOST_TREES = "restored"


def debts_of(state: State) -> dict[int, PassesOwed]:
    """A change that owes nothing is listed too, if a later base would hide what has failed it."""
    with_failures, debts = state.indexes.with_failures, dict[int, PassesOwed]()
    for change in map(state.changes.__getitem__, state.queue):
        if change.id in with_failures or change.owed_by_tree or change.kept_base or change.has_lost_base:
            failed = _failed_trees(state, change)
            owed = state.passes_left_by(each for each in failed if _is_to_blame(state, each))
            owed = reduce(PassesOwed.plus, change.owed_by_tree.values(), owed)
            keeps_a_base = failed or change.kept_base or change.has_lost_base
            if owed.passes or (keeps_a_base and state.selects_tests):
                debts[change.id] = owed
    return debts


def _failed_trees(state: State, change: Change) -> list[Candidate]:
    standing = (each for each in map(state.candidates.get, change.candidates) if each and not each.void)
    return [each for each in standing if any(build.may_have_failed for build in state.builds_of(each))]


def _is_to_blame(state: State, failed: Candidate) -> bool:
    """Whether nothing ahead of it can explain its failures."""
    ahead = state.candidates[failed.parent or 0]
    return ahead is state.root or bool(state.passed(ahead))


def has_grown(debts: dict[int, PassesOwed], before: dict[int, PassesOwed] | None) -> bool:
    return any(owed.passes > (before or {}).get(id, NOTHING_OWED).passes for id, owed in debts.items())


def recovered(state: State, record: r.DebtsRecovered) -> None:
    """Only `apply` calls it."""
    for id, owed in record.debts.items():
        change = state.changes[id]
        change.has_lost_base |= record.loses_bases
        if owed.passes:
            change.owed_by_tree[LOST_TREES] = owed.plus(change.owed_by_tree.get(LOST_TREES, NOTHING_OWED))
