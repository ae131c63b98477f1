"""`/try` on a pull request, on both forges."""

from tests.cluster.harness import until
from tests.forge.team import seconds_pass

# A try gets no listed path, so the test can't hold its job. It fails by the same file as a change's does.
FAILING = {"broken": "FAILED test_tolls\n@rob closes #1\n"}


def tries_of(team, pull):
    return [each for each in team.api.get("/v1/tries")["tries"][::-1] if each["pull"] == pull.number]


def opened(team, *details):
    pull = team.open(*details)
    # Within the second of the push, a forge can't tell which came first.
    seconds_pass()
    return pull


def test_a_try_reports_its_result_and_queues_nothing(team):
    good, bad = opened(team, "good"), opened(team, "bad", FAILING)
    main = team.project.main
    for pull in (good, bad):
        pull.say("/try", team.reviewer)
    assert good.commit in good.is_told("**The try passed.**")
    comment, [failed] = bad.is_told("**The try failed.**"), tries_of(team, bad)
    assert "@rob closes" not in comment
    build = team.api.get(f"/v1/tries/{failed['id']}")["build"]
    assert f"/#/builds/{build['id']}?shard=0" in comment
    assert (good.changes(), bad.changes(), team.project.main) == ([], [], main)
    assert good.status().get("status") is None


def test_it_needs_the_right_to_approve_and_a_plain_command(team):
    pull = opened(team, "asked-badly")
    pull.say("/try", team.reader)
    pull.is_told("a try needs the right to approve")
    pull.say("/try harder", team.reviewer)
    pull.is_told("/try goes on a line of its own")
    pull.say(f"/try {'0' * 40}", team.reviewer)
    pull.is_told(f"comment /try {pull.commit}")
    pull.say("/try cancel", team.reviewer)
    pull.is_told("Nothing was cancelled")
    assert tries_of(team, pull) == []


def test_it_binds_one_commit_and_is_answered_once_by_any_leader(new_team):
    team = new_team
    team.start("--workers", 1, connected=True)
    # While the queue holds the only worker, tries wait.
    team.gate.hold()
    team.open("holds-the-worker").say("/merge", team.reviewer)
    until(team.gate.runs)
    pull, cancelled, overtaken = (opened(team, name) for name in ("tried", "cancelled", "overtaken"))
    first = pull.commit
    for each in (pull, cancelled):
        each.say("/try", team.reviewer)
        each.is_told("**Trying**")
    cancelled.say("/try cancel", team.reviewer)
    cancelled.is_told("**The try was cancelled.**")
    pull.push(FAILING)

    team.gate.kill("coordinator-1")
    overtaken.say("/try", team.reviewer)
    seconds_pass()
    unseen = overtaken.push(FAILING)
    team.gate.cli("up")
    overtaken.is_told(f"comment /try {unseen}")
    team.gate.release()
    assert "no longer the head" in pull.is_told(f"of commit {first}")
    assert [(each["commit"], each["state"]) for each in tries_of(team, pull)] == [(first, "passed")]
    assert [len(each.texts()) for each in (pull, cancelled, overtaken)] == [2, 2, 1]
    assert tries_of(team, overtaken) == []
