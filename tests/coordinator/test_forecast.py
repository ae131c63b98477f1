"""The range learns from verdicts how far off the plain guess is, whatever makes it so."""

import random

from tests.stories.story import Story
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.status.progress import current_build

RUN_SECONDS = 600


def test_nine_verdicts_in_ten_fall_in_the_range_though_each_takes_several_tries():
    gate, chance = Story(), random.Random(1)
    forecast, quotes = Forecast(gate.world.gate), []

    def wait(seconds):
        for _ in range(5):
            forecast.observe(gate.world.now)
            gate.wait(seconds / 5)

    for name in map(chr, range(0x100, 0x100 + 40)):
        gate.approve(name)
        change = gate.change(name)
        quoted = forecast.expect(0, current_build(gate.world.gate, change, 0), gate.world.now)
        for _ in range(3):
            wait(chance.uniform(0.7, 1) * RUN_SECONDS)
            gate.loses(gate.running[0], machine_died=False)
        wait(RUN_SECONDS)
        gate.passes(*gate.workers.runs)
        quotes.append((quoted, change.ended_at))
    hits = [quoted.early <= ended_at <= quoted.late for quoted, ended_at in quotes[1:]]
    assert not hits[0] and sum(hits[-20:]) >= 18
    assert all(abs(quoted.likely - ended_at) < RUN_SECONDS for quoted, ended_at in quotes[-20:])
