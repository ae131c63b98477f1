"""What the gate needs of the repository's settings: how to check it, and how to set it."""

from collections.abc import Iterable, Mapping, Set
from itertools import zip_longest
from urllib.parse import quote

from yarl import URL

from tollgate.base.config import Gitea, Repo
from tollgate.forge.gitea import rights, rules, wire
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import CONTEXT, WEBHOOKS, ForgeError, ForgeRefused, Setup, context_of

WEBHOOK_PATH = f"{WEBHOOKS}/gitea"
CI_EVENTS = ("status", "workflow_job")


async def read_standing(
    api: GiteaApi, settings: Gitea, repo: Repo, *, has_ci: bool, is_shared: bool
) -> Setup:
    (account, repository), branch = await require_admin(api), repo.branch
    api.identity = repository
    every = await _hooks(api)
    hooks = every.get(branch) or every.get("")
    if not hooks:
        raise ForgeError("the Gitea repository has no webhook for the gate: run `tollgate gitea connect`")
    main = await rights.read_branch(api, branch)
    rule = await rights.read_protection(api, branch)
    api.version = (await api.get("/version", wire.Version)).version
    gated = _gated(branch, every)
    needs = {
        "switch the gate's webhook on": any(hook.active for hook in hooks),
        "allow the merge style 'Manually merged'": repository.allow_manual_merge,
        f"add {account} to those who may push to {branch}": main.user_can_push,
        f"add {account} to those who may merge into {branch}": main.user_can_merge,
        "stop requiring signed commits, or give the gate a `repo.signing_key`": (
            repo.signing_key or not rule.require_signed_commits
        ),
        f"require the status check `{context_of(branch, gated)}` on {branch}, and not any gate's": (
            not rules.opened_by_other_gates(rule, branch, gated)
        ),
    }
    problems = [f"In the Gitea repository's settings, {need}." for need, met in needs.items() if not met]
    if (
        is_shared
        and len(gated) > 1
        and rule.enable_status_check
        and CONTEXT in (rule.status_check_contexts or ())
    ):
        problems.append(
            f"In the Gitea repository's settings, require `{context_of(branch, gated)}` on {branch} in place"
            f" of `{CONTEXT}`, which is not posted once several branches have gates."
        )
    if has_ci and not any({*CI_EVENTS} <= {*(hook.events or ())} for hook in hooks):
        problems.append("Run `tollgate gitea connect` again, so that the webhook tells of the CI's results.")
    if hidden := await rights.hidden_teams(api, rule):
        teams = ", ".join(hidden)
        problems.append(
            f"Add {account} to these Gitea teams, or their members' approvals don't count: {teams}."
        )
    if why := rules.beyond_judging(api.version, rule, settings):
        problems.append(f"No pull request is queued, as {why}.")
    return Setup(account, _connected_at(hooks, branch), problems, gated, why)


async def read_gated(api: GiteaApi, branch: str) -> frozenset[str]:
    return _gated(branch, await _hooks(api))


def _gated(own: str, named_by_hooks: Iterable[str]) -> frozenset[str]:
    return frozenset({own, *filter(None, named_by_hooks)})


async def connect(
    api: GiteaApi, branch: str, gate_url: str, secret: str, *, has_ci: bool, is_shared: bool
) -> None:
    """Lets pull requests be marked as merged, and gives the gate its webhook. Safe to repeat."""
    # Unless Gitea detects a merge by itself, it may first recompute the diff, against a main that has it.
    styles = {"has_pull_requests": True, "allow_manual_merge": True, "autodetect_manual_merge": True}
    await api.send("PATCH", api.repo, styles)
    # Gitea can't change a webhook's secret through its API, so each is replaced.
    every, url = await _hooks(api), _webhook_at(gate_url)
    # The gates of one installation have one address, and share a webhook.
    shared = {
        name: here for name, hooks in every.items() if (here := [h for h in hooks if _address(h) == url])
    }
    shared = {name: hooks for name, hooks in shared.items() if is_shared or not name}
    ages = {name: _connected_at(hooks, name) for name, hooks in shared.items() if name}
    counted = every.get(branch) or shared.get("")
    ages.pop(branch, None)
    # It comes last, since it may have no age.
    served = ages | {branch: _connected_at(counted, branch) if counted else None}
    target = {"url": _with_branches(url, served), "content_type": "json", "secret": secret}
    earlier = {hook.id: hook for hooks in shared.values() for hook in hooks}
    if len(served) > 1 and any({*CI_EVENTS} <= {*(hook.events or ())} for hook in earlier.values()):
        has_ci = True
    events = ["pull_request", *CI_EVENTS] if has_ci else ["pull_request"]
    hook = {"type": "gitea", "active": True, "events": events, "config": target}
    await api.send("POST", f"{api.repo}/hooks", hook)
    for each in {**earlier, **{each.id: each for each in every.get(branch, ())}}.values():
        await _narrow(api, each, set() if each.id in earlier else _branches(each).keys() - {branch})


async def drop_removed_gates(api: GiteaApi, gate_url: str, branches: Set[str]) -> None:
    """A branch that a webhook names counts as gated, and so do its reviews since then."""
    removed = (hooks for name, hooks in (await _hooks(api)).items() if name and name not in branches)
    for hook in {hook.id: hook for hooks in removed for hook in hooks}.values():
        if _address(hook) == _webhook_at(gate_url):
            await _narrow(api, hook, branches)


async def _narrow(api: GiteaApi, hook: wire.Hook, kept: Set[str]) -> None:
    if ages := {name: _connected_at([hook], name) for name in _branches(hook) if name in kept}:
        left = {"url": _with_branches(_address(hook), ages)}
        await api.send("PATCH", f"{api.repo}/hooks/{hook.id}", {"config": left, "events": hook.events})
    else:
        await api.send("DELETE", f"{api.repo}/hooks/{hook.id}")


def _webhook_at(gate_url: str) -> str:
    return gate_url.rstrip("/") + WEBHOOK_PATH


def _address(hook: wire.Hook) -> str:
    return hook.config["url"].partition("?")[0]


def _with_branches(address: str, ages: Mapping[str, int | None]) -> str:
    """A webhook that replaces another has the first one's age in its address."""
    return f"{address}?" + "&".join(
        f"branch={quote(name, safe='')}" + (f"&since={at}" if at else "") for name, at in ages.items()
    )


def _branches(hook: wire.Hook) -> dict[str, str]:
    query = URL(hook.config["url"]).query
    return dict(zip_longest(query.getall("branch", [""]), query.getall("since", []), fillvalue=""))


def _connected_at(hooks: Iterable[wire.Hook], branch: str) -> int:
    ages = ((_branches(hook).get(branch, ""), hook.created_at.timestamp()) for hook in hooks)
    return min(int(since if since.isdecimal() else made_at) for since, made_at in ages)


async def require_admin(api: GiteaApi) -> tuple[str, wire.Repository]:
    account = (await api.get("/user", wire.User)).login
    name = api.repo.removeprefix("/repos/")
    try:
        repository = await api.get(api.repo, wire.Repository)
    except ForgeRefused as error:
        if error.code != 404:
            raise
        raise ForgeError(f"Gitea has no repository {name} that {account} can see") from None
    if not repository.permissions.admin:
        raise ForgeError(f"make {account} an administrator of {name}: only one can ask Gitea who may merge")
    return account, repository


async def require_scopes(api: GiteaApi) -> None:
    """A token can't list its own scopes. Gitea checks them before it finds that there is no such thing."""
    probes = {
        "`issue` set to Read and Write": ("POST", f"{api.repo}/issues/0/comments"),
        "`organization` set to Read": ("GET", "/user/orgs?limit=1"),
    }
    for scope, (method, path) in probes.items():
        try:
            await api.send(method, path)
        except ForgeRefused as error:
            if error.code == 403:
                raise ForgeError(f"make the Gitea token anew, with {scope}") from None


async def _hooks(api: GiteaApi) -> dict[str, list[wire.Hook]]:
    """The gates' webhooks, by the branch that each names. Those of Tollgate 0.1 name none."""
    found: dict[str, list[wire.Hook]] = {}
    async for hook in api.paged(f"{api.repo}/hooks", list[wire.Hook], list):
        if URL(hook.config.get("url", "")).path.endswith(WEBHOOK_PATH):
            for branch in _branches(hook):
                found.setdefault(branch, []).append(hook)
    return found
