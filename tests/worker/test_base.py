"""What git in a job knows of main."""

import asyncio
import os
import shutil
import time

import pytest

from tests.worker.machine import Machine
from tollgate.base.config import Checkout
from tollgate.packs.faults import MachineFault
from tollgate.packs.ticket import Supply
from tollgate.worker.runner import JobResult


async def test_the_difference_from_the_base_holds_every_change_that_has_not_landed(machine):
    host = machine.host
    await machine.network.leader.land(host.change("landed"))
    await machine.build(host.change("a"), host.commit(host.first, {"README": None}))
    assert machine.git("diff", "--name-status", "origin/main...HEAD").split() == [
        "D",
        "README",
        "A",
        "src/a.txt",
    ]
    assert "-hello" in machine.git("diff", "origin/main...HEAD")
    assert set(machine.git("rev-parse", "origin/main", "origin/HEAD", "main", "HEAD^").split()) == {host.main}
    assert machine.git("rev-list", "--count", "HEAD") == "2"
    assert abs(int(machine.git("log", "-1", "--format=%ct")) - time.time()) < 60
    machine.git("fsck")


async def test_a_deleted_file_shows_though_another_change_adds_its_like(machine):
    host = machine.host
    await machine.build(
        host.commit(host.first, {"README": None}), host.commit(host.first, {"copy": "hello\n"})
    )
    assert machine.git("diff", "--name-only", "origin/main...HEAD").split() == ["README", "copy"]


@pytest.mark.parametrize(
    "command",
    [
        "cp README .git/hooks/pre-commit",
        'echo made >> .git/info/exclude && touch made && test -z "$(git status --porcelain)"',
        "ls .git/description .git/refs/heads .git/refs/tags .git/objects/pack",
        "git remote get-url origin && git fetch origin main && git diff --quiet FETCH_HEAD HEAD^",
        "git fetch && git fetch --depth=1 origin main && git diff --quiet origin/main HEAD^",
        "git checkout main && git pull && git rev-parse @{upstream} && git config core.filemode",
        "git checkout -b work && git reflog work && ! git push origin work",
    ],
)
async def test_a_checkout_has_what_tools_expect_of_a_clone(machine, command):
    await machine.build(machine.host.change("a"))
    job = await asyncio.create_subprocess_shell(command, cwd=machine.workdir)
    assert await job.wait() == 0


async def test_every_shard_has_the_same_head(machine, tmp_path):
    supply = await machine.supply(machine.host.change("a"))
    other = Machine(machine.network, tmp_path / "other")
    await other.cache.ensure(machine.network.cell_url, supply.ticket)
    for each in (machine, other):
        await each.check_out(supply)
    assert machine.git("rev-parse", "HEAD") == other.git("rev-parse", "HEAD")


@pytest.mark.parametrize("failover", [False, True])
async def test_a_build_keeps_its_base_when_main_has_moved_on(machine, failover):
    host, network = machine.host, machine.network
    commit = host.change("a")
    tree = (await network.leader.merged(host.first, commit)).tree
    main = await network.leader.land(host.commit(host.first, {"README": "later\n"}))
    ticket = await network.publisher.ticket(main, tree, host.first)
    if failover:
        await network.elect()
        await network.leader.merged(host.first, commit)
    await machine.cache.ensure(network.cell_url, ticket)
    await machine.check_out(Supply(ticket, None))
    assert machine.git("rev-parse", "origin/main") == host.first
    assert machine.git("diff", "--name-only", "origin/main...HEAD") == "src/a.txt"


async def test_the_base_is_named_after_the_gates_branch(machine):
    machine.host.git("branch", "release/1.x", "main")
    await machine.network.elect(branch="release/1.x")
    await machine.build(machine.host.change("a"))
    assert machine.git("diff", "--name-only", "origin/release/1.x...HEAD") == "src/a.txt"


async def test_history_and_tags_follow_the_origin(machine):
    host, network = machine.host, machine.network
    host.git("tag", "--annotate", "--message", "One", "v1", "main")
    host.git("tag", "aside", host.commit(host.first, {"large": "".join(map(str, range(50_000)))}))
    host.set_main(host.commit(host.first, {"README": "second\n"}))
    await network.elect(Checkout(history=True))
    await machine.build(host.change("a"))
    assert machine.git("describe").startswith("v1-2-g")
    assert machine.git("show", "v1:README") == "hello"

    network.to_machines.clear()
    await network.leader.land(host.change("b"))
    host.git("tag", "--annotate", "--message", "Two", "v2", "main")
    host.git("tag", "--delete", "v1")
    await machine.build(host.change("c"))
    assert machine.git("describe").startswith("v2-1-g")
    assert machine.git("tag").split() == ["aside", "v2"]
    assert sum(size for _, size in network.to_machines) < 10_000

    await network.elect(Checkout(history=True))
    await network.leader.land(host.change("d"))
    await machine.build(host.change("e"))
    assert machine.git("rev-list", "origin/main") == host.git("rev-list", "main")
    machine.git("fsck")


async def test_a_job_gets_its_diff_when_the_cache_is_a_link_to_another_disk(machine, tmp_path):
    for name in ("linked", "elsewhere"):
        (tmp_path / name).mkdir()
    (tmp_path / "linked/cache").symlink_to(tmp_path / "elsewhere")
    linked, command = Machine(machine.network, tmp_path / "linked"), "git diff --name-only origin/main...HEAD"
    assert await linked.run(command, machine.host.change("a")) == (JobResult(True), "src/a.txt\n")


async def test_no_job_starts_where_its_own_git_does_not_work(machine, tmp_path, monkeypatch):
    (tmp_path / "tools").mkdir()
    script = f'#!/bin/sh\ntest -z "$TOLLGATE_BUILD" && exec {shutil.which("git")} "$@"\n'
    (tmp_path / "tools/git").write_text(script)
    (tmp_path / "tools/git").chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}/tools:{os.environ['PATH']}")
    with pytest.raises(MachineFault, match="could not be started"):
        await Machine(machine.network, tmp_path / "other").run("true", machine.host.change("a"))


@pytest.mark.parametrize("settings", ["[broken", '[submodule "lib"]\npath = lib\nshallow = maybe\n'])
async def test_no_gitmodules_keeps_a_job_from_starting(machine, tmp_path, settings):
    await machine.network.elect(Checkout(submodules=False))
    host = machine.host
    commit = host.commit(host.first, {".gitmodules": settings}, extra=f"M 160000 {'1' * 40} lib\n")
    assert await Machine(machine.network, tmp_path / "other").run("true", commit) == (JobResult(True), "")
