"""Stories that act on how a change stands or has ended. Each may meet another ending than it hopes for."""

import time

from verification.client import LONGEST_HOLD_SECONDS, TAKEN_OR_NOT, Client
from verification.tape import now


def retry_of_an_orphan(client: Client) -> None:
    """Its parent was withdrawn, and a sibling is still queued. Later the parent is named, twice."""
    with client.holding("-other") as other:
        with client.holding() as held:
            bottom = client.commit(held)
            commits = bottom, client.commit(parent=bottom), client.commit(other), client.commit(parent=bottom)
            parent, child, _, sibling = map(client.approve, commits)
            client.withdraw(parent)
        client.ending(child)
        client.retry([child], "child")
    client.ending(sibling)
    for _ in range(2):
        client.retry([parent], "parent")


def retry_of_a_broken_stack(client: Client) -> None:
    bottom = client.commit(client.marker("broken"))
    _, child = client.approve(bottom), client.approve(client.commit(parent=bottom))
    client.ending(child)
    client.retry([child], "child", alone=client.random.random() < 0.5)


def revert_sent_twice(client: Client) -> None:
    """A late copy of the request comes after the revert was withdrawn, and another once it has merged."""
    change = client.approve(client.commit(parent=client.commit()))
    if client.ending(change) == "merged":
        client.withdraw(first := client.revert(change))
        client.revert(change)
        client.wait(1)
        if client.random.random() < 0.5:
            client.ending(client.revert(change, replaces=first))
            client.revert(change)


def revert_of_a_merge_by_hand(client: Client) -> None:
    """Two changes share a commit, which the first one lands. The revert of the second must leave it."""
    shared = client.commit()
    with client.holding() as held:
        one, other = client.commit(parent=shared), client.commit(held, shared)
        first, second = client.approve(one), client.approve(other)
        if client.ending(first) != "merged":
            return
        client.origin.push_past_the_gate(client.own_file(2) | held, [other])
    if client.ending(second) == "merged":
        client.revert(second)


def work_on_a_reverted_branch(client: Client) -> None:
    """One commit is approved behind the revert, and one after it has landed."""
    first = client.commit()
    if client.ending(change := client.approve(first)) == "merged":
        revert = client.revert(change)
        client.approve(client.commit(parent=first), expect=TAKEN_OR_NOT)
        client.ending(revert)
        client.approve(client.commit(parent=first), expect=TAKEN_OR_NOT)


def undo(client: Client) -> None:
    """A child takes back a file of its queued parent, so the two together don't differ from main there."""
    with client.holding() as held:
        parent = client.commit(held)
        client.approve(parent)
        client.approve(client.commit(dict.fromkeys(client.own_file(0)), parent))
        time.sleep(client.run / 2)


def merged_main(client: Client) -> None:
    """A branch goes on after it has landed, conflicts with a later change, and then merges main."""
    first = client.commit()
    own = client.own_file(0)
    second = client.commit(dict.fromkeys(own, "ours"), first)
    if client.ending(client.approve(first)) == "merged":
        client.ending(client.approve(client.commit(dict.fromkeys(own, "theirs"))))
        client.approve(client.commit(client.own_file(1) | dict.fromkeys(own, "both"), merging=second))


def late_condition(client: Client) -> None:
    """A second approval of a queued commit adds an `after`, which then fails."""
    with client.holding() as held:
        commit = client.commit(held)
        client.approve(commit)
        other = client.approve(client.commit(client.marker("broken")))
        client.approve(commit, f"{client.name}/after", expect=TAKEN_OR_NOT, after=other)


def wrong_date(client: Client) -> None:
    """A commit from a clock that is a day ahead is approved again, well below the tip of main."""
    base = client.origin.base()
    commit = client.commit(parent=base, skew=86400)
    if client.ending(client.approve(commit)) == "merged":
        for _ in range(8):
            # Git's dates are whole seconds.
            time.sleep(1)
            last = client.approve(client.commit(parent=base))
        client.ending(last)
        client.approve(commit, f"{client.name}/again", expect=(409,))


def odd_encoding(client: Client) -> None:
    """The subject decodes to half a surrogate pair."""
    client.approve(client.commit(utf_7="Half +2AA- a character"), expect=(200, 201, 400))


def failure_made_void(client: Client) -> None:
    """A change breaks a test of an earlier one. That one lands, and then the failed build becomes void."""
    test, reports = f"left-{client.name}/half.{client.shard}", client.recorder.reports
    with client.holding("-between") as between:
        with client.holding() as held:
            base, deadline = client.origin.base(), now() + LONGEST_HOLD_SECONDS
            files = {test: "left"} | held, between, {test.replace("left", "right"): "right"}
            first, neighbour, _ = (client.approve(client.commit(each, base)) for each in files)
            while test not in reports.failed_in_chain and now() < deadline:
                time.sleep(0.1)
        client.ending(first)
        if client.random.random() < 0.5:
            client.origin.push_past_the_gate({}, [])
        client.withdraw(neighbour)


def docs(client: Client) -> None:
    """A job that selects by diff runs no test for it, so its pass says nothing of the test system."""
    client.project = "docs"
    client.approve(client.commit())


SEQUELS = [
    *(retry_of_an_orphan, retry_of_a_broken_stack),
    *(revert_sent_twice, revert_of_a_merge_by_hand, work_on_a_reverted_branch),
    *(undo, merged_main, late_condition, wrong_date, odd_encoding, failure_made_void, docs),
]
