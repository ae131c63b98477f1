"""What `tollgate store status` shows. It needs no coordinator."""

from pathlib import Path
from typing import Literal

import msgspec

from tollgate.base.config import Config
from tollgate.store import layout
from tollgate.store.connect import open_backend
from tollgate.store.etcd import Members
from tollgate.store.guard.peers import survey
from tollgate.store.guard.rules import Report
from tollgate.store.interface import StoreUnavailable, Term
from tollgate.store.layout import HEAD, IDENTITY, TERM, decode


class MemberStatus(msgspec.Struct):
    name: str
    url: str
    state: str
    # This is its role in etcd's own election, or None if it is not in the quorum.
    role: Literal["leader", "follower"] | None = None
    size_bytes: int | None = None


class StoreStatus(msgspec.Struct):
    kind: Literal["sqlite", "etcd"]
    problem: str | None = None
    last_index: int | None = None
    last_term: Term | None = None
    size_bytes: int = 0
    quota_bytes: int | None = None
    members: list[MemberStatus] = []


async def read_status(config: Config) -> StoreStatus:
    if config.cluster.stores:
        status = await _members(config)
    elif (file := Path(config.cluster.sqlite_file)).exists():
        status = StoreStatus("sqlite", size_bytes=file.stat().st_size)
    else:
        return StoreStatus("sqlite", problem=f"{file} does not exist")
    if not status.problem:
        backend = await open_backend(config)
        try:
            identity, term, head = await backend.get([IDENTITY, TERM, HEAD])
            if identity:
                layout.require_readable(identity)
            status.last_index = decode(head, type=int) if head else 0
            status.last_term = decode(term, type=layout.TermRow).term if term else None
        except StoreUnavailable as error:
            status.problem = str(error)
        finally:
            await backend.close()
    return status


async def _members(config: Config) -> StoreStatus:
    status = StoreStatus("etcd", quota_bytes=config.cluster.store_quota_mib * 2**20, problem="no quorum")
    members = Members(config.cluster.stores, config.security)
    try:
        reports = await survey(members, list(members.urls))
    finally:
        await members.close()
    for name, report in reports.items():
        member = MemberStatus(name, members.urls[name], report if isinstance(report, str) else report.summary)
        if isinstance(report, Report) and report.quorum:
            member.role, member.size_bytes = "leader" if report.leads else "follower", report.size_bytes
            status.size_bytes = max(status.size_bytes, report.size_bytes)
            status.problem = report.reason or None
        status.members.append(member)
    return status
