"""No answer about ancestry depends on a commit's date."""

import random

import pytest

from tollgate.base.errors import Conflict


def dated(host, parents: list[str], seconds: int, name: str) -> str:
    person = f"Ada <ada@example.com> {seconds} +0000"
    links = "".join(f"parent {parent}\n" for parent in parents)
    blob = host.git("hash-object", "-w", "--stdin", stdin=name)
    tree = host.git("mktree", stdin=f"100644 blob {blob}\tname\n")
    body = f"tree {tree}\n{links}author {person}\ncommitter {person}\n\n{name}\n"
    commit = host.git("hash-object", "-tcommit", "-w", "--stdin", stdin=body)
    host.git("update-ref", f"refs/heads/{name}", commit)
    return commit


@pytest.mark.parametrize("ahead", [2 * 10**9, 2**34 + 5])
async def test_a_commit_from_a_fast_clock_is_seen_to_be_in_main(host, leader, ahead):
    tip = fast = dated(host, [host.first], ahead, "fast")
    for number in range(10):
        tip = dated(host, [tip], 10**8 + number, f"later-{number}")
    host.set_main(tip)
    child = host.change("child", fast)
    again, found = await leader.mirror.inspect([fast, child], await leader.origin.read_main())
    assert isinstance(again, Conflict)
    assert found.covers == (child,)


@pytest.mark.parametrize("graph", ["of the first commit", "of most", "damaged"])
async def test_every_walk_is_exact_in_a_tangle_of_dates(host, leader, graph):
    chance, held = random.Random(graph), {host.first: {host.first}}
    for number in range(80):
        parents = list(dict.fromkeys(chance.choices([*held][-4:], k=chance.choice((1, 1, 2)))))
        commit = dated(
            host, parents, chance.choice((1, 10**9, 2**33, 2**36)) + chance.randrange(99), f"c{number}"
        )
        held[commit] = {commit}.union(*(held[parent] for parent in parents))
        if number == 60 and graph != "of the first commit":
            host.set_main(commit)
            await leader.origin.read_main()
            await leader.mirror.maintenance._write_graph()
    if graph == "damaged":
        for path in leader.folder.glob("fetched.git/objects/info/commit-graphs/*.graph"):
            path.unlink()
        await leader.mirror.open()
    await leader.mirror.require(held)
    ancestry = leader.mirror.ancestry
    for _ in range(60):
        tip, without = chance.sample([*held], 2)
        assert set(await ancestry.between([tip], [without])) == held[tip] - held[without]
        assert await ancestry.holds(without, tip) == (tip in held[without])
        common = held[tip] & held[without]
        bases = common.difference(*(held[each] - {each} for each in common))
        assert set(await ancestry.merge_bases(tip, [without])) == bases
        assert set(await ancestry.independent(common)) == bases
        assert set(await ancestry.below_all([tip, without])) <= common


async def test_landings_are_found_behind_someones_pull(host, leader):
    before = await leader.land(host.change("a"))
    landed = await leader.land(host.change("b"))
    host.set_main(host.commit(host.change("hotfix"), {}, extra=f"merge {landed.commit}\n"))
    found = await leader.origin.landed_since(before.commit, await leader.origin.read_main())
    assert [each.commit for each in found] == [landed.commit]
