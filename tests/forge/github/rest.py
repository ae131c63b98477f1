"""The stand-in's REST endpoints. Each gives the facts that it models: the schema fills in the rest."""

from collections.abc import Callable
from typing import Any, NamedTuple

from tests.cluster.harness import run as run_program
from tests.forge.github.model import APP, APP_ID, PUBLIC_APPS, PullRequest, Repository, account, as_rest

REPO_PATH = "/repos/{owner}/{repo}"


class Refusal(Exception):
    def __init__(self, status: int, message: str, **headers: object) -> None:
        self.status, self.message = status, message
        self.headers = {name.replace("_", "-"): str(value) for name, value in headers.items()}


class Endpoint(NamedTuple):
    method: str
    template: str
    # What the App needs for it, as `name:right`. "app" is for the App's own calls, with its key.
    needs: str
    # Takes the repository, the body and the parameters.
    answer: Callable[..., Any]


ENDPOINTS: list[Endpoint] = []


def endpoint(request: str, needs: str = "") -> Callable:
    method, template = request.replace("~", REPO_PATH).split()
    return lambda answer: ENDPOINTS.append(Endpoint(method, template, needs, answer)) or answer


def _found(value: Any) -> Any:
    if not value:
        raise Refusal(404, "Not Found")
    return value


@endpoint("GET ~")
def repository(repo: Repository, _: None) -> dict:
    return {"id": 1}


@endpoint("GET ~/installation", "app")
def installation(repo: Repository, _: None) -> dict:
    return {
        "id": 1,
        "app_id": APP_ID,
        "app_slug": "gate",
        "permissions": repo.permissions,
        "events": repo.events,
    }


@endpoint("GET ~/rules/branches/{branch}")
def rules(repo: Repository, _: None, branch: str) -> list:
    if repo.is_on_free_plan:
        raise Refusal(403, "Upgrade to GitHub Pro or make this repository public to enable this feature.")
    return repo.rules if branch == "main" else []


def _accounts(listed: list[int | str]) -> dict:
    """An App is its id, and a team is ORGANIZATION/TEAM."""
    names = [each for each in listed if isinstance(each, str)]
    return {
        "apps": [{"id": each} for each in listed if isinstance(each, int)],
        "teams": [{"slug": each.partition("/")[2]} for each in names if "/" in each],
        "users": [{"login": each} for each in names if "/" not in each],
    }


@endpoint("GET ~/branches/{branch}/protection", "administration:read")
def protection(repo: Repository, _: None, branch: str) -> dict:
    rule, reply = _found(repo.classic), {}
    if rule.get("requiresStatusChecks"):
        reply["required_status_checks"] = {"checks": [{"app_id": None} | each for each in rule["checks"]]}
    if rule.get("requiresApprovingReviews"):
        bypassers = _accounts(rule.get("bypassers", []))
        reply["required_pull_request_reviews"] = {"bypass_pull_request_allowances": bypassers}
    if rule.get("restrictsPushes"):
        reply["restrictions"] = _accounts(rule["pushers"])
    return reply


@endpoint("GET /apps/{app_slug}")
def app(repo: Repository, _: None, app_slug: str) -> dict:
    for id, slug in PUBLIC_APPS.items():
        if slug == app_slug:
            return {"id": id}
    raise Refusal(403, "Resource not accessible by integration")


@endpoint("GET ~/commits/{ref}/statuses", "statuses:read")
def statuses(repo: Repository, _: None, ref: str) -> list:
    return repo.statuses.get(ref, [])[::-1]


@endpoint("GET ~/rulesets/{ruleset_id}")
def ruleset(repo: Repository, _: None, ruleset_id: str) -> dict:
    return {"id": int(ruleset_id), "current_user_can_bypass": _found(repo.bypass.get(int(ruleset_id)))}


@endpoint("GET ~/collaborators/{username}/permission")
def permission(repo: Repository, _: None, username: str) -> dict:
    return {"permission": _found(repo.rights.get(username))}


@endpoint("GET /user/{account_id}")
def user(repo: Repository, _: None, account_id: str) -> dict:
    return _found({each["id"]: each for each in map(account, repo.rights)}.get(int(account_id)))


@endpoint("GET /orgs/{org}/teams/{team_slug}/memberships/{username}", "members:read")
def membership(repo: Repository, _: None, org: str, team_slug: str, username: str) -> dict:
    return _found(username in repo.teams.get(team_slug, ())) and {"state": "active"}


@endpoint("GET ~/git/matching-refs/{ref}", "contents:read")
def matching_refs(repo: Repository, _: None, ref: str) -> list:
    found = [each for each in repo.git.references.objects if each.name.startswith(f"refs/{ref}")]
    return [{"ref": each.name, "object": {"sha": str(each.target)}} for each in found]


@endpoint("GET ~/activity", "contents:read")
def activity(repo: Repository, _: None, ref: str) -> list:
    return [each | {"ref": ref} for each in reversed(repo.activity.get(ref.removeprefix("refs/heads/"), []))]


@endpoint("GET ~/commits/{ref}/check-runs", "checks:read")
def check_runs(
    repo: Repository, _: None, ref: str, check_name: str = "", app_id: str = "", filter: str = "latest"
) -> dict:
    """By default, the latest of each name in each suite."""
    latest = {
        (run["name"], run["check_suite"]["id"], filter == "all" and run["id"]): run
        for run in repo.runs.values()
        if run["head_sha"] == ref
        and check_name in ("", run["name"])
        and app_id in ("", str(run["app"]["id"]))
    }
    return {"total_count": len(latest), "check_runs": [*latest.values()]}


@endpoint("GET ~/actions/runs", "actions:read")
def workflow_runs(repo: Repository, _: None, head_sha: str) -> dict:
    found = [each for each in repo.workflow_runs.values() if each["head_sha"] == head_sha]
    return {"total_count": len(found), "workflow_runs": found}


@endpoint("POST ~/actions/runs/{run_id}/cancel", "actions:write")
def cancel_workflow_run(repo: Repository, _: None, run_id: str) -> dict:
    if (run := _found(repo.workflow_runs.get(int(run_id))))["status"] == "completed":
        raise Refusal(409, "Cannot cancel a workflow run that is completed.")
    run |= {"status": "completed", "conclusion": "cancelled"}
    return {}


@endpoint("POST ~/check-runs", "checks:write")
def create_run(repo: Repository, body: dict) -> dict:
    if body["head_sha"] not in repo.git:
        raise Refusal(422, "No commit found for SHA")
    return repo.save_run(body)


@endpoint("PATCH ~/check-runs/{check_run_id}", "checks:write")
def update_run(repo: Repository, body: dict, check_run_id: str) -> dict:
    return repo.save_run(body, _found(repo.runs.get(int(check_run_id)))["id"])


@endpoint("POST ~/issues/{issue_number}/comments", "pull_requests:write")
def create_comment(repo: Repository, body: dict, issue_number: str) -> dict:
    return as_rest(repo.comment(_found(repo.issues.get(int(issue_number))), APP, body["body"]))


@endpoint("PATCH ~/issues/comments/{comment_id}", "pull_requests:write")
def update_comment(repo: Repository, body: dict, comment_id: str) -> dict:
    repo.edit_comment(comment_id, APP, body["body"])
    return {"id": int(comment_id)}


@endpoint("PATCH ~/issues/{issue_number}", "issues:write")
def update_issue(repo: Repository, body: dict, issue_number: str) -> dict:
    _found(repo.issues.get(int(issue_number))).state = body["state"]
    return {"number": int(issue_number), "state": body["state"]}


@endpoint("POST ~/labels", "issues:write")
def create_label(repo: Repository, body: dict) -> dict:
    if body["name"] in repo.labels or len(body["description"]) > 100:
        raise Refusal(422, "Validation Failed")
    repo.labels[body["name"]] = repo.clock.stamp()
    return update_label(repo, body, body["name"])


@endpoint("PATCH ~/labels/{name}", "issues:write")
def update_label(repo: Repository, body: dict, name: str) -> dict:
    _found(repo.labels.get(name))
    repo.label_texts[name] = body["description"]
    return body | {"name": name}


@endpoint("DELETE ~/labels/{name}", "issues:write")
def delete_label(repo: Repository, _: None, name: str) -> None:
    _found(repo.labels.pop(name, None))


@endpoint("POST ~/pulls", "pull_requests:write")
def create_pull(repo: Repository, body: dict) -> dict:
    return {
        "number": repo.open(APP, body["head"], body["base"], title=body["title"], body=body["body"]).number
    }


@endpoint("GET ~/pulls/{pull_number}/commits", "pull_requests:read")
def pull_commits(repo: Repository, _: None, pull_number: str) -> list:
    """The keys that GitHub knows are the repository's allowed signers."""

    def verification(commit: str) -> dict:
        return {"verified": not run_program(["git", "verify-commit", commit], repo.path, None).returncode}

    commits = _found(repo.issues.get(int(pull_number))).commits[::-1][:250]
    return [{"sha": each, "commit": {"verification": verification(each)}} for each in commits]


@endpoint("PATCH ~/pulls/{pull_number}", "pull_requests:write")
def update_pull(repo: Repository, body: dict, pull_number: str) -> dict:
    pull: PullRequest = _found(repo.issues.get(int(pull_number)))
    if pull.state == "open":
        repo.edit(pull, APP, state=body["state"])
    return {"number": pull.number}
