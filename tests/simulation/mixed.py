"""Storms that mix the features, and pools that stay smaller than all the jobs even in the calm."""

from msgspec.structs import replace

from tests.simulation.by_paths import FOLDERS, ByPaths, WithAdvice
from tests.simulation.early_verdicts import EarlyVerdicts
from tests.simulation.job_edits import JobEdits
from tests.simulation.origin import Patch
from tests.simulation.quarantines import Quarantines
from tests.simulation.with_tries import WithTries
from tollgate.base.config import Config
from tollgate.core.proof import controls


class _PathsAndAppeals(ByPaths, EarlyVerdicts):
    def _archive(self) -> None:
        """A scope that is answered at once leaves a record which only the next step stores."""
        world = self.world
        at_once, world.scopes_at_once = world.scopes_at_once, False
        super()._archive()
        world.scopes_at_once = at_once


class EditsAndAppeals(JobEdits, _PathsAndAppeals):
    POOLS = (3, 6, 12, 160)


class EditsAndQuarantines(Quarantines, JobEdits):
    POOLS = (6, 12, 30)


class EditsAndTries(WithTries, JobEdits):
    POOLS = (3, 6, 12)


class AdviceAndAppeals(WithAdvice, _PathsAndAppeals):
    POOLS = (6, 12, 30)


class ShortPool(ByPaths):
    """The first job needs a label that comes and goes. In the calm, the pool can't run every job at once.

    It gets its workers back only for as long as the first change has a build that needs them, so any other
    build that blocks the queue leaves it undrained.
    """

    POOLS = (4, 6, 12)

    def __init__(self, seed: int, policy: str) -> None:
        super().__init__(seed, policy)
        self._lacks_the_label = seed % 2 == 0
        # In the calm, the pool is short unless this change, which needs more, is first.
        self._is_short, self._rescued = False, 0
        self._give_label(to=2)

    def _draw_config(self, seed: int, policy: str) -> Config:
        config = super()._draw_config(seed, policy)
        labelled = replace(config.jobs[0], labels=(FOLDERS[0],))
        return replace(
            config, jobs=(labelled, *config.jobs[1:]), queue=replace(config.queue, min_workers=None)
        )

    def _write_patch(self) -> Patch:
        patch = super()._write_patch()
        # Only a build of every job can end a pause over main's own losses.
        patch.effect = "breaks" if patch.effect == "kills" else patch.effect
        return patch

    def _give_label(self, to: int) -> None:
        for place, node in enumerate(self._workers.nodes.values()):
            if node.labels != (labels := (FOLDERS[0],) * (place < to)):
                node.labels = labels
                self._workers.restart(node)

    def _resize_pool(self) -> None:
        self._give_label(to=self._chance.choice((0, 1, 2)))
        self._set_size(self._chance.choice((1, 2, len(self._workers.seats))))

    def _set_size(self, workers: int) -> None:
        world = self.world
        world.resize_pool(workers)
        world.hear_workers()
        world.leader.tick(world.config.cluster.worker_lease_seconds)
        world.report_pool()

    def _act_as_admin(self) -> None:
        world, state = self.world, self.world.state
        if self._is_short and state.head and world.gate.pauses.find("too_few_workers"):
            self._require_a_true_pause()
            self._is_short, self._rescued = False, state.head.id
            self._set_pool()
        elif self._is_short != (is_short := bool(state.head) and state.head.id != self._rescued):
            self._is_short = is_short
            self._set_pool()
        world.referee.seen["rounds in a short pool"] += self._is_short
        super()._act_as_admin()

    def _set_pool(self) -> None:
        everyone = len(self._workers.seats)
        self._give_label(to=0 if self._is_short and self._lacks_the_label else everyone)
        self._set_size(2 if self._is_short and not self._lacks_the_label else everyone)

    def _require_a_true_pause(self) -> None:
        """The first change must call for more than there is, by its own files or by a failure."""
        state, head = self.world.state, self.world.state.head
        self.world.referee.seen["paused for the first change"] += 1
        if not (self.world.config.has_paths and (front := state.front)):
            return
        may_have_failed = any(
            each.may_have_failed or each.state == "running" for each in state.builds_of(head)
        )
        if may_have_failed or head.owed_besides(None).passes or head.kept_base:
            return
        waiting = [each for each in (*state.chain_builds(front), *controls.of(state, front)) if each.live]
        if not waiting or any(each.base != state.main for each in waiting):
            raise AssertionError(f"change {head.id} waits for workers that it does not need")


MIXED = (EditsAndAppeals, EditsAndQuarantines, EditsAndTries, AdviceAndAppeals, ShortPool)
