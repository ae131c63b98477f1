"""What the gate needs of the App's and the repository's settings: how to check it, and how to set it."""

import hashlib
from collections.abc import Set
from typing import Any, NamedTuple
from urllib.parse import quote

from tollgate.base.config import GitHub, Repo
from tollgate.forge.github import queries, rules, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.pulls import classic_rule
from tollgate.forge.github.queries import LABEL_PREFIX
from tollgate.forge.interface import WEBHOOKS, ForgeError, Setup, context_of

PERMISSIONS = {
    "administration": "read",
    "checks": "write",
    "contents": "write",
    "issues": "write",
    "pull_requests": "write",
    "statuses": "read",
    "workflows": "write",
}
EVENTS = (
    "check_run",
    "issue_comment",
    "pull_request",
    "pull_request_review",
    "pull_request_review_thread",
    "status",
)


class BranchSettings(NamedTuple):
    protection: wire.Protection | None
    has_merge_queue: bool
    # When the gate's label was made, if it has one.
    connected_at: float | None
    # This branch, and the others that have a gate's label.
    gated: frozenset[str]
    # By name, the descriptions of the labels that may be gates'.
    labels: dict[str, str]


def connection_label(branch: str) -> str:
    """A label that only records, by its age, when the gate was connected. GitHub keeps no other such date."""
    return f"{LABEL_PREFIX}{branch}"[:50]


async def read_branch(api: GitHubApi, branch: str, merge_label: str | None = None) -> BranchSettings:
    own = connection_label(branch)
    asked = {"branch": f"refs/heads/{branch}", "short": branch, "label": own, "prefix": LABEL_PREFIX}
    reply = await api.all_pages(queries.STANDING, **asked)
    protection = classic_rule(reply, branch)
    reply.require_whole("the repository's settings")
    label, found = reply.part("label", wire.Label), reply.part("labels", wire.Nodes[wire.Label])
    gated = {branch}
    labels = {each.name: each.description or "" for each in (found.shown if found else ())}
    for name in labels:
        if (
            name.startswith(LABEL_PREFIX)
            and name != own
            and name.casefold() != (merge_label or "").casefold()
        ):
            gated.update(await _branches_with_label(api, name))
    return BranchSettings(
        protection=protection,
        has_merge_queue=bool(reply.data["mergeQueue"]),
        connected_at=label.created_at.timestamp() if label and label.created_at else None,
        gated=frozenset(gated),
        labels=labels,
    )


async def _branches_with_label(api: GitHubApi, label: str) -> list[str]:
    """A team's own label names none. The label of a long name has only its start."""
    start = quote(f"heads/{label.removeprefix(LABEL_PREFIX)}", safe="")
    refs = await api.get(f"{api.repo}/git/matching-refs/{start}", list[wire.Ref])
    branches = (each.ref.removeprefix("refs/heads/") for each in refs)
    return [each for each in branches if connection_label(each) == label]


def lacking(installation: wire.Installation) -> list[str]:
    held = installation.permissions
    return [
        f"{name}: {right}" for name, right in PERMISSIONS.items() if held.get(name) not in (right, "write")
    ]


async def require_access(api: GitHubApi) -> wire.Installation:
    installation = await api.app.installation(api.client)
    if missing := lacking(installation):
        api.app.forget()
        raise ForgeError(
            f"give the GitHub App these permissions, then accept them as its owner: {', '.join(missing)}"
        )
    return installation


async def read_standing(api: GitHubApi, github: GitHub, repo: Repo) -> tuple[Setup, rules.Rules]:
    installation, branch, label = await require_access(api), repo.branch, connection_label(repo.branch)
    protection, has_merge_queue, connected_at, gated, _ = await read_branch(api, branch, github.label)
    if connected_at is None:
        raise ForgeError(f"the GitHub repository has no label {label}: run `tollgate github connect`")
    found, problems = await rules.read_rules(api, repo, protection), []
    if unheard := [event for event in EVENTS if event not in installation.events]:
        problems.append(f"Subscribe the GitHub App to these events: {', '.join(unheard)}.")
    if found.are_offered and not found.needs_gate:
        problems.append(
            f"In a ruleset, require the status check `{context_of(branch, gated)}` on {branch}, to keep"
            " people off the merge button."
        )
    for ruleset in sorted(found.bypassed):
        if await rules.bypass(api, ruleset) not in ("always", "exempt"):
            problems.append(
                f"Add the GitHub App to the bypass list of ruleset {ruleset}, with 'Always allow'."
            )
    problems += [
        f"In the classic protection rule for {branch}, {need}."
        for need in _classic_needs(found, github.app_id)
    ]
    if found.merging_teams and "members" not in installation.permissions:
        problems.append(
            "Give the GitHub App the organization permission Members: read, to see who may merge."
        )
    if why := rules.beyond_judging(found, has_merge_queue=has_merge_queue):
        problems.append(f"No pull request is queued or landed, as {why}.")
    return Setup(f"{installation.app_slug}[bot]", connected_at, problems, gated, why), found


def _classic_needs(found: rules.Rules, app: int) -> list[str]:
    """All but the last make GitHub refuse the gate's push."""
    reviews, pushers = found.classic.required_pull_request_reviews, found.classic.restrictions
    needs = {
        "remove the required status checks and put them in a ruleset: an App can't bypass them here": (
            found.classic.checks
        ),
        "allow the GitHub App to bypass required pull requests": (
            reviews and not reviews.bypass_pull_request_allowances.has_app(app)
        ),
        "add the GitHub App to those who may push": pushers and not pushers.has_app(app),
        "name the people who may push: GitHub hides some of that list, so only admins may merge": (
            found.restricted and not (found.merging_users or found.merging_teams)
        ),
    }
    return [need for need, is_unmet in needs.items() if is_unmet]


async def connect(api: GitHubApi, branch: str, gate_url: str, secret: str, branches: Set[str]) -> None:
    hook = {"url": f"{gate_url.rstrip('/')}{WEBHOOKS}/github", "content_type": "json", "secret": secret}
    await api.as_app("/app/hook/config", dict[str, Any], hook)
    # The gates of one installation have one address, which a public repository must not show.
    owner = f"({hashlib.sha256(hook['url'].encode()).hexdigest()[:8]})"
    about = f"Do not delete. Tollgate counts the approvals given since this label was made. {owner}"
    found, own = await read_branch(api, branch), connection_label(branch)
    if found.connected_at is None:
        await api.send("POST", f"{api.repo}/labels", {"name": own, "description": about})
    elif owner not in found.labels.get(own, ""):
        await api.send("PATCH", _label_path(api, own), {"description": about})
    # A removed gate's branch would go on counting as gated, and so would its reviews.
    kept = {connection_label(each).casefold() for each in (branch, *branches)}
    for name, description in found.labels.items():
        if owner in description and name.casefold() not in kept:
            await api.delete(_label_path(api, name))


def _label_path(api: GitHubApi, name: str) -> str:
    return f"{api.repo}/labels/{quote(name, safe='')}"
