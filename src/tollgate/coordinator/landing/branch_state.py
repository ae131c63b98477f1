"""How far a leader has got in taking hold of the branch. Only `Takeover` changes it."""

from enum import Enum, auto


class BranchState(Enum):
    # The store has yet to be compared with the origin.
    COMPARING = auto()
    # It has yet to be compared, but is known to be an older copy, or is about to take over from another gate.
    BEHIND = auto()
    # Another gate holds the branch, or the store is another branch's.
    REFUSED = auto()
    # The store is an older copy, in a dry run. It stays as it is, and only answers questions.
    LOOKING = auto()
    # The store is up to date. The fence is being moved, and the pins adopted.
    TAKING = auto()
    # An older copy does the same, and also gets its lost records back from the origin.
    CATCHING_UP = auto()
    # The fence is this leader's, so it may land and fail changes.
    HOLDING = auto()
    # The fence must be moved again: someone deleted it, or a landing got no answer.
    RETAKING = auto()


_B = BranchState
# A dry run takes no fence, and so goes straight to HOLDING.
NEXT: dict[BranchState, set[BranchState]] = {
    _B.COMPARING: {_B.BEHIND, _B.REFUSED, _B.TAKING, _B.LOOKING, _B.HOLDING},
    _B.BEHIND: {_B.REFUSED, _B.TAKING, _B.CATCHING_UP, _B.LOOKING, _B.HOLDING},
    _B.REFUSED: {_B.BEHIND, _B.TAKING, _B.CATCHING_UP, _B.LOOKING, _B.HOLDING},
    _B.LOOKING: set(),
    _B.TAKING: {_B.HOLDING},
    _B.CATCHING_UP: {_B.HOLDING},
    _B.HOLDING: {_B.RETAKING},
    _B.RETAKING: {_B.HOLDING},
}
UNCOMPARED = {_B.COMPARING, _B.BEHIND, _B.REFUSED}
# In these, the store is known not to be older than the origin, or is being read as a backup.
ANSWERING = {_B.HOLDING, _B.RETAKING, _B.LOOKING}
# In these, nothing suggests that it is older. `Takeover.may_answer` says when that is enough in an outage.
NOT_IN_DOUBT = {_B.COMPARING, _B.TAKING}
