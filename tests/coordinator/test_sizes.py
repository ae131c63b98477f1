"""Whatever is acknowledged costs a bounded record, and a bounded turn of the event loop."""

import asyncio
import contextlib
import gc
import random
import time

import pytest

from tests.coordinator.backups import go_back_to_backup, take_backup
from tests.coordinator.rig import until
from tollgate.api.schemas import ApprovalRequest
from tollgate.base.errors import TollgateError
from tollgate.coordinator.approvals import admission, applicants
from tollgate.coordinator.landing import lander
from tollgate.coordinator.service import queries
from tollgate.core import records as r
from tollgate.core.apply import apply
from tollgate.core.model import Approval
from tollgate.core.requests import Requests, needs_of
from tollgate.core.state import State
from tollgate.git.mirror import inspection
from tollgate.git.objects import Commit

DEEP = "d/" * 1100
# The default lease, less the time between two renewals.
LONGEST_TURN_SECONDS = 1.5


@contextlib.asynccontextmanager
async def short_turns():
    """Counts the loop's own CPU time, so that a busy machine does not matter."""
    turns = []

    async def tick():
        while True:
            began = time.thread_time()
            await asyncio.sleep(0.01)
            turns.append(time.thread_time() - began)

    # A coordinator makes no full collections as it goes, and each would walk all that earlier tests left.
    gc.disable()
    ticker = asyncio.create_task(tick())
    await until(lambda: turns)
    try:
        yield
        count = len(turns)
        await until(lambda: len(turns) > count)
    finally:
        ticker.cancel()
        gc.enable()
    assert max(turns) < LONGEST_TURN_SECONDS


async def states(site, *commits):
    changes = [await site.approve(commit) for commit in commits]
    return [(await site.verdict(change.id)).state for change in changes]


async def test_two_changes_in_a_folder_deeper_than_pythons_stack_merge(site):
    host = site.host
    host.set_main(host.commit(host.first, {DEEP + "old": "x"}))
    await site.elect()
    commits = [host.commit(host.main, {DEEP + name: name}) for name in "ab"]
    assert await states(site, *commits) == ["merged", "merged"]


async def test_a_very_wide_folder_is_approved_merged_and_packed_in_short_turns(site):
    host, blob = site.host, site.host.git("rev-parse", "main:README")
    host.set_main(host.commit(host.first, {"data/README": "hello\n"}))
    names = ["README", *(f"case{number:07}" for number in range(500_000))]
    data = host.git("mktree", stdin="".join(f"100644 blob {blob}\t{name}\n" for name in names))
    wide = host.commit(host.main, {}, extra=f"M 040000 {data} data\n")
    small = host.commit(host.main, {"data/one": "x"})
    await site.elect()
    async with short_turns():
        assert await states(site, small, wide) == ["merged", "merged"]
    assert len(host.git("ls-tree", "main:data").splitlines()) == len(names) + 1


async def test_a_subject_that_decodes_to_half_a_character_is_approved(site):
    await site.elect()
    host, who = site.host, "Ada +2D0- <ada@example.com> 1000000000 +0000"
    head = f"tree {host.tree(host.change('A'))}\nparent {host.first}\nauthor {who}\ncommitter {who}\n"
    text = f"{head}encoding UTF-7\n\nFix +2D0- x\n"
    commit = host.git("hash-object", "-t", "commit", "-w", "--stdin", stdin=text)
    host.git("update-ref", "refs/heads/odd", commit)
    change = await site.verdict((await site.approve(commit)).id)
    assert (change.state, change.title, change.author) == ("merged", "Fix ? x", "Ada ?")


async def test_the_messages_of_one_approval_have_a_limit_together(site):
    await site.elect()
    first = site.host.commit(site.host.first, {"a": "a"}, "Add a\n\n" + "log\n" * 2**20)
    second = site.host.commit(first, {"b": "b"}, "Add b\n\n" + "log\n" * 2**20)
    with pytest.raises(TollgateError, match="over 8 MiB of messages and headers") as refusal:
        await site.approve(second)
    assert refusal.value.status == 400
    assert await states(site, first) == ["merged"]


async def test_a_huge_message_that_an_older_release_took_is_squashed_in_short_turns(site, monkeypatch):
    monkeypatch.setattr(inspection, "MOST_MESSAGE_BYTES", 2**40)
    site.configure("repo", merge_method="squash")
    commit = site.host.commit(site.host.first, {"a": "a"}, "Add a\n\n" + "a line of a log\n" * 7_000_000)
    await site.elect()
    async with short_turns():
        assert await states(site, commit) == ["merged"]
    assert site.host.git("log", "-1", "--format=%s", "main") == "Add a"


async def test_a_million_trailers_are_squashed_in_short_turns(site):
    site.configure("repo", merge_method="squash")
    trailers = "".join(f"{number:x}:\n" for number in range(1_000_000))
    first = site.host.commit(site.host.first, {"a": "a"}, "Add a\n\nSigned-off-by: Ada\n" + trailers)
    await site.elect()
    async with short_turns():
        assert await states(site, site.host.commit(first, {"b": "b"})) == ["merged"]


def test_a_codec_that_is_no_character_set_is_not_run():
    commit = Commit.parse(b"tree %s\nencoding punycode\n\nbcher-kva" % (b"0" * 40))
    assert commit.decode(commit.message) == "bcher-kva"


async def test_a_change_takes_only_so_many_keys(site, monkeypatch):
    monkeypatch.setattr(admission, "MOST_KEYS", 3)
    await site.elect()
    site.farm.held = True
    change = await site.approve(commit := site.host.change("A"))
    answers = await asyncio.gather(*(site.approve(commit, key) for key in "abcd"), return_exceptions=True)
    assert sorted(getattr(answer, "status", 200) for answer in answers) == [200, 200, 400, 400]
    assert (await site.approve(commit)).id == change.id


def test_an_ending_costs_nothing_for_the_changes_that_do_not_need_it():
    state = State()
    apply(state, r.MainMoved(0, "main", "tree", 1))
    for id in range(1, 50_001):
        needs = (id - 1,) if id > 1 else ()
        apply(state, r.Approved(0, Approval(id=id, commit=str(id), key=str(id), needs=needs)))
    began = time.thread_time()
    for id in range(1, 1001):
        apply(state, r.Arrived(0, id, "later", ""))
    assert time.thread_time() - began < LONGEST_TURN_SECONDS
    assert [state.changes[id].needs for id in state.queue[:2]] == [(), (1001,)]


def test_a_deep_stack_is_approved_in_a_short_turn():
    state, commits = State(), tuple(map(str, range(1000, 0, -1)))
    apply(state, r.MainMoved(0, "main", "tree", 1))
    for id in range(1, 1001):
        apply(state, r.Approved(0, Approval(id=id, commit=str(id), key=str(id), covers=commits[-id:])))
    top = Approval(id=1001, commit="top", key="top", covers=("top", *commits[:-1]))
    began = time.thread_time()
    for _ in range(applicants.BATCH):
        assert needs_of(state, top) == tuple(range(2, 1001))
    assert time.thread_time() - began < LONGEST_TURN_SECONDS


async def test_a_batch_covers_only_so_many_commits_and_leaves_none_unanswered(site, monkeypatch):
    monkeypatch.setattr(admission, "BATCH_COMMITS", 1)
    await site.elect()
    commits = [site.host.change(name) for name in "ABC"]
    assert [each.commit for each in await asyncio.gather(*map(site.approve, commits))] == commits


async def test_one_batch_does_not_take_the_queue_past_its_limit(site, monkeypatch):
    monkeypatch.setattr(admission, "MOST_QUEUED", 2)
    await site.elect()
    site.farm.held = True
    await site.approve(site.host.change("A"))
    requests = [ApprovalRequest(commit=site.host.change(name), key=name) for name in "BCDEF"]
    answers = await asyncio.gather(*map(site.current.service.approve, requests), return_exceptions=True)
    assert ["the queue is full" in str(each) for each in answers].count(True) == 4


async def test_many_arrivals_are_recorded_in_turns(site, monkeypatch):
    monkeypatch.setattr(lander, "ARRIVALS_SECONDS", -1)
    leader = await site.elect()
    site.farm.held = True
    commits = [site.host.first]
    for name in "ABCD":
        commits.append(site.host.change(name, commits[-1]))
        await site.approve(commits[-1])
    leader.checkpoints.done.clear()
    site.host.set_main(commits[3])
    await until(lambda: leader.checkpoints.done["store main_moved"])
    assert leader.checkpoints.done["store arrived"] == 3
    site.farm.held = False
    assert [(await site.verdict(id)).state for id in range(1, 5)] == ["merged"] * 4
    await site.check()


async def test_more_keys_than_a_row_holds_from_an_older_release_are_all_kept(site, request):
    await site.elect()
    site.farm.held = True
    change = await site.approve(commit := site.host.change("A"))
    await take_backup(site)
    leader = await site.elect()
    await site.ask(lambda service: service.changes())
    dice = random.Random(1)
    keys = ["".join(chr(dice.randrange(0x10000, 0x10FFFF)) for _ in range(256)) for _ in range(6500)]
    for key in keys:
        leader.leader.engine.request(Requests.repeat, commit, key)
    await site.ask(lambda service: service.withdraw(change.id))
    leader = await go_back_to_backup(site)
    await site.ask(lambda service: service.changes())
    request.getfixturevalue("eager_snapshots")
    await until(lambda: change.id not in leader.leader.engine.state.changes or leader.task.done())
    for key in (keys[0], keys[-1]):
        assert (await site.approve(commit, key)).id == change.id


async def test_a_story_that_would_be_too_large_keeps_its_deciding_build_and_the_latest(site, monkeypatch):
    await site.elect()
    change = await site.verdict((await site.approve(site.host.change("broken"))).id)

    async def shown():
        return [each.id for each in (await site.ask(lambda service: service.story(change.id))).builds]

    whole = await shown()
    monkeypatch.setattr(queries, "STORY_BYTES", 1)
    monkeypatch.setattr(queries, "BUILDS_AT_ONCE", 2)
    few = await shown()
    assert len(whole) > len(few) == 2
    assert change.build in few and max(few) >= max(whole)
