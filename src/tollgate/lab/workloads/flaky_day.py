"""A day on which one test of main fails often, and on which an admin may quarantine it."""

import random
from dataclasses import dataclass

from tollgate.lab.workloads.untidy import FieldRecipe
from tollgate.lab.workloads.workload import Event, FlakyTest, Quarantine, Workload

TEST = "main/often"


@dataclass(frozen=True)
class FlakyDayRecipe:
    """Its approvals and its other flakes are those of `field` with the same seed."""

    about: str
    day: FieldRecipe
    rate: float = 0.1
    # When the admin quarantines the test, if ever.
    quarantined_at: float | None = None

    def draw(self, name: str, seed: int) -> Workload:
        day = self.day.draw(name, seed)
        # Files are drawn as often as they are edited, so at least one change edits the test's.
        component, file, _ = random.Random(f"flaky-day/{seed}").choice(day.approvals).edits[0]
        events: list[Event] = [FlakyTest(at=0, test=TEST, rate=self.rate)]
        if self.quarantined_at is not None:
            events.append(Quarantine(at=self.quarantined_at, test=TEST, file=(component, file)))
        return Workload.in_order(day.header, *events, *day.events)
