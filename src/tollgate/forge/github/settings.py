"""What the gate needs of the App's and the repository's settings: how to check it, and how to set it."""

from typing import Any

from tollgate.base.config import Repo
from tollgate.forge.github import queries, rules, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import CONTEXT, WEBHOOKS, ForgeError, Setup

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


def connection_label(branch: str) -> str:
    """A label that only records, by its age, when the gate was connected. GitHub keeps no other such date."""
    return f"tollgate/{branch}"[:50]


async def read_branch(api: GitHubApi, branch: str) -> wire.Reading:
    return await api.query(
        queries.STANDING, wire.Reading, branch=f"refs/heads/{branch}", label=connection_label(branch)
    )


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


async def read_standing(api: GitHubApi, repo: Repo) -> Setup:
    installation, branch = await require_access(api), repo.branch
    reading = await read_branch(api, branch)
    if not (reading.label and reading.label.created_at):
        raise ForgeError(
            f"the GitHub repository has no label {connection_label(branch)}: run `tollgate github connect`"
        )
    found, problems = await rules.read_rules(api, repo, reading.ref), []
    if unheard := [event for event in EVENTS if event not in installation.events]:
        problems.append(f"Subscribe the GitHub App to these events: {', '.join(unheard)}.")
    if all(name != CONTEXT for name, _ in found.checks):
        problems.append(
            f"Require the status check `{CONTEXT}` on {branch}, to keep people off the merge button."
        )
    for ruleset in sorted(found.bypassed):
        if await rules.bypass(api, ruleset) not in ("always", "exempt"):
            problems.append(
                f"Add the GitHub App to the bypass list of ruleset {ruleset}, with 'Always allow'."
            )
    if why := rules.beyond_judging(found):
        problems.append(f"No pull request is queued, as {why}: see the guide to GitHub.")
    return Setup(f"{installation.app_slug}[bot]", reading.label.created_at.timestamp(), problems)


async def connect(api: GitHubApi, branch: str, gate_url: str, secret: str) -> None:
    hook = {"url": f"{gate_url.rstrip('/')}{WEBHOOKS}/github", "content_type": "json", "secret": secret}
    await api.as_app("/app/hook/config", dict[str, Any], hook)
    if not (await read_branch(api, branch)).label:
        about = "Do not delete. Tollgate counts the approvals given since this label was made."
        await api.send("POST", f"{api.repo}/labels", {"name": connection_label(branch), "description": about})
