"""The gate and its changes as the API shows them, at this moment."""

import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from tollgate.api.schemas import (
    READING_FORGE,
    BuildView,
    ChangeView,
    ClassView,
    Delay,
    HoldUpView,
    PauseView,
    Status,
    WebhookView,
    Workers,
)
from tollgate.base.config import Config
from tollgate.base.gates import gate_flag
from tollgate.base.wording import moment
from tollgate.coordinator.landing.branch_state import BranchState
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.service.guard import CATCHING_UP
from tollgate.coordinator.status.backlog import backlog
from tollgate.coordinator.status.delays import slow_now
from tollgate.coordinator.status.describe import (
    describe_approval,
    describe_build,
    describe_change,
    describe_hold_up,
    describe_jobs_file,
    main_failure,
    pause_reason,
)
from tollgate.coordinator.status.forecast import Forecast
from tollgate.coordinator.storage.archive import BuildRow
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.pending import count_pending
from tollgate.core.health.main_watch import likely_fix
from tollgate.core.model import Change
from tollgate.pool.executor import Executor
from tollgate.store.interface import Term

# A webhook with so many events to go is worth a notice, though it answers.
FAR_BEHIND = 1000


@dataclass
class Views:
    _config: Config
    _term: Term
    _engine: Engine
    _pool: Executor
    _takeover: Takeover
    _forecast: Forecast
    _notices: Callable[[], list[str]]
    _stall: Callable[[], str | None]
    _webhooks: Callable[[], list[WebhookView]]
    _classes: Callable[[], list[ClassView]]

    def change(self, change: Change) -> ChangeView:
        if change.id in self._engine.state.unsaved:
            return self._still_queued(change)
        view = describe_change(self._config, self._engine.view, self._forecast, change, self._engine.now())
        view.stalled = self._stall() if change.is_queued else None
        if view.stalled:
            view.expected_from = view.expected_at = view.expected_by = None
        return view

    def hold_up(self, view: ChangeView) -> HoldUpView | None:
        ahead = (view.position or 0) - 1
        return describe_hold_up(self._engine.view, self._forecast, ahead, self._engine.now())

    def delays(self) -> list[Delay]:
        gate = self._engine.view
        return slow_now(gate, self._forecast.hold_ups, pause_reason(self._config, gate), self._engine.now())

    def _still_queued(self, change: Change) -> ChangeView:
        """A restore would undo its ending, so that can't be shown yet."""
        view = describe_approval(change)
        view.position, view.phase = self._engine.state.position(change) + 1, "waiting"
        view.waiting_for = "the origin to take its ending"
        view.paused = pause_reason(self._config, self._engine.view)
        return view

    def build(self, row: BuildRow) -> BuildView:
        view = describe_build(self._engine.view.job_sets.of(row.build.job), row)
        # Why it was cancelled may be an ending that can't be shown yet.
        if (cause := re.match(r"change (\d+) ", view.note)) and int(cause[1]) in self._engine.state.unsaved:
            view.note = ""
        return view

    def _pauses(self) -> list[PauseView]:
        state = self._engine.state
        return [
            PauseView.of(pause, self._engine.view.pauses.in_words(pause), pause in state.pauses)
            for pause in (*state.pauses, *sorted(state.planned_pauses, key=lambda each: each.start or 0))
        ]

    def _reason_alone(self) -> Status:
        """The store may be days old, or another gate's."""
        config, pauses = self._config, self._engine.view.pauses
        refusal = self._takeover.refusal
        refusal = refusal and refusal.replace(
            "take-over`", f"take-over{gate_flag(config.name_among_several)}`"
        )
        outage = pauses.find("origin")
        return Status(
            leader=self._term.name,
            paused=refusal or (pauses.in_words(outage) if outage else CATCHING_UP),
            window=None,
            queued=None,
            workers=Workers(live=self._pool.live, busy=self._pool.busy),
            epoch=self._term.epoch,
            policy=config.queue.policy,
            branch=config.repo.branch,
            # `up` waits for that.
            notices=[each for each in self._notices() if each == READING_FORGE],
            other_gate=refusal,
            dry_run=config.repo.dry_run,
            gate=config.name_among_several,
            api=config.cluster.coordinators,
        )

    def status(self) -> Status:
        if not self._takeover.trusts_store:
            return self._reason_alone()
        state, fix = self._engine.state, likely_fix(self._engine.state)
        running = sum(state.builds[id].state == "running" for id in state.live_builds)
        return Status(
            leader=self._term.name,
            paused=pause_reason(self._config, self._engine.view),
            stalled=(stalled := self._stall()),
            paused_by=pause.by if (pause := self._engine.view.pauses.find("deadly_builds", "admin")) else "",
            pause_id=state.pauses[-1].id if state.pauses else None,
            pauses=self._pauses(),
            window=self._engine.view.policy.window,
            queued=len(state.queue) + len(state.unsaved),
            pending_verdicts=count_pending(state),
            backlog=backlog(self._engine.view, self._forecast, self._engine.now(), bool(stalled)),
            workers=Workers(live=self._pool.live, busy=self._pool.busy),
            epoch=self._term.epoch,
            policy=self._config.queue.policy,
            branch=self._config.repo.branch,
            main=state.main or None,
            main_health=state.shown_health,
            main_failure=main_failure(self._engine.view.job_sets.main, state),
            likely_fix=fix.id if fix else None,
            builds_running=running,
            builds_waiting=len(state.live_builds) - running,
            aside_running=(aside := sum(each.state == "running" for each in state.side_builds.live.values())),
            aside_waiting=len(state.side_builds.live) - aside,
            run_seconds=state.trend.run_seconds,
            notices=[*self._notices(), *_webhook_notices(webhooks := self._webhooks())],
            webhooks=webhooks,
            classes=self._classes(),
            is_backup=self._takeover.branch is BranchState.LOOKING,
            dry_run=self._config.repo.dry_run,
            runs_all_tests=(of_main := self._engine.view.job_sets.main).runs_all_tests,
            selects_tests=of_main.selects_tests,
            jobs_file=describe_jobs_file(of_main),
            gate=self._config.name_among_several,
            api=self._config.cluster.coordinators,
        )


def _webhook_notices(webhooks: list[WebhookView]) -> Iterator[str]:
    for number, hook in enumerate(webhooks, 1):
        behind = f"webhook {number}, to {hook.host}, is {hook.behind:,} event(s) behind"
        if hook.failing_since:
            yield f"{behind}, and has failed since {moment(hook.failing_since)}: {hook.error}"
        elif hook.behind >= FAR_BEHIND:
            yield behind
