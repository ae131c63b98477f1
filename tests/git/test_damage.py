"""Whatever happens to the files of a mirror in use, its coordinator lives and lands the right tree."""

import contextlib
import os
import re

import pytest

from tests.git.harm import HARMS, SEEDS, damage_all
from tests.git.rig import LINES
from tests.pool.pids import descendants_with
from tollgate.base.errors import Unavailable
from tollgate.git.command import GitFailed, git, write_loose
from tollgate.git.mirror.mirror import FAILURES_TO_CHECK

TRIES = 4
FILES = {
    "indexes": "fetched.git/objects/pack/*.idx",
    "packs": "fetched.git/objects/pack/*.pack",
    "merges": "work.git/objects/??/*",
    "graphs": "fetched.git/objects/info/commit-graphs/*",
    "refs": "fetched.git/refs/**/*",
    "settings": "*.git/[cH][oE]*",
    "alternates": "work.git/objects/info/alternates",
}


async def test_reading_goes_on_after_the_death_of_its_git(host, leader):
    await leader.origin.read_main()
    for process in descendants_with(f"--git-dir={leader.mirror.git_dir}"):
        process.kill()
    with pytest.raises(Unavailable):
        leader.mirror.objects.read(tree := bytes.fromhex(host.tree("main")))
    assert b"README" in leader.mirror.objects.read(tree)


@pytest.mark.parametrize("seed", range(SEEDS))
@pytest.mark.parametrize("harm", HARMS)
@pytest.mark.parametrize("files", FILES)
async def test_damage_under_a_running_leader(host, leader, files, harm, seed):
    many = host.commit(host.first, {f"many/{number}/file": str(number) for number in range(200)})
    await leader.land(many, host.commit(host.first, {"src/lines.txt": LINES.replace("line 3", "ours")}))
    await leader.origin.read_main()
    await git(leader.mirror.maintenance.fetched, "commit-graph", "write", "--reachable", "--split")
    commit = host.commit(many, {"src/lines.txt": LINES.replace("line 9", "theirs"), "many/7/file": "new"})
    expected = host.git("merge-tree", "--write-tree", "main", commit)
    await leader.mirror.require([commit])

    damage_all(leader.folder.glob(FILES[files]), harm, seed)
    for _ in range(TRIES):
        with contextlib.suppress(Unavailable):
            await leader.land(commit)
            break
    assert host.tree("main") == expected
    host.git("fsck")


@pytest.mark.parametrize("depth", [1, 3])
async def test_a_hole_in_mains_history_refuses_no_approval(host, leader, depth):
    """Git reports one just below the tip. A deeper one, which the commit graph lacks, it passes over."""
    commit = host.change("a")
    await leader.mirror.require([commit])
    if depth > 1:
        await leader.mirror.inspect([commit], await leader.origin.read_main())
    before = set(leader.folder.glob("fetched.git/objects/pack/*"))
    host.set_main(host.change("hole"))
    await leader.origin.read_main()
    hole = set(leader.folder.glob("fetched.git/objects/pack/*")) - before
    for number in range(depth):
        host.set_main(host.change(f"tip-{number}", host.main))
    main = await leader.origin.read_main()
    for path in hole:
        path.unlink()
    with pytest.raises(Unavailable):
        await leader.mirror.inspect([commit], main)
    [found] = await leader.mirror.inspect([commit], await leader.origin.read_main())
    assert found.covers == (commit,)


async def test_a_commit_that_damage_shows_as_a_tree_is_fetched_again(host, leader):
    await leader.origin.read_main()
    commit, folder = host.change("a"), leader.mirror.maintenance.fetched
    tree = write_loose(folder, "tree", b"")
    (folder / "objects" / commit[:2]).mkdir(exist_ok=True)
    (folder / "objects" / tree[:2] / tree[2:]).replace(folder / "objects" / commit[:2] / commit[2:])
    with pytest.raises(Unavailable):
        await leader.mirror.fetch([commit])
    await leader.land(commit)
    assert host.tree("main") == host.tree(commit)


async def test_damage_that_only_a_new_commit_meets_is_found(host, leader):
    host.set_main(host.commit(host.first, {"old": "older"}))
    main = await leader.origin.read_main()
    blob = host.git("rev-parse", "main:old")
    for index in leader.folder.glob("fetched.git/objects/pack/*.idx"):
        listing = (await git(leader.mirror.git_dir, "verify-pack", "-v", str(index))).decode()
        for offset in re.findall(rf"^{blob} blob +\d+ \d+ (\d+)", listing, re.MULTILINE):
            (pack := index.with_suffix(".pack")).chmod(0o644)
            with pack.open("r+b") as file:
                # The header of a tag.
                os.pwrite(file.fileno(), b"\x45", int(offset))
    commit = host.change("a", host.main)
    for _ in range(FAILURES_TO_CHECK):
        with pytest.raises(Unavailable):
            await leader.mirror.inspect([commit], main)
    [found] = await leader.mirror.inspect([commit], await leader.origin.read_main())
    assert found.covers == (commit,)


async def test_a_reader_that_dies_does_not_make_a_commit_count_as_missing(leaders, host, monkeypatch):
    mirror = (await leaders.next()).mirror
    assert mirror.has(host.first)
    mirror.objects._reader._git.stop()
    assert mirror.has(host.first)
    mirror.objects._reader.close()
    with monkeypatch.context() as starved, pytest.raises(GitFailed):
        starved.setenv("PATH", "/nowhere")
        mirror.has(host.first)
