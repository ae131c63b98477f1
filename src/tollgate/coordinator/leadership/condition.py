"""How a leader is doing, for `status`, the metrics, and the choice whether to step down."""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import structlog

from tollgate.base.errors import Unavailable
from tollgate.base.wording import naming
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.landing.lost_merges import LostMerges
from tollgate.coordinator.landing.outbox import Outbox
from tollgate.coordinator.leadership.lease import LoopLoad
from tollgate.coordinator.leadership.standbys import Standbys
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.pending import count_pending
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.host_check import HostCheck
from tollgate.git.origin.origin import Origin, PushRefused
from tollgate.pool.executor import Executor
from tollgate.runtime.disk_watch import DiskWatch

log = structlog.get_logger()

OUTSIDE_PUSH_NOTICE_SECONDS = 3600
HOST_CHECK_DELAY_SECONDS = 5.0
HOST_RECHECK_SECONDS = 60.0


@dataclass
class Condition:
    _engine: Engine
    _pool: Executor
    _mirror: Mirror
    _disk: DiskWatch
    _origin: Origin
    _assembler: Assembler
    _lander: Lander
    _outbox: Outbox
    _lost_merges: LostMerges
    _standbys: Standbys
    _other_notices: Callable[[], Iterable[str | None]]
    _forge_stall: Callable[[], str | None]
    host_check: HostCheck
    # This completes a sentence about the leader. It leaves /healthz alone, since the leader serves all else.
    fetch_failure: str | None = field(default=None, init=False)
    load: LoopLoad = field(default_factory=LoopLoad, init=False)
    _host_problem: str | None = field(default=None, init=False)

    async def check_host(self) -> None:
        """Tells the operator before the first landing does. It waits, to stay out of a failover's way."""
        await asyncio.sleep(HOST_CHECK_DELAY_SECONDS)
        # Its two pushes would hold a busy gate up for two turns. So it waits for one that goes unused.
        await self._mirror.pace.until_free(sooner=-self._mirror.pace.gap_seconds)
        while True:
            try:
                # Moving the fence has shown that it takes custom refs.
                await self.host_check.check_landing()
            except Unavailable as error:
                log.warning("the host failed its check", error=str(error))
                self._host_problem = str(error) if isinstance(error, PushRefused) else None
                await asyncio.sleep(HOST_RECHECK_SECONDS)
            else:
                self._host_problem = None
                await asyncio.Event().wait()

    @property
    def own_problem(self) -> str | None:
        """What keeps it from its work, and is no outage of something else."""
        unreached = "takes no connections from the other coordinators"
        return self._disk.problem or (unreached if self._standbys.none_reaches_leader else None)

    def is_cut_off(self) -> bool:
        """This is only a suspicion, since an outage or a slow origin looks the same."""
        if self._engine.trouble or self._mirror.push_trouble:
            return True
        lacks_origin = self._engine.view.pauses.find("origin", "main_unread")
        return bool(lacks_origin) or self._lander.is_stuck or self._pool.no_cell_serves

    @property
    def pushes_fail(self) -> bool:
        """One failure alone may have lost a race with someone else's push."""
        return self._origin.failed_pushes > 1 or bool(self._engine.view.pauses.find("push_refused"))

    @property
    def stuck_commit(self) -> str | None:
        """Returns the first change's commit, while its builds can't be prepared."""
        trouble = self._assembler.front_trouble.lasting
        return self._engine.state.changes[trouble[0]].commit if trouble else None

    def readings(self, store_trouble: str | None) -> dict[str, float]:
        """Returns the value of each of `metrics.GAUGES`."""
        engine, state = self._engine, self._engine.state
        return {
            "leader": 1,
            "paused": bool(store_trouble or engine.view.pauses.current),
            "store_up": not store_trouble,
            "main_red": state.health == "red",
            "queued": len(state.queue) + len(state.unsaved),
            "pending_verdicts": count_pending(state),
            "oldest_wait_seconds": engine.now() - state.head.approved_at if state.head else 0,
            "stalled": bool(self.stall()),
            "window": engine.view.policy.window,
            "live_builds": len(state.live_builds),
            "workers_live": self._pool.live,
            "workers_busy": self._pool.busy,
            "workers_wanted": engine.view.workers_wanted,
            "machines_slow": sum(bool(machine.slow) for machine in self._pool.summary()),
            "machines_quarantined": sum(bool(machine.quarantined) for machine in self._pool.summary()),
            "merges": self._assembler.merges,
            "slowest_step_seconds": engine.slowest_step_seconds,
        }

    def stall(self) -> str | None:
        engine = self._engine
        slow_store = None if engine.view.pauses.current else engine.write_times.stall(engine.state)
        trouble = engine.trouble or self._assembler.trouble
        return slow_store or engine.view.stall(engine.now(), trouble) or self._forge_stall()

    def notices(self) -> list[str]:
        push_trouble = None if self._engine.view.pauses.find("origin") else self._mirror.push_trouble
        branch = self._mirror.repo.branch
        notices = [
            push_trouble and f"the leader can't push to the origin: {push_trouble}",
            self.own_problem and f"the leader {self.own_problem}",
            self.fetch_failure and f"the leader {self.fetch_failure}",
            self._engine.write_times.notice,
            self._host_problem,
            self._outbox.notice,
            *(naming(branch, each) for each in self._lost_merges.notices),
            self._assembler.trouble,
            *self._engine.faults.notices,
            *self._other_notices(),
        ]
        notices += [*self._standbys.notices, *self._pool.notices]
        if push := self._engine.state.outside_push:
            commit, at = push
            if self._engine.now() - at < OUTSIDE_PUSH_NOTICE_SECONDS:
                notices.append(
                    f"{branch} was moved to {commit[:12]} from outside the gate, which voided every build"
                )
        return [notice for notice in notices if notice]
