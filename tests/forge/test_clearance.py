"""The forge is asked just before each push. Here no webhook and no sync tells the gate anything."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cluster.harness import until
from tests.cluster.test_checkouts import notes
from tests.forge.github.team import checks_rule, reviews_rule, rule

NEVER = 3600


def queue(team, *names, settings=""):
    """Each is approved and has a green `lint`, which main requires. Their builds are held."""
    team.require(approvals=1, checks=("lint",))
    team.start(sync_seconds=NEVER, settings=settings, connected=True)
    team.gate.hold()
    pulls = [team.open(name) for name in names]
    for pull in pulls:
        team.report(pull.commit, "lint", "success")
        pull.approval = pull.review()
        pull.id = pull.queued()["id"]
        pull.shows("position")
    team.lose_webhooks()
    return pulls


def paused(team, text):
    return until(lambda: text in (reason := team.api.status()["paused"] or "") and reason)


def test_what_is_closed_moved_or_refused_is_withdrawn_and_the_rest_lands(new_team):
    team = new_team
    undoings = {
        "was closed": lambda pull: pull.edit(state="closed"),
        "was pushed after": lambda pull: pull.push({"more": "1"}, on=pull.commit),
        "target changed": lambda pull: pull.edit(base="release"),
        "dismissed": lambda pull: pull.dismiss(pull.approval),
        "cancelled it": lambda pull: pull.say("/cancel"),
        "lint has not passed": lambda pull: team.report(pull.commit, "lint", "failure"),
    }
    first, *undone, last = queue(team, "first", *(f"undone-{each}" for each in range(len(undoings))), "last")
    for pull, undo in zip(undone, undoings.values(), strict=True):
        undo(pull)
    team.gate.release()
    for pull, why in zip(undone, undoings, strict=True):
        change = team.api.verdict(pull.id)
        assert change["state"] == "withdrawn" and why in change["note"]
    assert team.api.endings(first.id, last.id) == ["merged", "merged"]
    assert team.main().keys() == {"README", "first", "last"}


def test_a_pending_check_holds_the_landing_until_it_passes_and_a_new_leader_asks_again(new_team):
    team = new_team
    ahead, pending, behind = queue(team, "ahead", "pending", "behind")
    team.report(pending.commit, "lint", "pending")
    team.gate.release()
    assert f"change {pending.id}" in paused(team, "the required check lint has not passed")
    pending.shows("Merging is paused")
    assert team.api.endings(ahead.id) == ["merged"]
    team.gate.kill("coordinator-1")
    team.gate.cli("up")
    paused(team, "the required check lint has not passed")
    assert team.main().keys() == {"README", "ahead"}
    team.report(pending.commit, "lint", "success")
    assert team.api.endings(pending.id, behind.id) == ["merged", "merged"]
    assert team.api.status()["paused"] is None


def test_a_check_that_was_added_and_never_comes_ends_in_a_withdrawal(new_team):
    team = new_team
    waiting, ready = queue(team, "waiting", "ready", settings="hold_seconds = 1")
    team.require(approvals=1, checks=("lint", "scan"))
    team.report(ready.commit, "scan", "success")
    team.gate.release()
    assert team.api.endings(waiting.id, ready.id) == ["withdrawn", "merged"]
    assert "after 1s of waiting, the required check scan" in team.api.change(waiting.id)["note"]


def test_a_new_leader_goes_on_counting_a_hold(new_team):
    def held_seconds():
        return sum(notes(team.gate).get("holds", {}).values())

    team = new_team
    (pending,) = queue(team, "pending")
    team.report(pending.commit, "lint", "pending")
    team.gate.release()
    until(lambda: held_seconds() > 5)
    team.gate.kill("coordinator-1")
    before = held_seconds()
    team.gate.cli("up")
    assert until(lambda: (seconds := held_seconds()) != before and seconds) > before


def test_a_forge_that_is_down_is_a_pause_which_an_urgent_change_passes(new_team):
    team = new_team
    routine, urgent = queue(team, "routine", "urgent", settings="hold_seconds = 0.1")
    with team.api_refusing():
        team.gate.release()
        paused(team, "the forge can't clear pull requests")
        team.gate.cli("promote", urgent.id, "--urgent")
        assert team.api.endings(urgent.id) == ["merged"]
        until(lambda: team.api.change(routine.id)["phase"] == "passed")
        assert team.main().keys() == {"README", "urgent"}
    assert team.api.endings(routine.id) == ["merged"]


def test_an_outage_pauses_nothing_for_a_change_that_has_ended(github_team):
    (pull,) = queue(team := github_team, "stopped")
    with team.api_refusing():
        team.gate.release()
        paused(team, "the forge can't clear pull requests")
        team.api.ask("DELETE", f"/v1/changes/{pull.id}")
        assert team.api.endings(team.api.approve(team.project.branch("by-an-admin"))) == ["merged"]
        assert team.api.status()["paused"] is None


def test_an_admins_retry_stays_tied_to_the_pull_request(new_team):
    team = new_team
    team.start(connected=True)
    pulls = [team.open(name, {"broken": name}) for name in ("rejected", "cancelled", "closed")]
    for pull in pulls:
        pull.review()
        pull.is_told("**Failed.**")
    rejected, cancelled, closed = pulls
    team.gate.hold()
    closed.edit(state="closed")
    team.gate.cli("retry", *(pull.changes()[0]["id"] for pull in pulls))
    rejected.review(event="REQUEST_CHANGES")
    cancelled.say("/cancel")
    for pull in pulls:
        until(lambda pull=pull: [each["state"] for each in pull.changes()] == ["failed", "withdrawn"])


def test_on_github_one_query_asks_about_all_and_finds_a_new_conversation(github_team):
    team = github_team
    *fine, disputed = pulls = queue(team, "one", "two", "three")
    team.repo.rules = [reviews_rule(1, required_review_thread_resolution=True), checks_rule()]
    disputed.model.threads.append({"isResolved": False})
    land_together(team, pulls)
    assert "a conversation is unresolved" in team.api.verdict(disputed.id)["note"]
    assert team.api.endings(*(pull.id for pull in fine)) == ["merged", "merged"]
    assert team.server.largest_batch == 3


@pytest.mark.parametrize("fault", ["FORBIDDEN", "INTERNAL"])
def test_one_that_alone_is_unreadable_is_not_taken_for_deleted_and_waits(github_team, fault):
    team = github_team
    ahead, unreadable, behind = pulls = queue(team, "ahead", "odd", "behind", settings="hold_seconds = 0.1")
    team.repo.faults[unreadable.number] = {("title",): fault}
    land_together(team, pulls)
    assert team.api.endings(ahead.id) == ["merged"]
    for _ in range(2):
        team.server.read.clear()
        until(lambda: unreadable.number in team.server.read)
    paused(team, f"does not show pull request #{unreadable.number}")
    team.repo.faults = {}
    assert team.api.endings(unreadable.id, behind.id) == ["merged", "merged"]


def test_a_slow_forge_pauses_the_gate_and_is_then_given_more_time(github_team):
    team = github_team
    (pull,) = queue(team, "patient", settings="hold_seconds = 0.1")
    team.open("unreviewed")
    team.server.rest_seconds = 6
    team.gate.release()
    paused(team, "gave no answer within 10 s")
    assert team.api.endings(pull.id) == ["merged"]


@pytest.mark.parametrize("lists_pulls", [True, False])
def test_when_no_pull_request_can_be_read_a_new_leader_pauses_and_withdraws_none(github_team, lists_pulls):
    team = github_team
    (pull,) = queue(team, "queued", settings="hold_seconds = 0.1")
    other = team.open("other")
    team.repo.faults = {each.number: {("title",): "INTERNAL"} for each in (pull, other)}
    team.repo.lists_pulls = lists_pulls
    team.gate.kill("coordinator-1")
    team.gate.cli("up")
    team.gate.release()
    paused(team, "the forge can't clear pull requests")
    team.repo.faults, team.repo.lists_pulls = {}, True
    assert team.api.endings(pull.id) == ["merged"]


def test_a_new_rule_that_the_gate_cannot_judge_pauses_it_and_empties_no_queue(github_team):
    team = github_team
    (pull,) = queue(team, "ruled", settings="hold_seconds = 0.1")
    team.repo.rules.append(rule("required_signatures"))
    team.gate.release()
    assert "switch it off" in paused(team, "`required_signatures`")
    team.repo.rules.pop()
    assert team.api.endings(pull.id) == ["merged"]


def test_a_withdrawal_is_taken_while_the_forge_is_being_asked(github_team):
    team = github_team
    (pull,) = queue(team, "slow")
    team.server.holds_readings, team.server.largest_batch = True, 0
    team.gate.release()
    until(lambda: team.server.largest_batch)
    with ThreadPoolExecutor() as threads:
        reply = threads.submit(team.api.ask, "DELETE", f"/v1/changes/{pull.id}")
        until(lambda: team.api.change(pull.id)["phase"] != "landing")
        team.server.holds_readings = False
    assert reply.result()[1]["state"] == "withdrawn"
    # It lands only once the gate is done with the first landing.
    after = team.api.approve(team.project.branch("after"))
    assert team.api.endings(after) == ["merged"]
    assert team.main().keys() == {"README", "after"}


@contextlib.contextmanager
def push_on_its_way(team, arrived):
    """Holds a landing, and not the trial that a new leader pushes to main."""
    (team.project.origin / "hooks" / "pre-receive").write_text(
        "#!/bin/sh\nset -- $(grep ' refs/heads/main$')\n"
        "[ $# = 3 ] && git log $1..$2 | grep -q Tollgate-Change: || exit 0\n"
        f"touch '{arrived}'\nwhile [ -e '{arrived}' ]; do sleep 0.1; done\n"
    )
    # The command waits for the origin to take its order, which may be in the very push that is held.
    team.api.ask("POST", "/v1/resume")
    until(arrived.exists)
    yield
    arrived.unlink()


def passed_in_a_pause(team, *names):
    pulls = queue(team, *names)
    team.gate.cli("pause")
    team.gate.release()
    until(lambda: all(team.api.change(pull.id)["phase"] == "passed" for pull in pulls))
    return pulls


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the forge and the push share no transaction")
def test_a_cancel_during_the_push_stops_it(github_team, tmp_path):
    team = github_team
    (pull,) = passed_in_a_pause(team, "late")
    epoch = team.api.status()["epoch"]
    with push_on_its_way(team, tmp_path / "arrived"):
        pull.say("/cancel")
    assert team.api.endings(pull.id) == ["withdrawn"]
    assert team.api.status()["epoch"] == epoch, "a new leader's fence stopped the push"


def test_a_bottom_that_lands_inside_its_top_is_not_told_that_it_was_cancelled(github_team, tmp_path):
    team = github_team
    team.start(method="squash", connected=True)
    team.gate.cli("pause")
    commit = team.project.branch("bottom")
    (top := team.open("top", on=commit)).review()
    change = top.queued()
    (bottom := team.propose("bottom", commit)).review()
    bottom.shows(f"change {change['id']}")
    team.lose_webhooks()
    with push_on_its_way(team, tmp_path / "arrived"):
        team.server.holds_readings = True
        bottom.say("/cancel")
    assert team.api.endings(change["id"]) == ["merged"]
    team.server.holds_readings = False
    bottom.shows("Merged inside")
    assert [bottom.is_told("**Not stopped.**")] == bottom.comments()


def test_whoever_came_too_late_to_stop_a_landing_is_told_so(github_team, tmp_path):
    team = github_team
    *late, heckled = passed_in_a_pause(team, "cancelled", "refused", "closed", "heckled")
    with push_on_its_way(team, tmp_path / "arrived"):
        late[0].say("/cancel")
        late[1].review(event="REQUEST_CHANGES")
        late[2].edit(state="closed")
        heckled.say("/cancel", team.reader)
    for pull in (*late, heckled):
        pull.shows("Merged as")
    for pull in late:
        (comment,) = pull.comments()
        assert "**Not stopped.**" in comment and f"`tollgate revert {pull.id}`" in comment
    assert heckled.comments() == []


def land_together(team, pulls):
    team.gate.cli("pause")
    team.gate.release()
    until(lambda: all(team.api.change(pull.id)["phase"] == "passed" for pull in pulls))
    team.gate.cli("resume")


def test_a_hint_names_the_default_gate_among_several(github_team, tmp_path):
    team = github_team
    team.start(settings='[[gates]]\nname = "rel"\nbranch = "release"\n')
    team.connect(status=None)
    team.restart()
    team.gate.cli("pause")
    pull = team.open("late")
    pull.context = "tollgate/main"
    pull.review()
    pull.id = pull.queued()["id"]
    with push_on_its_way(team, tmp_path / "arrived"):
        pull.say("/cancel")
    assert f"`tollgate revert {pull.id} --gate default`" in pull.is_told("**Not stopped.**")
