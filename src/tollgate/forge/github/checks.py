"""Whether the checks that a branch requires have passed on a pull request's head."""

from collections.abc import Set
from typing import NamedTuple
from urllib.parse import quote

from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.rules import RequiredCheck
from tollgate.runtime.tasks import all_of

PASSED = ("SUCCESS", "NEUTRAL", "SKIPPED")
UNDECIDED = ("", "PENDING", "EXPECTED")


class _Result(NamedTuple):
    name: str
    state: str
    # A later run replaces an earlier one only within one suite. A commit status is in none.
    suite: int | None
    order: int
    # The id of the App that made a check run, and the name of the one that made a commit status.
    app: int | None = None
    bot: str = ""

    @property
    def key(self) -> str:
        """A commit status's name ignores case. A check run's is not said to."""
        return self.name.casefold() if self.suite is None else self.name

    def is_named(self, name: str) -> bool:
        return self.key == self._replace(name=name).key


class Unmet(NamedTuple):
    failed: list[str]
    pending: list[str]
    # Those of `pending` that are tied to an App, and have a status from an App that GitHub won't identify.
    unprovable: list[str]


async def unmet_checks(api: GitHubApi, pull: wire.PullRequest, required: Set[RequiredCheck]) -> Unmet:
    checks = sorted(required, key=str)
    results = await _by_rest(api, pull) if checks and _is_obscured(pull, checks) else _from_rollup(pull)
    latest = {(each.key, each.suite): each for each in sorted(results, key=lambda each: each.order)}
    unmet = Unmet([], [], [])
    for name, app in checks:
        named = [each for each in latest.values() if each.is_named(name)]
        counted = [each for each in named if not app or each.app == app or each.suite is None]
        sources = {await _source(api, each) for each in counted} if app else set()
        if any(each.state not in PASSED + UNDECIDED for each in counted):
            unmet.failed.append(name)
        elif app and app not in sources:
            unmet.pending.append(name)
            if None in sources and any(each.bot for each in counted):
                unmet.unprovable.append(name)
        elif not counted or any(each.state in UNDECIDED for each in counted):
            unmet.pending.append(name)
    return unmet


def unprovable(name: str) -> str:
    return (
        f"the required check {name} is tied to an App, and GitHub does not say which App sent its status:"
        " let it come from any source, or have the App report a check run"
    )


def _is_obscured(pull: wire.PullRequest, checks: list[RequiredCheck]) -> bool:
    """GraphQL withholds another's private App, or its whole check. REST shows both."""
    rollup, tied = pull.status_check_rollup, {each.name for each in checks if each.app}
    if rollup is None:
        return "statusCheckRollup" in pull.withheld
    return rollup.commit is None or any(
        each is None or (each.check_suite and each.app is None and each.name in tied)
        for each in rollup.checks.nodes
    )


def _from_rollup(pull: wire.PullRequest) -> list[_Result]:
    return [
        _Result(
            name=each.name,
            state=each.conclusion or each.state,
            suite=(each.check_suite.database_id or each.database_id) if each.check_suite else None,
            order=each.database_id or 0,
            app=each.app,
            bot=each.creator.login if each.creator and each.creator.kind == "Bot" else "",
        )
        for each in pull.checks
    ]


async def _by_rest(api: GitHubApi, pull: wire.PullRequest) -> list[_Result]:
    commit = f"{api.repo}/commits/{pull.head_ref_oid}"

    async def runs() -> list[_Result]:
        return [
            _Result(
                name=each.name,
                state=(each.conclusion or "").upper(),
                suite=(each.check_suite or each).id,
                order=each.id,
                app=each.app.id if each.app else None,
            )
            for each in await api.all(f"{commit}/check-runs", list[wire.Run], under="check_runs")
        ]

    async def statuses() -> list[_Result]:
        return [
            _Result(each.context, each.state.upper(), None, each.id, bot=each.bot)
            for each in await api.all(f"{commit}/statuses", list[wire.Status])
        ]

    return [each for results in await all_of([runs(), statuses()]) for each in results]


async def _source(api: GitHubApi, result: _Result) -> int | None:
    """The id of the App that reported it. None for a person, and for a private App's commit status."""
    if not result.bot:
        return result.app
    app = await api.find(f"/apps/{quote(result.bot, safe='')}", wire.Numbered, or_forbidden=True)
    return app.id if app else None
