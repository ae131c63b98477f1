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


def quote(gate, forecast, name):
    change, core = gate.change(name), gate.world.gate
    ahead = core.state.position(change)
    return forecast.expect(ahead, current_build(core, change, ahead), gate.world.now)


def test_a_backlog_that_drains_several_changes_a_build_ends_within_its_ranges():
    gate, names = Story("scouted", workers=8), list(map(chr, range(0x100, 0x100 + 120)))
    forecast, quotes = Forecast(gate.world.gate), []
    gate.approve("A")
    gate.play()
    gate.approve(*names)
    while gate.world.state.queue:
        forecast.observe(gate.world.now)
        queued = (gate.change(name) for name in names if gate.change(name).state == "queued")
        quotes += [(change, quote(gate, forecast, change.commit)) for change in queued]
        gate.play(rounds=1)
    assert sum(quoted.early <= change.ended_at <= quoted.late for change, quoted in quotes) > 0.9 * len(
        quotes
    )


def test_with_runs_of_very_different_lengths_the_range_covers_both_and_little_more():
    gate = Story()
    forecast = Forecast(gate.world.gate)
    for name, seconds in zip("ABCDEFGHIJ", [400, *[10] * 9], strict=True):
        gate.approve(name)
        gate.wait(seconds)
        gate.passes(*gate.workers.runs)
    gate.approve("K")
    early, _, late = (at - gate.world.now for at in quote(gate, forecast, "K"))
    assert early <= 10 and 400 <= late <= 800
    gate.wait(100)
    assert quote(gate, forecast, "K").likely == gate.world.now + 300


def test_passes_that_took_no_time_give_no_range():
    gate = Story()
    forecast = Forecast(gate.world.gate)
    gate.world.state.trend.run_seconds = 1
    gate.approve(*"AB")
    gate.passes("A")
    forecast.observe(gate.world.now)
    assert quote(gate, forecast, "B") is None
