"""Whose commit is it? The stories run in memory. `test_stacks.py` holds the main ones to a real forge."""

import pytest
from msgspec.structs import replace

from tests.forge.stack_world import Proposal
from tollgate.forge.interface import Event

FATES = {
    "pushed": Proposal.push,
    "amended": Proposal.amend,
    "closed": Proposal.close,
    "retargeted": Proposal.retarget,
    "deleted": Proposal.delete,
}


def waits(top, bottom):
    assert f"#{bottom.number}" in top.ask()


@pytest.mark.parametrize("fate", FATES)
def test_the_top_waits_whatever_becomes_of_the_bottom(world, fate):
    bottom = world.open()
    top = world.open(bottom.head)
    assert top.ask() == "it is built on #1, which must be queued first"
    FATES[fate](bottom)
    waits(top, bottom)
    world.start()
    waits(top, bottom)


def test_the_top_needs_the_change_of_a_corrected_bottom(world):
    bottom = world.open()
    top = world.open(bottom.head)
    bottom.refuse()
    bottom.approve(bottom.push())
    assert (bottom.ask(), top.ask()) == ("", "")
    assert top.change.needs == (bottom.change.id,)


@pytest.mark.parametrize("order", [1, -1])
def test_one_on_two_others_waits_for_both(world, order):
    first, second = (world.open(), world.open())[::order]
    both = world.open(first.head, second.head)
    first.ask()
    waits(both, second)
    second.ask()
    assert both.look() == ""


def test_work_is_taken_over_by_giving_its_commits_new_ids(world):
    abandoned = world.open()
    heir = world.open(abandoned.head)
    abandoned.close()
    assert "--force-rebase to take it over" in heir.ask()
    heir.amend(world.commit())
    assert heir.ask() == ""


def test_a_squash_by_hand_clears_its_commits_and_is_named(world):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.merge(squash=True)
    assert top.ask() == ""
    assert top.at_landing().merges == ("merge-1",)


def lands_only_once_asked_again(top):
    """Neither the request from before the gate's question counts, nor a token's."""
    for why in (top.ask(), top.look(), top.ask_by_token()):
        assert "was cancelled once and then merged by hand" in why
    assert top.ask() == "" and not top.at_landing().obstacle


@pytest.mark.parametrize("objection", [Proposal.refuse, lambda pull: pull.say("/cancel")])
@pytest.mark.parametrize("is_answered", [False, True])
def test_but_not_while_someone_objects_to_them(world, objection, is_answered):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    objection(bottom)
    if is_answered:
        bottom.approve()
    bottom.say("/cancel", by="eve")
    bottom.merge(squash=True)
    if is_answered and objection is not Proposal.refuse:
        lands_only_once_asked_again(top)
    else:
        assert ("never cleared" in top.ask()) != is_answered


@pytest.mark.parametrize("is_deleted", [False, True])
def test_nor_once_it_is_cancelled_after_its_squash(world, is_deleted):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.merge(squash=True)
    assert top.ask() == ""
    bottom.say("/cancel")
    if is_deleted:
        *events, cancel = bottom.pull.events
        world.run(world.requests.note_objections(bottom.number, [cancel]))
        bottom.pull = replace(bottom.pull, events=tuple(events))
    assert "never cleared" in top.at_landing().obstacle


def test_a_cancel_that_an_outage_may_hide_after_the_squash_takes_a_new_request(world):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.merge(squash=True)
    assert top.ask() == ""
    with world.down():
        bottom.say_and_delete()
    assert "could not see" in top.at_landing().obstacle
    world.queue.clear()
    assert top.ask() == ""


@pytest.mark.parametrize("by", ["rob", "sue"])
@pytest.mark.parametrize("is_pushed_to", [False, True])
def test_a_review_in_an_outage_after_a_cancel_only_makes_the_gate_ask(world, by, is_pushed_to):
    (bottom := world.open(world.commit())).say("/cancel")
    with world.down():
        bottom.approve(by=by, dismissed=is_pushed_to)
        if is_pushed_to:
            bottom.push()
    top = world.open(bottom.head)
    bottom.merge(squash=True)
    lands_only_once_asked_again(top)


def test_a_top_that_is_queued_is_asked_about_too(world):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.merge(squash=True)
    assert top.ask() == ""
    # The cancel and the request come to light only now, as by late webhooks.
    *events, merge = bottom.pull.events
    said = [
        Event(id=text, kind="comment", at=merge.at - 2, by="rob", text=text) for text in ("/cancel", "/merge")
    ]
    bottom.pull = replace(bottom.pull, events=(*events, *said, merge))
    assert "was cancelled once" in top.at_landing().obstacle


@pytest.mark.parametrize("then", ["forced back", "merged in", "amended"])
def test_a_request_for_a_rewrite_lifts_no_cancel_of_what_it_left_out(world, then):
    cancelled = (bottom := world.open(world.commit())).head
    bottom.say("/cancel")
    bottom.amend(clean := world.commit())
    bottom.approve()
    if then == "forced back":
        bottom.move_to(cancelled)
    else:
        bottom.push(cancelled) if then == "merged in" else bottom.amend(clean)
    bottom.merge(squash=True)
    lands_only_once_asked_again(world.open(bottom.head))


@pytest.mark.parametrize("comes_back", ["as it was", "amended"])
def test_nor_does_it_if_the_top_held_those_commits_first(world, comes_back):
    world.open(cancelled := world.commit(lower := world.commit()))
    (bottom := world.open(world.commit())).move_to(cancelled)
    bottom.say("/cancel")
    bottom.amend(world.commit())
    bottom.approve()
    bottom.move_to(cancelled if comes_back == "as it was" else world.commit(lower))
    bottom.merge(squash=True)
    lands_only_once_asked_again(world.open(bottom.head))


def test_a_top_can_be_confirmed_when_the_middle_is_folded_into_the_bottom(world):
    bottom = world.open(world.commit())
    middle = world.open(bottom.head)
    bottom.say("/cancel")
    bottom.approve()
    bottom.move_to(middle.head)
    bottom.merge(squash=True)
    middle.push()
    lands_only_once_asked_again(middle)


@pytest.mark.parametrize("how", ["a reader's /merge", "the label"])
def test_nor_if_no_request_that_counts_came_after_it_was_taken_back(world, how):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.approve()
    if how == "the label":
        bottom.note("unlabel", by="rob", text="go")
    else:
        bottom.say("/cancel")
        bottom.say("/merge", by="eve")
    bottom.merge(squash=True)
    assert "never cleared" in top.ask()


@pytest.mark.parametrize("how", ["an approval", "/merge", "/merge 1234567890", "eve's approval", "nothing"])
@pytest.mark.parametrize("is_cancelled_again", [False, True])
def test_only_a_writers_request_after_the_last_cancel_turns_the_refusal_into_a_question(
    world, how, is_cancelled_again
):
    bottom = world.open(world.commit())
    bottom.say("/cancel")
    if "approval" in how:
        bottom.approve(by="eve" if "eve" in how else "rob")
    else:
        bottom.say(how)
    if is_cancelled_again:
        bottom.say("/cancel")
    top = world.open(bottom.push())
    events = tuple(replace(each, dismissed=each.kind == "approval") for each in bottom.pull.events)
    bottom.pull = replace(bottom.pull, events=events)
    bottom.merge(squash=True)
    world.start()
    if how in ("eve's approval", "nothing") or is_cancelled_again:
        assert all("never cleared" in top.ask() for _ in range(2))
    else:
        lands_only_once_asked_again(top)


def test_a_label_that_is_tidied_away_after_the_squash_takes_nothing_back(world):
    bottom = world.open(world.commit())
    top = world.open(bottom.head)
    bottom.note("label", by="rob", text="go")
    bottom.merge(squash=True)
    bottom.note("unlabel", by="rob", text="go")
    assert top.ask() == ""


def test_a_refused_head_does_not_land_through_a_twin(world):
    refused = world.open()
    refused.refuse()
    twin = world.open_at(refused.head)
    refused.push()
    assert "has requested changes" in twin.ask()


def test_a_request_for_changes_counts_only_from_one_who_may_write(world):
    refused = world.open()
    refused.refuse(by="eve")
    assert world.open_at(refused.head).ask() == ""


@pytest.mark.parametrize("is_refused", [False, True])
def test_a_part_that_is_split_off_goes_first(world, is_refused):
    whole = world.open()
    first, _ = whole.head, whole.push()
    if is_refused:
        whole.refuse()
    part = world.open_at(first)
    waits(whole, part)
    assert (part.ask(), whole.look()) == ("", "")


@pytest.mark.parametrize("fate", ["pushed", "amended", "closed"])
def test_a_part_that_was_split_off_is_a_bottom_whatever_becomes_of_it(world, fate):
    whole = world.open()
    first, _ = whole.head, whole.push()
    part = world.open_at(first)
    FATES[fate](part)
    waits(whole, part)


def test_a_part_goes_first_though_it_holds_an_earlier_head_of_the_whole(world):
    whole = world.open()
    whole.amend(second := world.commit(whole.head))
    part = world.open_at(second)
    assert part.ask() == ""
    whole.amend(part.push())
    assert part.ask() == ""


@pytest.mark.parametrize("is_closed", [False, True])
def test_a_queued_part_stays_when_the_whole_is_aimed_at_it(world, is_closed):
    whole = world.open()
    second, _ = whole.push(), whole.push()
    part = world.open_at(second)
    assert part.ask() == ""
    whole.retarget(f"branch-{part.number}")
    if is_closed:
        whole.close()
    assert part.at_landing().obstacle == ""


@pytest.mark.parametrize("keeps_first", [False, True])
def test_a_queued_top_does_not_land_a_bottom_that_has_gone_back_to_its_own_part(world, keeps_first):
    bottom = world.open()
    first, top = bottom.head, world.open_at(bottom.push())
    assert top.ask() == ""
    bottom.amend(*[first] * keeps_first)
    assert "it is built on #1" in top.at_landing().obstacle


def test_the_halves_of_a_split_pull_request_are_a_stack(world):
    bottom = world.open(first := world.commit())
    second, _ = bottom.head, bottom.move_to(first)
    top = world.open_at(second)
    waits(top, bottom)
    bottom.push()
    waits(top, bottom)
    assert (bottom.ask(), top.look()) == ("", "")


def test_a_duplicate_that_was_closed_does_not_hold_up_a_later_push(world):
    duplicate = world.open()
    pull = world.open_at(duplicate.push())
    duplicate.close()
    pull.push()
    assert pull.ask() == ""


@pytest.mark.parametrize("was_head", [True, False])
def test_a_bottom_that_merges_its_top_still_holds_it_back(world, was_head):
    first = world.commit()
    bottom = world.open_at(first) if was_head else world.open(first)
    top = world.open(first)
    bottom.push()
    bottom.push(top.head)
    waits(top, bottom)
    assert "" in (bottom.ask(), top.look())


@pytest.mark.parametrize("size", [2, 3])
def test_a_ring_goes_once_all_are_asked_for(world, size):
    ring = [world.open() for _ in range(size)]
    for pull, merged in zip(ring, [each.head for each in (*ring[1:], ring[0])], strict=True):
        pull.push(merged)
    assert all(pull.ask() for pull in ring[:-1])
    assert ring[-1].ask() == ""
    assert [pull.look() for pull in reversed(ring[:-1])] == [""] * (size - 1)


def test_a_bottom_that_is_opened_after_its_top_was_queued_stops_it_unless_it_may_land(world):
    top = world.open(commit := world.commit())
    top.ask()
    bottom = world.open_at(commit)
    assert (found := top.at_landing()).obstacle and not found.is_pending
    bottom.ask()
    assert top.at_landing().obstacle == ""
    world.pending.add(bottom.number)
    assert (found := top.at_landing()).obstacle and found.is_pending


def test_a_stranger_cannot_stop_a_pull_request_by_proposing_its_first_commit(world):
    pull = world.open(first := world.commit())
    world.open_at(first, author="eve")
    assert pull.ask() == ""


@pytest.mark.parametrize("fate", ["refused and closed", "deleted", "merged elsewhere by a twin"])
def test_a_top_on_a_middle_commit_waits(world, fate):
    bottom = world.open(middle := world.commit())
    if fate == "deleted":
        bottom.delete()
    else:
        bottom.refuse()
        bottom.close() if "closed" in fate else world.open_at(bottom.head, "release").merge()
    waits(world.open(middle), bottom)


@pytest.mark.parametrize("fate", ["closed", "merged without it"])
def test_a_middle_commit_that_was_taken_back_does_not_land_on_an_older_request(world, fate):
    bottom = world.open(middle := world.commit())
    top = world.open(middle)
    waits(top, bottom)
    if fate == "closed":
        bottom.close()
    else:
        bottom.amend()
        bottom.merge()
    assert "was closed or moved since it was asked for" in top.look()
    assert top.ask() == ""


def test_one_that_moved_between_two_other_branches_holds_up_nothing(world):
    backport = world.open(target="older-release")
    pull = world.open(backport.head)
    backport.retarget()
    backport.close()
    assert pull.ask() == ""


@pytest.mark.parametrize("is_retargeted", [False, True])
def test_a_layer_that_goes_releases_no_top_on_an_older_request(world, is_retargeted):
    layer = world.open(target="feature")
    top = world.open(layer.head)
    waits(top, layer)
    if is_retargeted:
        layer.retarget()
    layer.close()
    assert "was closed or moved" in top.look()
    assert top.ask() == ""


def test_a_layer_that_was_refused_counts_once_it_is_closed(world):
    layer = world.open(target="feature")
    layer.refuse()
    layer.close()
    waits(world.open(layer.head), layer)


def test_a_bottom_is_not_cleared_by_being_moved_and_merged_without_an_approval(world):
    bottom = world.open()
    bottom.approve(dismissed=True)
    bottom.approve(by="eve")
    bottom.retarget()
    bottom.merge()
    waits(world.open(bottom.head), bottom)


def test_a_bottom_that_is_moved_approved_and_merged_releases_no_top_on_an_older_request(world):
    bottom = world.open()
    top = world.open(bottom.head)
    top.ask()
    bottom.retarget()
    bottom.approve()
    bottom.merge()
    assert "was closed or moved" in top.look()
    assert top.ask() == ""


@pytest.mark.parametrize("was_seen", [True, False])
def test_a_rewrite_that_is_reviewed_and_undone_in_one_outage_lifts_no_cancel(world, was_seen):
    first = (bottom := world.open(world.commit())).head
    seen = bottom.push() if was_seen else None
    with world.down():
        cancelled = seen or bottom.push()
        bottom.say("/cancel")
        bottom.amend(first)
        bottom.approve(dismissed=True)
        bottom.push(cancelled)
    bottom.merge(squash=True)
    lands_only_once_asked_again(world.open(bottom.head))
