"""Stage 1, observe: keeps what the recent builds show, and makes a table of it for each round."""

from collections.abc import Callable, Iterable, Iterator

from tollgate.core.state_view import StateView
from tollgate.core.verdicts.outages import FAILURES_IN_A_ROW

from experiments.whole_queue_blame.inference import outages
from experiments.whole_queue_blame.inference.columns import Columns
from experiments.whole_queue_blame.inference.evidence import UNNAMED, Observation, observe
from experiments.whole_queue_blame.inference.table import Moment, Standing, Table
from experiments.whole_queue_blame.tuning import Tuning
from tollgate.base.config import Queue
from tollgate.core import records as r

COLUMNS_PER_SHIFT = 128


class Recorder:
    """Reads builds from the state, so reading one twice is harmless, and a new leader just reads them all."""

    def __init__(self, state: StateView, settings: Queue, tuning: Tuning) -> None:
        self._state, self._tuning = state, tuning
        self.columns = Columns(state, settings)
        self.observations: dict[int, Observation] = {}
        # By build: the changes in its tree, and the first change that had not ended when it was read.
        self._holds: dict[int, int] = {}
        self._heads: dict[int, int] = {}
        # Those that an outage struck. Their failures are left out.
        self._struck: dict[int, Observation] = {}
        self._first_new_build = state.next_build
        self.unread = dict.fromkeys(state.builds)
        # The queued changes whose last merge had a conflict.
        self.conflicting = {
            each.change or 0 for each in state.candidates.values() if each.broken == "conflict"
        }

    def note(self, record: r.Record) -> bool:
        """Returns whether the chain must be laid out again at once."""
        match record:
            case r.Planned() | r.ShardEnded() | r.SymptomSeen() | r.BuildEnded():
                self.unread[record.build] = None
            case r.Approved():
                self.columns.add(record.approval.id)
            case r.Conflicted() if candidate := self._state.candidates.get(record.candidate):
                self.conflicting.add(candidate.change or 0)
                return True
            case r.Assembled() if candidate := self._state.candidates.get(record.candidate):
                if candidate.change in self.conflicting and self._state.chain_builds(candidate):
                    self.conflicting.remove(candidate.change)
                    return True
        return isinstance(record, r.Withdrawn)

    def read_again(self) -> None:
        self.unread |= dict.fromkeys(self.observations)

    def read(
        self, keeps_name: Callable[[str], bool], run: float
    ) -> Iterator[tuple[Observation | None, Observation]]:
        """Yields what each build with news showed before, and what it shows now."""
        state = self._state
        while self.unread:
            del self.unread[id := next(iter(self.unread))]
            before = self.observations.get(id)
            # It may have ended and been archived since the last round.
            build = before.build if before else state.builds.get(id)
            if build is None or build.job != state.job or build.purpose == "partner":
                continue
            # A ladder's many quick failures would outweigh the passes that have yet to end.
            if build.is_of_ladder and build.kind != "chain":
                continue
            candidate = state.candidates.get(build.candidate)
            # A pass on too new a base may have skipped the test that failed.
            if (
                (build.kind, build.state) == ("chain", "passed")
                and candidate
                and not state.can_land(build, candidate)
            ):
                self._drop(id)
                continue
            if before is None:
                self._holds[id] = self.columns.holds(state.candidates[build.candidate])
                self._heads[id] = self._head if id >= self._first_new_build else 0
            self.observations[id] = observe(
                build, keeps_name, run, self._tuning, is_struck=id in self._struck
            )
            yield before, self.observations[id]

    def find_outages(self, now: float, run: float) -> None:
        """Only early failures with no name are looked at: a test that fails everywhere is main's matter."""
        limit, known = self._tuning.outage_within * run, self.observations | self._struck
        failures = (each for observation in self.observations.values() for each in observation.failures)
        early = sorted(
            (each for each in failures if each.signature == UNNAMED and each.seconds < limit),
            key=lambda each: each.build,
        )
        if early and len(early) + len(self._struck) >= FAILURES_IN_A_ROW:
            queued = self.columns.bits(self._state.queue)
            for id in outages.struck(early[-1], known, self._holds, queued, now):
                if id not in self._struck:
                    self._struck[id], self.unread[id] = known[id], None

    def _drop(self, id: int) -> None:
        if id in self.observations:
            del self.observations[id], self._holds[id], self._heads[id]
            self._struck.pop(id, None)

    @property
    def _head(self) -> int:
        queue = self._state.queue
        column = self.columns.of(queue[0]) if queue else None
        return len(self.columns.ids) if column is None else column

    def table(self, moment: Moment, doomed: Iterable[int]) -> Table:
        """`doomed` are the queued changes that are not expected to land."""
        changes, columns = self._state.changes, self.columns
        landed = columns.holds(self._state.root)
        queued = columns.bits(self._state.queue)
        # An archived change that is in a candidate and not in main most likely failed.
        failed = (id for id in columns.ids if id not in changes or changes[id].reason in ("tests", "timeout"))
        standing = Standing(
            landed, queued, landed | queued & ~columns.bits(doomed), columns.bits(failed) & ~landed
        )
        return Table(list(self.observations.values()), list(self._holds.values()), columns, standing, moment)

    def forget(self, moment: Moment) -> None:
        """Drops the builds that say nothing of a queued change, and the columns that no build needs."""
        tuning, head = self._tuning, self._head
        self.conflicting.intersection_update(self._state.queue)
        for id, each in list(self.observations.items()):
            if (ended_at := each.build.ended_at) is None or id in self.unread:
                continue
            is_spent = self._holds[id].bit_length() <= head
            # A build that was cancelled has been replaced by now.
            is_spent |= (
                each.build.state == "cancelled"
                and each.build.kind == "chain"
                and not each.failures
                and max(each.reach) < tuning.too_short[1] * moment.run
            )
            if (is_spent and abs(moment.now - ended_at) > tuning.kept_for * moment.run) or (
                not each.failures and max(each.reach) < tuning.too_short[0] * moment.run
            ):
                self._drop(id)
        if (count := min([head, *self._heads.values()])) >= COLUMNS_PER_SHIFT:
            self.columns.drop_first(count)
            self._holds = {id: holds >> count for id, holds in self._holds.items()}
            self._heads = {id: column - count for id, column in self._heads.items()}
