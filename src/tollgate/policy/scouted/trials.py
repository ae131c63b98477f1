"""Lets a suspect's ladder overrule blame.

A ladder runs one tree with the suspect and without it, so no other change can confuse it. It opens when the
chain is built behind the suspect, which is also when a change of mind begins to cost most.
"""

from collections.abc import Iterator

from tollgate.core.model import Candidate
from tollgate.core.verdicts.ladder import ALIKE
from tollgate.core.verdicts.ladder_model import Ladder
from tollgate.policy.scouted.line import Entry
from tollgate.policy.scouted.round import Round

# In runs: what a ladder showed holds so long after its end, while the next one gets going.
LASTS = 0.4
# Each failure of the tree ahead calls for so many more with the suspect.
MORE_PER_FAILURE_AHEAD = 5
AGREES_FROM = 0.9


class Trials:
    def __init__(self) -> None:
        self._confirmed_at: dict[Entry, float] = {}

    def heed(self, round: Round) -> Iterator[int]:
        """Yields the work done."""
        state, now = round.planner.state, round.planner.now
        opened = sorted(state.ladders, key=lambda id: state.ladders[id].opened_index)
        latest = {
            candidate.change or 0: (candidate, state.ladders[candidate.id])
            for candidate in map(state.candidates.__getitem__, opened)
            if not candidate.void and state.ladders[candidate.id].setback != "dropped"
        }
        for change, (candidate, ladder) in latest.items():
            if (entry := round.line.entries.get(change)) and entry.queued:
                self._heed(round, entry, candidate, ladder)
                yield 1 if ladder.cited else 10
        for entry, at in list(self._confirmed_at.items()):
            if not (entry.confirmed_by and 0 <= now - at < LASTS * round.job.run):
                entry.confirmed_by = ()
                del self._confirmed_at[entry]

    def _heed(self, round: Round, entry: Entry, candidate: Candidate, ladder: Ladder) -> None:
        state, now = round.planner.state, round.planner.now
        own, ahead = state.builds_of(candidate), state.builds_of(state.candidates[candidate.parent or 0])
        with_it, without = (sum(bool(ladder.told_by(each)) for each in builds) for builds in (own, ahead))
        # A failure that names nothing may be an outage's.
        is_plain = with_it >= ALIKE + MORE_PER_FAILURE_AHEAD * without and "" not in ladder.causes
        # A test that fails every other run also looks so at first, and blame can tell.
        ended = sum(
            each.state == "failed" and bool(ladder.told_by(each)) for each in state.chain_builds(candidate)
        )
        is_plain &= entry.chance > AGREES_FROM or entry.candidate is None or ended >= ALIKE
        is_cleared = ladder.setback or all(each.id < entry.cleared_until for each in own)
        if not is_cleared and (ladder.cited or is_plain):
            entry.confirmed_by, self._confirmed_at[entry] = ladder.setup.firsts, now
        elif without or is_cleared:
            entry.confirmed_by = ()
