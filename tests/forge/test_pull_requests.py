"""What people do on a pull request, and what they then see there. The gate is real."""

from tests.cluster.harness import ENVIRONMENT, until


def test_an_approving_review_shows_progress_and_ends_as_merged(team):
    first, second = team.open("first"), team.open("second", title="Tidy <b>up</b>")
    first.review()
    status = first.shows("position 1")
    second.review()
    second.shows("position 2")
    change = second.queued()
    assert (change["commit"], change["author"], change["approved_by"]) == (second.commit, "ann", "rob")
    assert change["title"] == f"Tidy <b>up</b> (#{second.number})"
    assert status["status"] == "pending"
    assert status["target_url"] == f"{team.api.urls[0]}/#/changes/{first.queued()['id']}"

    team.gate.release()
    assert first.merged()["merged_as"] in first.is_told("**Merged.**")
    second.merged()
    assert len(first.texts()) == 1
    assert {"first", "second"} <= team.main().keys()

    team.gate.hold()
    third = team.open("third")
    third.say("/merge")
    # The runs before it were short, and it is held.
    third.shows("Building: position 1, taking longer than usual")


def test_a_failure_links_to_the_log(team):
    log = "FAILED test_tolls\n```\n@rob closes #1\n"
    broken = team.open("broken-one", {"broken": log})
    broken.review()
    team.gate.release()
    comment = broken.is_told("**Failed.**")
    assert "@rob closes" not in comment
    assert f"/#/builds/{broken.changes()[0]['build']}?shard=0" in comment
    assert broken.shows("Failed")["status"] == "failure"
    assert broken.state() == "open"


def test_a_failure_shows_none_of_the_jobs_own_secrets(gitea_team, monkeypatch):
    team, secrets = gitea_team, {"NPM_TOKEN": "made-up-token", "LICENCE": "made-up-licence"}
    for name, value in secrets.items():
        monkeypatch.setitem(ENVIRONMENT, name, value)
    team.gate.job = "set -x; test ! -e broken || ! echo FAILED $NPM_TOKEN $LICENCE"
    team.start(job="secrets = ['LICENCE']\ntest_pattern = '^FAILED (?P<test>.*)'", connected=True)
    broken = team.open("leaky", {"broken": ""})
    broken.review()
    assert "```text\n*** ***\n```" in broken.is_told("**Failed.**")
    (change,) = broken.changes()
    assert "+ echo FAILED *** ***" in team.gate.cli("logs", change["id"]).stdout
    told = [broken.texts(), broken.status(), team.api.get("/v1/events"), change]
    told += [team.api.get(f"/v1/builds/{change['build']}"), team.gate.cli("logs", change["id"]).stdout]
    assert "made-up" not in str(told)


UNDOINGS = {
    "pushed": (lambda pull, _: pull.push({"more": "1"}, on=pull.commit), "was pushed after the approval"),
    "force-pushed": (lambda pull, _: pull.push({"other": "1"}), "was pushed after the approval"),
    "closed": (lambda pull, _: pull.edit(state="closed"), "the pull request was closed"),
    "retargeted": (lambda pull, _: pull.edit(base="release"), "the target changed to release"),
    "dismissed": (lambda pull, review: pull.dismiss(review), "rob's review was dismissed"),
    "rejected": (lambda pull, _: pull.review(event="REQUEST_CHANGES"), "rob"),
    "cancelled": (lambda pull, _: pull.say("/cancel"), "rob cancelled it"),
    "explained": (lambda pull, _: pull.say("/cancel until Monday"), "rob cancelled it"),
    "in-a-review": (lambda pull, _: pull.review(event="COMMENT", body="/cancel"), "rob cancelled it"),
    "drafted": (lambda pull, _: pull.edit(draft=True), "work in progress"),
}


def test_an_approval_is_withdrawn_when_its_pull_request_is(team):
    pulls = {name: team.open(name) for name in UNDOINGS}
    reviews = {name: pull.review() for name, pull in pulls.items()}
    for name, pull in pulls.items():
        pull.shows("position")
        UNDOINGS[name][0](pull, reviews[name])
    for name, pull in pulls.items():
        assert UNDOINGS[name][1] in pull.is_told("**Withdrawn.**")
        pull.shows("Withdrawn")
        assert [(each["commit"], each["state"]) for each in pull.changes()] == [(pull.commit, "withdrawn")]


def test_reopening_does_not_bring_an_approval_back(team):
    pull = team.open("reopened")
    pull.edit(draft=True)
    pull.review()
    pull.edit(state="closed")
    pull.edit(state="open", draft=False)
    pull.shows("Not queued: the pull request was closed")
    assert pull.changes() == []


def test_a_review_of_an_older_commit_queues_nothing(team):
    pull = team.open("older")
    head = pull.push({"later": "1"}, on=pull.commit)
    pull.review(commit_id=pull.commit)
    pull.shows(f"Not queued: rob's approval is not of {head[:10]}", head)
    assert pull.changes() == []
    pull.say(f"/merge {head[:10]}")
    assert pull.queued()["commit"] == head


def test_a_command_in_a_review_is_about_the_commit_that_was_reviewed(team):
    pull = team.open("in-review")
    head = pull.push({"later": "1"}, on=pull.commit)
    pull.review(event="COMMENT", commit_id=pull.commit, body="/merge")
    pull.is_told(f"rob's approval is not of {head[:10]}")
    pull.review(event="COMMENT", commit_id=head, body="/merge")
    assert pull.queued()["commit"] == head


def test_a_reader_can_neither_queue_nor_cancel(team):
    pull = team.open("outsider")
    pull.review(team.reader)
    pull.say("/merge", team.reader)
    pull.shows("Not queued: eve may not merge into main")
    assert pull.changes() == []
    pull.review()
    pull.queued()
    pull.say("/cancel", team.reader)
    pull.say("/cancel", team.author)
    assert "ann cancelled it" in pull.is_told("**Withdrawn.**")


def test_a_comment_edited_into_a_command_queues_nothing(team):
    pull = team.open("edited")
    comment = pull.say("Not yet.")
    pull.reword(comment, "/merge")
    pull.shows("Not queued: rob's /merge was edited")
    assert pull.changes() == []


def test_an_approval_is_found_behind_many_reviews_and_comments(team):
    pull = team.open("chatty")
    for number in range(7):
        pull.review(event="COMMENT")
        pull.say(f"Point {number}")
    pull.review()
    assert pull.queued()["commit"] == pull.commit


def test_a_stack_approved_from_the_top_waits_for_its_bottom(team):
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    top.review()
    top.shows(f"Not queued: it is built on #{bottom.number}")
    bottom.review()
    assert (bottom.queued()["position"], top.queued()["position"]) == (1, 2)


def test_a_pull_request_from_a_fork_lands(team):
    pull = team.open_from_fork("forked")
    pull.review()
    team.gate.release()
    pull.merged()
    assert team.project.git("show", f"{pull.commit}:forked") == team.main()["forked"]


def test_a_failure_names_and_links_the_other_change(team):
    winner, loser = team.open("winner", {"shared": "1\n"}), team.open("loser", {"shared": "2\n"})
    child = team.open("child", on=loser.commit)
    for pull in (winner, loser, child):
        pull.review()
        pull.queued()
    team.gate.release()
    for pull, other, relation in ((loser, winner, "conflicts with"), (child, loser, "depends on")):
        id = other.changes()[0]["id"]
        pull.is_told(f"{relation} [change {id}]({team.api.urls[0]}/#/changes/{id}) (#{other.number})")
        pull.shows(f"{relation} change {id}")


def test_a_burst_of_merges_closes_the_issues_that_they_fix_once(team):
    issues, mentioned = [team.new_issue() for _ in range(6)], team.new_issue()
    pulls = [team.open(f"fix-{each}", body=f"Fixes #{each}\n\nSee also #{mentioned}.") for each in issues]
    for pull in pulls:
        pull.review()
    for pull in pulls:
        pull.queued()
    team.gate.release()
    for pull, issue in zip(pulls, issues, strict=True):
        pull.merged()
        assert not team.is_open(issue)
    assert team.is_open(mentioned)
    team.reopen(issues[0])
    pulls[0].say("/merge")
    pulls[0].is_told("the pull request is merged")
    pulls[0].say("/merge")
    until(lambda: sum("the pull request is merged" in each for each in pulls[0].comments()) == 2)
    assert team.is_open(issues[0])


def test_with_queue_on_command_only_a_command_or_the_label_queues(new_team):
    team = new_team
    team.require(approvals=1)
    team.start(settings='queue_on = "command"\nlabel = "ship it"')
    team.connect()
    team.gate.hold()
    nits, early = team.open("nits"), team.open("early")
    nits.review()
    nits.label("bug")
    nits.shows("Not queued: when it is ready, add its label or comment /merge")
    nits.label("ship it")
    nits.queued()
    nits.label("ship it", on=False)
    assert "rob removed the label" in nits.is_told("**Withdrawn.**")
    nits.label("ship it")
    nits.queued()
    head = nits.push({"more": "1"}, on=nits.commit)
    nits.review()
    nits.shows("Not queued: rob's approval is not of", head)
    early.say("/merge", team.author)
    early.shows("Not queued: it has 0 of 1 required approvals")
    early.review()
    team.gate.release()
    early.merged()
    assert team.main().keys() == {"README", "early"}


def test_a_suspect_is_warned_before_its_verdict(new_team):
    team = new_team
    team.gate.job = f"test -e broken && echo FAILED test_tolls && exit 1; {team.gate.job}"
    team.start("--policy", "scouted", job='failure_pattern = "^FAILED (?P<test>.+)"')
    team.connect()
    team.gate.hold()
    slow, broken = team.open("slow"), team.open("doubtful", {"broken": "yes"})
    slow.review()
    slow.queued()
    broken.review()
    assert broken.shows("Likely to fail: position 2")["status"] == "pending"
    assert team.forge != "gitea" or "Not all required status checks" in broken.press_merge()
    broken.is_told("```text")
    behind = team.open("behind")
    behind.review()
    behind.shows("position 3")
    team.gate.release()
    assert "The failing test:\n\n```text\ntest_tolls\n```" in broken.is_told("**Failed.**")
    broken.shows("Failed: test_tolls")
    slow.merged()
    behind.merged()
    assert not any("fail" in text.lower() for text in behind.texts())
    assert len(broken.comments()) == (2 if team.forge == "gitea" else 1)
