"""What a new policy can't work out from the state, and needs if it is to go on with the same chain."""

import msgspec
from msgspec import Struct

from tollgate.core.policy import Memory


class Beliefs(Struct):
    """Changes go by their ids."""

    # The changes that are expected to fail, and their chances.
    suspects: dict[int, float] = {}
    # For each other future, the changes that it leaves out.
    hedged: list[list[int]] = []
    # By change: it does not merge on top of all of these.
    conflicts: dict[int, list[int]] = {}
    # The latest that failed or were withdrawn. The state forgets them while scouts still hold them.
    dropped: list[int] = []


def recall_beliefs(memory: Memory) -> Beliefs:
    return msgspec.convert(memory.get("beliefs", {}), Beliefs, str_keys=True)
