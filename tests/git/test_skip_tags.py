"""One change's `[skip ci]` must not silence the host's run for the others in its push."""

import pytest

from tests.git.rig import approval
from tollgate.git.commits import LandingStep


async def land(host, leader, titles, *, carried=False):
    """Returns the messages that main has gained on its line."""
    changes = [approval(host.commit(host.first, {f"file-{n}": "x"}, t), t) for n, t in enumerate(titles)]
    main = await leader.origin.read_main()
    steps = await leader.steps(main, *changes)
    steps = [LandingStep(steps[-1].build, steps[-1].tree, changes)] if carried else steps
    commits, landed = await leader.origin.land(leader.mark, "one", main.commit, steps)
    assert host.git("rev-list", "--first-parent", "--reverse", f"{main.commit}..main").split() == list(
        commits
    )
    assert await leader.origin.read_main() == landed and host.tree("main") == steps[-1].tree
    return host.git("log", "--first-parent", "--format=%B", f"{main.commit}..main")


@pytest.mark.parametrize(("method", "carried"), [("merge", False), ("merge", True), ("squash", False)])
@pytest.mark.parametrize(
    ("titles", "kept", "gone"),
    [
        (["Fix", "Typo [skip ci]"], ["Typo (skip ci)"], ["[skip ci]"]),
        (["Typo [CI SKIP]", "Fix [no ticket]"], ["(CI SKIP)", "[no ticket]"], ["[CI SKIP]"]),
        (["Fix", "Typo ***NO_CI***", "Fix"], ["(NO_CI)"], ["***NO_CI***"]),
        (["Typo [skip ci]"], ["[skip ci]"], []),
        (["Typo [skip ci]", "Typo [no ci]"], ["[skip ci]", "[no ci]"], []),
        (
            ["Fix [skip netlify]", "Typo [skip netlify] [skip ci]"],
            ["[skip netlify] (skip ci)"],
            ["[skip ci]"],
        ),
    ],
)
async def test_a_tag_stays_only_if_every_change_has_it(host, leaders, method, carried, titles, kept, gone):
    messages = await land(host, await leaders.next(merge_method=method), titles, carried=carried)
    assert all(each in messages for each in kept) and not any(each in messages for each in gone)
