"""The early verdict of a small pool: the four steps come first, and the full proof's counts follow.

The builds of the short rule would take such a pool longer than the four steps do. Those already rule out one
outage. A few failures rule out an outage followed by flakes. See journal/verdict-first.md.
"""

import math
from collections.abc import Sequence

from tollgate.core.model import Build
from tollgate.core.verdicts import proof
from tollgate.core.verdicts.order import Order
from tollgate.core.verdicts.proof import Proof

# So many failures begin after a control's pass, or enough that flakes alone would cause them this seldom.
LATE_FAILURES, BY_CHANCE = 2, 1e-3
# These come on top. A second try at a hang would cost a whole limit.
EARLY_FAILURES, EARLY_TIMEOUTS = 2, 1


def find(order: Order, failed: Sequence[Build]) -> Proof | None:
    """Of a suspect with no veto."""
    found = proof.in_order(order, failed)
    return found if found and not (lacking(order) or proof.untried_machine(order)) else None


def lacking(order: Order, hoped_for: Sequence[Build] = ()) -> int:
    """How many more failures it takes, of a suspect that has failed, if those that are `hoped_for` fail."""
    share = proof.share_of_flakes(order)
    late = min(max(LATE_FAILURES, math.ceil(math.log(BY_CHANCE, share)) if share else 0), proof.FAILURES)
    in_all = late + (EARLY_TIMEOUTS if proof.mostly_hangs(order) else EARLY_FAILURES)
    return max(0, late - proof.late_failures(order, hoped_for), in_all - len(order.failures) - len(hoped_for))
