"""What is asked of the guards: their reports, and the barrier before a member rejoins."""

import asyncio
from collections.abc import Sequence

import msgspec

from tollgate.store.etcd import EtcdBackend, MemberError, Members, Reply
from tollgate.store.guard.rules import PROTOCOL, Report, Survey
from tollgate.store.layout import BARRIER

REPORT_PATH = "/guard/report"
REPORT_SECONDS = 2.0
BARRIER_SECONDS = 5.0


class Status(Reply):
    leader: int = 0
    size_bytes: int = msgspec.field(default=0, name="dbSize")
    errors: tuple[str, ...] = ()

    @property
    def out_of_space(self) -> bool:
        return any("NOSPACE" in error for error in self.errors)

    @property
    def leads(self) -> bool:
        return self.leader == self.header.member_id


async def survey(members: Members, names: Sequence[str]) -> Survey:
    async def one(name: str) -> Report | str:
        try:
            report = await members.ask(name, REPORT_PATH, {}, Report, REPORT_SECONDS)
        except MemberError as error:
            return str(error)
        if report.name != name:
            return f"its address is answered by {report.name}"
        return report if report.protocol == PROTOCOL else f"speaks guard protocol {report.protocol}"

    return dict(zip(names, await asyncio.gather(*map(one, names)), strict=True))


async def barrier(members: Members, names: Sequence[str]) -> None:
    """Has the two members `names` commit, change leaders, and commit again.

    A commit needs both, so afterwards both hold every earlier write. The change of leader clears the
    leader's record of how much the third member has, which may no longer be true.
    """

    async def commit() -> None:
        # A delete goes through the log even if it finds nothing, and is allowed when the quota is used up.
        await EtcdBackend(members, names).call("/v3/kv/deleterange", {"key": BARRIER}, Reply)

    await commit()
    statuses = {
        name: await members.ask(name, "/v3/maintenance/status", {}, Status, BARRIER_SECONDS) for name in names
    }
    follower, leader = sorted(names, key=lambda name: statuses[name].leads)
    move = {"targetID": str(statuses[follower].header.member_id)}
    await members.ask(leader, "/v3/maintenance/transfer-leadership", move, object, BARRIER_SECONDS)
    await commit()
