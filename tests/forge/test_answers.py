"""Which approval answers a request for changes, on a pull request that is then merged into another branch."""

import pytest


@pytest.fixture
def fix(world):
    """Of its two commits, the second has a request for changes."""
    fix = world.open(target="develop")
    fix.first, fix.refused = fix.head, fix.push()
    fix.refuse()
    return fix


def is_refused(world, commit):
    obstacle = world.open(commit).ask()
    assert not obstacle or "has requested changes" in obstacle
    return bool(obstacle)


@pytest.mark.parametrize("pushes_after", [0, 1])
def test_approving_a_correction_answers_it(world, fix, pushes_after):
    fix.approve(fix.push())
    for _ in range(pushes_after):
        fix.push()
    fix.merge()
    assert not is_refused(world, fix.head)


def test_approving_an_amended_head_clears_that_and_not_the_refused_commit(world, fix):
    fix.approve(fix.amend(world.commit(fix.first)))
    fix.merge()
    assert not is_refused(world, fix.head) and is_refused(world, fix.refused)


def test_the_approval_of_another_is_no_answer(world, fix):
    fix.approve(fix.push(), by="owner")
    fix.merge()
    assert is_refused(world, fix.head)


def test_approving_an_earlier_commit_is_no_answer(world, fix):
    fix.approve(fix.first)
    fix.merge()
    assert is_refused(world, fix.refused)


@pytest.mark.parametrize("fate", ["merge", "close"])
@pytest.mark.parametrize("pushes_after", [0, 1])
@pytest.mark.parametrize("is_beneath_approved", [False, True])
def test_a_rebase_sheds_no_refusal(world, fix, fate, pushes_after, is_beneath_approved):
    copy = fix.amend(beneath := world.commit())
    for _ in range(pushes_after):
        fix.push()
    if is_beneath_approved:
        fix.approve(beneath)
    getattr(fix, fate)()
    assert is_refused(world, copy) and is_refused(world, fix.head)


def test_a_push_after_an_approved_amendment_is_refused_as_it_may_be_the_refused_commit_again(world, fix):
    fix.approve(fix.amend(world.commit(fix.first)))
    fix.push()
    fix.merge()
    assert is_refused(world, fix.head) and is_refused(world, fix.refused)


def test_a_correction_that_was_dropped_is_no_answer(world, fix):
    fix.approve(fix.push())
    fix.amend(fix.refused)
    fix.merge()
    assert is_refused(world, fix.head)


def test_approving_a_commit_beneath_one_that_is_then_amended_is_no_answer(world, fix):
    fix.approve(fix.first)
    fix.amend(world.commit(fix.first))
    fix.merge()
    assert is_refused(world, fix.head)
