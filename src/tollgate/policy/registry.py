"""The policies that `queue.policy` can name."""

from tollgate.policy.base import MakePolicy
from tollgate.policy.classic import Classic

POLICIES: dict[str, MakePolicy] = {"classic": Classic}
