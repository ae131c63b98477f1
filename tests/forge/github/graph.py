"""The stand-in's GraphQL: GitHub's own schema, executed over the model."""

import re
from collections.abc import Callable, Iterable
from datetime import UTC, datetime
from typing import Any

import graphql

from tests.forge.github import schemas
from tests.forge.github.model import PRIVATE_APPS, REPO, PullRequest, Repository, actor


class Failure(Exception):
    """Its argument is the error's `type`."""


def _forbidden(_: object) -> None:
    raise Failure("FORBIDDEN")


class Query:
    def __init__(self, repository: Repository, page_size: int) -> None:
        self._repo, self._page_size, self._lists = repository, page_size, 0

    def answer(self, text: str, variables: dict) -> tuple[dict, int]:
        """The reply, and its cost in points."""
        root = {"repository": lambda _, owner, name, **defaults: self._repository(f"{owner}/{name}")}
        self._variables = variables
        result = graphql.execute_sync(
            schemas.graph(), schemas.query(text), root, variable_values=variables, middleware=[self]
        )
        reply: dict[str, Any] = {"data": result.data}
        for error in result.errors or ():
            if not isinstance(error.original_error, Failure):
                raise schemas.Violation(f"a query: {error.message}")
            kind = str(error.original_error)
            reply.setdefault("errors", []).append({"type": kind, "path": error.path, "message": kind})
        return reply, max(1, round(self._lists / 100))

    def resolve(self, resolve: Callable, parent: Any, info: Any, **arguments: Any) -> Any:
        """Called for every field. As on GitHub, the null spreads up to the nearest field that may be null."""
        _, name, *path = [*info.path.as_list(), None]
        if kind := self._repo.faults.get(self._variables.get(name), {}).get(tuple(path[:-1])):
            self._repo.faults_met.add(tuple(path[:-1]))
            raise Failure(kind)
        if name == "pullRequests" and path[2:3] == ["latest"] and path[1] >= self._repo.most_listed:
            raise Failure("RESOURCE_LIMITS_EXCEEDED")
        return resolve(parent, info, **arguments)

    def _list(
        self, items: Iterable, first: int = 0, last: int = 0, after: str | None = None, show: Callable = dict
    ) -> dict:
        assert 1 <= (first or last) <= 100, "a list needs `first` or `last`, of at most 100"
        self._lists += 1
        items = list(items)
        start = max(0, len(items) - last) if last else int(after or 0)
        page = items[start : start + (last or min(first, self._page_size))]
        end = start + len(page)
        info = {"hasNextPage": end < len(items), "endCursor": str(end) if page else None}
        return {"nodes": list(map(show, page)), "pageInfo": info, "totalCount": len(items)}

    def _lister(self, items: Callable[[], Iterable]) -> Callable:
        paging = {"first", "last", "after"}
        return lambda _, **asked: self._list(items(), **{name: asked[name] for name in paging & asked.keys()})

    def _repository(self, name: str) -> dict:
        if name != REPO:
            raise Failure("NOT_FOUND")
        repo = self._repo
        return {
            "label": lambda _, name: repo.labels.get(name) and {"name": name, "createdAt": repo.labels[name]},
            "labels": self._lister(
                lambda: [{"name": name, "description": repo.label_texts.get(name)} for name in repo.labels]
            ),
            "mergeQueue": {"id": "queue"} if repo.has_merge_queue else None,
            "ref": lambda _, **asked: (
                {"branchProtectionRule": self._classic}
                if asked["qualifiedName"] in repo.git.references
                else None
            ),
            "pullRequest": self._one_pull,
            "pullRequests": self._pulls,
        }

    def _classic(self, _: object) -> dict | None:
        if "administration" not in self._repo.permissions:
            raise Failure("FORBIDDEN")
        if not (rule := self._repo.classic):
            return None
        fields = schemas.graph().type_map["BranchProtectionRule"].fields
        unset = {name: False for name, each in fields.items() if str(each.type) == "Boolean!"}
        assert rule.keys() <= {*fields, "checks", "pushers", "bypassers"}
        # Nothing may be concluded from who they are: a private App's `actor` is null.
        allowances = self._lister(lambda: [{"actor": None} for _ in rule.get("pushers", ())])
        return unset | rule | {"pushAllowances": allowances}

    def _one_pull(self, _: object, number: int) -> dict:
        if not isinstance(pull := self._repo.issues.get(number), PullRequest):
            raise Failure("NOT_FOUND")
        return self._pull(pull)

    def _pulls(self, _: object, states: list[str] | None = None, **paging: Any) -> dict:
        if not self._repo.lists_pulls:
            raise Failure("INTERNAL")
        assert paging.pop("orderBy") == {"field": "UPDATED_AT", "direction": "DESC"}
        pulls = [each for each in self._repo.pulls if not states or each.state.upper() in states]
        return self._list(
            sorted(pulls, key=lambda each: each.updated_at, reverse=True), show=self._pull, **paging
        )

    def _pull(self, pull: PullRequest) -> dict:
        repo = self._repo

        def timeline(_: object, **paging: Any) -> dict:
            kinds = paging.pop("itemTypes")
            named = {
                each["__typename"]: re.sub(r"\B([A-Z])", r"_\1", each["__typename"]).upper()
                for each in pull.timeline
            }
            return self._list(
                [each for each in pull.timeline if named[each["__typename"]] in kinds], **paging
            )

        def fixes() -> list[dict]:
            here = {"nameWithOwner": REPO}
            return [
                {"number": each.number, "state": each.state.upper(), "repository": here}
                for each in repo.fixed_by(pull)
            ]

        return {
            "number": pull.number,
            "state": pull.state.upper(),
            "title": pull.title,
            "isDraft": pull.draft,
            "createdAt": pull.created_at,
            "updatedAt": pull.updated_at,
            "author": actor(pull.author),
            "headRefOid": pull.head,
            "headRefName": pull.branch,
            "headRepository": {"nameWithOwner": pull.fork or REPO},
            "mergeCommit": pull.merged_as and {"oid": pull.merged_as},
            "baseRefName": pull.base,
            "reviewDecision": repo.review_decision(pull),
            "timelineItems": timeline,
            "statusCheckRollup": lambda _: self._rollup(pull.head),
            "reviewThreads": self._lister(lambda: pull.threads),
            "commits": self._lister(
                lambda: [{"commit": self._commit(each)} for each in reversed(pull.commits)]
            ),
            "latestOpinionatedReviews": self._lister(
                lambda: [{"state": each} for each in repo.opinions(pull).values()]
            ),
            "baseRepository": {"nameWithOwner": REPO},
            "isMergeQueueEnabled": repo.has_merge_queue,
            "closingIssuesReferences": self._lister(fixes),
        }

    def _commit(self, oid: str) -> dict:
        made = datetime.fromtimestamp(self._repo.git[oid].commit_time, UTC)
        sharers = self._lister(
            lambda: [
                self._pull(each) for each in self._repo.pulls if each.state == "open" and oid in each.commits
            ]
        )
        return {"oid": oid, "committedDate": made.isoformat(), "associatedPullRequests": sharers}

    def _rollup(self, commit: str) -> dict | None:
        checks = [
            {
                "__typename": "CheckRun",
                "databaseId": run["id"],
                "name": run["name"],
                "conclusion": run["conclusion"] and run["conclusion"].upper(),
                "title": run.get("output", {}).get("title"),
                "detailsUrl": run.get("details_url"),
                "checkSuite": {
                    "databaseId": run["check_suite"]["id"],
                    "app": _forbidden
                    if run["app"]["id"] in PRIVATE_APPS
                    else {"databaseId": run["app"]["id"]},
                },
            }
            for run in self._repo.runs.values()
            if run["head_sha"] == commit
        ] + [
            {
                "__typename": "StatusContext",
                "context": status["context"],
                "state": status["state"].upper(),
                "creator": actor(status["creator"]["login"]),
            }
            for status in {
                each["context"].casefold(): each for each in self._repo.statuses.get(commit, ())
            }.values()
        ]
        return {"commit": {"oid": commit}, "contexts": self._lister(lambda: checks)} if checks else None
