"""What keeps a flapping service from proving a good change broken. See journal/verdict-first.md."""

from tests.stories.timed import RUN, SHARDS, TimedStory
from tollgate.core import records as r
from tollgate.core.proof import full_proof


class Flapping(TimedStory):
    """In a bad spell, every job that begins fails within seconds."""

    is_bad = False

    def __init__(self, *, behind="C", **settings):
        super().__init__("scouted", workers=16 * SHARDS, named=False, **settings)
        self.approve("B", effect="breaks")
        self.approve(*behind)

    def _go_on(self, job, build, age):
        if self.is_bad and 2 <= age <= 4:
            self.world.end(job, "failed", None)
        else:
            super()._go_on(job, build, age)

    def has_a_bad_spell(self):
        """Returns the last record at which the gate knew of it."""
        self.is_bad = True
        self.until(lambda: self.world.state.outage_spans, runs=3)
        self.is_bad = False
        return self.world.state.outage_spans[-1][1]

    def until_b_is(self, confirmation):
        change = self.change("B")
        self.until(lambda: (change.state, change.confirmation) == ("failed", confirmation), runs=30)

    @property
    def failures(self):
        tries = (each for each in self.builds("ZB") + self.builds("+B") if each.job_kind == "chain")
        return [each for each in tries if each.state == "failed" and not each.excused]


def test_an_outage_begins_the_counts_of_a_proof_anew():
    gate = Flapping(confirm_first=True)
    gate.until(lambda: len(gate.failures) >= 5)
    gate.is_bad = True
    gate.approve(*"DEF")
    seen_at = gate.has_a_bad_spell()
    gate.until_b_is("confirmed")
    assert sum(each.started_index > seen_at for each in gate.failures) >= full_proof.FAILURES


def test_a_tree_that_an_outage_has_struck_takes_a_longer_proof_after_its_verdict():
    gate = Flapping()
    gate.has_a_bad_spell()
    gate.until_b_is("pending")
    gate.until_b_is("confirmed")
    assert len(gate.failures) >= full_proof.UNSTEADY


def test_a_small_pool_runs_copies_of_the_first_control_for_a_long_queue():
    gate = Flapping(behind=[f"N{number}" for number in range(20)])
    gate.until_b_is("pending")
    starts = [each.at for each in gate.records(r.Planned) if each.subject == gate.ids["B"]]
    assert starts.count(starts[0]) > 1


def test_once_the_tree_has_passed_one_failed_control_in_five_keeps_its_proof_from_ending():
    gate = Flapping()
    gate.until_b_is("pending")
    gate.is_lucky = lambda build: build in gate.builds("+B")[:1]
    gate.is_down = lambda build: build in gate.builds("+-B")[::5]
    gate.goes_on(30 * RUN)
    assert gate.change("B").confirmation == "pending"
    gate.is_down = lambda build: False
    gate.until_b_is("confirmed")


def test_failed_rebuilds_do_not_confirm_a_tree_that_passes_its_usual_runs():
    gate = Flapping()
    gate.until_b_is("pending")
    gate.is_lucky = lambda build: not build.is_uncached
    gate.goes_on(30 * RUN)
    assert gate.change("B").confirmation == "pending"
