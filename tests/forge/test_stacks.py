"""No pull request lands another's commit that was not cleared, whatever becomes of that other.

These stories need a forge's own ways, or the whole gate. The rules' cases are in `test_stack_rules.py`.
"""

import itertools
import time

import pytest

from tests.cluster.harness import until
from tests.forge.conftest import on_one_forge
from tests.forge.team import seconds_pass

FATES = {
    "pushed": lambda pull: pull.push({"fix": "1"}, on=pull.commit),
    "amended": lambda pull: pull.push({"fix": "1"}),
    "closed": lambda pull: pull.edit(state="closed"),
    "retargeted": lambda pull: pull.edit(base="release"),
}


def waits(top, bottom):
    """It is asked anew, so the answer is from after all that went before."""
    status, reply = top.approve_by_token()
    assert status == 409 and f"#{bottom.number}" in reply["error"]
    top.shows(f"#{bottom.number}")
    assert top.changes() == []


@pytest.mark.parametrize("fate", FATES)
def test_the_top_waits_whatever_becomes_of_the_bottom(team, fate):
    bottom = team.open(f"{fate}-bottom")
    top = team.open(f"{fate}-top", on=bottom.commit)
    top.review()
    top.shows(f"it is built on #{bottom.number}, which must be queued first")
    FATES[fate](bottom)
    waits(top, bottom)


def test_a_new_leader_knows_heads_that_the_forge_has_forgotten(team):
    bottom = team.open("forgotten")
    top = team.open("on-forgotten", on=bottom.commit)
    top.review()
    top.shows(f"#{bottom.number}")
    bottom.push({"forgotten": "plain"}, on=bottom.commit)
    for attempt in "12":
        bottom.push({"forgotten": attempt})
    bottom.edit(state="closed")
    team.restart()
    waits(top, bottom)


def test_a_bottom_that_came_and_moved_while_the_gate_was_down_is_found(team):
    team.gate.kill("coordinator-1")
    stacks = []
    for fate in FATES:
        bottom = team.open(f"unseen-{fate}")
        stacks.append((team.open(f"on-unseen-{fate}", on=bottom.commit), bottom))
        FATES[fate](bottom)
    team.gate.cli("up")
    for top, bottom in stacks:
        top.review()
        waits(top, bottom)


def test_a_head_that_came_and_went_while_the_gate_was_down_is_found_in_the_log_of_pushes(team):
    fates = [("amended", "amended"), ("pushed", "amended"), ("amended", "retargeted"), ("pushed", "closed")]
    team.gate.kill("coordinator-1")
    stacks = []
    for index, steps in enumerate(fates):
        bottom = team.open(f"fleeting-{index}")
        stacks.append((team.open(f"on-fleeting-{index}", on=bottom.commit), bottom))
        for step, fate in enumerate(steps):
            if fate == "amended":
                bottom.push({f"attempt-{step}": "1"})
            else:
                FATES[fate](bottom)
    team.gate.cli("up")
    for top, bottom in stacks:
        top.review()
        waits(top, bottom)


def test_a_head_is_found_though_the_bottom_went_back_to_one_that_was_known(team):
    bottom = team.open("returning")
    team.catch_up()
    team.gate.kill("coordinator-1")
    top = team.open("on-returning", on=bottom.push({"dropped": "1"}, on=bottom.commit))
    team.project.git("push", "--force", "origin", f"{bottom.commit}:refs/heads/returning")
    team.gate.cli("up")
    for pull in (bottom, top):
        pull.review()
    bottom.queued()
    waits(top, bottom)


@pytest.mark.parametrize("then", ["nothing", "amended"])
def test_a_head_that_came_and_went_in_a_short_outage_is_found(team, then):
    bottom = team.open(f"detour-{then}")
    team.catch_up()
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        top = team.open(f"on-detour-{then}", on=bottom.push({"dropped": "1"}, on=bottom.commit))
        bottom.go_back_to(bottom.commit)
        if then == "amended":
            bottom.push({"amended": "1"})
    top.review()
    top.shows(f"it is built on #{bottom.number} at {team.project.git('rev-parse', f'{top.commit}^')[:10]}")


@pytest.mark.parametrize("is_down", [False, True])
@pytest.mark.parametrize("connected", ["gitea"], indirect=True, scope="module")
def test_a_head_that_came_and_went_is_found_though_its_author_hides_her_activity(team, is_down):
    team.author.call("PATCH", "/user/settings", {"hide_activity": True})
    try:
        with team.api_refusing():
            until(lambda: "refused" in team.notices())
            if is_down:
                team.gate.kill("coordinator-1")
            bottom = team.open(f"secretive-{is_down}")
            top = team.open(f"on-secretive-{is_down}", on=bottom.commit)
            for attempt in "12":
                bottom.push({"secretive": attempt})
        team.gate.cli("up")
        assert until(lambda: (status := top.approve_by_token()[0]) != 503 and status) == 409
    finally:
        team.author.call("PATCH", "/user/settings", {"hide_activity": False})


@on_one_forge
def test_a_head_that_came_and_went_in_a_private_fork_is_found_in_a_lost_webhook(team):
    team.gate.kill("coordinator-1")
    bottom = team.open_from_fork("private")
    top = team.open("on-private", on=bottom.commit)
    team.project.branch("private", {"fix": "1"}, on=bottom.commit, push=False)
    team.repo.push_to_fork(bottom.model, team.project.clone)
    bottom.edit(state="closed")
    team.gate.cli("up")
    top.review()
    waits(top, bottom)


@on_one_forge
def test_a_top_waits_for_a_bottom_that_has_never_been_readable(team):
    team.gate.kill("coordinator-1")
    bottom = team.open("illegible")
    top = team.open("on-illegible", on=bottom.commit)
    head = bottom.push({"fix": "1"}, on=bottom.commit)
    team.repo.faults[bottom.number] = {("title",): "INTERNAL"}
    team.gate.cli("up")
    top.review()
    until(lambda: top.changes() or f"does not show pull request #{bottom.number}" in team.notices())
    assert top.changes() == []
    team.repo.faults = {}
    bottom.review(commit_id=head)
    top.queued()


@on_one_forge
def test_an_approval_for_another_branch_does_not_follow_when_the_forge_moves_the_target(team):
    bottom = team.open("base-layer")
    top = team.open("upper-layer", on=bottom.commit, base="base-layer")
    top.review()
    bottom.review()
    team.gate.release()
    bottom.merged()
    team.project.git("push", "origin", ":base-layer")
    until(lambda: top.changes() or "the target changed to main" in top.status()["description"])
    assert top.changes() == []


@on_one_forge
def test_a_bottom_that_is_opened_and_approved_after_its_top_was_queued_lands_with_it(team):
    commit = team.project.branch("tardy-bottom")
    top = team.open("prompt-top", on=commit)
    top.review()
    change = top.queued()
    team.propose("tardy-bottom", commit).review()
    team.report(top.commit, "lint", "success")
    team.require(checks=("lint",))
    team.gate.release()
    until(lambda: team.api.status()["paused"] or team.api.change(change["id"])["state"] != "queued")
    team.require()
    assert team.api.endings(change["id"]) == ["merged"]


def test_the_top_follows_a_corrected_bottom_and_falls_with_it(team):
    bottom = team.open("corrected")
    top = team.open("on-corrected", on=bottom.commit)
    top.review()
    bottom.review(event="REQUEST_CHANGES")
    bottom.review(commit_id=bottom.push({"fix": "1"}, on=bottom.commit))
    first, second = bottom.queued(), top.queued()
    bottom.say("/cancel")
    assert team.api.verdict(first["id"])["state"] == "withdrawn"
    assert team.api.verdict(second["id"])["reason"] == "parent"


def test_a_refused_head_does_not_land_through_a_twin(team):
    refused = team.open("refused")
    refused.review(team.owner, "REQUEST_CHANGES")
    twin = team.open_at("refused-twin", refused.commit)
    refused.push({"fix": "1"}, on=refused.commit)
    twin.review()
    waits(twin, refused)


def test_a_part_that_is_split_off_goes_first(team):
    whole = team.open("whole")
    head = whole.push({"rest": "1"}, on=whole.commit)
    part = team.open_at("part", whole.commit)
    whole.review(commit_id=head)
    whole.shows(f"it is built on #{part.number}", head)
    part.review()
    assert (part.queued()["position"], whole.queued()["position"]) == (1, 2)


def test_a_push_just_before_the_opening_gives_a_top_no_claim_on_its_bottom(team):
    bottom = team.open("unclaimed")
    team.project.git("push", "origin", f"{bottom.commit}:refs/heads/hasty")
    seconds_pass()
    team.open("hasty", on=bottom.commit)
    seconds_pass(2)
    team.catch_up()
    bottom.review(commit_id=(head := bottom.push({"fix": "1"}, on=bottom.commit)))
    until(lambda: bottom.changes() or "built on" in bottom.status(head)["description"])
    assert bottom.changes()


def test_a_duplicate_that_was_closed_does_not_hold_up_a_later_push(team):
    duplicate = team.open("duplicate")
    pull = team.open_at("duplicated", duplicate.push({"second": "1"}, on=duplicate.commit))
    team.catch_up()
    duplicate.edit(state="closed")
    pull.review(commit_id=(head := pull.push({"more": "1"}, on=pull.commit)))
    assert pull.queued()["commit"] == head


def test_a_bottom_that_is_opened_and_refused_after_its_top_was_queued_stops_it(team):
    commit = team.project.branch("late-bottom")
    top = team.open("early-top", on=commit)
    top.review()
    change = top.queued()
    team.propose("late-bottom", commit).review(event="REQUEST_CHANGES")
    team.gate.release()
    assert "it is built on #" in team.api.verdict(change["id"])["note"]
    assert "late-bottom" not in team.main()


def test_a_top_on_a_middle_commit_of_a_refused_pull_request_waits(team):
    middle = team.project.branch("middle", push=False)
    bottom = team.open("past-middle", on=middle)
    top = team.open("on-middle", on=middle)
    bottom.review(event="REQUEST_CHANGES")
    bottom.edit(state="closed")
    top.review()
    waits(top, bottom)


@on_one_forge
def test_a_middle_commit_whose_change_was_withdrawn_does_not_land_on_an_older_request(team):
    middle = team.project.branch("taken-back", push=False)
    bottom = team.open("taken-back", {"rest": "1"}, on=middle)
    team.catch_up()
    top = team.open("on-taken-back", on=middle)
    top.edit(draft=True)
    top.review()
    top.shows("draft")
    bottom.review()
    team.gate.cli("withdraw", bottom.queued()["id"])
    bottom.edit(state="closed")
    top.edit(draft=False)
    until(lambda: top.changes() or "was closed or moved" in top.status()["description"])
    assert top.changes() == []


def test_a_bottom_is_not_cleared_by_being_merged_into_another_branch(team):
    bottom = team.open("moved-away")
    bottom.edit(draft=True)
    bottom.dismiss(bottom.review())
    bottom.edit(base="release")
    bottom.edit(draft=False)
    top = team.open("on-moved-away", on=bottom.commit)
    bottom.merge_by_hand()
    seconds_pass()
    top.review()
    waits(top, bottom)


def test_a_stranger_cannot_stop_a_pull_request_by_proposing_its_first_commit(team):
    first = team.project.branch("first-half")
    pull = team.open("both-halves", on=first)
    team.propose("first-half", first, by=team.reader)
    pull.review()
    pull.queued()


def test_a_closed_bottom_is_not_cleared_by_what_later_lands_from_its_branch(team):
    bottom = team.open("reused", {"first-try": "1"})
    top = team.open("on-reused", on=bottom.commit)
    bottom.edit(state="closed")
    again = team.open("reused", {"second-try": "1"})
    again.review()
    team.gate.release()
    again.merged()
    top.review()
    waits(top, bottom)


def test_a_closed_pull_request_has_no_claim_on_what_is_later_pushed_to_its_branch(team):
    old = team.open("recycled")
    old.edit(state="closed")
    pull = team.open("recycled", {"next": "1"})
    old.say("Thanks all the same.")
    team.catch_up()
    pull.review(commit_id=(head := pull.push({"next": "2"}, on=pull.commit)))
    until(lambda: pull.changes() or "built on" in pull.status(head)["description"])
    assert pull.changes()


@on_one_forge
def test_a_withdrawn_commit_does_not_land_inside_one_that_was_approved_before(team):
    change = team.api.approve(commit := team.project.branch("hotfix"))
    top = team.open("on-hotfix", on=commit)
    top.edit(draft=True)
    top.review()
    top.shows("draft")
    team.gate.cli("withdraw", change)
    top.edit(draft=False)
    until(lambda: top.changes() or f"change {change}, which has ended" in top.status()["description"])
    assert top.changes() == []
    seconds_pass(3)
    top.say("/merge")
    top.queued()


@on_one_forge
def test_a_squash_by_hand_that_is_put_back_on_main_still_clears_its_commits(team):
    bottom = team.open("put-back")
    top = team.open("on-put-back", on=bottom.commit)
    top.review()
    bottom.merge_by_hand(squash=True)
    change = top.queued()
    team.main()
    for commit in team.project.git("rev-parse", "FETCH_HEAD^", "FETCH_HEAD").split():
        team.force_main(commit)
        until(lambda: team.api.status()["main"] == commit)  # noqa: B023
        seconds_pass(2)
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged"]


def test_a_squash_by_hand_that_is_forced_off_main_clears_nothing(new_team):
    team = new_team
    team.start(connected=True)
    team.gate.hold()
    bottom = team.open("secret")
    top = team.open("top", on=bottom.commit)
    top.review()
    top.shows("it is built on")
    bottom.merge_by_hand(squash=True)
    change = top.queued()
    team.force_main(team.project.root)
    team.gate.release()
    assert "which was taken off main" in team.api.verdict(change["id"])["note"]
    assert "secret" not in team.main()


def test_two_that_have_merged_each_other_go_once_both_are_approved(team):
    one, other = team.open("mutual-1"), team.open("mutual-2")
    heads = []
    for pull, partner in ((one, other), (other, one)):
        team.project.git("checkout", "--detach", pull.commit)
        team.project.git("merge", "--no-edit", partner.commit)
        heads.append(pull.push({f"{pull.branch}-more": "1"}, on=team.project.git("rev-parse", "HEAD")))
    one.commit, other.commit = heads
    one.review(commit_id=one.commit)
    waits(one, other)
    other.review(commit_id=other.commit)
    one.queued()
    other.queued()


@on_one_forge
def test_a_ring_of_three_goes_once_all_are_approved(team):
    pulls = [team.open(f"ring-{number}") for number in range(3)]
    for pull, merged in zip(pulls, [each.commit for each in (*pulls[1:], pulls[0])], strict=True):
        team.project.git("checkout", "--detach", pull.commit)
        team.project.git("merge", "--no-edit", merged)
        pull.commit = pull.push({f"{pull.branch}-more": "1"}, on=team.project.git("rev-parse", "HEAD"))
    for pull in pulls[:2]:
        pull.review()
    for pull, beneath in itertools.pairwise(pulls):
        waits(pull, beneath)
    pulls[2].review()
    for pull in pulls:
        pull.queued()


def test_two_that_wait_for_each_other_for_good_cost_no_calls(github_team):
    team = github_team
    team.start(sync_seconds=3600, connected=True)
    one, other = team.open("one"), team.open("other")
    for pull in (one, other):
        pull.review(team.owner, "REQUEST_CHANGES")
    for pull, taken in ((one, other.commit), (other, one.commit)):
        pull.commit = pull.push({pull.branch: "more"}, on=taken)
        pull.review(team.owner)
    one.shows(f"#{other.number}")
    other.shows(f"#{one.number}")

    def is_quiet():
        team.server.read.clear()
        team.catch_up()
        return not team.server.read

    until(is_quiet)


def test_a_top_that_is_asked_for_again_while_it_is_doomed_follows_the_new_bottom(team):
    ahead, bottom = team.open("in-front"), team.open("redone")
    top = team.open("on-redone", on=bottom.commit)
    for pull in (ahead, bottom, top):
        pull.review()
        pull.queued()
    bottom.review(commit_id=bottom.push({"redone-fix": "1"}, on=bottom.commit))
    until(lambda: [each["state"] for each in bottom.changes()] == ["withdrawn", "queued"])
    until(lambda: time.time() > bottom.changes()[0]["ended_at"] + 3)
    top.say("/merge")
    team.gate.release()
    until(lambda: [each["state"] for each in top.changes()] == ["failed", "merged"])


@pytest.mark.parametrize("squash", [False, True])
def test_a_bottom_that_is_merged_by_hand_ends_as_merged_and_its_top_lands(team, squash):
    bottom = team.open(f"by-hand-{squash}")
    top = team.open(f"on-by-hand-{squash}", on=bottom.commit)
    for pull in (bottom, top):
        pull.review()
    ids = [pull.queued()["id"] for pull in (bottom, top)]
    bottom.merge_by_hand(squash=squash)
    bottom.say("/merge")
    until(lambda: any("request is merged" in each or "**Merged.**" in each for each in bottom.texts()))
    team.gate.release()
    assert team.api.endings(*ids) == ["merged", "merged"]


def test_a_squash_by_hand_is_not_landed_again_behind_its_revert(github_team):
    team = github_team
    team.start(connected=True)
    team.gate.cli("pause")
    bad = team.open("bad")
    bad.review()
    change = bad.queued()
    bad.merge_by_hand(squash=True)
    assert "bad" in team.main()
    team.project.git("checkout", "--detach", "FETCH_HEAD")
    team.project.git("revert", "--no-edit", "HEAD")
    undo = team.open_at("undo", team.project.git("rev-parse", "HEAD"))
    undo.review()
    ids = [undo.queued()["id"], change["id"]]
    team.gate.cli("promote", ids[0])
    until(lambda: all(team.api.change(id)["phase"] == "passed" for id in ids))
    team.gate.cli("resume")
    assert team.api.endings(*ids) == ["merged", "withdrawn"]
    assert "bad" not in team.main()


@on_one_forge
def test_a_revert_of_a_squash_by_hand_says_which_commit_to_revert(team):
    pull = team.open("squashed-by-hand")
    pull.review()
    change = pull.queued()
    pull.merge_by_hand(squash=True)
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged"]
    assert "revert the commit that brought them" in team.gate.refusal("revert", change["id"])


@on_one_forge
def test_a_squash_by_hand_does_not_overwrite_mains_later_edit_of_its_lines(team):
    pull = team.open("followed-up")
    pull.review()
    change = pull.queued()
    pull.merge_by_hand(squash=True)
    team.main()
    team.force_main(team.project.branch("follow-up", {"followed-up": "more"}, on="FETCH_HEAD", push=False))
    team.gate.release()
    # It conflicts, unless a look at the pull request has found first that main differs.
    assert team.api.verdict(change["id"])["state"] in ("failed", "withdrawn")
    assert team.main()["followed-up"] == "more"


@pytest.mark.parametrize(("is_squashed", "ending"), [(True, "withdrawn"), (False, "failed")])
def test_a_conflict_fails_a_pull_request_only_if_it_was_not_merged_by_hand(new_team, is_squashed, ending):
    team = new_team
    team.start(connected=True, sync_seconds=3600)
    team.gate.hold()
    (pull := team.open("edited")).review()
    change = pull.queued()
    team.lose_webhooks()
    if is_squashed:
        pull.merge_by_hand(squash=True)
    team.main()
    team.force_main(team.project.branch("edit", {"edited": "more"}, on="FETCH_HEAD", push=False))
    assert team.api.endings(change["id"]) == [ending]


def test_a_squash_by_hand_whose_lines_main_then_edits_is_not_told_that_it_failed(team):
    pull = team.open("edited-after")
    pull.review()
    change = pull.queued()
    # In the outage, the gate could not withdraw one that the last story has left ahead of it.
    until(lambda: team.api.change(change["id"])["position"] == 1)
    # Only an urgent change gets its verdict while the forge is down.
    team.gate.cli("promote", change["id"], "--urgent")
    with team.api_refusing():
        until(lambda: "refused" in team.notices())
        pull.merge_by_hand(squash=True)
        team.main()
        squash = team.project.git("rev-parse", "FETCH_HEAD")
        team.force_main(team.project.branch("edit", {"edited-after": "more"}, on=squash, push=False))
        assert team.api.verdict(change["id"])["reason"] == "conflict"
    assert pull.shows("Merged by hand, as " + squash[:10])["status"] == "pending"
    pull.is_told("nothing left to land")
    assert not any("**Failed" in each for each in pull.texts())


@pytest.mark.parametrize("method", ["squash", "merge"])
def test_a_bottom_that_lands_inside_its_top_is_closed(new_team, method):
    team = new_team
    team.start(method=method, connected=True)
    team.gate.hold()
    commit, issue = team.project.branch("bottom"), team.new_issue()
    top = team.open("top", {"bottom": "corrected"}, on=commit)
    top.review()
    change = top.queued()
    (bottom := team.propose("bottom", commit, body=f"Fixes #{issue}")).say(f"/merge {commit}")
    bottom.shows(f"change {change['id']}")
    team.gate.release()
    assert bottom.shows(f"Merged inside change {change['id']}")["status"] == "pending"
    until(lambda: bottom.state() == team.landed_state)
    assert not team.is_open(issue)
    seconds_pass(2)
    bottom.say("/merge")
    bottom.is_told(f"the pull request is {team.landed_state}")
    assert sum("**Not queued" in each for each in bottom.comments()) == 1
    assert sum("**Merged" in each for each in bottom.texts()) == 1


def test_a_repeated_webhook_does_not_move_a_head_back(github_team):
    team, sent = github_team, []
    team.start(sync_seconds=3600, connected=True)
    announce = team.repo._announce
    team.repo._announce = lambda *news: (sent.append(news), announce(*news))
    bottom = team.open("bottom")
    top = team.open("top", on=bottom.push({"unreviewed": "1"}, on=bottom.commit))
    announce(*sent[0])
    top.review()
    until(lambda: top.status()["description"])
    waits(top, bottom)


@pytest.mark.parametrize("connected", ["gitea"], indirect=True, scope="module")
def test_deleting_a_bottom_releases_no_top_on_its_middle_commit(team):
    middle = team.project.branch("leak", push=False)
    bottom = team.open("leak", {"leak-rest": "1"}, on=middle)
    team.catch_up()
    top = team.open("on-leak", on=middle)
    top.review()
    top.shows(f"it is built on #{bottom.number}")
    team.call(team.owner, "DELETE", f"/issues/{bottom.number}")
    waits(top, bottom)


@pytest.mark.parametrize("is_rebased", [False, True])
def test_a_request_for_changes_on_another_branch_is_answered_by_a_correction_and_no_rebase(team, is_rebased):
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/develop-{is_rebased}")
    fix = team.open(name := f"answered-{is_rebased}", base=f"develop-{is_rebased}")
    fix.review(event="REQUEST_CHANGES", commit_id=fix.commit)
    if is_rebased:
        approved = team.project.branch(f"beneath-{name}", push=False)
        head = fix.push({name: "copy"}, on=approved)
    else:
        approved = fix.push({name: "mended"}, on=fix.commit)
        head = fix.push({name: "polished"}, on=approved)
    fix.review(commit_id=approved)
    fix.merge_by_hand()
    status, reply = team.open(f"on-{name}", on=head).approve_by_token()
    assert "has requested changes" in reply["error"] if is_rebased else status == 201


def test_a_queued_part_stays_when_the_whole_is_aimed_at_it(team):
    whole = team.open(name := "aimed")
    second = whole.push({f"{name}-2": "1"}, on=whole.commit)
    whole.push({f"{name}-3": "1"}, on=second)
    team.catch_up()
    part = team.open_at(f"{name}-part", second)
    part.review()
    change = part.queued()
    whole.edit(base=part.branch)
    team.gate.release()
    assert team.api.endings(change["id"]) == ["merged"]


def test_one_that_landed_inside_another_is_not_closed_once_that_is_reverted(github_team):
    team = github_team
    team.start(method="squash", sync_seconds=3600, connected=True)
    pull = team.open("reverted")
    pull.edit(draft=True)
    pull.review()
    pull.shows("draft")
    with team.api_refusing():
        id = team.api.approve(team.project.branch("top", on=pull.commit))
        assert team.api.endings(id) == ["merged"]
        team.gate.cli("revert", id, "--wait")
        pull.edit(draft=False)
    team.restart()
    until(lambda: "draft" not in pull.status()["description"])
    assert "Merged" not in pull.status()["description"]
    assert pull.state() == "open"


def test_a_layer_that_is_aimed_at_another_counts_even_once_that_branch_is_gone(new_team):
    """Gitea can't list that layer's commits, so a shared gate would doubt the next story's."""
    team = new_team
    team.start(connected=True)
    team.gate.hold()
    base = team.project.branch("layer-base")
    layer = team.open("layer", on=base, base="layer-base")
    top = team.open("on-layer", on=layer.commit)
    top.review()
    waits(top, layer)
    layer.review(event="REQUEST_CHANGES")
    team.project.git("push", "origin", ":layer-base")
    waits(top, layer)
