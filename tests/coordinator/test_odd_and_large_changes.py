"""A tree that can't be checked out is refused at approval, and a large change holds up no other."""

import asyncio
import subprocess

import pytest

from tests.coordinator.rig import until
from tests.coordinator.test_admission import at_once, request
from tollgate.base.errors import TollgateError
from tollgate.git.mirror import surveyor
from tollgate.git.mirror.remote import Remote


def link(target: str) -> str:
    return f"M 120000 inline link\ndata {len(target)}\n{target}\n"


def file(path: str) -> str:
    return f"M 100644 inline {path}\ndata 1\nx\n"


def deep(size: int) -> str:
    return ("d" * 199 + "/") * 20 + "f" * (size - 4000)


def can_be_cloned(host, commit: str, folder) -> bool:
    subprocess.run(["git", "clone", "--quiet", "--shared", "--no-checkout", host.path, folder], check=True)
    done = subprocess.run(["git", "-C", folder, "read-tree", "-u", "--reset", commit], capture_output=True)
    status = subprocess.run(["git", "-C", folder, "diff", "--quiet", commit], capture_output=True)
    return not done.returncode and not status.returncode


EDITS = {
    file("src/" + "n" * 273): "has 273 bytes, and file systems take 255",
    file("é" * 128): "has 256 bytes",
    file("d" * 256 + "/file"): "has 256 bytes",
    f"M 160000 {'1' * 40} {'m' * 256}\n": "has 256 bytes",
    file(deep(4096)): "has 4096 bytes, and Linux takes 4095",
    link("t" * 4096): "'link' has a target of 4096 bytes",
    link(""): "is empty or holds a NUL",
    link("a\0b"): "is empty or holds a NUL",
    file(".GIT/config"): "'.git'",
    file("n" * 255): None,
    file(deep(4095)): None,
    link("t" * 4095): None,
    file('"-a: \\n\\377*"') + file("readme"): None,
}


async def test_exactly_what_git_cannot_check_out_is_refused_with_its_cause(site, tmp_path):
    await site.elect()
    host, commits = site.host, []
    for number, (edit, cause) in enumerate(EDITS.items()):
        if ".GIT" in edit:
            inner = host.git("mktree", stdin=f"100644 blob {host.git('rev-parse', 'main:README')}\tconfig\n")
            tree = host.git("mktree", stdin=f"040000 tree {inner}\t.GIT\n")
            commits.append(host.git("commit-tree", "-mm", "-p", host.first, tree))
            host.git("update-ref", "refs/heads/hidden", commits[-1])
        else:
            commits.append(host.commit(host.first, {}, extra=edit))
        assert can_be_cloned(host, commits[-1], tmp_path / f"clone-{number}") == (cause is None), cause
    for answer, cause in zip(await at_once(site, *map(request, commits)), EDITS.values(), strict=True):
        if cause:
            assert type(answer) is TollgateError
            assert cause in str(answer)
        else:
            assert answer[1]


async def test_a_bad_name_that_a_later_commit_removes_is_no_obstacle(site):
    await site.elect()
    bad = site.host.commit(site.host.first, {"n" * 273: "x"})
    change = await site.approve(site.host.commit(bad, {"n" * 273: None, "short": "x"}))
    assert (await site.verdict(change.id)).state == "merged"


async def test_a_few_trees_that_stand_for_a_billion_files_are_refused(site, monkeypatch):
    monkeypatch.setattr(surveyor, "MOST_CHANGED", 50_000)
    await site.elect()
    host, entry = site.host, f"100644 blob {site.host.git('rev-parse', 'main:README')}"
    for _ in range(9):
        tree = host.git("mktree", stdin="".join(f"{entry}\t{name}\n" for name in range(10)))
        entry = f"040000 tree {tree}"
    host.git("update-ref", "refs/heads/bomb", bomb := host.git("commit-tree", "-mm", "-p", host.first, tree))
    with pytest.raises(TollgateError, match="changes over 50,000 files and directories"):
        await site.approve(bomb)


async def test_a_change_to_many_files_is_checked_aside_and_to_its_end(site, monkeypatch):
    monkeypatch.setattr(surveyor, "QUICKLY_SURVEYED", 10)
    go_on, whole = asyncio.Event(), surveyor.Surveyor.whole

    async def held(*arguments):
        await go_on.wait()
        return await whole(*arguments)

    monkeypatch.setattr(surveyor.Surveyor, "whole", held)
    leader = await site.elect()
    site.farm.held, files = True, {f"many/{number}": "x" for number in range(30)}
    good, bad = (site.host.commit(site.host.first, files | {name: "x"}) for name in ("z/z", "z/" + "z" * 256))
    large = asyncio.ensure_future(at_once(site, request(good), request(bad)))
    assert (await site.approve(site.host.change("small"))).id == 1
    go_on.set()
    (change, _), refusal = await large
    assert len(leader.leader.engine.state.changes[change.id].paths) == 31
    assert "has 256 bytes" in str(refusal)


async def test_a_small_child_does_not_overtake_its_large_parent(site, monkeypatch):
    monkeypatch.setattr(surveyor, "QUICKLY_SURVEYED", 10)
    await site.elect()
    await site.paused()
    site.farm.held, files = True, {f"many/{number}": "x" for number in range(30)}
    parent = site.host.commit(site.host.first, files)
    await site.approve(site.host.change("first"))
    child = site.host.commit(parent, dict.fromkeys(files) | {"kept": "x"})
    answers = await at_once(site, request(parent), request(child))
    assert [(change.id, change.commit) for change, _ in answers] == [(2, parent), (3, child)]


@pytest.fixture
def slow(monkeypatch):
    """A fetch of any of `slow.commits` takes until `slow.over` is set."""
    fetch = Remote.fetch

    async def slowed(self, git_dir, *arguments):
        if slowed.commits.intersection(arguments):
            slowed.fetches.append(arguments)
            await slowed.over.wait()
        await fetch(self, git_dir, *arguments)

    slowed.commits, slowed.over, slowed.fetches = set(), asyncio.Event(), []
    monkeypatch.setattr(Remote, "fetch", slowed)
    return slowed


@pytest.mark.parametrize("company", [2, 20])
async def test_a_long_fetch_holds_up_neither_its_batch_nor_later_ones_nor_landings(site, slow, company):
    await site.elect()
    await site.ask(lambda service: service.changes())
    large, *others = (site.host.change(f"c{number}") for number in range(1 + company))
    slow.commits.add(large)
    first, *rest = (asyncio.ensure_future(site.approve(commit)) for commit in (large, *others))
    await asyncio.gather(*rest)
    again = asyncio.ensure_future(site.approve(large))
    later = await site.approve(site.host.change("later"))
    assert (await site.verdict(later.id)).state == "merged"
    slow.over.set()
    assert (await first).id == (await again).id == later.id + 1
    assert slow.fetches.count((large,)) == 1
    await site.check()


async def test_a_child_does_not_overtake_the_parent_whose_commit_it_brings(site, slow):
    await site.elect()
    slow.commits.add(parent := site.host.change("parent"))
    first = asyncio.ensure_future(site.approve(parent))
    await until(lambda: slow.fetches)
    child = await site.approve(site.host.change("child", parent))
    assert (await first).id < child.id
