"""The referee remembers which paths can land. It must always say what a fresh look would."""

import random

import pytest

from tollgate.lab.sim.attempts import Prospects


@pytest.mark.parametrize("seed", range(20))
def test_a_remembered_answer_is_never_stale(seed):
    chance, prospects = random.Random(seed), Prospects()
    queue, paths = [], [prospects.landed]
    for id in range(1, 120):
        event = chance.choice(["queue"] * 4 + ["land", "drop", "promote"]) if queue else "queue"
        if event == "queue":
            queue.append(id)
            prospects.queued(id)
        elif event == "land":
            prospects.land(queue[0])
            prospects.ended(queue.pop(0))
        elif event == "drop":
            prospects.ended(queue.pop(chance.randrange(len(queue))))
        else:
            queue.insert(0, queue.pop(chance.randrange(len(queue))))
            prospects.promoted(queue[:1])
        tip = prospects.landed
        paths += [tip := tip.plus([each]) for each in queue[:8] if chance.random() < 0.8]
        paths.append(chance.choice(paths).plus([chance.randint(1, id)]))
        landed = list(prospects.landed)
        for path in paths[-80:]:
            changes, waiting = list(path), iter(queue)
            is_in_order = all(each in waiting for each in changes[len(landed) :])
            assert prospects.can_land(path) == (changes[: len(landed)] == landed and is_in_order)
