"""What a sealed job writes outside its checkout ends with it, unless the operator lists the place."""

import asyncio
import os
import subprocess
import tempfile
import uuid
from pathlib import Path

import pytest

from tests.pool.rig import until
from tests.worker.jobs import shell_runner, start
from tests.worker.test_like_a_shell import passes_in_user_namespace
from tests.worker.test_sandbox import home, output_of, write  # noqa: F401
from tollgate.base.errors import TollgateError
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can write there")


@pytest.fixture(autouse=True)
def nothing_listed(monkeypatch):
    monkeypatch.delenv("TOLLGATE_SHOW")


@pytest.mark.parametrize(
    "place",
    [
        *("$TMPDIR", "/tmp", "/var/tmp", "/dev/shm", "$HOME", "$HOME/.cache", "/run/lock"),
        *("$HOME/.m2/repository", "$HOME/.ivy2/cache", "$HOME/.nuget/packages", "$PWD/.."),
        *(pytest.param(each, marks=needs_root) for each in ("/", "/opt", "/var", "/var/lib", "/run", "/srv")),
    ],
)
async def test_a_job_finds_nothing_that_a_failed_one_left(tmp_path, home, place):  # noqa: F811
    for name in (".cache", ".m2/repository", ".ivy2/cache", ".nuget/packages"):
        (home / name).mkdir(parents=True)
    out = f"{place}/out-{uuid.uuid4().hex}"
    job, output = start(tmp_path, f"mkdir -p {out} && touch {out}/built && ls {out}; false")
    assert (await job, output) == (JobResult(False), b"built\n")
    await output_of(tmp_path, f"! test -e {out}")
    assert subprocess.call(f"test -e {out}", shell=True, cwd=tmp_path / "worker/checkout")  # noqa: ASYNC221
    assert not (tmp_path / "worker/scratch").exists()


async def test_nor_a_queue_of_messages(tmp_path):
    for _ in range(2):
        assert await output_of(tmp_path, "ipcmk -Q >/dev/null; ipcs -q | grep -c ^0x") == "1\n"


async def test_a_job_finds_its_temporary_folders_empty_and_can_rename_between_them_and_its_checkout(
    tmp_path,
):
    """Only the sockets that listen there show, with their folders, and other tests make those at any time."""
    with (
        tempfile.NamedTemporaryFile(dir="/var/tmp"),
        tempfile.NamedTemporaryFile(dir="/dev/shm"),
        tempfile.TemporaryDirectory(dir="/var/tmp") as on_disk,
        tempfile.TemporaryDirectory(dir="/dev/shm") as in_memory,
    ):
        command = f"find /var/tmp /dev/shm -type f -o -path {on_disk} -o -path {in_memory}"
        command += "; touch a; ln a /tmp/a; ln a /var/tmp/a; ln a $TMPDIR/b"
        assert await output_of(tmp_path, f"set -e; {command}; stat -c %a /tmp /var/tmp") == "1777\n1777\n"


async def test_a_job_reads_what_the_workers_variables_name_in_the_temporary_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("TOOL_HOME", str(write(tmp_path / "tool/settings", "mine\n").parent))
    assert await output_of(tmp_path, "cd $TOOL_HOME; cat settings; echo other > settings") == "mine\n"
    assert (tmp_path / "tool/settings").read_text() == "mine\n"


@pytest.mark.parametrize("by_variable", [False, True])
async def test_a_lock_in_a_listed_folder_keeps_a_job_out(tmp_path, monkeypatch, by_variable):
    (locks := tmp_path / "locks").mkdir()
    monkeypatch.setenv("TOLLGATE_SHOW", f"{tmp_path}/home:{locks}" * by_variable)
    isolation = Isolation(show=() if by_variable else (locks,))
    wait = f"echo; until [ -e {locks}/done ]; do sleep 0.02; done"
    holder, output = start(tmp_path / "a", f"flock {locks}/database sh -c '{wait}'", isolation)
    await until(lambda: output)
    await output_of(tmp_path / "b", f"! flock -n {locks}/database true", isolation=isolation)
    (locks / "done").touch()
    assert await holder == JobResult(True)


async def test_shards_that_write_in_the_home_can_wait_for_each_other(tmp_path, monkeypatch):
    monkeypatch.setenv("TOLLGATE_SHOW", str(tmp_path))
    meet = "until [ -e a/up -a -e b/up ]; do sleep 0.02; done"
    command = f"flock ~/.tool true; touch $OUTSIDE/up; cd {tmp_path}; {meet}"
    await asyncio.gather(*(output_of(tmp_path / shard, command) for shard in "ab"))


@pytest.mark.parametrize("folder", ["/tmp", "/var/tmp", "/dev/shm"])
async def test_listing_a_temporary_folder_shares_it_but_for_the_gates_files(tmp_path, folder):
    with tempfile.TemporaryDirectory(dir=folder) as name:
        secret = write(Path(name, "tokens/worker"))
        command = f"touch {name}/kept && ! test -e {secret}"
        await output_of(Path(name), command, isolation=Isolation(show=(Path(folder),)))
        assert Path(name, "kept").exists()


def test_a_listed_path_that_is_missing_is_refused(tmp_path):
    with pytest.raises(TollgateError, match="locks is listed for jobs, but does not exist"):
        shell_runner(tmp_path, "", Isolation(show=(tmp_path / "locks",))).sandbox.check()


def test_a_relative_path_in_the_variable_is_refused(tmp_path, monkeypatch):
    monkeypatch.setenv("TOLLGATE_SHOW", "/tmp:locks")
    with pytest.raises(TollgateError, match="TOLLGATE_SHOW lists locks"):
        shell_runner(tmp_path, "").sandbox.check()


@pytest.mark.parametrize("place", ["$TMPDIR", "~/.cache"])
async def test_a_lock_keeps_a_job_out_that_is_not_sealed(tmp_path, home, place):  # noqa: F811
    (home / ".cache").mkdir()
    with tempfile.TemporaryDirectory(dir=home / ".cache" if "~" in place else None) as lock:
        job, output = start(tmp_path, f"mkdir {place}/$(basename {lock})", sealed=False)
        assert await job == JobResult(False)
        assert b"File exists" in output


async def test_a_job_that_is_not_sealed_can_delete_the_socket_of_an_agent_that_has_gone(tmp_path):
    path = Path(f"/tmp/ssh-{uuid.uuid4().hex}.sock")
    try:
        for _ in range(2):
            await output_of(tmp_path, f"rm -f {path} && ssh-agent -a {path}", sealed=False)
    finally:
        path.unlink(missing_ok=True)


async def test_a_job_gets_no_tmpdir_that_its_container_would_lack(tmp_path, monkeypatch):
    monkeypatch.delenv("TMPDIR")
    job, output = start(tmp_path, "echo ${TMPDIR-unset}")
    assert (await job, output) == (JobResult(True), b"unset\n")


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("mkdir data && echo 1 > data/a && touch stamp", "test ! -e stamp || test -s data/a"),
        ("new=$(mktemp) && echo 2 > $new && mkdir other && mv $new operators", "test -s operators"),
    ],
    ids=["a stamp's folder", "an edited file"],
)
async def test_the_worker_deletes_nothing_that_an_unsealed_job_may_count_on(
    tmp_path, monkeypatch, first, second
):
    (folder := tmp_path / "tmp").mkdir()
    (folder / "operators").write_text("1")
    monkeypatch.setattr(tempfile, "tempdir", str(folder))
    monkeypatch.setenv("TMPDIR", str(folder))
    for command in (first, second):
        await output_of(tmp_path, f"cd $TMPDIR && {command}", sealed=False)


def test_an_ordinary_accounts_job_writes_its_own_folders_and_nothing_lasts(tmp_path):
    name = f"out-{uuid.uuid4().hex}"
    command = f"mkdir /tmp/{name} /var/tmp/{name} /dev/shm/{name} /run/lock/{name} ~/{name}"
    assert [passes_in_user_namespace(1000, tmp_path, command) for _ in range(2)] == [True, True]
