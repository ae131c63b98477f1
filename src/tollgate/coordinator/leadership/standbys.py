"""The leader's watch on the other coordinators: whether each could take over, and with the same jobs."""

import asyncio
from typing import Literal

import aiohttp
import msgspec

from tollgate.base.config import Config
from tollgate.protocol.connection import LINK_ERRORS

CHECK_SECONDS = 2.0
# One missed answer may be a restart or a busy moment.
MISSES_TO_REPORT = 2


class CoordinatorHealth(msgspec.Struct):
    """The answer of /healthz."""

    role: Literal["leader", "standby"]
    # The digest of its job definitions.
    job: str | None = None
    merge_method: str | None = None


class Standbys:
    def __init__(self, config: Config, session: aiohttp.ClientSession, leader: str) -> None:
        self._config, self._session, self._leader = config, session, leader
        self._problems: dict[str, str | None] = dict.fromkeys(config.cluster.coordinators)

    @property
    def notices(self) -> list[str]:
        return [f"coordinator {name} {problem}" for name, problem in self._problems.items() if problem]

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for name in self._problems.keys() - {self._leader}:
                group.create_task(self._watch(name))
            await asyncio.Event().wait()

    async def _watch(self, name: str) -> None:
        misses = 0
        while True:
            await asyncio.sleep(CHECK_SECONDS)
            try:
                self._problems[name], misses = self._disagreement(await self._ask(name)), 0
            except (*LINK_ERRORS, msgspec.DecodeError) as error:
                if (misses := misses + 1) >= MISSES_TO_REPORT:
                    answered = isinstance(error, aiohttp.ClientResponseError)
                    self._problems[name] = (
                        "can't serve requests: see its log"
                        if answered
                        else "is down, or out of the leader's reach"
                    )

    async def _ask(self, name: str) -> CoordinatorHealth:
        url, timeout = (
            self._config.cluster.coordinators[name] + "/healthz",
            aiohttp.ClientTimeout(CHECK_SECONDS),
        )
        async with self._session.get(url, timeout=timeout, raise_for_status=True) as response:
            return msgspec.json.decode(await response.read(), type=CoordinatorHealth)

    def _disagreement(self, health: CoordinatorHealth) -> str | None:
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
