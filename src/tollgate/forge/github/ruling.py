"""Why GitHub's own merge button would refuse a pull request, but for its being behind main."""

from collections.abc import Set
from urllib.parse import quote

from tollgate.forge.github import queries, wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.checks import Unmet, unprovable
from tollgate.forge.github.rules import Rules, beyond_judging
from tollgate.forge.interface import ForgeError, Pull, Ruling, unverified
from tollgate.runtime.tasks import all_of

# GitHub lists no more of a pull request's commits.
MOST_LISTED = 250
WRITE = ("write", "admin")
# GraphQL and REST name it differently.
COPILOT = ("copilot-swe-agent[bot]", "copilot[bot]")


async def rule_on(api: GitHubApi, pull: Pull, people: Set[str], rules: Rules, unmet: Unmet) -> Ruling:
    reading: wire.PullRequest = pull.reading
    rights = dict(zip(people, await all_of(_rights(api, each, rules) for each in people), strict=True))
    writers = {login for login, (writes, _) in rights.items() if writes}
    refusal = (
        _refusal(pull, rules, writers)
        or _first_check(unmet.failed)
        or (await _rejected_twin(api, reading) if rules.needs_pull_request else "")
        or (await _unverified_commit(api, pull) if rules.signed else "")
    )
    pending = _unanswered(reading, rules) or next(
        map(unprovable, unmet.unprovable), _first_check(unmet.pending)
    )
    return Ruling(
        mergers=frozenset(login for login, (_, merges) in rights.items() if merges),
        restricted=rules.restricted,
        refusal=refusal,
        is_draft=reading.is_draft,
        pending=pending,
        unjudged=beyond_judging(rules, has_merge_queue=reading.is_merge_queue_enabled),
    )


def _first_check(names: list[str]) -> str:
    return f"the required check {names[0]} has not passed" if names else ""


async def _unverified_commit(api: GitHubApi, pull: Pull) -> str:
    commits = await api.all(f"{api.repo}/pulls/{pull.number}/commits", list[wire.VerifiedCommit])
    if len(commits) >= MOST_LISTED:
        return f"GitHub shows the signatures of only {MOST_LISTED} commits: squash them, or split it"
    if commits and all(each.sha != pull.head for each in commits):
        raise ForgeError("a pull request changed while the gate was reading it")
    return next((unverified(each.sha) for each in commits if not each.commit.verification.verified), "")


async def permission_of(api: GitHubApi, login: str) -> str:
    """Empty unless they may write."""
    path = f"{api.repo}/collaborators/{quote(login)}/permission"
    access = await api.find(path, wire.Access) if login else None
    return access.permission if access and access.permission in WRITE else ""


async def _rights(api: GitHubApi, login: str, rules: Rules) -> tuple[bool, bool]:
    """Whether they may write, and whether they may merge into the branch."""
    if not (permission := await permission_of(api, login)):
        return False, False
    if not rules.restricted or permission == "admin" or login in rules.merging_users:
        return True, True
    for team in rules.merging_teams:
        path = f"/orgs/{api.owner}/teams/{team}/memberships/{quote(login)}"
        if await api.find(path, wire.Membership) == wire.Membership("active"):
            return True, True
    return True, False


def _refusal(pull: Pull, rules: Rules, writers: Set[str]) -> str:
    reading: wire.PullRequest = pull.reading
    if reading.is_draft:
        return "it is a draft, or work in progress"
    opinions = {
        each.by: each for each in pull.events if each.kind in ("approval", "rejection") and each.by in writers
    }
    approvals = sum(each.kind == "approval" and not each.dismissed for each in opinions.values())
    needed = max(rules.approvals, rules.copilot_approvals if pull.author.casefold() in COPILOT else 0)
    if approvals < needed:
        return f"it has {approvals} of {needed} required approvals"
    rejected = any(each.kind == "rejection" and not each.dismissed for each in opinions.values())
    if reading.review_decision == "CHANGES_REQUESTED" or (rejected and rules.needs_pull_request):
        return "a reviewer has requested changes"
    if reading.review_decision == "REVIEW_REQUIRED":
        return "it lacks a required review, such as a code owner's or one of the last push"
    if rules.threads_resolved and not all(each.is_resolved for each in reading.threads.shown):
        return "a conversation is unresolved"
    return ""


def _unanswered(reading: wire.PullRequest, rules: Rules) -> str:
    if reading.review_decision != "APPROVED" and (rules.reviewed or reading.review_decision):
        return "GitHub does not say whether it has the required reviews"
    if rules.threads_resolved and None in reading.threads.nodes:
        return "GitHub does not say whether every conversation is resolved"
    return ""


async def _rejected_twin(api: GitHubApi, reading: wire.PullRequest) -> str:
    """A request for changes blocks every open pull request that has the same head."""
    sharers = reading.head.sharers.shown if reading.head and reading.head.sharers else []
    for other in sharers:
        is_here = other.base_repository and api.is_own(other.base_repository.name_with_owner)
        is_twin = other.head_ref_oid == reading.head_ref_oid and other.number != reading.number
        if is_here and is_twin and other.state == "OPEN":
            reply = await api.all_pages(queries.OPINIONS, number=other.number)
            reply.require_whole(f"the reviews of #{other.number}")
            found = reply.part("pullRequest", wire.Reviewed)
            if found and any(each.state == "CHANGES_REQUESTED" for each in found.opinions.shown):
                return f"a reviewer has requested changes on #{other.number}, which has the same head"
    return ""
