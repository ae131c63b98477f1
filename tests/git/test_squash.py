import pytest

from tests.git.rig import LINES
from tollgate.errors import Conflict

PARENT = LINES.replace("line 3", "parent")


@pytest.fixture
async def leader(leaders):
    return await leaders.next(merge_method="squash")


@pytest.mark.parametrize("text", [LINES.replace("line 3", "child"), LINES], ids=["edits", "undoes"])
@pytest.mark.parametrize("meanwhile", ["nothing", "failover", "outside push"])
async def test_a_child_merges_after_its_parent_was_squashed(host, leaders, leader, text, meanwhile):
    parent = host.commit(host.first, {"src/lines.txt": PARENT})
    child = host.commit(parent, {"src/lines.txt": text, "child": "x"})
    await leader.land(parent)
    await leader.land(host.change("between"))
    if meanwhile == "outside push":
        host.set_main(host.change("outside", host.main))
    if meanwhile != "nothing":
        leader = await leaders.next(merge_method="squash")

    assert await leader.mirror.covers(await leader.origin.read_main(), child) == (child,)
    await leader.land(child)
    assert host.git("show", "main:src/lines.txt") == text.strip()
    assert host.git("rev-list", "--merges", "main") == ""


async def test_a_squashed_commit_is_in_main_even_once_its_branch_is_gone(host, leaders, leader):
    commit = host.change("a")
    await leader.land(commit)
    host.set_main(host.change("outside", host.main))
    await leader.land(host.change("b"))
    host.forget_branches()

    new = await leaders.next(merge_method="squash")
    main = await new.origin.read_main()
    assert main == await leader.origin.read_main()
    assert isinstance((await new.mirror.inspect([commit], main))[0], Conflict)


async def test_a_change_that_a_rewind_took_off_main_can_land_again(host, leader):
    kept, dropped = host.change("kept"), host.change("dropped")
    before = await leader.land(kept)
    await leader.land(dropped)
    host.set_main(before.commit)
    main = await leader.origin.read_main()
    assert [await leader.mirror.covers(main, commit) for commit in (kept, dropped)] == [(), (dropped,)]
    await leader.land(dropped)
    assert host.git("show", "main:src/dropped.txt") == "dropped"

    host.set_main(host.first)
    assert (await leader.origin.read_main()).history == host.first


async def test_a_squash_keeps_its_authors_and_their_words(host, leader):
    first = host.commit(host.first, {"a": "a"}, "Start\n\nBecause.", author="Bo")
    await leader.land(host.commit(first, {"b": "b"}, "Finish", author="Cy"))
    assert host.git("log", "-1", "--format=%an <%ae> by %cn", "main") == "Bo <bo@example.com> by Tollgate"
    assert (
        host.git("log", "-1", "--format=%(trailers:key=Co-authored-by)")
        == "Co-authored-by: Cy <cy@example.com>"
    )
    assert "* Start\n\nBecause.\n\n* Finish" in host.git("log", "-1", "--format=%B")
