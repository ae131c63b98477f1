"""Where a change forks from main, which a control's diff starts from."""

from tests.git.rig import run_git


async def test_where_a_change_forks_is_known_without_git_once_anything_is_merged(leader, host, monkeypatch):
    main = await leader.land(parent := host.change("parent"))
    child, sibling = host.change("child", parent), host.change("sibling")
    await leader.merged(main.history, child, main.history)
    await leader.mirror.require([sibling])
    monkeypatch.delattr(type(leader.mirror), "git")
    assert [await leader.merger.fork_of(each, main.history) for each in (child, sibling)] == [
        parent,
        host.first,
    ]


async def test_where_a_landed_change_forked_from_each_earlier_main_is_known_without_git(
    leader, host, monkeypatch
):
    parent = host.change("parent")
    main = await leader.land(host.change("first"), parent, child := host.change("child", parent))
    await leader.merged(main.history, host.change("next"), main.history)
    earlier = run_git(leader.mirror.git_dir, "rev-list", "--first-parent", f"{main.commit}^").split()
    monkeypatch.delattr(type(leader.mirror), "_run")
    assert [await leader.merger.fork_of(child, each) for each in earlier] == [parent, host.first, host.first]
