"""Where GitHub does what its schemas do not show, as its documentation and its users report it."""

import pytest

from tests.cluster.harness import tollgate, until
from tests.forge.conftest import team_on
from tests.forge.github import model
from tests.forge.github.team import GitHubPullRequest, checks_rule, next_second, reviews_rule, rule

PUBLIC, OTHER_PUBLIC = 15, 16
PRIVATE, OTHER_PRIVATE = model.PRIVATE_APPS


@pytest.fixture(scope="module")
def connected(request, tmp_path_factory):
    with team_on("github", request, tmp_path_factory.mktemp("team")) as team:
        team.start(connected=True)
        yield team


@pytest.fixture(autouse=True)
def usual_rules(connected):
    connected.repo.has_merge_queue = connected.repo.is_on_free_plan = False
    connected.require(approvals=1)


def run(pull, name, conclusion, app=PUBLIC, suite=0):
    pull._repo.save_run(
        {"name": name, "head_sha": pull.commit, "conclusion": conclusion}, app=app, suite=suite
    )


def require_check(team, name, app=None):
    team.repo.rules = [
        reviews_rule(1),
        checks_rule({"context": name} | ({"integration_id": app} if app else {})),
    ]


def test_the_default_ruleset_queues_and_asks_one_more_approval_of_copilot(team):
    team.connect()
    usual, copilots = team.open("usual"), team.open("copilots")
    copilots.model.author = "copilot-swe-agent[bot]"
    for pull in (usual, copilots):
        pull.review()
    usual.queued()
    copilots.shows("it has 1 of 2 required approvals")
    copilots.review(team.owner)
    copilots.queued()


def test_a_private_apps_check_counts_as_that_apps_and_leaves_the_rest_readable(team):
    require_check(team, "unit", PRIVATE)
    pull = team.open("private")
    for number in range(6):
        run(pull, f"other-{number}", "failure", OTHER_PRIVATE)
    run(pull, "unit", "success", OTHER_PRIVATE)
    pull.review()
    pull.shows("the required check unit has not passed")
    run(pull, "unit", "success", PRIVATE)
    pull.queued()
    pull.say("/cancel")
    pull.is_told("rob cancelled it")


@pytest.mark.parametrize(
    "path",
    [
        ("author",),
        ("headRepository",),
        ("fixes",),
        ("statusCheckRollup",),
        ("statusCheckRollup", "commit"),
        ("statusCheckRollup", "checks", "nodes", 0, "name"),
        ("latest", "nodes", 0, "id"),
        ("events", "nodes", 0, "id"),
        ("commits", "nodes", 0, "commit"),
        ("tip", "nodes", 0, "commit", "sharers"),
        ("threads", "nodes", 0, "isResolved"),
    ],
    ids=lambda path: "-".join(map(str, path)),
)
def test_a_forbidden_part_neither_blocks_the_rest_nor_passes_a_check(team, path):
    require_check(team, "unit")
    pull = team.open("-".join(map(str, path)))
    pull.model.threads.append({"isResolved": False})
    team.repo.faults[pull.number] = {path: "FORBIDDEN"}
    run(pull, "unit", "failure")
    team.report(pull.commit, "unit", "success")
    pull.say("A remark.")
    pull.review()
    pull.shows("the required check unit has not passed")
    run(pull, "unit", "success")
    pull.queued()
    assert path in team.repo.faults_met


def test_what_is_hidden_is_not_taken_for_a_yes(team):
    team.repo.rules = [reviews_rule(1, required_review_thread_resolution=True)]
    thread, comment = team.open("hidden-thread"), team.open("hidden-comment")
    thread.model.threads.append({"isResolved": False})
    team.repo.faults[thread.number] = {("threads", "nodes", 0, "isResolved"): "FORBIDDEN"}
    team.repo.faults[comment.number] = {("events", "nodes", 1, "id"): "FORBIDDEN"}
    thread.review()
    thread.shows("does not say whether every conversation is resolved")
    comment.review()
    comment.queued()
    # The gate would know a /cancel from its webhook.
    comment.say("/merge")
    comment.is_told("hides a later event")
    comment.say("/merge")
    comment.queued()


def test_two_runs_of_one_name_must_both_pass(team):
    require_check(team, "unit")
    pull = team.open("twice")
    run(pull, "unit", "failure", suite=1)
    run(pull, "unit", "skipped", suite=2)
    pull.review()
    pull.shows("the required check unit has not passed")
    run(pull, "unit", "success", suite=1)
    pull.queued()


def test_a_request_for_changes_blocks_every_pull_request_with_that_head(team):
    first = team.open("original")
    above = team.open("above", on=first.commit)
    team.project.git("push", "origin", f"{first.commit}:refs/heads/twin")
    twin = GitHubPullRequest(team, team.repo.open("ann", "twin", title="Again"))
    above.review(team.owner, "REQUEST_CHANGES")
    rejection = first.review(team.owner, "REQUEST_CHANGES")
    next_second(team.repo)
    twin.review()
    twin.shows(f"requested changes on #{first.number}, which has the same head")
    first.dismiss(rejection)
    twin.queued()


def test_a_commit_statuss_name_ignores_case(team):
    require_check(team, "CI")
    pull = team.open("any-case")
    team.report(pull.commit, "ci", "success")
    pull.review()
    pull.queued()
    team.report(pull.commit, "Ci", "failure")
    assert "the required check CI" in pull.is_told("**Withdrawn.**")


def test_a_commit_status_counts_as_its_apps(team):
    require_check(team, "unit", PUBLIC)
    pull = team.open("status")
    team.repo.set_status(pull.commit, "unit", "success", OTHER_PUBLIC)
    pull.review()
    pull.shows("the required check unit has not passed")
    team.repo.set_status(pull.commit, "unit", "success", PUBLIC)
    pull.queued()


def test_a_status_whose_app_cannot_be_told_is_named_at_once_with_the_remedy(team):
    require_check(team, "build", PRIVATE)
    pull = team.open("untold")
    team.repo.set_status(pull.commit, "build", "success", PRIVATE)
    assert "let it come from any source" in team.connect(status=1)
    pull.review()
    pull.shows("let it come from any source")
    until(lambda: "let it come from any source" in team.notices())
    require_check(team, "build")
    pull.queued()
    until(lambda: not team.notices())


def test_another_private_app_on_the_push_list_keeps_nobody_from_merging(team):
    team.repo.classic = {"restrictsPushes": True, "pushers": [model.APP_ID, PRIVATE]}
    team.connect()
    pull = team.open("listed")
    pull.review()
    pull.queued()


@pytest.mark.parametrize("where", ["merge", "rebase", "fork"])
def test_a_review_that_github_moves_to_a_later_head_does_not_queue_that(team, where):
    pull = team.open_from_fork(f"updated-{where}") if where == "fork" else team.open(f"updated-{where}")
    pull.edit(draft=True)
    pull.review()
    if where != "rebase":
        next_second(team.repo)
    head = team.repo.update_branch(pull.model, rebase=where == "rebase")
    pull.edit(draft=False)
    pull.shows(f"rob's approval is not of {head[:10]}", head)
    assert pull.changes() == []
    pull.review()
    assert pull.queued()["commit"] == head


def test_a_classic_merge_queue_is_noticed(team):
    team.repo.has_merge_queue = True
    assert "`merge_queue`: switch it off" in team.connect(status=1)
    pull = team.open("merge-queue")
    pull.review()
    pull.shows("`merge_queue`")


def test_a_private_repository_on_the_free_plan_has_no_rules(team):
    team.repo.is_on_free_plan, team.repo.rules = True, []
    team.connect()
    pull = team.open("free")
    pull.review()
    pull.queued()


def test_connect_names_every_rule_that_is_in_the_way_with_its_remedy(team):
    team.repo.rules += [rule("required_linear_history"), rule("workflows", workflows=[])]
    team.repo.classic = {
        "requiresApprovingReviews": True,
        "restrictsPushes": True,
        "pushers": ["acme/release"],
    }
    said = team.connect(status=1)
    remedies = (
        'to "squash"',
        "workflows' status checks",
        "bypass required pull",
        "may push",
        "Members: read",
    )
    assert [each for each in remedies if each not in said] == []


def test_a_gate_leaves_a_command_to_the_gate_of_its_branch(github_team):
    # A second gate renames the first one's status for good, so no other story may share this repository.
    team = github_team
    team.require(approvals=1)
    team.start(connected=True)
    config = team.gate.folder / "release.toml"
    text = (team.gate.folder / "tollgate.toml").read_text()
    config.write_text(text.replace("[repo]", '[repo]\nbranch = "release"'))
    # At the same address, it would pass for this installation after the removal of main's gate.
    elsewhere = team.api.urls[0].replace("127.0.0.1", "localhost")
    tollgate("github", "connect", "--config", config, "--gate-url", elsewhere, status=None)
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/third")
    theirs, nobodys = team.open("theirs", base="release"), team.open("nobodys", base="third")
    team.gate.kill("coordinator-1")
    theirs.say("/merge")
    next_second(team.repo)
    nobodys.say("/merge")
    team.gate.cli("up")
    nobodys.is_told("no gate lands on third, only on main, release")
    assert theirs.number in team.server.read and theirs.comments() == []


def test_classic_required_checks_stop_the_gates_push_and_connect_says_so(github_team):
    team = github_team
    team.start()
    team.repo.classic = {"requiresStatusChecks": True, "checks": [{"context": "tollgate"}]}
    assert "put them in a ruleset: an App can't bypass them here" in team.connect(status=1)
    pull = team.open("classic")
    pull.review()
    until(lambda: "GH006" in (team.api.status()["paused"] or ""))
    team.repo.classic = None
    pull.merged()
