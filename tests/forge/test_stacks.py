"""No pull request lands another's commit that was not cleared, whatever becomes of that other."""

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
        team.project.git("push", "--force", "origin", f"{bottom.commit}:refs/heads/{bottom.branch}")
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


def test_one_that_moved_between_two_other_branches_holds_up_nothing(team):
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/older-release")
    backport = team.open("backport", base="older-release")
    pull = team.open("on-backport", on=backport.commit)
    backport.edit(base="release")
    backport.edit(state="closed")
    pull.review()
    pull.queued()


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


@pytest.mark.parametrize("order", [1, -1])
def test_a_pull_request_on_two_others_waits_for_both(team, order):
    left, right = team.open(f"left{order}"), team.open(f"right{order}")
    team.project.git("merge", "--no-edit", left.commit)
    both = team.open_at(f"both{order}", team.project.git("rev-parse", "HEAD"))
    unread, queued = (left, right)[::order]
    queued.review()
    queued.queued()
    both.review()
    waits(both, unread)
    unread.review()
    both.queued()


def test_work_is_taken_over_by_giving_its_commits_new_ids(team):
    abandoned = team.open("abandoned")
    heir = team.open("heir", on=abandoned.commit)
    abandoned.edit(state="closed")
    heir.review()
    heir.shows("--force-rebase to take it over")
    team.project.git("-c", "user.name=Heir", "rebase", "--force-rebase", "--signoff", team.project.root)
    head = heir.push({"more": "1"}, on=team.project.git("rev-parse", "HEAD"))
    heir.review(commit_id=head)
    assert heir.queued()["commit"] == head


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


@pytest.mark.parametrize("fate", ["pushed", "amended", "closed"])
@on_one_forge
def test_a_part_that_was_split_off_is_a_bottom_whatever_becomes_of_it(team, fate):
    whole = team.open(f"whole-{fate}")
    first, whole.commit = whole.commit, whole.push({"rest": "1"}, on=whole.commit)
    seconds_pass()
    part = team.open_at(f"part-{fate}", first)
    whole.review(commit_id=whole.commit)
    whole.shows(f"it is built on #{part.number}")
    FATES[fate](part)
    waits(whole, part)


@on_one_forge
def test_a_part_goes_first_though_it_holds_an_earlier_head_of_the_whole(team):
    whole = team.open("three-parts")
    second = team.project.branch("three-parts", {"second": "1"}, on=whole.commit, push=False)
    whole.commit = whole.push({"third": "1"}, on=second)
    team.catch_up()
    part = team.open_at("two-parts", second)
    part.review()
    part.queued()
    head = part.push({"fix": "1"}, on=second)
    team.catch_up()
    whole.push({"third": "1"}, on=head)
    part.review(commit_id=head)
    until(lambda: [each["state"] for each in part.changes()] == ["withdrawn", "queued"])


@pytest.mark.parametrize("fate", ["pushed", "amended"])
@on_one_forge
def test_a_queued_top_does_not_land_a_bottom_that_has_gone_back_to_its_own_part(team, fate):
    bottom = team.open(f"halved-{fate}")
    second = bottom.push({"halved-2": "1"}, on=bottom.commit)
    team.catch_up()
    top = team.open_at(f"other-half-{fate}", second)
    top.review()
    change = top.queued()
    FATES[fate](bottom)
    team.gate.release()
    assert f"it is built on #{bottom.number}" in team.api.verdict(change["id"])["note"]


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


@pytest.mark.parametrize("was_head", [True, False])
@on_one_forge
def test_a_bottom_that_merges_its_top_still_holds_it_back(team, was_head):
    first = team.project.branch(name := f"absorbing-{was_head}", push=False)
    bottom = team.open_at(name, first) if was_head else team.open(name, {"second": "1"}, on=first)
    team.catch_up()
    top = team.open(f"on-{name}", on=first)
    top.review()
    top.shows(f"#{bottom.number}")
    team.project.branch(name, {"fix": "1"}, on=bottom.commit, push=False)
    team.project.git("merge", "--no-edit", top.commit)
    head = bottom.push({"fix": "2"}, on=team.project.git("rev-parse", "HEAD"))
    waits(top, bottom)
    bottom.review(commit_id=head)
    until(lambda: top.changes() or bottom.changes())


@on_one_forge
def test_a_merge_into_another_branch_clears_nothing_for_a_refused_pull_request(team):
    middle = team.project.branch("previewed-middle", push=False)
    bottom = team.open("previewed", on=middle)
    bottom.review(event="REQUEST_CHANGES")
    team.propose("previewed", bottom.commit, base="release").merge_by_hand()
    top = team.open("on-previewed", on=middle)
    top.review()
    waits(top, bottom)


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


def test_a_layer_that_is_aimed_at_another_counts_even_once_that_branch_is_gone(team):
    base = team.project.branch("layer-base")
    layer = team.open("layer", on=base, base="layer-base")
    top = team.open("on-layer", on=layer.commit)
    top.review()
    waits(top, layer)
    layer.review(event="REQUEST_CHANGES")
    team.project.git("push", "origin", ":layer-base")
    waits(top, layer)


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


@on_one_forge
def test_a_cancel_on_a_bottom_outlasts_its_merge_into_another_branch(team):
    bottom = team.open("not-for-main")
    top = team.open("on-not-for-main", on=bottom.commit)
    top.review()
    bottom.delete(bottom.say("/cancel"))
    bottom.edit(base="release")
    bottom.review()
    bottom.merge_by_hand()
    until(lambda: top.changes() or "was closed or moved" in top.status()["description"])
    assert top.changes() == []
    seconds_pass()
    top.say("/merge")
    top.queued()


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


@pytest.mark.parametrize("queued", [False, True])
@on_one_forge
def test_a_middle_commit_that_was_taken_back_does_not_land_on_an_older_request(team, queued):
    middle = team.project.branch(name := f"taken-back-{queued}", push=False)
    bottom = team.open(name, {"rest": "1"}, on=middle)
    team.catch_up()
    top = team.open(f"on-{name}", on=middle)
    top.edit(draft=True)
    top.review()
    top.shows("draft")
    if queued:
        bottom.review()
        change = bottom.queued()
        team.gate.cli("withdraw", change["id"])
    else:
        bottom.say("/cancel")
    bottom.edit(state="closed")
    top.edit(draft=False)
    until(lambda: top.changes() or "was closed or moved" in top.status()["description"])
    assert top.changes() == []


def test_nor_does_one_that_its_bottom_dropped_before_it_landed(team):
    middle = team.project.branch("dropping", push=False)
    bottom = team.open("dropping", {"dropping-rest": "1"}, on=middle)
    team.catch_up()
    top = team.open("on-dropping", on=middle)
    top.review()
    top.shows("it is built on")
    bottom.review(commit_id=bottom.push({"dropping-rest": "2"}))
    team.gate.release()
    until(lambda: top.changes() or "was closed or moved" in top.status()["description"])
    assert top.changes() == []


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


def test_the_halves_of_a_split_pull_request_are_a_stack(team):
    first = team.project.branch("split", push=False)
    bottom = team.open("split", {"second-part": "1"}, on=first)
    second = bottom.commit
    team.project.git("push", "--force", "origin", f"{first}:refs/heads/split")
    top = team.open_at("split-top", second)
    top.review()
    top.shows(f"it is built on #{bottom.number}, which must be queued first")
    head = bottom.push({"fix": "1"}, on=first)
    waits(top, bottom)
    bottom.review(commit_id=head)
    top.queued()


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
def test_a_bottom_that_is_opened_after_its_top_was_queued_stops_it_unless_it_may_land(team):
    commit = team.project.branch("unasked-bottom")
    (top := team.open("on-unasked", on=commit)).review()
    change = top.queued()
    team.propose("unasked-bottom", commit)
    team.gate.release()
    assert team.api.endings(change["id"]) == ["withdrawn"]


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
    assert team.api.verdict(change["id"])["reason"] == "conflict"


def test_a_squash_by_hand_whose_lines_main_then_edits_is_not_told_that_it_failed(team):
    pull = team.open("edited-after")
    pull.review()
    change = pull.queued()
    # In the outage, the gate could not withdraw one that the last story has left ahead of it.
    until(lambda: team.api.change(change["id"])["position"] == 1)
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


@pytest.mark.parametrize("fate", ["closed", "retargeted"])
def test_a_layer_that_goes_releases_no_top_on_an_older_request(team, fate):
    base = team.project.branch(name := f"beneath-{fate}-layer")
    layer = team.open(f"{fate}-layer", on=base, base=name)
    top = team.open(f"on-{fate}-layer", on=layer.commit)
    top.review()
    top.shows(f"it is built on #{layer.number}")
    FATES[fate](layer)
    layer.edit(state="closed")
    until(lambda: top.changes() or "was closed or moved" in top.status()["description"])
    assert top.changes() == []
    seconds_pass(2)
    top.say("/merge")
    top.queued()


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


@pytest.mark.parametrize("fate", ["pushed", "amended", "ignored"])
def test_a_request_for_changes_that_was_answered_on_another_branch_holds_up_nothing(team, fate):
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/develop-{fate}")
    fix = team.open(f"answered-{fate}", base=f"develop-{fate}")
    fix.review(event="REQUEST_CHANGES")
    head = fix.push({f"answer-{fate}": "1"}, on=None if fate == "amended" else fix.commit)
    fix.review(team.owner if fate == "ignored" else None, commit_id=head)
    fix.merge_by_hand()
    top = team.open(f"on-answered-{fate}", on=fix.commit if fate == "amended" else head)
    status, reply = top.approve_by_token()
    assert status == 201 if fate == "pushed" else "has requested changes" in reply["error"]


@on_one_forge
def test_approving_an_earlier_commit_answers_no_request_for_changes(team):
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/develop-earlier")
    fix = team.open("earlier", base="develop-earlier")
    refused = fix.push({"refused": "1"}, on=fix.commit)
    fix.review(event="REQUEST_CHANGES", commit_id=refused)
    fix.review(commit_id=fix.commit)
    fix.merge_by_hand()
    assert "has requested changes" in team.open("on-earlier", on=refused).approve_by_token()[1].get(
        "error", ""
    )


@on_one_forge
def test_a_push_after_the_answer_does_not_revive_a_request_for_changes(team):
    team.project.git("push", "origin", f"{team.project.root}:refs/heads/develop-later")
    fix = team.open("later", base="develop-later")
    fix.review(event="REQUEST_CHANGES", commit_id=fix.commit)
    mended = fix.push({"mended": "1"}, on=fix.commit)
    fix.review(commit_id=mended)
    last = fix.push({"polished": "1"}, on=mended)
    fix.merge_by_hand()
    assert team.open("on-later", on=last).approve_by_token()[1].get("error") is None


@pytest.mark.parametrize(
    ("connected", "is_closed"),
    [("gitea", False), ("github", False), ("gitea", True)],
    indirect=["connected"],
    scope="module",
)
def test_a_queued_part_stays_when_the_whole_is_aimed_at_it(team, is_closed):
    whole = team.open(name := f"aimed-{is_closed}")
    second = whole.push({f"{name}-2": "1"}, on=whole.commit)
    whole.push({f"{name}-3": "1"}, on=second)
    team.catch_up()
    part = team.open_at(f"{name}-part", second)
    part.review()
    change = part.queued()
    whole.edit(base=part.branch)
    if is_closed:
        whole.edit(state="closed")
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
