"""The bodies of the requests and replies about tries."""

from typing import Annotated

from msgspec import Meta, Struct

from tollgate.api.schemas import BuildView, Request
from tollgate.core.model import BuildState
from tollgate.core.side_builds.model import SideReason


class TryRequest(Request, frozen=True):
    commit: Annotated[str, Meta(max_length=64, description="The full id of a commit that is on the origin.")]
    key: Annotated[str, Meta(min_length=1, max_length=256, description="Makes the request safe to repeat.")]


class TryView(Struct, kw_only=True):
    id: int
    # One that has given way to the queue is `waiting` again.
    state: BuildState
    commit: str
    title: str
    by: str
    pull: int | None
    asked_at: float
    ended_at: float | None
    reason: SideReason | None
    conflicts: tuple[str, ...]
    # The failed tests, as far as the jobs name them.
    tests: list[str]
    # The jobs that its commit adds or edits. It runs them as main has them, if at all.
    edited_jobs: tuple[str, ...]
    # Why it has no result, why its last run was stopped, or what is wrong with its jobs file.
    note: str
    # Where it stands, in sentences.
    summary: str
    # Its present run, or the last. That has the logs.
    build: BuildView | None


class TryPage(Struct, kw_only=True):
    # Newest first, and without their builds.
    tries: list[TryView]
    total: int
    # Why this gate takes none.
    off: str | None = None
