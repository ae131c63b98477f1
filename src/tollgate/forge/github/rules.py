"""What a branch's rulesets and classic protection require."""

from typing import Any, NamedTuple
from urllib.parse import quote

from msgspec import Struct, field

from tollgate.base.config import Repo
from tollgate.forge.github import wire
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.interface import ForgeError, ForgeRefused, own_contexts

# These forbid no merge.
_HARMLESS = ("creation", "deletion", "non_fast_forward", "copilot_code_review")
# GitHub judges these at each push, the gate's too unless the App may bypass their ruleset.
_AT_PUSH = ("_pattern", "_restriction", "max_file_path_length", "max_file_size")
_IGNORED = (
    # A branch that is behind main is what the gate makes up for.
    "strict_required_status_checks_policy",
    # These forbid no merge, or show in GitHub's review decision.
    "do_not_enforce_on_create",
    "dismiss_stale_reviews_on_push",
    "dismissal_restriction",
    "automatic_copilot_code_review_enabled",
)
_REMEDIES = {
    "allowed_merge_methods": "allow the gate's `repo.merge_method`, or change that",
    "required_linear_history": 'switch it off, or set `repo.merge_method` to "squash"',
    "required_signatures": "switch it off, or give the gate a `repo.signing_key`",
    "merge_queue": "switch it off, since the gate takes its place",
    "lock_branch": "unlock the branch",
    "update": "switch it off, and require the check `tollgate` to keep people off the branch",
    "workflows": "require the workflows' status checks in its place",
    "required_reviewers": "name those reviewers in CODEOWNERS, and require a code owner's review",
}


class RequiredCheck(NamedTuple):
    name: str
    # The id of the App that must report it, if one must.
    app: int | None


class Rules(Struct):
    needs_pull_request: bool = False
    approvals: int = 0
    # A pull request that Copilot opened in its own name needs so many.
    copilot_approvals: int = 0
    # Whether GitHub's review decision must be a yes.
    reviewed: bool = False
    threads_resolved: bool = False
    # Whether each of a pull request's commits needs a verified signature.
    signed: bool = False
    # Those that others report, and whether the gate's own is required too.
    checks: set[RequiredCheck] = field(default_factory=set)
    needs_gate: bool = False
    # Whether only these people and teams may merge, beside the repository's admins.
    restricted: bool = False
    merging_users: list[str] = []
    merging_teams: list[str] = []
    # Those that the gate can't judge or can't meet, each with its remedy. Any one blocks every pull request.
    beyond: dict[str, str] = {}
    # The rulesets that the gate's push has to get past.
    bypassed: set[int] = field(default_factory=set)
    # The classic rule's lists, if it has any.
    classic: wire.ClassicLists = field(default_factory=wire.ClassicLists)
    # False for a private repository on the Free plan.
    are_offered: bool = True

    def add_beyond(self, name: str) -> None:
        self.beyond[name] = _REMEDIES.get(name, "switch it off, or upgrade Tollgate")


async def read_rules(api: GitHubApi, repo: Repo, protection: wire.Protection | None) -> Rules:
    # Without it, a classic rule could read as none at all.
    if "administration" not in await api.permissions():
        api.app.forget()
        raise ForgeError(
            "the GitHub App needs the permission Administration: read, to see the branch's rules"
        )
    rules, branch = Rules(), quote(repo.branch, safe="")
    try:
        listed = await api.all(f"{api.repo}/rules/branches/{branch}", list[wire.Rule])
    except ForgeRefused as error:
        if error.code != 403 or "make this repository public" not in str(error):
            raise
        return Rules(are_offered=False)
    if protection:
        rules.classic = await api.get(f"{api.repo}/branches/{branch}/protection", wire.ClassicLists)
        _add_classic(rules, protection, repo)
    for rule in listed:
        if rule.type in ("pull_request", "required_status_checks"):
            rules.bypassed.add(rule.ruleset_id)
            if rule.type == "pull_request":
                rules.needs_pull_request = True
            for name in rule.parameters or ():
                _add_parameter(rules, rule.parameters or {}, name, repo)
        elif rule.type == "required_linear_history" and repo.merge_method == "squash":
            pass
        elif rule.type.endswith(_AT_PUSH) or (rule.type == "required_signatures" and repo.signing_key):
            if rule.type == "required_signatures":
                rules.signed = True
            if await bypass(api, rule.ruleset_id) != "never":
                rules.beyond[rule.type] = "move it to a ruleset that the App may not bypass"
        elif rule.type not in _HARMLESS:
            rules.add_beyond(rule.type)
    if repo.merge_method != "merge":
        # A squash lands none of the author's commits.
        rules.signed = False
    names = {name.casefold() for name in own_contexts(repo.branch)}
    own = {each for each in rules.checks if each.name.casefold() in names}
    rules.checks, rules.needs_gate = rules.checks - own, bool(own)
    return rules


async def bypass(api: GitHubApi, ruleset: int) -> str:
    """When the App may bypass it. Empty if GitHub does not say."""
    found = await api.find(f"{api.repo}/rulesets/{ruleset}", wire.Ruleset)
    return found.current_user_can_bypass if found else ""


def _add_classic(rules: Rules, rule: wire.Protection, repo: Repo) -> None:
    if rule.requires_approving_reviews:
        rules.needs_pull_request, rules.approvals = True, rule.required_approving_review_count or 0
        rules.reviewed = bool(
            rules.approvals or rule.requires_code_owner_reviews or rule.require_last_push_approval
        )
    rules.threads_resolved = rule.requires_conversation_resolution
    if rule.requires_status_checks:
        rules.checks = {
            RequiredCheck(each.context, None if each.app_id == wire.ANY_APP else each.app_id)
            for each in rules.classic.checks
        }
    if rule.restricts_pushes:
        pushers = rules.classic.restrictions or wire.Allowed()
        rules.merging_users = [each.login for each in pushers.users if each]
        rules.merging_teams = [each.slug for each in pushers.teams if each]
        # A list of Apps alone is there to keep people off the merge button, and says nothing of who may ask.
        rules.restricted = rule.push_allowances.total_count > len(pushers.apps)
    rules.signed = rule.requires_commit_signatures and bool(repo.signing_key)
    unmet = {
        "required_signatures": rule.requires_commit_signatures and not repo.signing_key,
        "required_linear_history": rule.requires_linear_history and repo.merge_method != "squash",
        "required_deployments": rule.requires_deployments,
        "lock_branch": rule.lock_branch,
    }
    for name in filter(unmet.get, unmet):
        rules.add_beyond(name)


def _add_parameter(rules: Rules, parameters: dict[str, Any], name: str, repo: Repo) -> None:
    if not (value := parameters[name]) or name in _IGNORED:
        return
    match name:
        case "required_approving_review_count":
            rules.approvals, rules.reviewed = max(rules.approvals, value), True
        case "require_extra_approval_for_unattributed_changes":
            if count := parameters.get("required_approving_review_count"):
                rules.copilot_approvals = max(rules.copilot_approvals, count + 1)
        case "require_code_owner_review" | "require_last_push_approval":
            rules.reviewed = True
        case "required_review_thread_resolution":
            rules.threads_resolved = True
        case "required_status_checks":
            rules.checks |= {RequiredCheck(each["context"], each.get("integration_id")) for each in value}
        case "allowed_merge_methods" if repo.merge_method in value:
            pass
        case "required_reviewers" if not any(each["minimum_approvals"] for each in value):
            pass
        case _:
            rules.add_beyond(name)


def beyond_judging(rules: Rules, *, has_merge_queue: bool) -> str:
    """A classic rule's merge queue is not among its fields."""
    beyond = rules.beyond | ({"merge_queue": _REMEDIES["merge_queue"]} if has_merge_queue else {})
    named = "; nor ".join(f"the branch's rule `{name}`: {remedy}" for name, remedy in beyond.items())
    return f"the gate can't judge or meet {named}" if named else ""
