"""Workers that share a checkout. Each job still starts on its true tree, and sees nothing of another."""

import asyncio
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from random import Random

import pytest

from tests.worker.machine import Machine
from tollgate.base.config import Checkout
from tollgate.packs.faults import MachineFault, Unbuildable
from tollgate.worker.checkout import layer, upper
from tollgate.worker.runner import Verdict
from tollgate.worker.sandbox.sandbox import Isolation

# It compares what the job sees with git's own export of the tree, and then asks the index.
IS_EXACT = """own=$(mktemp -d) && trap 'rm -rf $own' EXIT && git archive HEAD | tar -xC $own &&
list() { (cd $1 && find . -name .git -prune -o -printf '%p %y %l\\n' -perm -100 -print | sort); } &&
test "$(list .)" = "$(list $own)" && diff -r --no-dereference -x .git . $own &&
git diff-files --name-only && git status --short --ignored"""
WRECKS = "find * -type f -exec truncate -s 9 {} +; chmod -R a-w src; rm -f README; touch left"
PASSED = (Verdict(True), "")


@pytest.fixture
async def machine(machine, tmp_path):
    await machine.network.elect(Checkout(shared=True))
    return Machine(machine.network, tmp_path / "workers").neighbour("first")


def layers(machine):
    return sorted(machine.workspace.folder.parent.glob(".layers/*/checkout"))


async def hold(machine, commit):
    """As a job that is still running."""
    used = await machine.sandbox.layers.check_out(machine.workspace, await machine.supply(commit), None)
    return used.checkout


def any_tree(host, draw):
    """Few names, so that files, links and folders often take each other's places."""
    extra = ""
    for _ in range(12):
        path = "/".join(draw.choices(["a", "b", "c d"], k=draw.randint(1, 3)))
        extra += f"M {draw.choice([100644, 100755, 120000])} inline src/{path}\ndata 1\n{draw.choice('xy')}\n"
    return host.commit(host.first, {}, extra=extra)


async def test_each_job_sees_exactly_its_tree_whatever_others_wrote(machine):
    draw, workers = Random(1), [machine, machine.neighbour("second")]
    for _ in range(16):
        job = f"{IS_EXACT} && ({WRECKS}) 2>/dev/null"
        assert await draw.choice(workers).run(job, any_tree(machine.host, draw)) == PASSED
    assert len(layers(machine)) == 1


async def test_workers_that_start_together_write_one_layer_and_only_their_own_differences(machine):
    workers = [machine.neighbour(f"w{number}") for number in range(6)]
    supplies = [await machine.supply(machine.host.change(f"w{number}")) for number in range(6)]
    pairs = zip(workers, supplies, strict=True)
    used = await asyncio.gather(
        *(each.sandbox.layers.check_out(each.workspace, supply, None) for each, supply in pairs)
    )
    assert layers(machine) * 6 == [each.checkout for each in used]
    assert not any((each.workdir / "README").exists() for each in workers)
    for each in workers:
        each.sandbox.layers.release(each.workspace)


@pytest.mark.parametrize("harm", [Path.unlink, lambda file: file.write_text("other\n")])
async def test_a_job_on_a_layer_that_an_outsider_changed_has_no_result(machine, harm):
    assert await machine.run(IS_EXACT, machine.host.change("before")) == PASSED
    harm(layers(machine)[0] / "README")
    with pytest.raises(MachineFault, match="changed the shared checkout"):
        await machine.run("true", machine.host.change("during"))
    assert await machine.run(IS_EXACT, machine.host.change("after")) == PASSED


async def test_a_damaged_record_is_replaced(machine):
    assert await machine.run(IS_EXACT, machine.host.change("before")) == PASSED
    os.truncate(layers(machine)[0].parent.with_suffix(".record"), 100)
    assert await machine.run(IS_EXACT, machine.host.change("after")) == PASSED


async def test_a_layer_is_not_trusted_after_a_reboot(machine, monkeypatch, tmp_path):
    assert await machine.run(IS_EXACT, machine.host.change("before")) == PASSED
    (layers(machine)[0] / "README").write_text("")
    (tmp_path / "boot").write_text(layer.BOOT_ID.read_text()[::-1])
    monkeypatch.setattr(layer, "BOOT_ID", tmp_path / "boot")
    assert await machine.run(IS_EXACT, machine.host.change("after")) == PASSED


@pytest.mark.parametrize("files", [{".gitattributes": "README eol=crlf\n"}, dict.fromkeys("abcdef", "")])
async def test_an_unlike_tree_gets_another_layer_and_never_one_that_is_in_use(machine, monkeypatch, files):
    monkeypatch.setattr(upper, "LEAST_ROOM", 5)
    host, second = machine.host, machine.neighbour("second")
    held = await hold(machine, host.change("held"))
    assert await second.run(IS_EXACT, host.commit(host.first, files)) == PASSED
    assert sorted(each.name for each in held.rglob("*")) == ["README", "held.txt", "lines.txt", "src"]
    assert (held / "README").read_bytes() == b"hello\n"
    assert await second.run(IS_EXACT, host.commit(host.first, {".gitattributes": "* -text\n"})) == PASSED
    assert len(layers(machine)) == 2

    await second.workspace.give_up_all_room()
    assert layers(machine) == [held]
    machine.sandbox.layers.release(machine.workspace)
    await second.workspace.give_up_all_room()
    assert layers(machine) == []


async def test_a_tree_that_git_refuses_is_blamed_and_spoils_nothing_for_the_next(machine):
    host = machine.host
    assert await machine.run(IS_EXACT, host.change("before")) == PASSED
    with pytest.raises(Unbuildable):
        await machine.run("true", host.commit(host.first, {"x" * 300: "", "README": "half written\n"}))
    assert await machine.neighbour("second").run(IS_EXACT, host.change("after")) == PASSED


async def test_a_layer_whose_writer_was_cancelled_is_not_used(machine):
    supply, second = await machine.supply(machine.host.change("first")), machine.neighbour("second")
    writing = asyncio.create_task(machine.sandbox.layers.check_out(machine.workspace, supply, None))
    while not layers(machine):
        await asyncio.sleep(0)
    writing.cancel()
    await asyncio.wait([writing])
    assert await second.run(IS_EXACT, machine.host.change("second")) == PASSED


async def test_without_isolation_a_job_gets_a_whole_checkout(machine, tmp_path):
    plain = Machine(machine.network, tmp_path / "plain").neighbour("first", Isolation(enabled=False))
    assert await plain.run(IS_EXACT, machine.host.change("a")) == PASSED
    assert layers(plain) == []


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
async def test_jobs_of_another_account_share_a_checkout(machine):
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        (folder := Path(name)).chmod(0o755)
        other, draw = Machine(machine.network, folder).neighbour("first", Isolation(user="nobody")), Random(2)
        for _ in range(3):
            job = f"{IS_EXACT} && touch new src/new && echo >> README && git mv src moved"
            assert await other.run(job, any_tree(machine.host, draw)) == PASSED
        assert len(layers(other)) == 1


def test_an_ordinary_accounts_workers_share_a_checkout(tmp_path):
    ordinary = ["unshare", "--map-user=1000", "--map-group=1000", sys.executable, "-m", "pytest", "-q"]
    test = f"{__file__}::{test_each_job_sees_exactly_its_tree_whatever_others_wrote.__name__}"
    (home := tmp_path / "home").mkdir()
    command = [*ordinary, "-p", "no:cacheprovider", f"--basetemp={tmp_path}/inner", test]
    subprocess.run(command, env=os.environ | {"HOME": str(home)}, check=True)
