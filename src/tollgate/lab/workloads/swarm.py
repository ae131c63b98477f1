"""A day on which agents, who share one token, offer far more than the pool can clear."""

import random
from dataclasses import dataclass, replace

from msgspec import structs

from tollgate.lab.workloads.untidy import FieldRecipe
from tollgate.lab.workloads.workload import Approve, Event, Withdraw, Workload

AGENTS_TOKEN = "agents"


@dataclass(frozen=True)
class SwarmRecipe:
    about: str
    hours: float = 5
    # Approvals an hour.
    people: float = 350
    agents: float = 3300
    # The first agent sends half of the flood, the second a quarter, and so on.
    authors: int = 5

    def draw(self, name: str, seed: int) -> Workload:
        total, chance = self.people + self.agents, random.Random(f"swarm/{seed}")
        field = FieldRecipe(self.about, header={"components": 20_000, "files": 100})
        day = replace(field, traffic=((self.hours, total),)).draw(name, seed)
        weights = [2**-rank for rank in range(self.authors)]
        drawn: dict[str, Approve] = {}
        for each in day.approvals:
            # A change that stacks on another, or needs it, comes from the same hands.
            needed = (id for defect in each.defects for id in defect.unless if id in drawn)
            if first := drawn.get(each.after or next(needed, "")):
                drawn[each.id] = structs.replace(each, by=first.by, author=first.author)
            elif chance.random() < self.agents / total:
                (agent,) = chance.choices(range(self.authors), weights)
                drawn[each.id] = structs.replace(each, by=AGENTS_TOKEN, author=f"agent{agent}")
            else:
                drawn[each.id] = each
        events = (drawn[each.id] if isinstance(each, Approve) else each for each in day.events)
        return Workload(day.header, tuple(events))


def only_by(workload: Workload, by: str) -> Workload:
    """The day as it would be if nobody else approved anything."""
    own = {each.id for each in workload.approvals if each.by == by}

    def stays(event: Event) -> bool:
        return not isinstance(event, Approve | Withdraw) or event.id in own

    return Workload(workload.header, tuple(filter(stays, workload.events)))
