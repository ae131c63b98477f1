"""Finds out whether shards that take turns at a machine fail only because they wait for each other.

Together, they may hold a lock in the home at once, and so pass wrongly. So only main tries that: it must fail
in turn, pass together, and fail in turn again. See journal/bugs/new-shards-wait-in-turn.md.
"""

import contextlib
import hashlib
from collections.abc import Collection

from tollgate.protocol.messages import FAILED_TOGETHER, PASSED_TOGETHER, SHARDS_WAIT, TRY_TOGETHER
from tollgate.worker.runner import Assignment
from tollgate.worker.sandbox.sandbox import claims_file


class Teamwork:
    def __init__(self, given: Assignment, precautions: Collection[str]) -> None:
        shard = repr((given.job.name, given.job.command, given.job.shards, given.shard))
        self._passed_in_turn = claims_file().with_name(hashlib.sha256(shard.encode()).hexdigest())
        self._precautions = precautions
        may_wait = not self._passed_in_turn.exists()
        is_settled = SHARDS_WAIT in precautions or FAILED_TOGETHER in precautions
        self._is_on_trial = may_wait and given.supply.ticket.kind == "main" and not is_settled
        is_due = self._is_on_trial and TRY_TOGETHER in precautions and PASSED_TOGETHER not in precautions
        # Whether the other shards of its start may join this one's turn.
        self.is_open = is_due or (may_wait and SHARDS_WAIT in precautions)

    def next_step(self, *, passed: bool, kept_waiting: bool) -> tuple[str, str] | None:
        """If the result must not count: why, and the precaution for the next build."""
        if passed and kept_waiting and not self.is_open:
            with contextlib.suppress(OSError):
                self._passed_in_turn.touch()
        if not self._is_on_trial:
            return None
        if self.is_open:
            return "its shards ran together only as a trial", PASSED_TOGETHER if passed else FAILED_TOGETHER
        if passed or not kept_waiting:
            return None
        why = "the job failed while it kept another shard of its build waiting (see locks_in_home)"
        return why, SHARDS_WAIT if PASSED_TOGETHER in self._precautions else TRY_TOGETHER
