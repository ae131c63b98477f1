"""Small days on which a ladder once held the queue for ever. See journal/bugs/new-ladder-stalls.md."""

from collections import Counter
from pathlib import Path

import pytest

from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.workload import read_workload


@pytest.mark.parametrize(("name", "is_declared"), [("old-narrow-pass", False), ("cancelled-proof", True)])
def test_the_clock_never_stands_still(name, is_declared):
    day, records_at = read_workload(Path(__file__).parent / "days" / f"{name}.jsonl"), Counter()

    def note(record):
        records_at[record.at] += 1
        assert records_at[record.at] < 2000

    simulation = Simulation(day, sim_config(day, runs_all_tests=is_declared))
    simulation.on_record = note
    assert simulation.run().clean
