"""The first days of `benchmarks/sweep.py`."""

import pytest

from benchmarks.sweep import complaint
from tollgate.policy.scouted.blame import Blame


@pytest.mark.parametrize("seed", range(1, 41))
def test_a_random_day_ends_in_time_and_fails_no_good_change(seed):
    assert complaint(seed) is None


def test_after_a_red_main_no_hunt_begins_among_changes_that_have_all_ended(monkeypatch):
    begun, new = [], Blame._new

    def watched(self):
        for hunt in new(self):
            begun.append(self._evidence.tops[hunt.anchor.row] >= self._line.head)
            yield hunt

    monkeypatch.setattr(Blame, "_new", watched)
    assert complaint(13450) is None
    assert begun and all(begun)
