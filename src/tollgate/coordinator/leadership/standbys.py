"""The leader's watch on the other coordinators: whether each could take over, and with the same jobs."""

import asyncio

import aiohttp
import structlog

from tollgate.base.config import Config
from tollgate.coordinator.leadership.health import (
    CHECK_SECONDS,
    IDLE_CHECK_SECONDS,
    MISSES_TO_REPORT,
    CoordinatorHealth,
    ask_health,
)
from tollgate.protocol.version import mismatch
from tollgate.runtime.idleness import rest

log = structlog.get_logger()


class Standbys:
    def __init__(self, config: Config, session: aiohttp.ClientSession, leader: str) -> None:
        self._config, self._session, self._leader = config, session, leader
        # The last answer of each that has been heard. None for one that has stopped answering.
        self._heard: dict[str, CoordinatorHealth | None] = {}

    @property
    def notices(self) -> list[str]:
        problems = {name: self._problem(health) for name, health in sorted(self._heard.items())}
        return [f"coordinator {name} {problem}" for name, problem in problems.items() if problem]

    @property
    def none_reaches_leader(self) -> bool:
        """Whether some answer, and all of those say that they can't connect to the leader."""
        return {health.out_of_reach for health in self._heard.values() if health} == {self._leader}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for name in self._config.cluster.coordinators.keys() - {self._leader}:
                group.create_task(self._watch(name))
            await asyncio.Event().wait()

    async def _watch(self, name: str) -> None:
        misses = 0
        while True:
            await rest(CHECK_SECONDS, if_idle=CHECK_SECONDS if misses == 1 else IDLE_CHECK_SECONDS)
            health = await ask_health(self._session, self._config.cluster.coordinators[name])
            misses = 0 if health and health.role else misses + 1
            if not 0 < misses < MISSES_TO_REPORT:
                before, self._heard[name] = self._heard.get(name), health
                if health and not (before and before.protocol == health.protocol):
                    self._log_mismatch(name, health)

    def _log_mismatch(self, name: str, health: CoordinatorHealth) -> None:
        if why := mismatch(f"coordinator {name}", health.protocol, "the leader"):
            log.warning("refused a peer", error=why)

    def _problem(self, health: CoordinatorHealth | None) -> str | None:
        if health is None:
            return "is down, or out of the leader's reach"
        if why := mismatch("that coordinator", health.protocol, "the leader"):
            return f"could not take over, since {why}"
        if health.role is None:
            return "can't serve requests: see its log"
        if health.out_of_reach == self._leader:
            return "can't connect to the leader"
        if health.disk:
            return f"{health.disk}, so it could not take over"
        if health.job not in (None, self._config.job_digest):
            what = "job definitions"
        elif health.merge_method not in (None, self._config.repo.merge_method):
            what = "merge method"
        else:
            return None
        return (
            f"disagrees with the leader about the {what}, so a failover would void every build:"
            " give all coordinators one configuration, and restart them"
        )
