"""What the gate learns of past heads, and what it asks about where it could not see."""

import msgspec
import pytest
from msgspec.structs import replace

from tollgate.forge import outage_windows, ownership
from tollgate.forge.outage_windows import OutageWindow

ASKED = "while the gate could not see"
OUTAGES = ["down", "out_of_reach", "stalled"]


def owners(world, commit):
    return world.run(world.ownership.of([commit]))[commit]


def changed_at(world, pull):
    return world.run(world.outages.changed_at([pull.number]))


def lose_a_head(world, outage="down"):
    """Returns it."""
    with getattr(world, outage)():
        bottom = world.open(is_hidden=True)
        lost, _, _ = bottom.head, bottom.amend(), bottom.amend()
    return lost


def test_a_head_that_only_a_review_names_is_learnt(world):
    pull = world.open()
    pull.refuse(refused := world.commit())
    assert owners(world, refused).heads == {pull.number}


def test_a_head_from_a_webhook_is_held_but_not_as_the_first(world):
    world.run(world.ownership.note_heads({2: (head := world.commit())}))
    world.open_at(head)
    assert (owners(world, head).holders, owners(world, head).first) == ({1, 2}, 1)


def test_git_tells_what_one_that_cannot_be_read_holds(world):
    with world.down():
        world.open(beneath := world.commit()).fault = "history"
    assert owners(world, beneath).holders == {1}


@pytest.mark.parametrize("outage", OUTAGES)
@pytest.mark.parametrize("goes_back", [False, True])
def test_where_the_log_has_every_push_the_heads_are_known_and_nobody_is_asked(world, outage, goes_back):
    bottom = world.open()
    with getattr(world, outage)():
        known, lost, own = bottom.head, bottom.amend(), world.commit()
        bottom.amend()
        bottom.move_to(known) if goes_back else bottom.amend()
    assert f"it is built on #1 at {lost}" in world.open(lost).ask()
    assert world.open(own).ask() == ""


@pytest.mark.parametrize("outage", OUTAGES)
def test_plain_pushes_in_a_hidden_log_make_nobody_ask_again(world, outage):
    with getattr(world, outage)():
        own = world.commit()
        world.open(is_hidden=True).push()
    assert world.open(own).ask() == ""


@pytest.mark.parametrize("outage", OUTAGES)
def test_a_commit_that_may_be_a_lost_head_is_queued_by_a_person_who_was_told_of_it(world, outage):
    top = world.open(lost := lose_a_head(world, outage))
    assert ASKED in top.ask_by_token()
    assert lost in top.ask()
    world.start()
    assert ASKED in top.look() and ASKED in top.ask_by_token()
    assert top.ask() == ""


def test_a_confirmation_outlasts_a_push_but_covers_no_other_commit(world):
    first, second = lose_a_head(world), lose_a_head(world)
    top = world.open(first)
    top.ask()
    top.push()
    top.push(second)
    # The two heads that it has had since are asked about too, as nothing shows when they were made.
    assert f"commit {second} and 2 more, which" in top.ask()
    assert top.ask() == ""


def test_nobody_is_asked_about_a_head_or_a_commit_that_was_seen_before_made_later_or_queued(world):
    before, alone = world.open(world.commit()), world.commit()
    before.say("Thanks")
    lost = lose_a_head(world)
    confirmed = world.open(lost)
    assert confirmed.ask() and not confirmed.ask()
    others = (before, world.open_at(alone), world.open(world.fresh_commit()), world.open(confirmed.head))
    assert [each.ask() for each in others] == [""] * 4


@pytest.mark.parametrize("erasure", ["amend", "retarget"])
def test_a_detour_is_doubted_though_it_ended_at_a_known_head(world, erasure):
    bottom = world.open(is_hidden=True)
    with world.down():
        known, lost = bottom.head, bottom.amend()
        bottom.move_to(known)
        getattr(bottom, erasure)()
    assert ASKED in world.open(lost).ask()


@pytest.mark.parametrize("lacks", [slice(0, 2), slice(1, 3), slice(3, 4)])
def test_a_log_that_lacks_one_persons_pushes_is_not_taken_for_whole(world, lacks):
    bottom = world.open()
    with world.down():
        own = world.commit()
        bottom.log.clear()
        for _ in range(4):
            bottom.amend()
        del bottom.log[lacks]
    assert ASKED in world.open(own).ask()


def test_nor_is_the_log_of_a_branch_that_was_renamed(world):
    bottom = world.open()
    with world.down():
        lost, _, _ = bottom.amend(), bottom.amend(), bottom.amend()
        bottom.log[:] = [bottom.log[-1]._replace(before="")]
    assert ASKED in world.open(lost).ask()


def test_an_amendment_that_the_gate_was_up_for_leaves_no_doubt(world):
    own = world.commit()
    world.open(is_hidden=True).amend()
    world.start()
    assert world.open(own).ask() == ""


@pytest.mark.parametrize("is_since_connected", [False, True])
def test_a_start_with_an_empty_store_doubts_what_has_happened_since_the_gate_was_connected(
    world, is_since_connected
):
    with world.down():
        world.rows.clear()
        began, pull = world.now, world.open(world.commit())
        world.open(is_hidden=True).amend()
        pull.say("Thanks")
        world.standing = replace(world.standing, connected_at=began if is_since_connected else world.now)
    assert bool(changed_at(world, pull)) == bool(pull.ask()) == is_since_connected


def test_a_gate_that_was_up_when_it_was_connected_has_missed_nothing(world):
    world.rows.clear()
    with world.out_of_reach():
        world.start()
        world.standing = replace(world.standing, connected_at=world.now)
        (pull := world.open()).say("Thanks")
    assert not changed_at(world, pull)


@pytest.mark.parametrize("is_hidden", [False, True])
def test_one_that_was_opened_and_retargeted_unseen_is_a_doubt_only_if_its_log_is_hidden(world, is_hidden):
    with world.down():
        own = world.commit()
        world.open(is_hidden=is_hidden).retarget()
    assert bool(world.open(own).ask()) == is_hidden


def test_a_date_from_after_a_commit_was_seen_does_not_free_it(world):
    old = world.fresh_commit()
    with world.down():
        bottom = world.open(old, is_hidden=True)
        lost, _, _ = bottom.head, bottom.amend(), bottom.amend()
    world.dates[world.parents[old][0]] += 3600
    assert ASKED in world.open(lost).ask()


@pytest.mark.parametrize("fault", ["history", "log"])
@pytest.mark.parametrize("is_hidden", [False, True])
@pytest.mark.parametrize("fails_over", [False, True])
def test_one_that_cannot_be_read_is_a_doubt_until_its_past_is_whole(world, fault, is_hidden, fails_over):
    bottom = world.open(is_hidden=is_hidden)
    bottom.fault = fault
    with world.down():
        lost, own = bottom.amend(), world.commit()
        bottom.amend()
        bottom.amend()
    top, innocent = world.open(lost), world.open(own)
    assert ASKED in top.ask() and ASKED in innocent.ask()
    assert world.open(world.fresh_commit()).ask() == ""
    bottom.fault = ""
    world.start() if fails_over else world.tick()
    assert (ASKED if is_hidden else "it is built on #1") in top.look()
    assert bool(innocent.look()) == is_hidden


def test_commits_that_the_forge_does_not_list_are_doubted_once(world):
    bottom = world.open()
    bottom.close()
    bottom.listed_head = bottom.head
    head = world.commit(middle := world.commit())
    bottom.note("comment", changes={"state": "open", "head": head})
    assert ASKED in world.open(middle).ask()
    world.tick()
    later = world.fresh_commit()
    bottom.say("Any news?")
    assert world.open(later).ask() == ""


def test_a_gap_that_release_0_4_stored_is_asked_about(world):
    lost = world.commit()
    gap = {"number": 7, "since": world.now - 60, "until": world.now, "head": "new", "people": ["ann"]}
    seen = {"at": world.now, "making": {"by": ["ann"], "at": world.now}}
    top = world.open(lost)
    world.rows["forge/forge/progress/gaps"] = msgspec.json.encode({"gaps": [gap]})
    world.rows[f"forge/forge/commit/{lost}"] = msgspec.json.encode({"holders": [1], "first": 1, "seen": seen})
    assert ASKED in top.ask() and top.ask() == ""


def test_the_oldest_spells_are_joined_and_never_forgotten(world, monkeypatch):
    monkeypatch.setattr(outage_windows, "MOST_KEPT", 2)
    for since in (10, 30, 30, 50):
        world.run(world.outages.add(OutageWindow(since, since + 5)))
    assert world.run(world.outages.all()) == (OutageWindow(10, 35), OutageWindow(50, 55))


@pytest.mark.parametrize("outage", OUTAGES)
@pytest.mark.parametrize("hidden_by", [None, "rob"])
def test_a_change_that_the_gate_could_not_see_outdates_the_request_before_it(world, outage, hidden_by):
    pull, quiet = world.open(), world.open()
    pull.ask()
    with getattr(world, outage)():
        pull.say_and_delete()
        if hidden_by:
            pull.say("Thanks", hidden_by)
    world.start()
    assert changed_at(world, pull) > pull.asked_at and not changed_at(world, quiet)


def test_so_does_one_on_a_pull_request_that_cannot_be_read(world):
    (pull := world.open()).ask()
    with world.down():
        pull.say_and_delete()
        pull.fault = "history"
    assert changed_at(world, pull) > pull.asked_at


def test_a_comment_of_the_gate_after_an_outage_hides_no_change_in_it(world):
    (pull := world.open()).ask()
    with world.out_of_reach():
        pull.say_and_delete()
        pull.say("Likely to fail", "gate")
    assert changed_at(world, pull) > pull.asked_at


def test_a_failover_outdates_nothing_that_the_last_leader_saw_or_wrote(world):
    seen, answered, fresh = (world.open() for _ in range(3))
    seen.ask()
    seen.say("Thanks")
    answered.ask()
    with world.down():
        answered.say("Queued", "gate")
        asked_at = world.now
        fresh.say("/merge")
        fresh.date += 1
    assert [changed_at(world, each) for each in (seen, answered, fresh)] == [0, 0, asked_at]


@pytest.mark.parametrize("outage", OUTAGES)
def test_only_a_webhook_from_before_an_outage_excuses_a_change(world, outage):
    early, late, later = pulls = [world.open() for _ in range(3)]
    for pull in (early, late):
        pull.date = world.now
        world.run(world.ownership.note_webhook(pull.number))
    world.now += 1
    with getattr(world, outage)():
        late.say_and_delete()
        later.say_and_delete()
        if outage != "down":
            world.run(world.ownership.note_webhook(later.number))
    assert [bool(changed_at(world, each)) for each in pulls] == [False, True, True]


def read_comments(world, pull, comments):
    world.run(world.ownership.note_comments(replace(pull.pull, comments=comments)))
    return changed_at(world, pull)


@pytest.mark.parametrize("outage", OUTAGES)
def test_an_unseen_edit_counts_from_its_own_time_and_a_deletion_from_the_end_of_the_outage(world, outage):
    edited, deleted, same, heard = pulls = [world.open() for _ in range(4)]
    assert not any(read_comments(world, each, {1: 5, 2: 6}) for each in pulls)
    with getattr(world, outage)():
        edited_at = world.now
    ended_by = world.now
    world.tick()
    world.run(world.ownership.note_webhook(deleted.number, {2: 6}))
    world.run(world.ownership.note_webhook(heard.number, {1: 0, 2: 7}))
    assert read_comments(world, edited, {1: 5, 2: edited_at}) == edited_at
    assert edited_at < read_comments(world, deleted, {1: 5}) < ended_by
    assert read_comments(world, same, {1: 5, 2: 6}) == 0
    # Its comments may have changed in the outage too.
    assert edited_at < read_comments(world, heard, {2: 7}) < ended_by
    # It has been read since, so the outage did not hide this one.
    assert read_comments(world, same, {}) == 0


def test_an_edit_that_a_webhook_told_of_before_the_outage_is_no_unseen_change(world):
    read_comments(world, pull := world.open(), {1: 5, 2: 6})
    world.run(world.ownership.note_webhook(pull.number, {1: 0, 2: 7}))
    world.start()
    assert read_comments(world, pull, {2: 7}) == 0


def test_an_unseen_edit_counts_though_the_gate_had_never_read_that_comment(world):
    (pull := world.open()).say("Thanks!")
    with world.down():
        edited_at = world.now
        pull.pull = replace(pull.pull, events=(replace(pull.pull.events[-1], id="1", edited=True),))
    assert read_comments(world, pull, {1: edited_at}) == edited_at


def test_a_lost_head_is_doubted_though_it_is_dated_after_the_outage(world):
    lost = lose_a_head(world)
    world.dates[lost] = world.now
    assert ASKED in world.open(lost).ask()


@pytest.mark.parametrize(("learnt", "obstacle"), [(1, ASKED), (3, "it is built on #1")])
def test_a_new_gate_stops_the_refused_head_of_a_pull_request_that_was_closed_long_ago(
    world, monkeypatch, learnt, obstacle
):
    monkeypatch.setattr(ownership, "FIRST_LEARNT", learnt)
    (bottom := world.open()).refuse()
    bottom.close()
    world.open()
    newer = world.fresh_commit()
    world.rows.clear()
    world.start()
    assert obstacle in world.open(bottom.head).ask()
    assert world.open(newer).ask() == ""


def test_so_does_a_gate_whose_first_list_an_earlier_release_made(world, monkeypatch):
    monkeypatch.setattr(ownership, "FIRST_LEARNT", 1)
    (bottom := world.open()).refuse()
    bottom.close()
    world.open()
    world.rows.clear()
    world.rows["forge/forge/progress/heads"] = msgspec.json.encode({"since": world.now})
    world.start()
    assert ASKED in world.open(bottom.head).ask()
    newer = world.fresh_commit()
    world.open()
    world.start()
    assert world.open(newer).ask() == ""


@pytest.mark.parametrize("has_webhooks", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_without_webhooks_a_date_that_nothing_explains_outdates_the_request(world, has_webhooks, is_deleted):
    (pull := world.open()).ask()
    world.run(world.ownership.note_webhook(pull.number * has_webhooks))
    pull.pull = replace(pull.pull, last_entry_at=pull.asked_at if is_deleted else world.now)
    pull.say_and_delete() if is_deleted else pull.say("Thanks")
    assert (changed_at(world, pull) > pull.asked_at) == (is_deleted and not has_webhooks)
