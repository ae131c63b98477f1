"""Who may merge into the gate's branch, and the rule that protects it."""

import msgspec
from yarl import URL

from tollgate.forge.gitea import wire
from tollgate.forge.gitea.api import GiteaApi, Moved, Unwritable, segment
from tollgate.forge.gitea.rules import names_branch
from tollgate.forge.interface import ForgeError, ForgeRefused

ADMIN = ("admin", "owner")
WRITE = ("write", *ADMIN)
# The rest of a rule's fields, up to Gitea 28. They govern pushes, loosen a rule, or show in a review's own
# flags. A branch that is behind main is what the gate makes up for.
_NOT_FOR_THE_GATE = (
    *("id", "branch_name", "priority", "created_at", "updated_at", "unprotected_file_patterns"),
    *("enable_push", "enable_push_whitelist", "enable_force_push", "enable_force_push_allowlist"),
    *(
        f"{list}_{who}"
        for list in ("push_whitelist", "force_push_allowlist")
        for who in ("usernames", "teams", "deploy_keys")
    ),
    *("enable_bypass_allowlist", "bypass_allowlist_usernames", "bypass_allowlist_teams"),
    *("enable_approvals_whitelist", "approvals_whitelist_username", "approvals_whitelist_teams"),
    *("dismiss_stale_approvals", "block_on_outdated_branch", "block_admin_merge_override"),
)


async def read_branch(api: GiteaApi, branch: str) -> wire.Branch:
    try:
        return await api.get(f"{api.repo}/branches/{segment(branch)}", wire.Branch)
    except Unwritable:
        # That reply has the branch's tip. Gitea lists its rules in the order in which it tries them.
        rules = await api.all(f"{api.repo}/branch_protections", list[wire.Protection])
        name = next((each.rule_name for each in rules if names_branch(each.rule_name, branch)), "")
        # The account's rights only serve for advice. Gitea enforces them itself.
        return wire.Branch(
            bool(name), user_can_push=True, user_can_merge=True, effective_branch_protection_name=name
        )


async def read_protection(api: GiteaApi, branch: str) -> wire.Protection:
    found = await read_branch(api, branch)
    if not found.protected:
        return wire.Protection()
    for fields in await api.all(f"{api.repo}/branch_protections", list[dict[str, object]]):
        if fields.get("rule_name") == found.effective_branch_protection_name:
            known = {*wire.Protection.__struct_fields__, *_NOT_FOR_THE_GATE}
            unknown = [name for name, value in fields.items() if value and name not in known]
            return msgspec.convert(fields | {"unknown": unknown}, wire.Protection)
    raise ForgeError(f"Gitea does not say which rule protects {branch}")


async def may_merge(api: GiteaApi, login: str, rule: wire.Protection) -> bool:
    path = f"{api.repo}/collaborators/{segment(login)}/permission"
    if not login:
        return False
    if (access := await api.find(path, wire.Access)) is None:
        # A stored objection keeps the name that its writer had then.
        return await may_merge(api, await _renamed_to(api, login), rule)
    if not await _may_write_code(api, login, access.permission):
        return False
    if not rule.enable_merge_whitelist or login in (rule.merge_whitelist_usernames or ()):
        return True
    return await _in_any(api, login, _allowlisted(await _teams(api), rule))


async def _renamed_to(api: GiteaApi, login: str) -> str:
    try:
        await api.unless_refused(lambda: api.send("GET", f"/users/{segment(login)}"), 403, 404)
    except Moved as moved:
        folder, _, name = URL(moved.location).path.rpartition("/")
        return name if folder.endswith("/users") and name != login else ""
    return ""


async def _may_write_code(api: GiteaApi, login: str, overall: str) -> bool:
    """A collaborator's overall permission holds for every section. A team's may be higher or lower."""
    if overall in ADMIN:
        return True
    if overall == "write" and await _shows(api, f"{api.repo}/collaborators/{segment(login)}"):
        return True
    teams = await _teams(api)
    return (overall == "write" and not _any_overstated(teams)) or await _in_any(api, login, _writers(teams))


async def is_in_team(api: GiteaApi, login: str, name: str) -> bool:
    """`name` is ORGANIZATION/TEAM. A team with no access to the repository counts as empty."""
    organization, _, team = name.casefold().partition("/")
    own = api.repo.casefold().startswith(f"/repos/{organization}/")
    return own and await _in_any(
        api, login, [each for each in await _teams(api) if each.name.casefold() == team]
    )


async def hidden_teams(api: GiteaApi, rule: wire.Protection) -> list[str]:
    """Those whose members may merge, and can't be seen: only a member or an owner may look."""
    teams = await _teams(api)
    wanted = {team.name: team for team in _writers(teams) + _allowlisted(teams, rule)}
    return [
        name for name, team in wanted.items() if not await _shows(api, f"/teams/{team.id}/members?limit=1")
    ]


async def _teams(api: GiteaApi) -> list[wire.Team]:
    try:
        return await api.all(f"{api.repo}/teams", list[wire.Team])
    except ForgeRefused as error:
        # The repository is a person's.
        if error.code != 405:
            raise
        return []


def _writes_code(team: wire.Team) -> bool:
    return (team.units_map or {}).get("repo.code") in WRITE


def _any_overstated(teams: list[wire.Team]) -> bool:
    """Up to Gitea 1.23, a team's overall permission passed over the sections that it had no access to."""
    return any(team.permission == "write" and not _writes_code(team) for team in teams)


def _writers(teams: list[wire.Team]) -> list[wire.Team]:
    """Those whose members' right to write code does not follow from their overall permission."""
    telling = ADMIN if _any_overstated(teams) else WRITE
    return [team for team in teams if team.permission not in telling and _writes_code(team)]


def _allowlisted(teams: list[wire.Team], rule: wire.Protection) -> list[wire.Team]:
    names = rule.enable_merge_whitelist and rule.merge_whitelist_teams
    return [team for team in teams if team.name in (names or ())]


async def _in_any(api: GiteaApi, login: str, teams: list[wire.Team]) -> bool:
    for team in teams:
        if await _shows(api, f"/teams/{team.id}/members/{segment(login)}"):
            return True
    return False


async def _shows(api: GiteaApi, path: str) -> bool:
    return await api.unless_refused(lambda: api.send("GET", path), 403, 404) is not None
