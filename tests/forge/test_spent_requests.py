"""A request that was refused, taken back or overtaken by an ending never counts again.

These need a real forge, store or git. `test_requests.py` has the rest.
"""

import contextlib

import pytest

from tests.cluster.harness import tollgate, until
from tests.forge.conftest import on_one_forge
from tests.forge.github import model
from tests.forge.github.team import next_second
from tests.forge.team import seconds_pass


@pytest.fixture
def team(team):
    team.require(checks=("lint",))
    yield team
    team.grant(team.reader, "read")
    team.grant(team.reviewer, "write")


def linted(team, name, files=None):
    pull = team.open(name, files)
    team.report(pull.commit, "lint", "success")
    return pull


def stays_out(pull, states=()):
    """A malformed command is answered only after a look that would have queued it."""

    def answers():
        return sum("on a line of its own" in each for each in pull.comments())

    before = answers()
    pull.say("/merge it?", pull._team.owner)
    until(lambda: answers() > before)
    assert [each["state"] for each in pull.changes()] == list(states)


def test_a_review_from_before_a_withdrawal_does_not_undo_it(team):
    pull = linted(team, "second-review")
    pull.review()
    change = pull.queued()
    team.report(pull.commit, "lint", "pending")
    pull.review(team.owner)
    team.gate.cli("withdraw", change["id"])
    pull.is_told("**Withdrawn.**")
    team.restart()
    team.report(pull.commit, "lint", "success")
    stays_out(pull, ["withdrawn"])
    pull.say("/merge")
    pull.queued()


def test_a_review_that_is_first_read_after_the_withdrawal_does_not_undo_it(team):
    pull = linted(team, "read-late")
    pull.review()
    change = pull.queued()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        pull.review(team.owner)
        team.gate.cli("withdraw", change["id"])
    stays_out(pull, ["withdrawn"])


@pytest.mark.parametrize("how", ["edited", "deleted"])
def test_a_cancel_that_is_gone_before_the_gate_can_look_still_counts(team, how):
    pull = linted(team, f"erased-{how}")
    pull.review(team.owner)
    change = pull.queued()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        for comment in (pull.say("/cancel"), pull.say("/cancel", team.reader)):
            pull.reword(comment, "Hm.") if how == "edited" else pull.delete(comment)
    assert team.api.verdict(change["id"])["note"] == "rob cancelled it"
    stays_out(pull, ["withdrawn"])
    pull.say("/merge")
    pull.queued()


@pytest.mark.parametrize("who", ["rob", "eve"])
def test_so_does_one_whose_writer_is_then_renamed(new_team, who):
    """Rob may write. Eve may not, and is the author."""
    team, writer = new_team, new_team.reviewer if who == "rob" else new_team.reader
    team.start(connected=True)
    team.gate.hold()
    (pull := team.open_from_fork("renamed")).review(team.owner)
    change = pull.queued()
    with contextlib.ExitStack() as stack:
        with team.api_refusing():
            until(lambda: "refused" in team.notices())
            pull.delete(pull.say("/cancel", writer))
            stack.enter_context(team.renamed(writer))
        assert team.api.verdict(change["id"])["note"] == f"{who}-renamed cancelled it"


def test_a_cancel_that_comes_and_goes_between_two_syncs_stops_a_gate_with_no_webhooks(gitea_team):
    team = gitea_team
    team.start(connected=True, sync_seconds=2, settings="hold_seconds = 1")
    team.gate.hold()
    team.lose_webhooks()
    pulls, changes = [team.open(name) for name in ("thanked", "cancelled")], []
    for pull in pulls:
        pull.review()
        changes.append(pull.queued()["id"])
    seconds_pass(2)
    pulls[0].say("Thanks")
    pulls[1].delete(pulls[1].say("/cancel"))
    team.gate.release()
    assert team.api.endings(*changes) == ["merged", "withdrawn"]


def test_a_cancel_that_comes_and_goes_while_the_gate_is_down_counts(github_team):
    team = github_team
    team.start(connected=True)
    team.gate.hold()
    pull = team.open("unheard")
    pull.review()
    change = pull.queued()
    team.lose_webhooks()
    team.gate.kill("coordinator-1")
    pull.delete(pull.say("/cancel"))
    team.gate.cli("up")
    team.gate.release()
    assert team.api.endings(change["id"]) == ["withdrawn"]


def test_a_cancel_that_was_edited_away_unheard_is_found_before_the_landing(new_team):
    team = new_team
    team.start(sync_seconds=3600, connected=True)
    team.gate.hold()
    pulls = [team.open(name) for name in ("reworded", "chatty")]
    for pull in pulls:
        pull.review()
    ids = [pull.queued()["id"] for pull in pulls]
    team.lose_webhooks()
    pulls[0].reword(pulls[0].say("/cancel for now\n\nMore."), "Hm.")
    pulls[1].reword(pulls[1].say("Shall I /cancel it?"), "No.")
    if team.forge == "gitea":
        pulls[1].review(event="COMMENT", comments=[{"path": "chatty", "body": "/cancel", "new_position": 1}])
    for _ in range(6):
        pulls[1].delete(pulls[1].say("Never mind."))
    team.gate.release()
    assert team.api.endings(*ids) == ["withdrawn", "merged"]


@pytest.mark.parametrize("is_heard", [True, False])
def test_an_older_comment_that_is_edited_into_a_cancel_withdraws(new_team, is_heard):
    team = new_team
    team.start(connected=True)
    team.gate.hold()
    pull = team.open("second-thoughts")
    comment = pull.say("Please review.", team.author)
    seconds_pass()
    pull.review()
    id = pull.queued()["id"]
    if not is_heard:
        team.lose_webhooks()
    pull.reword(comment, "/cancel")
    if not is_heard:
        team.gate.release()
    assert team.api.verdict(id)["note"] == "ann cancelled it"
    seconds_pass(2)
    pull.say("/merge")
    pull.queued()


def test_on_github_a_reviews_text_counts_from_its_edit_and_an_edit_counts_as_its_editors(github_team):
    team = github_team
    team.start(connected=True)
    team.gate.hold()
    into, out_of, readers = pulls = [team.open(name) for name in ("into", "out-of", "readers")]
    review = into.review(event="COMMENT", body="Hm.")
    for pull in pulls:
        pull.review()
    ids = [pull.queued()["id"] for pull in pulls]
    team.lose_webhooks()
    with team.repo.lock:
        team.repo.edit_review(out_of.model, out_of.review(event="COMMENT", body="/cancel"), "rob", "Hm.")
        # Not even the log of failed deliveries tells of the rest.
        team.repo.events.clear()
        team.repo.edit_review(into.model, review, "rob", "/cancel")
        readers.reword(readers.say("Is this safe?", team.reader), "/cancel")
    team.gate.release()
    assert [team.api.verdict(id)["note"] for id in ids] == [
        f"{by} cancelled it" for by in ("rob", "rob", "ann")
    ]


def test_a_readers_comment_that_the_author_edits_into_a_cancel_withdraws(team):
    pull = linted(team, "lent-words")
    pull.review()
    id = pull.queued()["id"]
    pull.reword(pull.say("Is this safe?", team.reader), "/cancel")
    assert team.api.verdict(id)["note"] == "ann cancelled it"


def test_a_cancel_counts_for_a_twin_though_its_own_pull_request_is_closed_at_once(team):
    first = linted(team, "closing-1")
    second = team.open_at("closing-2", first.commit)
    first.review()
    change = first.queued()
    second.review()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        first.say("/cancel")
        first.edit(state="closed")
    assert f"rob cancelled it on #{first.number}" in team.api.verdict(change["id"])["note"]
    stays_out(second)


def test_a_cancel_counts_for_a_twin_though_its_own_pull_request_is_pushed_to_at_once(team):
    first = linted(team, "moving-1")
    second = team.open_at("moving-2", first.commit)
    first.review()
    change = first.queued()
    second.review()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        first.say("/cancel")
        first.push({"fix": "1"}, on=first.commit)
    assert team.api.endings(change["id"]) == ["withdrawn"]
    stays_out(second)


@on_one_forge
def test_so_it_does_if_that_push_falls_in_the_second_of_the_opening(team, monkeypatch):
    commit = team.project.branch("hasty-1")
    next_second(team.repo)
    stamp = team.repo.clock.stamp()
    with monkeypatch.context() as patch:
        patch.setattr(team.repo.clock, "stamp", lambda later=0: stamp)
        first, second = team.propose("hasty-1", commit), team.open_at("hasty-2", commit)
        team.report(commit, "lint", "success")
        first.review()
        change = first.queued()
        second.review()
        with team.api_refusing():
            until(lambda: "refused" in team.notices())
            first.say("/cancel")
            first.push({"fix": "1"}, on=commit)
    assert team.api.endings(change["id"]) == ["withdrawn"]
    stays_out(second)


def test_a_request_for_changes_on_a_twin_spends_the_approval_though_it_is_dismissed(team):
    pull = team.open("disputed-1")
    twin = team.open_at("disputed-2", pull.commit)
    pull.review()
    twin.dismiss(twin.review(team.owner, "REQUEST_CHANGES"))
    team.report(pull.commit, "lint", "success")
    stays_out(pull)
    seconds_pass()
    pull.say("/merge")
    pull.queued()


@pytest.mark.parametrize(
    ("new_team", "method"), [("gitea", "merge"), ("github", "squash")], indirect=["new_team"]
)
def test_a_request_from_before_a_forced_push_does_not_bring_back_what_that_removed(new_team, method):
    team = new_team
    team.require(checks=("lint",))
    team.start(method=method, connected=True)
    secret = linted(team, "secret")
    secret.review()
    secret.merged()
    team.gate.kill("coordinator-1")
    pull, unrelated = team.open("feature", on=secret.commit), team.open("unrelated")
    for each in (pull, unrelated):
        each.review()
        team.report(each.commit, "lint", "success")
    team.force_main(team.project.root)
    (informed := team.open("informed", on=secret.commit)).edit(draft=True)
    seconds_pass(3)
    informed.review()
    team.report(informed.commit, "lint", "success")
    team.gate.cli("up")
    until(lambda: pull.changes() or "it would bring back" in pull.status()["description"])
    assert pull.changes() == []
    unrelated.merged()
    team.gate.hold()
    informed.edit(draft=False)
    informed.queued()
    informed.say("/cancel")
    informed.shows("Withdrawn")
    team.gate.release()
    seconds_pass(2)
    pull.say("/merge")
    pull.merged()


def test_nor_does_one_bring_back_what_came_and_went_while_the_forge_was_out_of_reach(new_team):
    team = new_team
    team.start(repo="poll_seconds = 3600", connected=True)
    (first := team.open("first")).review()
    main = first.merged()["merged_as"]
    team.main()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        team.force_main(secret := team.project.branch("secret", on=main, push=False))
        (pull := team.open("feature", on=secret)).review()
        team.force_main(main)
    until(lambda: pull.changes() or "it would bring back" in pull.status()["description"])
    assert pull.changes() == []
    seconds_pass(2)
    pull.say("/merge")
    pull.queued()


def test_nor_does_one_bring_back_what_came_and_went_while_the_gate_was_down(new_team):
    team = new_team
    team.start(connected=True)
    (first := team.open("first")).review()
    main = first.merged()["merged_as"]
    team.main()
    team.gate.kill("coordinator-1")
    team.force_main(secret := team.project.branch("secret", on=main, push=False))
    (pull := team.open("feature", on=secret)).review()
    team.force_main(main)
    team.gate.cli("up")
    until(lambda: pull.changes() or "it would bring back" in pull.status()["description"])
    assert pull.changes() == []


def test_nor_does_a_retry(new_team):
    team = new_team
    team.start(connected=True)
    (first := team.open("first")).review()
    main = first.merged()["merged_as"]
    team.main()
    team.gate.hold()
    secret = team.project.branch("secret", on=main, push=False)
    withdrawn = team.api.approve(team.project.branch("feature", on=secret))
    team.gate.cli("withdraw", withdrawn)
    team.gate.kill("coordinator-1")
    team.force_main(secret)
    team.force_main(main)
    team.gate.cli("up")
    status, reply = team.api.ask("POST", "/v1/retries", {"changes": [withdrawn], "key": "again"})
    assert status == 409 and f"bring back commit {secret[:10]}" in reply["error"]


def test_a_restore_takes_back_no_cancel_no_refusal_and_no_past_head(new_team):
    team = new_team
    team.require(checks=("lint",))
    team.start(connected=True)
    config, backup = team.gate.folder / "tollgate.toml", team.gate.folder / "backup"
    tollgate("store", "backup", backup, "--config", config)
    cancelled, refused = team.open("cancelled"), team.open("refused")
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.commit)
    for attempt in "12":
        bottom.push({"bottom": attempt})
    top.review()
    cancelled.review()
    comment = cancelled.say("/cancel")
    refused.say("/merge", team.reader)
    cancelled.is_told("**Cancelled.**")
    refused.is_told("**Not queued.**")
    team.gate.down()
    cancelled.delete(comment)
    team.grant(team.reader, "write")
    tollgate("store", "restore", backup, "--replace", "--config", config)
    team.gate.cli("up")
    for pull in (cancelled, refused, top):
        team.report(pull.commit, "lint", "success")
        stays_out(pull)


def test_a_tokens_quick_verdict_is_told(team):
    team.require()
    team.gate.release()
    (winner := team.open("winner", {"shared": "1"})).review()
    winner.merged()
    for number in range(3):
        conflicting = team.open(f"conflicting-{number}", {"shared": f"{number}!"})
        assert conflicting.approve_by_token()[0] == 201
        conflicting.is_told("**Failed.**")


@pytest.mark.parametrize("ending", ["failed", "withdrawn"])
def test_a_retry_takes_no_child_along_that_was_cancelled_since(team, ending):
    team.require()
    bottom = team.open(f"retried-{ending}", {"broken": ending})
    top = team.open(f"on-retried-{ending}", on=bottom.commit)
    for pull in (bottom, top):
        pull.review()
    first, second = bottom.queued()["id"], top.queued()["id"]
    team.gate.release() if ending == "failed" else team.gate.cli("withdraw", first)
    assert team.api.endings(first, second) == [ending, "failed"]
    top.say("/cancel", team.author)
    seconds_pass(2)
    # While the parent's verdict may be overturned, the cancel is put on record, and the retry sees it.
    until(lambda: ending == "withdrawn" or team.api.change(second)["called_off"])
    team.gate.hold()
    told = team.gate.cli("retry", first, status=int(ending == "withdrawn")).stderr
    assert ("cancelled it" in told) == (ending == "withdrawn")
    assert [each["state"] for each in top.changes()] == ["failed"]


def test_an_admins_approval_and_a_pull_requests_are_not_confused_in_silence(team):
    held, free = linted(team, "held"), linted(team, "free")
    held.review()
    change = held.queued()
    assert team.api.approve(held.commit) == change["id"]
    team.report(held.commit, "lint", "pending")
    status, reply = team.api.ask("POST", "/v1/changes", {"commit": held.commit, "key": "past"})
    assert status == 409 and "withdraw that change" in reply["error"]
    id = team.api.approve(free.commit)
    free.say("/cancel")
    free.is_told(f"only `tollgate withdraw {id}` ends")


def test_a_squash_that_was_reverted_is_not_shown_as_merged_when_it_is_proposed_again(new_team):
    team = new_team
    team.start(method="squash", connected=True)
    old = team.open("undone")
    old.review()
    team.gate.cli("revert", old.merged()["id"], "--wait")
    again = team.propose("undone", old.commit)
    assert again.shows("Not queued")["status"] == "pending"
    for count in (1, 2):
        old.say("/merge")
        until(lambda count=count: sum("the pull request is" in each for each in old.comments()) == count)
    assert again.status()["status"] == "pending"


def test_an_open_duplicate_loses_its_green_status_when_the_squash_is_reverted(github_team):
    team = github_team
    team.start(method="squash", connected=True)
    pull = team.open("undone")
    duplicate = team.open_at("duplicate", pull.commit)
    pull.review()
    change = pull.merged()
    team.restart()
    team.gate.cli("revert", change["id"], "--wait")
    assert duplicate.shows("Not queued")["status"] == "pending"


def test_a_cancel_of_a_tokens_approval_counts_by_the_forges_clock_and_after_a_restore(
    github_team, monkeypatch
):
    team, now = github_team, model.Clock.now
    monkeypatch.setattr(model.Clock, "now", lambda clock: now(clock) - 40)
    team.start(connected=True)
    config, backup = team.gate.folder / "tollgate.toml", team.gate.folder / "backup"
    tollgate("store", "backup", backup, "--config", config)
    team.gate.hold()
    pulls = [team.open(name) for name in ("live", "restored")]
    ids = [pull.approve_by_token()[1]["id"] for pull in pulls]
    pulls[0].say("/cancel")
    assert team.api.endings(ids[0]) == ["withdrawn"]
    # Stopping the gate releases its jobs, and the change would land.
    team.gate.kill("coordinator-1")
    team.gate.down()
    pulls[1].say("/cancel")
    tollgate("store", "restore", backup, "--replace", "--config", config)
    team.gate.cli("up")
    assert team.api.endings(ids[1]) == ["withdrawn"]


def test_a_cancel_of_a_tokens_approval_counts_though_the_forges_clock_is_then_set_forward(
    github_team, monkeypatch
):
    team, now = github_team, model.Clock.now
    monkeypatch.setattr(model.Clock, "now", lambda clock: now(clock) - 40)
    team.start(connected=True)
    team.gate.hold()
    id = (pull := team.open("cancelled")).approve_by_token()[1]["id"]
    team.gate.kill("coordinator-1")
    pull.say("/cancel")
    monkeypatch.setattr(model.Clock, "now", now)
    team.gate.cli("up")
    team.gate.release()
    assert team.api.endings(id) == ["withdrawn"]
