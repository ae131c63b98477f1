"""What a branch's rulesets and classic protection require, and whether a pull request meets it."""

from collections.abc import Set
from typing import Any
from urllib.parse import quote

from msgspec import Struct, field

from tollgate.base.config import Repo
from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import CONTEXT, ForgeError, Pull

WRITE = ("write", "admin")
PASSED = ("SUCCESS", "NEUTRAL", "SKIPPED")
# These forbid no merge.
_HARMLESS = ("creation", "deletion", "non_fast_forward", "copilot_code_review")
# GitHub judges these at each push, the gate's too unless the App may bypass their ruleset.
_AT_PUSH = ("_pattern", "_restriction", "max_file_path_length", "max_file_size")
# A branch that is behind main is what the gate makes up for. The others show in GitHub's review decision.
_IGNORED = ("strict_required_status_checks_policy", "do_not_enforce_on_create")
_IGNORED_TOO = (
    "dismiss_stale_reviews_on_push",
    "dismissal_restriction",
    "automatic_copilot_code_review_enabled",
)


class Rules(Struct):
    approvals: int = 0
    # Whether GitHub's review decision must be a yes.
    reviewed: bool = False
    threads_resolved: bool = False
    # Each with the id of the App that must report it, if one must.
    checks: set[tuple[str, int | None]] = field(default_factory=set)
    # The people and teams who alone may merge, beside the repository's admins. Empty: all who may write.
    mergers: list[wire.Actor] = field(default_factory=list)
    # Those that the gate can't judge or can't meet. Any one blocks every pull request.
    beyond: list[str] = field(default_factory=list)
    # The rulesets that the gate's push has to get past.
    bypassed: set[int] = field(default_factory=set)


async def read_rules(api: GitHubApi, repo: Repo, branch: wire.Branch | None) -> Rules:
    if branch is None:
        raise ForgeError(f"the GitHub repository has no branch {repo.branch}")
    rules = Rules()
    # Without it, a classic rule could read as none at all.
    if "administration" not in (await api.app.grant(api.client)).permissions:
        api.app.forget()
        raise ForgeError(
            "the GitHub App needs the permission Administration: read, to see the branch's rules"
        )
    if branch.protection:
        _add_classic(rules, branch.protection, repo)
    for rule in await api.all(f"{api.repo}/rules/branches/{quote(repo.branch, safe='')}", list[wire.Rule]):
        if rule.type in ("pull_request", "required_status_checks"):
            rules.bypassed.add(rule.ruleset_id)
            for name, value in rule.parameters.items():
                _add_parameter(rules, name, value, repo)
        elif rule.type == "required_linear_history" and repo.merge_method == "squash":
            pass
        elif rule.type.endswith(_AT_PUSH):
            if await bypass(api, rule.ruleset_id) != "never":
                rules.beyond.append(f"`{rule.type}`, in a ruleset that the App may bypass")
        elif rule.type not in _HARMLESS:
            rules.beyond.append(f"`{rule.type}`")
    return rules


async def bypass(api: GitHubApi, ruleset: int) -> str:
    """When the App may bypass it. Empty if GitHub does not say."""
    found = await api.find(f"{api.repo}/rulesets/{ruleset}", wire.Ruleset)
    return found.current_user_can_bypass if found else ""


def _add_classic(rules: Rules, rule: wire.Protection, repo: Repo) -> None:
    if rule.requires_approving_reviews:
        rules.approvals = rule.required_approving_review_count or 0
        rules.reviewed = bool(
            rules.approvals or rule.requires_code_owner_reviews or rule.require_last_push_approval
        )
    rules.threads_resolved = rule.requires_conversation_resolution
    if rule.requires_status_checks:
        rules.checks = {
            (each.context, each.app.database_id if each.app else None)
            for each in rule.required_status_checks or ()
        }
    if rule.restricts_pushes:
        # A list of Apps alone is there to keep people off the merge button, and says nothing of who may ask.
        actors = [each.actor or wire.Actor(kind="Hidden") for each in rule.pushers.nodes]
        rules.mergers = [actor for actor in actors if actor.kind != "App"]
    unmet = {
        "`required_signatures`": rule.requires_commit_signatures,
        "`required_linear_history`": rule.requires_linear_history and repo.merge_method != "squash",
        "`required_deployments`": rule.requires_deployments,
        "`lock_branch`": rule.lock_branch,
    }
    rules.beyond += [name for name, is_set in unmet.items() if is_set]


def _add_parameter(rules: Rules, name: str, value: Any, repo: Repo) -> None:
    if not value or name in _IGNORED + _IGNORED_TOO:
        return
    match name:
        case "required_approving_review_count":
            rules.approvals, rules.reviewed = max(rules.approvals, value), True
        case "require_code_owner_review" | "require_last_push_approval":
            rules.reviewed = True
        case "required_review_thread_resolution":
            rules.threads_resolved = True
        case "required_status_checks":
            rules.checks |= {(each["context"], each.get("integration_id")) for each in value}
        case "allowed_merge_methods" if repo.merge_method in value:
            pass
        case "required_reviewers" if not any(each["minimum_approvals"] for each in value):
            pass
        case _:
            rules.beyond.append(f"`{name}`")


async def may_merge(api: GitHubApi, login: str, rules: Rules) -> tuple[bool, bool]:
    """Whether they may write, and whether they may merge into the branch."""
    path = f"{api.repo}/collaborators/{quote(login)}/permission"
    access = await api.find(path, wire.Access) if login else None
    if not access or access.permission not in WRITE:
        return False, False
    if (
        not rules.mergers
        or access.permission == "admin"
        or wire.Actor(kind="User", login=login) in rules.mergers
    ):
        return True, True
    for organization, _, team in (each.login.partition("/") for each in rules.mergers if each.kind == "Team"):
        path = f"/orgs/{organization}/teams/{team}/memberships/{quote(login)}"
        if await api.find(path, wire.Membership) == wire.Membership("active"):
            return True, True
    return True, False


def beyond_judging(rules: Rules) -> str:
    return f"the gate can't judge or meet the branch's rule {rules.beyond[0]}" if rules.beyond else ""


def blocker(pull: Pull, reading: wire.PullRequest, rules: Rules, writers: Set[str]) -> str:
    """Why GitHub's own merge button would refuse, but for being behind main."""
    if reading.is_draft:
        return "it is a draft, or work in progress"
    opinions = {
        each.by: each for each in pull.events if each.kind in ("approval", "rejection") and each.by in writers
    }
    approvals = sum(each.kind == "approval" and not each.dismissed for each in opinions.values())
    if approvals < rules.approvals:
        return f"it has {approvals} of {rules.approvals} required approvals"
    if reading.review_decision == "CHANGES_REQUESTED":
        return "a reviewer has requested changes"
    if reading.review_decision == "REVIEW_REQUIRED":
        return "it lacks a required review, such as a code owner's or one of the last push"
    if reading.review_decision != "APPROVED" and (rules.reviewed or reading.review_decision):
        return "GitHub does not say whether it has the required reviews"
    if rules.threads_resolved and not all(each.is_resolved for each in reading.threads.nodes):
        return "a conversation is unresolved"
    for name, app in sorted(rules.checks, key=str):
        # The gate's own check passes only after the landing.
        if name != CONTEXT and not _has_passed([each for each in reading.checks if each.name == name], app):
            return f"the required check {name} has not passed"
    return ""


def _has_passed(checks: list[wire.Check], app: int | None) -> bool:
    """Each App's latest run counts, and so does a commit status of that name."""
    latest = {each.app: each for each in sorted(checks, key=lambda each: each.database_id or 0)}
    if app and app not in latest:
        return False
    counted = [each for source, each in latest.items() if not app or source in (app, None)]
    return bool(counted) and all((each.conclusion or each.state) in PASSED for each in counted)
