"""What each coordinator says of itself at /healthz, and the leader's watch on the others."""

import asyncio
from typing import Literal

import aiohttp
import msgspec
import structlog

from tollgate.base.config import Config
from tollgate.protocol.connection import LINK_ERRORS
from tollgate.protocol.version import UNNAMED, mismatch
from tollgate.runtime.idleness import rest

log = structlog.get_logger()

CHECK_SECONDS, IDLE_CHECK_SECONDS = 2.0, 6.0
ANSWER_SECONDS = 2.0
# One missed answer may be a restart or a busy moment.
MISSES_TO_REPORT = 2


class CoordinatorHealth(msgspec.Struct, omit_defaults=True):
    role: Literal["leader", "standby"] | None = None
    # The digest of its job definitions.
    job: str | None = None
    merge_method: str | None = None
    # Why it can't serve requests, itself or through the leader. The answer is then a 503.
    error: str | None = None
    # The leader that a standby can't connect to.
    out_of_reach: str | None = None
    # What is wrong with its disk. A standby serves all the same, but could not lead.
    disk: str | None = None
    protocol: int = UNNAMED


async def ask_health(session: aiohttp.ClientSession, url: str) -> CoordinatorHealth | None:
    """Returns None if it does not answer."""
    try:
        async with session.get(f"{url}/healthz", timeout=aiohttp.ClientTimeout(ANSWER_SECONDS)) as response:
            return msgspec.json.decode(await response.read(), type=CoordinatorHealth)
    except LINK_ERRORS:
        return None


class Standbys:
    """The leader's watch on the other coordinators: whether each could take over, and with the same jobs."""

    def __init__(self, config: Config, session: aiohttp.ClientSession, leader: str) -> None:
        self._config, self._session, self._leader = config, session, leader
        # This has each coordinator's last answer, or None once it has stopped answering.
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
