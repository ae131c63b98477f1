import asyncio
import contextlib
import functools
import os
import random
import re
import secrets
import shutil
import subprocess
from unittest import mock

import pytest
from structlog.testing import capture_logs

from tests.git.rig import LINES, approval, damage, full_disk, run_git
from tollgate.base.config import Repo
from tollgate.base.errors import Conflict, TollgateError
from tollgate.git.command import GitFailed, summarize, write_loose
from tollgate.git.mirror import fetcher as fetcher
from tollgate.git.mirror import maintenance, surveyor
from tollgate.git.mirror.inspection import Inspected
from tollgate.git.mirror.mirror import FAILURES_TO_CHECK
from tollgate.git.mirror.remote import OriginDown
from tollgate.git.mirror.surveyor import Survey
from tollgate.local.ports import reserve_ports


async def inspect(leader, *commits):
    return await leader.mirror.inspect(commits, await leader.origin.read_main())


async def test_a_commit_covers_what_lies_between_main_and_it(host, leader):
    parent = host.change("a")
    child = host.commit(parent, {"docs/é b.txt": "b", "README": None}, "Title\n\nBody", author="Bo")
    empty = host.commit(host.first, {}, "")
    host.set_main(host.change("elsewhere"))
    fork = host.first, frozenset([host.first])
    assert await inspect(leader, child, parent, empty) == [
        Inspected(
            child,
            (child, parent),
            Survey("Bo", "bo@example.com", "Title", ("README", "docs/é b.txt", "src/a.txt")),
            *fork,
        ),
        Inspected(parent, (parent,), Survey("Ada", "ada@example.com", "Add a", ("src/a.txt",)), *fork),
        Inspected(empty, (empty,), Survey("Ada", "ada@example.com", "", ()), *fork),
    ]


async def test_what_a_change_merged_from_main_is_not_its_own(host, leader):
    own, theirs = host.change("own"), host.change("theirs")
    host.set_main(theirs)
    merge = host.commit(own, {"src/theirs.txt": "theirs\n"}, extra=f"merge {theirs}\n")
    [found] = await inspect(leader, merge)
    assert (found.covers, found.survey.paths) == ((merge, own), ("src/own.txt",))


async def test_each_bad_commit_gets_its_own_reason_and_spoils_no_other(host, leader):
    good = host.change("good")
    blob = host.git("hash-object", "-w", "--stdin", stdin="new")
    hidden = host.git("mktree", stdin=f"100644 blob {blob}\t.git\n")
    host.git("tag", "-m", "A tag", "v1", good)
    reasons = {
        "1" * 40: "not on the origin",
        "0" * 40: "full id",
        "--upload-pack=id": "full id",
        good[:12]: "full id",
        blob: "not a commit",
        host.tree(host.first): "not a commit",
        host.git("rev-parse", "v1"): "not a commit",
        host.commit(None, {"other": "x"}): "no history in common",
        host.git("commit-tree", hidden, "-p", host.first, "-m", "x"): "'.git'",
        host.first: "already in main",
    }
    *errors, found = await inspect(leader, *reasons, good)
    assert found.covers == (good,)
    for error, reason in zip(errors, reasons.values(), strict=True):
        assert isinstance(error, TollgateError) and reason in str(error)
    assert [error.status for error in errors] == [400] * 9 + [409]


async def test_a_speculative_merge_cannot_be_approved(host, leader):
    merged = await leader.merged(host.first, host.change("a"))
    [error] = await inspect(leader, leader.mirror.objects.write_speculative(merged.tree, merged.heads))
    assert "not on the origin" in str(error)


async def test_at_most_a_thousand_commits_are_covered(host, leader):
    entry = "commit refs/heads/long\ncommitter A <a@example.com> 1100000000 +0000\ndata 0\n"
    host.git("fast-import", "--quiet", stdin=f"{entry}from {host.first}\n" + entry * 1499)
    tips = [host.git("rev-parse", f"long~{back}") for back in (0, 499, 500)]
    far, over, most, short = await inspect(leader, *tips, host.change("a"))
    assert "over 1000 commits" in str(far) and "over 1000 commits" in str(over)
    assert (len(most.covers), len(short.covers)) == (1000, 1)


async def test_paths_are_sampled_across_directories(host, leader):
    files = {f"a/{number}": "x" for number in range(500)} | {"m/one": "x", "z/two": "x"}
    [found] = await inspect(leader, host.commit(host.first, files))
    assert len(found.survey.paths) == 100 and {"m/one", "z/two"} <= set(found.survey.paths)


async def test_landed_commits_are_in_main(host, leader):
    landed, other = host.change("a"), host.change("b")
    main = await leader.land(landed)
    assert await leader.mirror.covers(main, other) == (other,)
    assert await leader.mirror.covers(main, landed) == ()
    assert isinstance((await inspect(leader, landed))[0], Conflict)


async def test_an_origin_that_is_down_is_not_the_authors_fault(host, leader):
    main, commit = await leader.origin.read_main(), host.change("a")
    generation = leader.mirror.generation
    host.path.rename(host.path.with_name("away"))
    with pytest.raises(OriginDown):
        await leader.mirror.inspect([commit], main)
    assert leader.mirror.generation == generation


async def test_a_missing_branch_is_named(leaders):
    with pytest.raises(OriginDown, match="no branch trunk"):
        await (await leaders.standby(branch="trunk")).mirror.refresh()


async def test_a_shallow_origin_is_named(host, leaders, tmp_path):
    host.set_main(host.change("a"))
    run_git(tmp_path, "clone", "--bare", "--depth=1", f"file://{host.path}", "shallow.git")
    leader = await leaders.standby(url=str(tmp_path / "shallow.git"))
    with pytest.raises(OriginDown, match="shallow clone"):
        await leader.mirror.refresh()
    run_git(tmp_path / "shallow.git", "fetch", "--unshallow")
    assert (await leader.mirror.refresh()).commit == host.main


async def test_a_sha256_origin_is_named(leaders, tmp_path):
    run_git(tmp_path, "init", "--object-format=sha256", "--initial-branch=main", "other")
    run_git(tmp_path / "other", "commit", "--allow-empty", "-m", "First")
    with pytest.raises(OriginDown, match="needs SHA-1"):
        await (await leaders.standby(url=str(tmp_path / "other"))).mirror.refresh()


@pytest.mark.parametrize("setting", ["url = nowhere", "pushurl = nowhere", "mirror = true"])
async def test_the_accounts_own_remote_is_not_ours(host, leaders, tmp_path, monkeypatch, setting):
    (tmp_path / "gitconfig").write_text(f'[remote "origin"]\n{setting}\n')
    monkeypatch.setenv("GIT_CONFIG_GLOBAL", str(tmp_path / "gitconfig"))
    assert (await (await leaders.next()).land(host.change("a"))).commit == host.main


async def test_what_git_finds_last_in_a_pack_is_refused_every_time(host, leader):
    # The new tree then comes as a delta, which git reads only after the file that it names.
    host.set_main(host.commit(host.first, {f"file-{number}": "x" for number in range(50)}))
    commit = host.commit(host.main, {".gitmodules": '[submodule "../x"]\npath = x\nurl = ./x\n'})
    for _ in range(2):
        [error] = await inspect(leader, commit)
        assert "disallowed submodule name" in str(error)


async def test_a_password_reaches_no_error_and_no_file(leaders):
    leader = await leaders.standby(url=f"http://gate:s3cret@127.0.0.1:{reserve_ports()}/repo.git")
    with pytest.raises(OriginDown) as caught:
        await leader.mirror.refresh()
    assert "s3cret" not in str(caught.value)
    assert not any(b"s3cret" in path.read_bytes() for path in leader.folder.rglob("*") if path.is_file())
    assert (
        summarize(b"fatal: can't reach 'https://me:p@ss@host/x'\n") == "fatal: can't reach 'https://host/x'"
    )


async def test_a_lock_left_by_a_killed_fetch_is_cleared(host, leader):
    (leader.folder / "fetched.git/refs/heads/main.lock").touch()
    host.set_main(host.change("a"))
    assert (await leader.origin.read_main()).commit == host.main


def _leave_a_ref_to_prune(host, leader):
    stale = f"{leader.mirror.pins_folder}gone"
    run_git(leader.folder / "fetched.git", "update-ref", stale, host.main)
    run_git(leader.folder / "fetched.git", "pack-refs", "--all")
    return stale


async def test_what_a_fetch_killed_while_pruning_leaves_is_cleared(host, leader):
    stale, generation = _leave_a_ref_to_prune(host, leader), leader.mirror.generation
    for name in ("packed-refs.new", "packed-refs.lock"):
        (leader.folder / "fetched.git" / name).touch()
    await leader.mirror.refresh()
    assert not leader.mirror.ref(stale) and leader.mirror.generation == generation


async def test_a_mirror_that_keeps_failing_a_fetch_fails_its_probe_and_is_rebuilt(host, leader, monkeypatch):
    # This stands for a leftover that the gate does not know of.
    monkeypatch.setattr("tollgate.git.mirror.mirror.lock_files", lambda _: [])
    stale = _leave_a_ref_to_prune(host, leader)
    (leader.folder / "fetched.git/packed-refs.new").touch()
    for fetch in (leader.mirror.refresh, leader.mirror.probe):
        with pytest.raises(OriginDown, match="mirror is at fault"):
            await fetch()
        await leader.mirror.refresh(pins=False)
    assert (await leader.mirror.refresh()).commit == host.main and not leader.mirror.ref(stale)


async def test_an_outage_of_the_origin_costs_no_mirror(host, leader):
    generation = leader.mirror.generation
    host.path.rename(host.path.with_name("away"))
    for _ in range(5):
        with pytest.raises(OriginDown, match=r"^can't fetch from the origin"):
            await leader.mirror.refresh()
    assert leader.mirror.generation == generation


def _damage_packs(folder):
    for pack in folder.glob("fetched.git/objects/pack/*.pack"):
        damage(pack)


def _delete_packs(folder):
    for pack in folder.glob("fetched.git/objects/pack/*"):
        pack.unlink()


def _empty_loose_objects(folder):
    for loose in folder.glob("work.git/objects/??/*"):
        loose.unlink()
        loose.touch()


def _garble_ref(folder):
    (folder / "fetched.git/refs/heads/main").write_bytes(b"\0" * 41)


@pytest.mark.parametrize(
    "harm", [_damage_packs, _delete_packs, _empty_loose_objects, _garble_ref, shutil.rmtree]
)
async def test_a_damaged_mirror_rebuilds_itself(host, leader, harm):
    await leader.land(host.change("a"))
    commit = host.change("b")
    await leader.merged(host.main, commit)
    await leader.merger.close()
    harm(leader.folder)
    with contextlib.suppress(GitFailed, OriginDown):
        await leader.land(commit)
    await leader.origin.move_fence(leader.mark)
    await leader.land(host.change("c", commit))
    assert host.git("ls-tree", "--name-only", "main:src").split() == ["a.txt", "b.txt", "c.txt", "lines.txt"]


@pytest.mark.parametrize("found", ["at the start", "by git's words", "by failures alone"])
async def test_a_standby_rebuilds_a_mirror_with_a_damaged_index(host, leaders, monkeypatch, found):
    mirror = (await leaders.standby()).mirror
    await mirror.refresh()
    _damage_packs(mirror.maintenance.fetched.parent)
    # So many complaints about indexes push git's last words out of the error.
    [index] = mirror.maintenance.fetched.glob("objects/pack/*.idx")
    content = index.read_bytes()
    for number in range(30):
        shutil.copy(index.with_suffix(".pack"), index.with_name(f"pack-{number:040}.pack"))
        index.with_name(f"pack-{number:040}.idx").write_bytes(content[:8] + b"\x7f" + content[9:])
    host.set_main(host.change("a"))
    if found == "at the start":
        await mirror.open()
        assert not list(mirror.maintenance.fetched.glob("objects/pack/*"))
    elif found == "by failures alone":
        monkeypatch.setattr("tollgate.git.mirror.mirror.is_local_fault", lambda *_: False)
        monkeypatch.setattr("tollgate.git.mirror.remote._LOCAL_TROUBLE", re.compile("$^"))
    for _ in range(FAILURES_TO_CHECK if found == "by failures alone" else 1):
        with contextlib.suppress(GitFailed, OriginDown):
            await mirror.refresh()
    assert (await mirror.refresh()).commit == host.main
    run_git(mirror.maintenance.fetched, "fsck")


async def test_a_sound_mirror_outlasts_a_restart(leader):
    await leader.mirror.refresh()
    packs = set(leader.folder.glob("fetched.git/objects/pack/*"))
    await leader.mirror.open()
    assert packs and packs == set(leader.folder.glob("fetched.git/objects/pack/*"))


async def test_a_full_disk_blames_no_commit_and_leaves_nothing_behind(host, leader):
    main = await leader.origin.read_main()
    commit = host.commit(host.first, {"large": os.urandom(2**20).hex()})
    with full_disk(), pytest.raises(OriginDown):
        await leader.mirror.inspect([commit], main)
    assert not list(leader.folder.rglob("tmp*"))
    assert (await leader.land(commit)).commit == host.main


async def test_a_full_disk_keeps_no_part_of_mains_pack(host, leader):
    host.set_main(host.commit(host.first, {"large": os.urandom(2**20).hex()}))
    with full_disk(), pytest.raises(OriginDown):
        await leader.origin.read_main()
    assert not list(leader.folder.rglob("tmp*"))
    assert (await leader.origin.read_main()).commit == host.main


async def test_a_commit_that_landed_is_known_without_a_fetch(host, leader):
    main = await leader.land(host.change("a"))
    host.path.rename(host.path.with_name("away"))
    with pytest.raises(OriginDown):
        await leader.origin.read_main()
    assert isinstance((await leader.mirror.inspect([main.commit], main))[0], Conflict)


@pytest.mark.usefixtures("eager_sweeps")
async def test_a_sweep_spares_what_was_written_after_its_announcement(host, leader):
    await leader.mirror.maintenance.tidy()
    await asyncio.sleep(0.05)
    dropped = (await leader.merged(host.change("a"), host.change("b"))).tree
    await leader.mirror.maintenance.tidy()
    assert leader.mirror.has(dropped, "tree")


@pytest.mark.usefixtures("eager_sweeps")
async def test_a_merged_file_that_was_swept_is_merged_again(host, leader):
    ours, theirs = (
        host.commit(host.first, {"src/lines.txt": LINES.replace(line, "edited")})
        for line in ("line 3", "line 9")
    )
    onto = await leader.merged(host.first, ours, host.first)
    dropped = (await leader.merged(onto, theirs, host.first)).tree
    await asyncio.sleep(0.05)
    for _ in range(2):
        await leader.mirror.maintenance.tidy()
    assert not leader.mirror.has(dropped, "tree")
    await leader.mirror.git("rev-list", "--objects", (await leader.merged(onto, theirs, host.first)).tree)


async def test_a_sweep_is_announced_once_the_merges_fill_their_room(leader, monkeypatch):
    # The size is estimated from one folder of 256, in which the fence's own objects may happen to be.
    at_first = leader.mirror.maintenance._work_bytes()
    assert at_first <= 3 * 256 * os.statvfs(leader.mirror.maintenance.git_dir).f_bsize
    monkeypatch.setattr(maintenance, "MOST_WORK_BYTES", at_first + 2**16)
    await leader.mirror.maintenance.tidy()
    assert not leader.mirror.maintenance.sweeps
    for number in range(2000):
        write_loose(leader.mirror.git_dir, "blob", str(number))
    await leader.mirror.maintenance.tidy()
    assert leader.mirror.maintenance.sweeps == 1


async def test_merges_that_have_filled_a_small_disk_are_swept(leader, monkeypatch):
    unused = [write_loose(leader.mirror.git_dir, "blob", str(number)) for number in range(2000)]
    full = shutil.disk_usage(leader.folder)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: full)
    monkeypatch.setattr(leader.mirror.maintenance, "_repack_fetched", mock.AsyncMock(side_effect=OSError))
    for _ in range(2):
        with pytest.raises(OSError):
            await leader.mirror.maintenance.tidy()
    assert not leader.mirror.objects.kind(unused[0])


@pytest.mark.usefixtures("eager_sweeps")
async def test_merges_that_nobody_holds_are_swept_and_the_others_stay_whole(host, leader):
    a, b, c = (host.commit(host.first, {f"src/{name}/f": name, "README": "new"}) for name in "abc")
    first = await leader.merged(host.first, host.change("first"), host.first)
    held = await leader.merged(await leader.merged(first, a, host.first), b, host.first)
    dropped = (await leader.merged(first, c, host.first)).tree
    await asyncio.sleep(0.05)
    await leader.mirror.maintenance.tidy()
    assert leader.mirror.has(dropped, "tree")
    await leader.mirror.maintenance.tidy()
    assert not leader.mirror.has(dropped, "tree")
    await leader.mirror.git("rev-list", "--objects", held.tree, *held.heads)
    host.path.rename(host.path.with_name("away"))
    assert (await leader.merged(first, c, host.first)).tree == dropped
    await leader.mirror.git("rev-list", "--objects", dropped, (await leader.merged(held, c)).tree)


async def test_tidying_keeps_commits_that_no_ref_names(host, leader, monkeypatch):
    monkeypatch.setattr(maintenance, "MOST_PACKS", 2)
    monkeypatch.setattr(maintenance, "MOST_LOOSE", -1)
    onto = host.first
    for name in "abcdef":
        onto = await leader.merged(onto, host.change(name))
    await leader.mirror.maintenance.tidy()
    assert len(list(leader.folder.glob("fetched.git/objects/pack/*.pack"))) <= 2
    merged = await leader.merged(onto, host.change("g"))
    assert len((await leader.mirror.git("ls-tree", f"{merged.tree}:src")).splitlines()) == 8


async def test_a_large_commit_is_not_sent_back_with_its_pin(host, leader, monkeypatch):
    monkeypatch.setattr(fetcher, "LARGE_PACK_BYTES", 100_000)
    commit = host.commit(host.first, {"large": secrets.token_hex(200_000)})
    # A branch that has moved on does not tell a push that the origin has this commit.
    host.git(
        "update-ref",
        host.git("for-each-ref", "--format=%(refname)", f"--points-at={commit}"),
        host.change("on", commit),
    )
    host.git("config", "receive.unpackLimit", "1")
    host.hook("pre-receive", 'find "$GIT_QUARANTINE_PATH" -type f -size +100k >>received')
    await leader.origin.pin(leader.mark.epoch, 1, [approval(commit)])
    assert (host.path / "received").read_text() == ""


@pytest.mark.parametrize("after", ["its approval", "merge", "squash"])
async def test_a_large_commit_is_not_fetched_again_with_the_next(host, leaders, monkeypatch, after):
    monkeypatch.setattr(fetcher, "LARGE_PACK_BYTES", 100_000)
    leader = await leaders.next(merge_method="squash" if after == "squash" else "merge")
    parent = host.commit(host.first, {"large": secrets.token_hex(200_000)})
    await leader.mirror.require([parent])
    if after != "its approval":
        parent = (await leader.land(parent)).commit
    await leader.mirror.require([host.change("next", parent)])
    assert sum(pack.stat().st_size > 100_000 for pack in leader.folder.rglob("*.pack")) == 1


async def test_an_unexpected_error_in_tidying_is_logged_and_tidying_goes_on(tmp_path, monkeypatch):
    monkeypatch.setattr(maintenance, "TIDY_SECONDS", 0)
    keeper, calls = maintenance.Maintenance(tmp_path, Repo(url="x")), asyncio.Queue()

    async def tidy():
        calls.put_nowait(None)
        raise KeyError("a bug")

    keeper.tidy = tidy
    with capture_logs() as logged:
        await keeper.open()
        for _ in range(2):
            await asyncio.wait_for(calls.get(), 30)
        await keeper.close()
    assert logged[0]["exc_info"]


async def test_a_mirror_opens_after_it_held_attributes_deeper_than_pythons_stack(leader):
    deep = leader.mirror.scratch / ("d/" * 1100)
    subprocess.run(["mkdir", "-p", deep], check=True)  # noqa: ASYNC221
    await leader.mirror.close()
    await leader.mirror.open()
    assert not any(leader.mirror.scratch.iterdir())
    assert not any(leader.folder.glob("discarded-*"))


@pytest.mark.parametrize("fault", ["a padded mode", "a long attribute line"])
async def test_a_commit_is_not_refused_for_an_old_object_of_main(host, leader, fault):
    files = {f"lib/f{number}": "x" for number in range(20)} | {"lib/sub/s": "s"}
    old = host.commit(
        host.first, files | ({} if "mode" in fault else {".gitattributes": "a" * 3000 + " text\n"})
    )
    if "mode" in fault:
        git = functools.partial(subprocess.run, cwd=host.path, capture_output=True, check=True)
        padded = git(["git", "cat-file", "tree", f"{old}:lib"]).stdout.replace(b"40000 sub", b"040000 sub")
        lib = git(
            ["git", "hash-object", "-ttree", "-w", "--literally", "--stdin"], input=padded
        ).stdout.decode()
        old = host.git("commit-tree", "-mOld", host.git("mktree", stdin=f"040000 tree {lib.strip()}\tlib\n"))
    host.set_main(old)
    await leader.origin.read_main()
    [found] = await inspect(leader, commit := host.commit(old, {"lib/f1": "edited"}))
    assert found.covers == (commit,)


async def test_an_old_file_is_checked_once_it_becomes_an_attribute_file(host, leader):
    host.set_main(host.commit(host.first, {"notes": (text := "a" * 3000 + " text\n")}))
    await leader.origin.read_main()
    [refusal] = await inspect(leader, host.commit(host.main, {".gitattributes": text}))
    assert "gitattributesLineLength" in str(refusal)


async def test_a_crowd_of_unpushed_commits_holds_up_no_pushed_one(host, leader):
    pushed, inner = host.change("a"), host.change("b")
    host.git(
        "update-ref",
        host.git("for-each-ref", "--format=%(refname)", f"--points-at={inner}"),
        host.change("c", inner),
    )
    unpushed = [secrets.token_hex(20) for _ in range(fetcher.FEW_COMMITS)]
    async with contextlib.AsyncExitStack() as slots:
        for _ in range(fetcher.MOST_DOUBTFUL_FETCHES):
            await slots.enter_async_context(leader.mirror._fetcher._doubtful_slots)
        await leader.mirror.start_fetching([inner, *unpushed, pushed])
        assert await leader.mirror.fetch([pushed, host.change("later")]) == {}
    problems = await leader.mirror.fetch([inner, *unpushed])
    assert list(problems) == unpushed and all("push it first" in str(each) for each in problems.values())


async def test_another_process_surveys_as_this_one_does(host, leader, monkeypatch):
    commits = [
        host.change("a"),
        host.commit(host.first, {"n" * 256: "x"}),
        host.commit(host.first, {}, "fixup! É"),
    ]
    here = await inspect(leader, *commits)
    monkeypatch.setattr(surveyor, "FEW_CHANGES", 0)
    monkeypatch.setattr(leader.mirror.objects, "read_tree", None)
    assert list(map(repr, await inspect(leader, *commits))) == list(map(repr, here))


async def test_damage_that_another_process_meets_has_the_mirror_checked(host, leader):
    await leader.mirror.refresh()
    with pytest.raises(GitFailed):
        await leader.mirror.surveyor.whole(host.first, host.change("never fetched"))
    assert leader.mirror.objects.suspect


async def test_each_of_many_related_commits_covers_what_git_lists(host, leader):
    chance, commits = random.Random(1), [host.first]
    for number in range(25):
        first, second = chance.choice(commits[-3:]), chance.choice(commits)
        merge = f"merge {second}\n" * (first != second and number % 4 == 0)
        commits.append(host.commit(first, {f"f{number}": "x"}, extra=merge))
    host.set_main(commits[2])
    asked = chance.sample(commits, 15)
    for commit, span in (await leader.mirror.spans(asked, await leader.origin.read_main())).items():
        listed = host.git("rev-list", "--parents", commit, "^main").splitlines()
        parents = {each: rest for each, *rest in map(str.split, listed)}
        if not parents:
            assert isinstance(span, Conflict)
            continue
        assert sorted(span.covers) == sorted(parents)
        assert span.forks == {each for rest in parents.values() for each in rest} - parents.keys()
        assert all(set(parents[each]).isdisjoint(span.covers[:n]) for n, each in enumerate(span.covers))
