"""What one job leaves outside its checkout should not reach the next, but its locks must."""

import asyncio
import fcntl
import tempfile

import pytest
from msgspec.structs import replace

from tests.pool.rig import until
from tests.worker.jobs import run, run_to_the_end, shell_runner, start
from tests.worker.test_leftovers import needs_root
from tests.worker.test_neighbours import neighbour, python
from tollgate.worker.runner import Disturbed, Verdict
from tollgate.worker.sandbox.sandbox import Isolation, claims_file

SHARED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
BUILDS = "mkdir -p $TMPDIR/out/lib && echo x > $TMPDIR/out/lib/module"


@pytest.fixture(autouse=True)
def temporary(tmp_path, monkeypatch):
    for name in ("tmp", "home"):
        (tmp_path / name).mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "tmp"))
    monkeypatch.setenv("TMPDIR", str(tmp_path / "tmp"))
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    return tmp_path / "tmp"


async def passes(folder, command):
    return (await start(folder / "job", command)[0]).passed


@pytest.mark.parametrize(
    ("place", "is_isolated"),
    [
        ("$TMPDIR", True),
        pytest.param("$TMPDIR", False, marks=needs_root),
        pytest.param("~/.cache", True, marks=SHARED),
    ],
)
async def test_a_job_finds_nothing_that_a_failed_one_left(tmp_path, place, is_isolated):
    isolation = Isolation(enabled=is_isolated)
    job, output = start(tmp_path, f"cd {place} && mkdir out && touch out/built && ls out; false", isolation)
    assert (await job, output) == (Verdict(False), b"built\n")
    for command in (f"mkdir {place}/out", "true"):
        assert await start(tmp_path, command, isolation)[0] == Verdict(True)
    assert not list(tmp_path.rglob("out"))


@pytest.mark.parametrize(
    "command",
    [
        "echo x > $(mktemp)",
        f"{BUILDS} && mv $TMPDIR/out $TMPDIR/done && chmod -R a-w $TMPDIR/done",
        "ln -s $TMPDIR link && mkdir link/out/ && mkfifo link/out/pipe",
        pytest.param("echo x > $TMPDIR/module", marks=SHARED),
    ],
    ids=["mktemp", "renamed", "behind a link", "plain file"],
)
async def test_however_it_was_made(tmp_path, temporary, command):
    assert await passes(tmp_path, command) and await passes(tmp_path, "true")
    assert [path.name for path in temporary.iterdir() if not path.name.startswith("tollgate-")] == []


async def test_on_a_busy_machine_a_job_that_meets_leftovers_waits_until_they_are_gone(tmp_path):
    runner = shell_runner(tmp_path / "next", "mkdir -p $TMPDIR/out/lib && cat $TMPDIR/out/lib/module")
    async with neighbour(tmp_path, "", 0):
        assert await passes(tmp_path, BUILDS)
        with pytest.raises(Disturbed, match="out/lib', where another build"):
            await run(runner, len)
    assert await run(runner, len) == Verdict(False)


async def test_neither_of_two_jobs_that_build_in_one_folder_at_once_has_a_result(tmp_path):
    command = f"mkdir -p $TMPDIR/out/lib; echo; until [ -e {tmp_path}/go ]; do sleep 0.02; done; {BUILDS}"
    jobs, outputs = zip(*(start(tmp_path / name, command) for name in "ab"), strict=True)
    await until(lambda: all(outputs))
    (tmp_path / "go").touch()
    assert list(map(type, await asyncio.gather(*jobs, return_exceptions=True))) == [Disturbed] * 2


async def test_jobs_run_together_if_they_share_only_locks_and_a_folder_of_folders(tmp_path):
    command = "mkdir -p $TMPDIR/runs && flock $TMPDIR/runs/lock echo x > $(mktemp -d -p $TMPDIR/runs)/file"
    async with neighbour(tmp_path, "", 0):
        assert await passes(tmp_path, command) and await passes(tmp_path, command)


async def test_so_do_two_runs_of_pytest_that_ask_for_the_same_number(tmp_path):
    command = "cd $TMPDIR; mkdir -p pytest-of-a; cd pytest-of-a; ! mkdir pytest-0 || echo 1 > pytest-0/x"
    async with neighbour(tmp_path, "", 0):
        assert await passes(tmp_path, command) and await passes(tmp_path, command)


async def test_nothing_is_deleted_under_a_running_job(tmp_path, temporary):
    async with neighbour(tmp_path, "", 0):
        assert await passes(tmp_path, BUILDS) and await passes(tmp_path, "true")
        assert (temporary / "out/lib/module").exists()


async def test_a_shard_finds_what_another_of_its_start_left(tmp_path):
    for command in (BUILDS, "mkdir -p $TMPDIR/out/lib && cat $TMPDIR/out/lib/module"):
        runner = shell_runner(tmp_path, command)
        runner.assignment = replace(runner.assignment, run="one")
        assert await run(runner, len) == Verdict(True)


async def test_what_is_not_the_jobs_own_stays(tmp_path, temporary, monkeypatch):
    monkeypatch.setenv("TOOL_CACHE", str(temporary / "named/cache"))
    (temporary / "operators").mkdir()
    command = """cd $TMPDIR; mkdir -p operators/new $TOOL_CACHE replaced shared
    touch shared/lock operators/file; ln -s ../operators shared/link"""
    assert await passes(tmp_path, command)
    for name in ("new", "shared/outsiders"):
        (temporary / name).mkdir()
    (temporary / "new").replace(temporary / "replaced")
    with (temporary / "shared/lock").open() as lock:
        fcntl.flock(lock, fcntl.LOCK_SH)
        kept = "operators/new operators/file named/cache replaced shared/outsiders shared/lock"
        assert await passes(tmp_path, f"cd $TMPDIR && ls -d {kept} && ! test -L shared/link")


async def test_what_a_job_deletes_itself_leaves_no_marks(tmp_path):
    code = "import tempfile\nfor _ in range(1500): os.rmdir(tempfile.mkdtemp())"
    assert await passes(tmp_path, f"d=$(mktemp -d); {python(code, 0)} && rmdir $d")
    assert not list(claims_file().with_name("made").iterdir())


async def test_a_signal_handler_fails_no_job_that_makes_folders(tmp_path):
    code = """import signal
os.system('true')
signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, 0.0002, 0.0002)
for _ in range(500): os.mkdir(name := os.urandom(8).hex()); os.rmdir(name)
signal.setitimer(0, 0)"""
    verdict, output = await run_to_the_end(shell_runner(tmp_path / "job", python(code, 0)))
    assert verdict == Verdict(True), output


async def test_a_lock_in_the_temporary_folder_keeps_a_job_out(tmp_path):
    with tempfile.TemporaryDirectory() as lock:
        job, output = start(tmp_path, f"mkdir $TMPDIR/$(basename {lock})")
        assert await job == Verdict(False)
        assert b"File exists" in output


async def test_a_job_gets_no_tmpdir_that_its_container_would_lack(tmp_path, monkeypatch):
    monkeypatch.delenv("TMPDIR")
    job, output = start(tmp_path, "echo ${TMPDIR-unset}")
    assert (await job, output) == (Verdict(True), b"unset\n")
