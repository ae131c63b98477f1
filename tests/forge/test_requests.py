"""Which requests count, and what a pull request is told. The bridge is real, and the rest is in memory."""

import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from tests.forge.request_world import World
from tollgate.base.errors import Conflict
from tollgate.forge.interface import Hint, Push, Ruling

LINT = "the required check lint has not passed"


@pytest.fixture(params=["talkative", "terse"])
def world(request, monkeypatch):
    world = World()
    world.terse = request.param == "terse"
    monkeypatch.setattr(time, "time", lambda: world.now)
    monkeypatch.setattr("tollgate.forge.bridge.open_forge", lambda *_: world)
    with world.runner:
        world.start()
        yield world


def queued(world, head=None):
    (pull := world.open(head)).review()
    assert pull.states == ["queued"]
    return pull


def waiting(world):
    world.require(pending=LINT)
    (pull := world.open()).review("owner")
    assert pull.status.text == f"Not queued: {LINT}"
    return pull


def stays_out(world, pull, *states):
    """Once no rule is in its way, and under a new leader."""
    world.require()
    world.start()
    assert pull.states == [*states]


def is_queued_again(pull):
    before = pull.states
    pull.say("/merge")
    assert pull.states == [*before, "queued"]


UNDOINGS = {
    "the pull request was closed": lambda pull: pull.close(),
    "the target changed to release": lambda pull: pull.retarget(),
    "was pushed after the approval": lambda pull: pull.push(),
    "rob's review was dismissed": lambda pull: pull.dismiss(pull.pull.events[1]),
    "rob requested changes": lambda pull: pull.refuse(),
    "ann cancelled it": lambda pull: [pull.say("/cancel until Monday", by) for by in ("eve", "ann")],
}


@pytest.mark.parametrize("why", UNDOINGS)
def test_a_withdrawal_says_why(world, why):
    pull = queued(world)
    UNDOINGS[why](pull)
    (change,) = pull.changes
    assert change.state == "withdrawn" and why in change.note
    assert world.statuses[change.commit].text == f"Withdrawn: {change.note}"
    assert ["**Withdrawn.**" in each for each in pull.comments] == [True] * (not world.terse)


def test_a_reader_can_neither_queue_nor_cancel(world):
    pull = world.open()
    pull.review("eve")
    pull.say("/merge", "eve")
    assert (pull.states, pull.status.text) == ([], "Not queued: eve may not merge into main")
    pull.review()
    pull.say("/cancel", "eve")
    assert pull.states == ["queued"]


def test_reopening_does_not_bring_an_approval_back(world):
    pull = waiting(world)
    pull.close()
    pull.reopen()
    stays_out(world, pull)
    assert pull.status.text == "Not queued: the pull request was closed"


def test_a_review_of_an_older_commit_queues_nothing(world):
    older = (pull := world.open()).head
    pull.push()
    pull.review(commit=older)
    assert not pull.states and f"rob's approval is not of {pull.head[:10]}" in pull.status.text
    pull.say(f"/merge {pull.head[:10]}")
    assert [each.commit for each in pull.changes] == [pull.head]


def test_a_comment_edited_into_a_command_queues_nothing(world):
    pull = world.open()
    pull.reword(pull.say("Not yet."), "/merge")
    assert not pull.states and "rob's /merge was edited" in pull.status.text


def test_every_command_gets_one_answer(world):
    pull = world.open()
    pull.say("/merge", "eve")
    pull.say("/merge when you can")
    pull.say("/merge")
    pull.say("/merge urgent")
    pull.retarget()
    pull.say("/merge")
    pull.close()
    pull.say("/merge")
    expected = [
        "eve may not merge into main",
        "on a line of its own",
        *["**Queued** as [change 1]"] * (not world.terse),
        "**This command does not count.** The pull request is still queued as [change 1]",
        "no gate lands on release, only on main",
        "the pull request is closed",
    ]
    answers = [each for each in pull.comments if each.startswith("<!-- tollgate: answer")]
    assert all(words in answer for words, answer in zip(expected, answers, strict=True))


@pytest.mark.parametrize(
    "stop", [lambda pull: pull.say("/cancel"), lambda pull: (pull.close(), pull.reopen())]
)
def test_a_command_between_a_stop_and_its_withdrawal_is_told_to_ask_again(world, stop):
    pull = queued(world)
    with world.busy():
        stop(pull)
        pull.say("/merge")
        world.end(pull.changes[0], "withdrawn")
    assert "it was asked for before change 1 ended: ask again" in pull.comments[-1]
    stays_out(world, pull, "withdrawn")
    is_queued_again(pull)


def test_with_queue_on_command_only_a_command_or_the_label_queues(world):
    world.start('queue_on = "command"\nlabel = "ship it"')
    (pull := world.open()).review()
    pull.label("bug")
    assert pull.status.text == "Not queued: when it is ready, add its label or comment /merge"
    pull.label("ship it")
    pull.label("ship it", on=False)
    assert [each.note for each in pull.changes] == ["rob removed the label"]
    pull.label("ship it")
    assert pull.states == ["withdrawn", "queued"]
    pull.push()
    pull.review()
    assert pull.states == ["withdrawn"] * 2 and "rob's approval is not of" in pull.status.text


def test_a_change_of_settings_withdraws_nothing_and_makes_no_request_of_an_older_review(world):
    world.start('label = "ship"')
    reviewed, labelled = queued(world), world.open()
    labelled.label("ship")
    world.start('queue_on = "command"')
    assert reviewed.states == labelled.states == ["queued"]
    (nits := world.open()).review()
    stays_out(world, nits)
    nits.review()
    assert nits.states == ["queued"]


@pytest.mark.parametrize("is_read_late", [False, True])
@pytest.mark.parametrize("ending", ["withdrawn", "failed"])
def test_a_review_from_before_an_ending_does_not_undo_it(world, ending, is_read_late):
    pull = queued(world)
    world.require(pending=LINT)
    with world.busy():
        world.is_busy = is_read_late
        pull.review("owner")
        world.end(pull.changes[0], ending)
    pull.say("Is that a flake?")
    stays_out(world, pull, ending)
    is_queued_again(pull)


def test_two_reviews_make_one_attempt(world):
    (pull := waiting(world)).review()
    world.require()
    world.end(pull.changes[0], "failed")
    stays_out(world, pull, "failed")
    assert [("**Failed.**" in each) for each in pull.comments] == [True]
    is_queued_again(pull)
    world.end(pull.changes[1], "failed")
    assert sum("**Failed.**" in each for each in pull.comments) == 2


def test_a_request_on_a_doomed_change_is_for_the_next_attempt(world):
    parent, child = queued(world), queued(world)
    world.end(parent.changes[0], "failed")
    child.say("/merge")
    world.end(child.changes[0], "failed", reason="parent", because_of=(1,))
    assert child.states == ["failed", "queued"]


ERASURES = {
    "edited": lambda pull, comment: pull.reword(comment, "Wait for the migration."),
    "deleted": lambda pull, comment: pull.delete(comment),
}


@pytest.mark.parametrize("how", [*ERASURES, "demoted"])
def test_a_cancel_is_not_taken_back(world, how):
    comment = (pull := waiting(world)).say("/cancel")
    assert "rob cancelled it" in pull.status.text and "**Cancelled.**" in pull.comments[-1]
    ERASURES.get(how, lambda *_: world.mergers.remove("rob"))(pull, comment)
    world.lost_webhooks.clear()
    stays_out(world, pull)


@pytest.mark.parametrize("how", ERASURES)
def test_a_cancel_that_is_gone_before_the_gate_can_look_still_counts(world, how):
    pull = queued(world)
    with world.busy():
        for by in ("rob", "eve"):
            ERASURES[how](pull, pull.say("/cancel", by))
    assert [each.note for each in pull.changes] == ["rob cancelled it"]
    stays_out(world, pull, "withdrawn")
    is_queued_again(pull)


def test_a_command_that_was_refused_does_not_come_alive(world):
    early, closed = world.open(), world.open()
    early.say("/merge", "eve")
    world.mergers.add("eve")
    closed.close()
    closed.say("/merge")
    closed.reopen()
    stays_out(world, early)
    stays_out(world, closed)


def test_the_gates_own_answers_outlast_its_store(world):
    cancelled, refused = waiting(world), world.open()
    comment = cancelled.say("/cancel")
    refused.say("/merge", "eve")
    cancelled.amend(comment)
    world.mergers.add("eve")
    world.rows.clear()
    stays_out(world, cancelled)
    stays_out(world, refused)


def test_closing_one_twin_leaves_the_other_queued_and_cancelling_either_does_not(world):
    first = queued(world)
    second, third = world.open(first.head), world.open(first.head)
    second.review()
    third.review()
    first.close()
    first.say("/merge")
    assert "the pull request is closed" in first.comments[-1]
    assert (first.states, second.states) == (["queued"], [])
    third.say("/cancel")
    assert "rob cancelled it" in first.changes[0].note
    stays_out(world, second)
    is_queued_again(second)


def test_a_cancel_on_a_twin_counts_though_nobody_asked_for_that_twin(world):
    pulls = queued(world), waiting(world)
    for pull in pulls:
        world.open(pull.head).say("/cancel")
    stays_out(world, pulls[0], "withdrawn")
    stays_out(world, pulls[1])


@pytest.mark.parametrize("how", ["close", "push"])
def test_a_cancel_counts_for_a_twin_though_its_own_pull_request_leaves_at_once(world, how):
    first = queued(world)
    (second := world.open(first.head)).review()
    with world.busy():
        first.say("/cancel")
        getattr(first, how)()
    assert [each.note for each in first.changes] == ["rob cancelled it on #1, which has the same head"]
    stays_out(world, second)


def test_so_it_does_if_the_log_of_pushes_lacks_that_push(world):
    first = queued(world)
    (second := world.open(first.head)).review()
    with world.busy():
        first.say("/cancel")
        first.push()
        first.log.clear()
    assert first.states == ["withdrawn"]
    stays_out(world, second)


@pytest.mark.parametrize("is_logged", [True, False])
def test_a_cancel_of_a_later_head_does_not_count_for_a_former_twin(world, is_logged):
    former = world.open((pull := queued(world)).head)
    former.push()
    if not is_logged:
        former.log.clear()
    world.now += 1
    former.say("/cancel")
    assert world.may_land(pull.changes[0])


def test_nor_does_it_once_a_forced_push_has_erased_how_that_head_came(world):
    former = world.open((pull := queued(world)).head)
    former.push()
    world.now += 1
    former.say("/cancel")
    former.log.clear()
    former.pull = replace(
        former.pull, events=tuple(each for each in former.pull.events if each.kind != "push")
    )
    former.push()
    assert world.may_land(pull.changes[0])


def test_a_request_for_changes_on_a_twin_voids_the_approval_though_it_is_dismissed(world):
    twin = world.open((pull := waiting(world)).head)
    with world.busy():
        twin.dismiss(twin.refuse())
    stays_out(world, pull)
    is_queued_again(pull)


@pytest.mark.parametrize("is_closed", [True, False])
def test_only_a_twins_own_departure_takes_nothing_back_from_its_successor(world, is_closed):
    """The forge shows the successor only after the withdrawal, with a request from before it."""
    old = queued(world)
    with world.busy():
        (new := world.open(old.head)).review()
        del world.proposals[new.number]
    # The same words, from another source.
    old.close() if is_closed else world.end(old.changes[0], "withdrawn", note="the pull request was closed")
    world.proposals[new.number] = new
    stays_out(world, new, *["queued"] * is_closed)


def test_a_closed_twin_does_not_write_over_its_successors_status(world):
    (old := queued(world)).close()
    world.end(queued(world, old.head).changes[0], "merged")
    old.say("/merge")
    assert "is closed" in old.comments[-1] and old.status.state == "success"


@pytest.mark.parametrize("way", ["review", "/merge"])
def test_a_reason_that_is_too_long_for_a_status_is_told_once_in_full(world, monkeypatch, way):
    async def refuse(*_):
        raise Conflict(why)

    why = f"it holds {'squashed work, ' * 20}so run `git rebase --onto origin/main 1a2b3c4d5e6f`"
    monkeypatch.setattr(world.queue, "approve_pull_request", refuse)
    pull = world.open()
    pull.review() if way == "review" else pull.say(way)
    world.start()
    [told] = pull.comments
    assert why in told
    why = why.replace("1a2b", "9f8e")
    world.tick()
    assert why in pull.comments[-1]


def test_a_reverted_squash_is_not_shown_as_merged_when_it_is_proposed_again(world):
    world.end((old := queued(world)).changes[0], "merged")
    assert (old.pull.state, old.status.state) == ("merged", "success")
    world.undone.add(old.head)
    again = world.open(old.head)
    old.say("/merge")
    assert "the pull request is merged" in old.comments[-1]
    assert again.status.state == "pending" and again.status.text.startswith("Not queued")


@pytest.mark.parametrize("is_undone", [False, True])
def test_one_that_has_landed_inside_another_is_closed_unless_that_was_undone(world, is_undone):
    top = queued(world, world.commit(commit := world.commit()))
    with world.busy():
        world.rules, world.undone = Ruling(pending=LINT), {commit} if is_undone else set()
        (bottom := world.open(commit)).review()
        world.end(top.changes[0], "merged")
    assert bottom.pull.state == ("open" if is_undone else "merged")
    assert bottom.status.text.startswith("Not queued" if is_undone else "Merged inside change 1")


def test_a_landing_says_what_came_too_late_for_it(world):
    cancelled, heckled, pushed = pulls = [queued(world) for _ in range(3)]
    with world.busy():
        cancelled.say("/cancel")
        heckled.say("/cancel", "eve")
        pushed.push()
        for pull in pulls:
            world.end(pull.changes[0], "merged")
    assert "**Not stopped.**" in cancelled.comments[-1] and "Not stopped" not in str(heckled.comments)
    assert "has **not** landed" in pushed.comments[-1] and pushed.pull.state == "open"


def test_a_cause_that_is_found_later_is_added_to_the_comment(world):
    partner, pull = queued(world), queued(world)
    world.end(pull.changes[0], "failed")
    world.queue.amend(2, because_of=(1,))
    world.tick()
    (comment,) = pull.comments
    assert f"its tests failed together with [change 1](/#/changes/1) (#{partner.number})" in comment
    assert pull.status.text == "Failed: its tests failed together with change 1"
    world.queue.amend(2, because_of=(), passes_alone=True)
    world.tick()
    (comment,) = pull.comments
    assert "though the commit passes alone" in comment and "(#1)" not in comment


def test_a_token_is_nobody_on_a_list_of_those_who_may_merge(world):
    world.start('queue_on = "command"')
    world.require(restricted=True)
    with pytest.raises(Conflict, match="none of those who may merge"):
        world.approve_by_token(pull := world.open())
    pull.review()
    world.approve_by_token(pull)
    assert pull.states == ["queued"]


def test_a_cancel_withdraws_what_a_token_queued_and_not_what_an_admin_did(world):
    held, free = world.open(), world.open()
    for pull in (held, free):
        world.approve_by_token(pull, is_admin=pull is free)
        pull.say("/cancel")
    assert [each.state for each in world.queue.all] == ["withdrawn", "queued"]
    assert "only `tollgate withdraw 2` ends" in free.comments[-1]


def test_a_request_from_before_an_unseen_change_queues_nothing(world):
    pull = waiting(world)
    world.miss_a_change_of(pull)
    world.require()
    assert not pull.states
    pull.say("/merge")
    assert pull.states == ["queued"]


def test_after_an_outage_a_command_on_a_twin_is_an_answer(world):
    twin = world.open((pull := queued(world)).head)
    twin.review()
    world.miss_a_change_of(twin)
    twin.say("/merge", "eve")
    assert not world.may_land(pull.changes[0])
    twin.say("/merge")
    assert world.may_land(pull.changes[0])


def test_the_queue_waits_once_for_all_that_were_asked_again(world, monkeypatch):
    monkeypatch.setattr("tollgate.forge.clearance.time", SimpleNamespace(monotonic=lambda: world.now))
    world.start("sync_seconds = 0.01")
    first, quiet, answered, last = pulls = [queued(world) for _ in range(4)]
    world.miss_a_change_of(first, answered, last)
    world.now += 600
    world.recheck_holds()
    assert not world.may_land(first.changes[0])
    world.recheck_holds()
    assert [each.states for each in pulls] == [["queued"]] * 4
    answered.say("/merge")
    world.now += 600
    world.recheck_holds()
    assert [each.changes[0].state for each in pulls] == ["withdrawn", "queued", "queued", "withdrawn"]
    assert world.may_land(quiet.changes[0]) and world.may_land(answered.changes[0])


@pytest.mark.parametrize("is_on_a_twin", [False, True])
def test_the_last_look_finds_that_a_comment_went_while_the_gate_could_not_see(world, is_on_a_twin):
    pull = queued(world)
    spoken = world.open(pull.head) if is_on_a_twin else pull
    spoken.pull = replace(spoken.pull, comments={1: world.now})
    world.tick()
    assert world.may_land(pull.changes[0])
    spoken.pull = replace(spoken.pull, comments={})
    world.now += 3600
    assert not world.may_land(pull.changes[0])


def test_a_top_keeps_its_place_and_is_asked_if_its_squashed_bottom_changes_unseen(world, monkeypatch):
    monkeypatch.setattr(world, "has_work_of", AsyncMock(return_value=True), raising=False)
    top = world.open(world.commit((bottom := world.open()).head))
    bottom.act("close", changes={"state": "merged", "merged_by": "owner"})
    top.review()
    world.runner.run(world._bridge._ownership.outages.note_changes({bottom.number: world.now}))
    world.tick()
    for _ in range(2):
        assert not world.may_land(top.changes[0])
        world.runner.run(world._bridge._ticker._tell(top.changes[0], None))
        world.tick()
    assert top.states == ["queued"] and sum("**Please ask again.**" in each for each in top.comments) == 1
    top.say("/merge")
    assert world.may_land(top.changes[0])


@pytest.mark.parametrize("ask_again", [lambda pull: pull.say("/merge"), lambda pull: pull.review()])
def test_a_review_that_did_not_count_does_not_come_to_count_by_a_take_over(world, ask_again):
    (pull := world.open()).review("eve")
    world.mergers.add("eve")
    world.rows.clear()
    world.queue.restored_at = world.now
    stays_out(world, pull)
    assert pull.status.text.endswith("comment /merge")
    ask_again(pull)
    assert pull.states == ["queued"]


def merge_by_hand(world, pull):
    async def adds_nothing(commit):
        return True

    world.adds_nothing = adds_nothing
    pull.act("close", changes={"state": "merged", "merged_as": "e" * 40}, by="owner")


BEFORE_A_MERGE = {
    "": lambda pull: pull.say("/cancel", by="eve"),
    "rob cancelled it": lambda pull: pull.say("/cancel"),
    "owner requested changes": lambda pull: pull.refuse("owner"),
    "was dismissed": lambda pull: pull.dismiss(pull.pull.events[1]),
    "pushed after the approval": lambda pull: pull.push(),
    "was closed": lambda pull: (pull.close(), pull.reopen()),
}


@pytest.mark.parametrize("why", BEFORE_A_MERGE)
def test_a_squash_by_hand_overrides_no_objection(world, why):
    pull = queued(world)
    with world.busy():
        BEFORE_A_MERGE[why](pull)
        merge_by_hand(world, pull)
        pull.say("/merge")
    assert pull.states == ["withdrawn" if why else "queued"] and why in pull.changes[0].note


def test_nor_one_on_a_twin(world):
    twin = world.open((pull := queued(world)).head)
    merge_by_hand(world, pull)
    twin.say("/cancel")
    assert pull.states == ["withdrawn"]


def test_nor_one_that_an_outage_may_have_hidden(world):
    pull, world.is_busy = queued(world), True
    merge_by_hand(world, pull)
    world.is_busy = False
    world.miss_a_change_of(pull)
    assert pull.states == ["withdrawn"]


def test_a_late_webhook_of_a_review_that_still_shows_takes_back_no_later_request(world):
    refusal = (pull := world.open()).refuse()
    pull.review()
    late = replace(refusal, id="review", at=world.now, earliest=refusal.at - 1)
    world.lost_webhooks.append(Hint(cancels={pull.number: [late]}))
    world.tick()
    assert pull.states == ["queued"]


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="with its webhook lost, nothing tells it from any other comment",
)
def test_a_cancel_counts_though_it_is_gone_before_the_next_sync_and_its_webhook_is_lost(world):
    pull = queued(world)
    pull.amend(pull.record("comment", by="rob", text="/cancel"))
    world.dates[pull.number] = world.now
    world.tick()
    assert not world.may_land(pull.changes[0])


def test_a_cancel_from_before_a_top_was_reset_to_its_bottom_does_not_count_for_that(world):
    bottom = queued(world)
    (top := world.open(world.commit(bottom.head))).say("/cancel")
    top.log.append(Push(world.now, top.head, bottom.head))
    top.act("push", changes={"head": bottom.head}, commit=bottom.head, before=top.head)
    top.push()
    assert bottom.states == ["queued"]


@pytest.mark.parametrize("then", ["comes back", "leaves"])
def test_a_twins_cancel_counts_whatever_follows_its_next_push(world, then):
    twin = world.open((pull := queued(world)).head)
    with world.busy():
        twin.say("/cancel")
        twin.push()
        if then == "leaves":
            twin.retarget()
        else:
            twin.log.append(Push(world.now, twin.head, pull.head))
            twin.act("push", changes={"head": pull.head}, commit=pull.head, before=twin.head)
    assert pull.states == ["withdrawn"]


def test_news_of_an_ending_that_comes_during_a_reading_gets_a_reading_of_its_own(world, monkeypatch):
    pull = queued(world)
    world.end(change := pull.changes[0], "failed", confirmation="pending")
    bridge, status = world._bridge, world.status

    async def overturned_meanwhile(read):
        world.queue.amend(change.id, confirmation="overturned", no_return="it was replaced")
        bridge.follow(change.id, pull.number)
        return await status(read)

    with monkeypatch.context() as slow:
        slow.setattr(world, "status", overturned_meanwhile)
        world.runner.run(bridge._reconciler.reconcile(pull.number))
    assert bridge._ticker.news([]) == [pull.number]
    world.tick()
    assert "**Overturned.**" in pull.comments[-1] and not bridge._ticker.news([])


def restore(world, rows):
    world.rows.clear()
    world.rows.update(rows)
    world.queue.restored_at = world.now
    world.start()


def test_a_restore_does_not_forget_that_the_gate_has_asked_again(world):
    backup, pull = dict(world.rows), queued(world)
    world.miss_a_change_of(pull)
    assert not world.may_land(pull.changes[0])
    world.runner.run(world._bridge._ticker._tell(pull.changes[0], None))
    assert pull.comments[-1].startswith("**Please ask again.**")
    world.dates[pull.number] = pull.pull.events[-1].at
    world.tick()
    restore(world, backup)
    assert not world.may_land(pull.changes[0])
    pull.say("/merge")
    assert world.may_land(pull.changes[0])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost rows tell of that change")
def test_nor_an_unseen_change_that_it_had_not_asked_about(world):
    """It asks nothing about a failed pull request, which may still return."""
    backup, pull = dict(world.rows), queued(world)
    world.miss_a_change_of(pull)
    world.runner.run(world.comment(pull.number, "An answer to some other command."))
    world.dates[pull.number] = pull.pull.events[-1].at
    world.tick()
    restore(world, backup)
    assert not world.may_land(pull.changes[0])


def test_a_command_that_was_waiting_must_be_given_again_after_a_restore(world):
    """Only the store would know of a request for changes that was deleted since."""
    backup, pull = dict(world.rows), world.open()
    world.require(pending="a check is running")
    pull.say("/merge")
    restore(world, backup)
    world.require()
    assert not pull.states and pull.status.text.endswith("comment /merge")
    pull.say("/merge")
    assert pull.states == ["queued"]
