"""The base of a job that declares nothing: every file shows against it, and its contents are main's."""

import contextlib
import random

import pytest
from msgspec.structs import replace

from tests.worker.machine import Machine
from tests.worker.sources import with_lfs
from tollgate.git import every_file
from tollgate.git.reader import ObjectReader
from tollgate.packs.faults import MachineFault
from tollgate.worker.checkout import git_dir
from tollgate.worker.reaper.open_watch import OpenWatch

SCRIPT = "#!/bin/sh\necho it runs\n"


def inline(mode, path, content):
    return f"M {mode} inline {path}\ndata {len(content)}\n{content}\n"


ALL_SORTS = (
    inline(100755, "bin/script", SCRIPT)
    + inline(100755, "bin/data", "not a script\n")
    + inline(120000, "link", "bin/script")
    + inline(120000, "absolute", "/bin/sh")
    + inline(100644, "deep/er/empty", "")
    + inline(100644, "api", "one\ntwo\n")
    + f"M 160000 {'1' * 40} vendor/lib\n"
)


@pytest.fixture
async def machine(machine, monkeypatch):
    """Its main has an entry of every sort, and its tickets ask for every file."""
    supply = machine.supply

    async def with_every_file(*commits):
        given = await supply(*commits)
        checkout = replace(given.ticket.checkout, submodules=False)
        return given._replace(ticket=replace(given.ticket, every_file=True, checkout=checkout))

    monkeypatch.setattr(machine, "supply", with_every_file)
    await machine.network.leader.land(machine.host.commit(machine.host.first, {}, extra=ALL_SORTS))
    return machine


def paths(machine, *arguments):
    return set(machine.git(*arguments).splitlines())


def check_that_all_show(machine):
    files = paths(machine, "ls-tree", "-r", "--name-only", "HEAD")
    true_diff = paths(machine, "diff", "--name-status", "origin/main^", "HEAD")
    assert paths(machine, "diff", "--name-only", "origin/main...HEAD") == files | {
        line.split("\t")[1] for line in true_diff
    }
    assert paths(machine, "diff", "--name-status", "origin/main...HEAD") >= true_diff
    assert machine.git("rev-parse", "origin/main^") == machine.host.main
    machine.git("fsck", "--strict")


@pytest.mark.parametrize(
    ("files", "extra"),
    [
        pytest.param(
            {"api": "one\n", "new/file": "", "deep/er/empty": None}, "", id="edits, adds and deletes"
        ),
        pytest.param({}, inline(100755, "api", "one\ntwo\n"), id="only makes a file executable"),
        pytest.param({}, inline(100755, "bin/script", SCRIPT + "\n"), id="makes the base's own edit"),
        pytest.param({"deep": None}, inline(100644, "api/file", ""), id="puts a folder in a file's place"),
        pytest.param({}, "", id="changes nothing"),
    ],
)
async def test_every_file_shows_and_what_really_differs_shows_as_it_is(machine, files, extra):
    await machine.build(machine.host.commit(machine.host.main, files, extra=extra))
    check_that_all_show(machine)


async def test_so_it_is_with_one_checkout_through_many_random_trees(machine, monkeypatch):
    monkeypatch.setattr(git_dir, "SPARE_OBJECTS", 5)
    host, chance = machine.host, random.Random(1)
    for _ in range(12):
        names = ("/".join(chance.choices("ab", k=chance.randint(1, 3))) for _ in range(3))
        edits = (inline(chance.choice((100644, 100755, 120000)), name, chance.choice("xy")) for name in names)
        await machine.build(change := host.commit(host.main, {}, extra="".join(edits)))
        check_that_all_show(machine)
        if chance.random() < 0.5:
            await machine.network.leader.land(change)


async def test_a_path_may_be_deeper_than_pythons_stack(machine):
    host, deep = machine.host, "d/" * 1100
    await machine.network.leader.land(host.commit(host.main, {f"{deep}a": "", f"e/{deep}a": ""}))
    try:
        await machine.build(host.commit(host.main, {f"{deep}b": ""}))
        assert paths(machine, "diff", "--name-only", "origin/main", "HEAD") >= {f"{deep}a", f"e/{deep}a"}
    finally:
        machine.workspace.erase()


async def test_only_the_changes_add_lines(machine):
    await machine.build(machine.host.commit(machine.host.main, {"api": "one\ntwo\nthree\n"}))
    patch = machine.git("diff", "origin/main...HEAD", "--", ":!link", ":!absolute", ":!vendor").splitlines()
    assert [line for line in patch if line[0] in "+-" and line[1:3] not in ("++", "--")] == ["+three", "-"]


@pytest.mark.parametrize(
    "command",
    [
        'test "$(git show origin/main:api)" = "$(printf "one\\ntwo")"',
        "git show origin/main:bin/data | cmp - bin/data",
        'git worktree add "$TMPDIR/base" main && cd "$TMPDIR/base" && ./link && ./absolute -c bin/script',
        "git checkout -q origin/main && bin/script && grep two api && git checkout -q - && ! grep two api",
        "git config core.fileMode false && git diff --name-only origin/main | grep -x README",
        "git fetch origin main && git diff --name-only FETCH_HEAD HEAD | grep -x README",
        'git clone -q "$(git remote get-url origin)" "$TMPDIR/clone" && grep two "$TMPDIR/clone/api"',
        'test "$(git rev-parse origin/main HEAD^ | uniq)" = $TOLLGATE_BASE',
        'test "$(git diff --name-only "$TOLLGATE_TRUE_BASE" HEAD)" = api',
    ],
)
async def test_a_job_can_use_the_base_as_it_would_main(machine, command):
    command = f"TMPDIR=$(mktemp -d); {command}"
    verdict, output = await machine.run(command, machine.host.commit(machine.host.main, {"api": "one\n"}))
    assert verdict.passed, output


async def test_a_script_that_is_too_large_to_copy_shows_by_its_mode(machine, monkeypatch):
    monkeypatch.setattr(every_file, "MOST_COPIED_BYTES", 5)
    await machine.build(machine.host.change("a"))
    assert "mode change 100644 => 100755 bin/script" in machine.git(
        "diff", "--summary", "origin/main", "HEAD"
    )


async def test_every_shard_has_the_same_base(machine, tmp_path):
    await machine.build(machine.host.change("earlier"))
    supply, other = (
        await machine.supply(machine.host.change("a")),
        Machine(machine.network, tmp_path / "other"),
    )
    await other.cache.ensure(machine.network.cell_url, supply.ticket)
    for each in (machine, other):
        await each.check_out(supply)
    assert machine.git("rev-parse", "HEAD") == other.git("rev-parse", "HEAD")


async def test_a_later_build_reads_only_the_folders_that_differ(machine, monkeypatch):
    host = machine.host
    await machine.network.leader.land(host.commit(host.main, {f"many/{n}/file": f"{n}" for n in range(200)}))
    await machine.build(host.change("a"))
    read, count = ObjectReader.read, []
    monkeypatch.setattr(ObjectReader, "read", lambda *given: count.extend(given[1]) or read(*given))
    await machine.build(host.commit(host.main, {"many/7/file": "edited"}))
    check_that_all_show(machine)
    assert len(count) < 50


async def test_a_checkout_whose_made_objects_are_gone_mends_itself(machine):
    await machine.build(machine.host.change("a"))
    for made in machine.cache.git_dir.glob("loans/**/made.git"):
        git_dir.remove(made)
    await machine.build(machine.host.change("b"))
    check_that_all_show(machine)


async def test_a_damaged_one_starts_no_job_and_is_made_again(machine):
    await machine.build(machine.host.change("a"))
    folder = machine.git("rev-parse", "origin/main:deep")
    next(machine.cache.git_dir.glob(f"loans/**/made.git/objects/{folder[:2]}/{folder[2:]}")).unlink()
    with pytest.raises(MachineFault):
        await machine.run("true", machine.host.change("b"))
    assert (await machine.run("true", machine.host.change("b")))[0].passed
    check_that_all_show(machine)


def test_a_watch_that_has_not_seen_the_check_open_its_file_takes_it_for_opened(tmp_path):
    (file := tmp_path / "tree").touch()
    for is_checked, is_read in [(False, False), (True, False), (True, True)]:
        with contextlib.closing(OpenWatch(str(file))) as watch:
            if is_checked:
                file.read_bytes()
            watch.begin()
            if is_read:
                file.read_bytes()
            assert watch.was_opened() == (is_read or not is_checked)


async def test_a_job_that_checks_the_base_out_gets_its_lfs_files(machine, server):
    host = machine.host
    files = {name: server.upload("origin.git", name.encode()) for name in ("same.bin", "edited.bin")}
    await machine.network.leader.land(with_lfs(host, files, host.main))
    edit = host.commit(host.main, {"edited.bin": server.upload("origin.git", b"new")})
    verdict, output = await machine.run("git checkout -q origin/main && cat edited.bin same.bin", edit)
    assert verdict.passed and "edited.binsame.bin" in output, output
