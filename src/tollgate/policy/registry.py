"""The policies that `queue.policy` can name."""

from tollgate.core.policy import MakePolicy
from tollgate.policy.classic import Classic
from tollgate.policy.scouted.policy import Scouted
from tollgate.policy.wide import Wide

POLICIES: dict[str, MakePolicy] = {"classic": Classic, "wide": Wide, "scouted": Scouted}
