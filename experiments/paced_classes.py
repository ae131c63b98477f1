"""Lets a capped class in at a steady rate, in place of all that a landing frees at once.

Run it as `python -m experiments.paced_classes SEED CAP PER_HOUR`. See journal/classes.md.
"""

import json
import sys

from benchmarks.classes import play
from tollgate.lab.sim import replay
from tollgate.lab.sim.door import CALLED, Door
from tollgate.lab.workloads.swarm import AGENTS_TOKEN, SwarmRecipe

SEED, CAP, PER_HOUR = map(int, sys.argv[1:])


class PacedDoor(Door):
    credit = counted_at = 0.0

    def call(self):
        now = self._world.time
        self.credit = min(max(5, PER_HOUR / 60), self.credit + (now - self.counted_at) * PER_HOUR / 3600)
        due, self.counted_at = self._turns[AGENTS_TOKEN].due(now)[: int(self.credit)], now
        for ticket in due:
            self.credit -= 1
            super()._ask(self.waiting[ticket.commit])
        return bool(due)

    def _ask(self, approval):
        if not approval.by:
            super()._ask(approval)
            return
        turns, now = self._turns[AGENTS_TOKEN], self._world.time
        turns.ask(now, approval.id, AGENTS_TOKEN, approval.author, is_pull=True)
        turns.refuse(now, approval.id, CALLED)


replay.Door = PacedDoor
print(json.dumps(play(SwarmRecipe("swarm"), SEED, CAP, False)))
