"""Jobs of one machine that want the same port or socket."""

import asyncio
import contextlib
import math
import os
import select
import shlex
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

from tests.pool.rig import until
from tests.worker.jobs import run, run_to_the_end, shell_runner, start
from tests.worker.test_leftovers import needs_root, small_disk
from tollgate.base.errors import TollgateError
from tollgate.local.ports import reserve_ports
from tollgate.worker.runner import Disturbed, Verdict
from tollgate.worker.sandbox.claims import MACHINE, Claims
from tollgate.worker.sandbox.home_watch import HomeWatch
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.ports import AddressWatch
from tollgate.worker.sandbox.sandbox import claims_file
from tollgate.worker.sandbox.tracer import Tracer

# How a server is made, and how a client calls it.
ADDRESSES = {
    "tcp": ("create_server(('127.0.0.1', PORT))", "create_connection(('127.0.0.1', PORT))"),
    "any address": ("create_server(('', PORT))", "create_connection(('127.0.0.2', PORT))"),
    "shared port": ("create_server(('', PORT), reuse_port=True)", "create_connection(('0.0.0.0', PORT))"),
    "udp": (
        "bound(AF_INET, SOCK_DGRAM, ('', PORT))",
        "socket(type=SOCK_DGRAM).sendto(b'', ('127.0.0.1', PORT))",
    ),
    "sendmsg": (
        "bound(AF_INET, SOCK_DGRAM, ('', PORT))",
        "socket(type=SOCK_DGRAM).sendmsg([b''], [], 0, ('127.0.0.1', PORT))",
    ),
    "abstract": ("bound(AF_UNIX, SOCK_STREAM, '\\0app-PORT')", "socket(AF_UNIX).connect('\\0app-PORT')"),
    "file": ("bound(AF_UNIX, SOCK_STREAM, 'app.sock')", "socket(AF_UNIX).connect('app.sock')"),
}
HELPERS = """import contextlib, os, time
from socket import *
os.chdir(os.environ["OUTSIDE"] + "/..")
def bound(family, kind, address):
    made = socket(family, kind)
    made.bind(address)
    kind == SOCK_STREAM and made.listen()
    return made
"""


@pytest.fixture(autouse=True)
def own_turns(tmp_path, monkeypatch):
    """A job that runs alone would wait for those of other tests."""
    (tmp_path / "tmp").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "tmp"))


@pytest.fixture
def port():
    return reserve_ports(4)


def python(code, port):
    return f"{sys.executable} -S -c {shlex.quote(HELPERS + code.replace('PORT', str(port)))}"


@contextlib.asynccontextmanager
async def neighbour(folder, code, port):
    job, output = start(
        folder / "neighbour", python(f"{code}\nprint('up', flush=True); time.sleep(600)", port)
    )
    try:
        await until(lambda: output.endswith(b"\n") or job.done())
        assert output == b"up\n"
        yield
    finally:
        job.cancel()
        await asyncio.wait([job])


@pytest.mark.parametrize("as_client", [False, True])
@pytest.mark.parametrize("kind", ADDRESSES)
async def test_a_job_that_meets_a_neighbours_server_has_no_result(tmp_path, port, kind, as_client):
    server, client = ADDRESSES[kind]
    # Whatever it makes of a refusal, and whichever port it binds next.
    code = f"with contextlib.suppress(OSError): {client if as_client else server}\ncreate_server(('', 0))"
    async with neighbour(tmp_path, f"server = {server}", port):
        with pytest.raises(Disturbed, match="another job"):
            await start(tmp_path / "job", python(code, port))[0]


async def test_a_disturbed_job_runs_again_once_its_neighbour_has_gone(tmp_path, port):
    server, client = ADDRESSES["tcp"]
    async with neighbour(tmp_path, f"server = {server}", port):
        runner = shell_runner(tmp_path / "job", python(f"server = {server}; {client}", port))
        with pytest.raises(Disturbed):
            await run(runner, bytearray().extend)
        again = asyncio.create_task(run(runner, bytearray().extend))
    assert await again == Verdict(True)


async def test_a_port_that_a_neighbour_has_finished_with_is_free_for_a_job_or_a_service(tmp_path, port):
    server, client = ADDRESSES["tcp"]
    async with neighbour(tmp_path, f"{server}.close()", port):
        with socket.create_server(("127.0.0.1", port)):
            assert await start(tmp_path / "job", python(client, port))[0] == Verdict(True)
        assert await start(tmp_path / "job", python(f"s = {server}; {client}", port))[0] == Verdict(True)


@pytest.mark.parametrize("has_closed", [False, True])
def test_a_call_is_looked_at_again_unless_the_jobs_own_server_took_it(port, has_closed):
    server, client = ADDRESSES["tcp"]
    code = f"s = {server}; {has_closed} and s.close()\nwith contextlib.suppress(OSError): {client}"
    with (
        contextlib.closing(Claims(claims_file())) as claims,
        contextlib.closing(AddressWatch(claims)) as watch,
    ):
        command, variables = python(code, port), {"OUTSIDE": tempfile.gettempdir()}
        watch.recheck = lambda until: None
        job = watch.start(lambda: subprocess.Popen(command, shell=True, env=variables), clients=True)
        while job.poll() is None:
            select.select(watch.listeners, [], [], 0.01)
            watch.answer()
        assert (job.returncode, watch.due < math.inf) == (0, has_closed)


async def test_a_job_that_meets_its_neighbours_again_and_again_gets_every_address(tmp_path, port):
    runner = shell_runner(tmp_path / "job", python("[create_server(('', PORT + n)) for n in range(4)]", port))
    for taken in range(3):
        async with neighbour(tmp_path, "server = create_server(('', PORT))", port + taken):
            with pytest.raises(Disturbed, match=f"port {port + taken}"):
                await run(runner, bytearray().extend)
    async with runner.turn():
        with contextlib.closing(Claims(claims_file())) as another:
            assert not another.take_turn([port + 3])
            assert not another.bind(port + 3, 1, socket.AF_INET, socket.SOCK_STREAM, "")
        assert await runner.run(bytearray().extend) == Verdict(True)


async def test_a_job_that_binds_its_own_closed_port_again_gets_the_kernels_answer(tmp_path):
    code = """server = bound(AF_INET, SOCK_STREAM, ('127.0.0.1', 0)); address = server.getsockname()
client = create_connection(address); server.accept()[0].close(); client.recv(1)
client.close(); server.close()
bound(AF_INET, SOCK_STREAM, address)"""
    verdict, output = await run_to_the_end(shell_runner(tmp_path / "job", python(code, 0)))
    assert verdict == Verdict(False) and "Address already in use" in output and "starts again" not in output


def test_a_port_is_taken_while_the_closed_connections_of_an_earlier_job_block_it():
    with socket.socket() as server:
        server.bind(("127.0.0.1", 0))
        server.listen()
        host, port = server.getsockname()
        request = (port, 1, socket.AF_INET, socket.SOCK_STREAM, host)
        with contextlib.closing(Claims(claims_file())) as earlier:
            assert earlier.bind(*request)
        # No job can wait for the port of a service.
        with contextlib.closing(Claims(claims_file())) as claims:
            assert claims.take_turn([port])
        with socket.create_connection((host, port)):
            server.accept()[0].close()
    with contextlib.closing(Claims(claims_file())) as claims:
        assert not claims.bind(*request)
        assert not claims.take_turn([port]) and not claims.take_turn([MACHINE])


@pytest.mark.parametrize("is_running", [False, True])
async def test_a_frozen_worker_does_not_keep_its_turn(tmp_path, port, is_running):
    server, _ = ADDRESSES["tcp"]
    runner = shell_runner(
        tmp_path / "job", python(f"s = {server}; print(flush=True); time.sleep(600)", port), lease=3
    )
    async with neighbour(tmp_path, f"server = {server}", port):
        with pytest.raises(Disturbed):
            await run(runner, bytearray().extend)
    async with runner.turn():
        if is_running:
            job = asyncio.create_task(runner.run((output := bytearray()).extend))
            await until(lambda: output)
        with contextlib.closing(Claims(claims_file())) as another:
            give_up_at = time.monotonic() + 60
            # This loop is the freeze.
            while not another.take_turn([port]):
                assert time.monotonic() < give_up_at
                time.sleep(0.05)  # noqa: ASYNC251
        with pytest.raises(TollgateError, match="froze"):
            await (job if is_running else runner.run(bytearray().extend))


def test_no_job_starts_while_another_has_the_machine():
    with (
        contextlib.closing(Claims(claims_file())) as alone,
        contextlib.closing(Claims(claims_file())) as other,
    ):
        assert alone.take_turn([MACHINE]) and not other.take_turn([])


async def test_a_signal_handler_fails_no_job_by_cutting_its_calls_short(tmp_path):
    code = """import signal
signal.signal(signal.SIGALRM, lambda *_: None)
server = create_server(('127.0.0.1', 0)); signal.setitimer(0, 0.0002, 0.0002)
for _ in range(2000):
    with create_connection(server.getsockname()) as client: client.sendall(b'x'); server.accept()[0].close()
signal.setitimer(0, 0)"""
    verdict, output = await run_to_the_end(shell_runner(tmp_path / "job", python(code, 0)))
    assert verdict == Verdict(True), output


async def test_a_job_whose_socket_a_newcomer_deleted_has_not_failed(tmp_path):
    server, client = ADDRESSES["file"]
    wait = "while not os.path.exists('stopped'): time.sleep(0.02)"
    first, output = start(tmp_path / "first", python(f"s = {server}; print(flush=True)\n{wait}\n{client}", 0))
    await until(lambda: output)
    with pytest.raises(Disturbed):
        await start(tmp_path / "second", python(f"os.unlink('app.sock'); {server}", 0))[0]
    (tmp_path / "stopped").touch()
    with pytest.raises(Disturbed, match="deleted its socket"):
        await first


@pytest.fixture
def home(tmp_path, monkeypatch):
    for folder in ("locks", ".app", ".cargo", ".app/stale"):
        (tmp_path / "home" / folder).mkdir(parents=True)
    (tmp_path / "settings").mkdir()
    for file in ("locks/db", "db", ".app/db", "old.lock", "../elsewhere"):
        (tmp_path / "home" / file).touch()
    (tmp_path / "home/.config").symlink_to(tmp_path / "settings")
    (tmp_path / "home/.linked").symlink_to(tmp_path / "elsewhere")
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    return tmp_path / "home"


def record_lock(name):
    return python(
        f"import fcntl; fcntl.lockf(f := open(os.path.expanduser({name!r}), 'a'), 2); time.sleep(600)", 0
    )


LOCKS = {
    "flock of a new file": "flock ~/new true",
    "flock of an old file": "flock -s ~/locks/db true",
    "flock of a folder": "flock ~/locks true",
    "flock in a hidden folder": "flock ~/.app/db true",
    "record lock": record_lock("~/db"),
    "record lock in a hidden folder": record_lock("~/.app/db"),
    "flock with a tool's name": "flock ~/android.lock true",
    "flock in a folder that is emptied": "flock ~/.ssh/board true",
    "flock behind a link": "flock ~/.config/db true",
    "flock of a linked file": "flock ~/.linked true",
    "record lock on a linked file": record_lock("~/.linked"),
    "folder behind a link": "mkdir ~/.config/db.lock; sleep 600",
    "folder": "mkdir ~/.db.lock; sleep 600",
    "folder among locks": "mkdir ~/locks/one; sleep 600",
    "folder with a process id": "mkdir ~/db.lock; echo $$ > ~/db.lock/owner; sleep 600",
    "new file": "mkdir -p ~/.local/state/app; set -C; echo $$ > ~/.local/state/app/db.pid; sleep 600",
    "link": "ln -s $$ ~/.app/LOCK; sleep 600",
    "file that a short job leaves": "touch ~/db.lck",
}


@pytest.mark.parametrize("has_store", [False, True], ids=["overlay", "entry by entry"])
@pytest.mark.parametrize("command", LOCKS.values(), ids=LOCKS)
async def test_a_job_that_locks_its_own_copy_of_the_home_needs_the_machine(
    tmp_path, home, command, has_store
):
    if has_store:
        use_a_store(home)
    runner = shell_runner(tmp_path / "job", command)
    async with neighbour(tmp_path, "", 0):
        with pytest.raises(Disturbed, match="keeps no other job out"):
            await run(runner, bytearray().extend)
    async with runner.turn():
        with contextlib.closing(Claims(claims_file())) as another:
            assert not another.take_turn([])


async def test_nor_can_it_reach_the_service_while_it_is_stopped(tmp_path, home):
    with socket.socket(type=socket.SOCK_DGRAM) as service:
        service.bind(("127.0.0.1", 0))
        reset = f"touch $OUTSIDE/tried; bash -c 'echo reset >/dev/udp/127.0.0.1/{service.getsockname()[1]}'"
        runner = shell_runner(tmp_path / "job", f'trap "{reset}" TERM; flock ~/db true')
        async with neighbour(tmp_path, "", 0):
            with pytest.raises(Disturbed, match="keeps no other job out"):
                await run(runner, bytearray().extend)
        assert (tmp_path / "job/tried").exists() and not select.select([service], [], [], 0)[0]


def test_a_lock_is_noticed_however_soon_it_is_taken(tmp_path):
    for number in range(50):
        (home := tmp_path / str(number)).mkdir()
        with contextlib.closing(HomeWatch([str(home)], [], os.getpid())) as watch:
            watch._descriptors = {tmp_path / "the machine's": watch._descriptors[home]}
            watch.begin()
            assert not watch.look()
            home.touch()
            watch.begin()
            (home / "db.lock").mkdir()
            (home / "db.lock").rmdir()
            assert watch.look()


async def test_a_job_that_has_been_alone_goes_on_from_its_lock_and_stays_alone(tmp_path, home):
    job, output = start(tmp_path, "flock ~/db echo held; until [ -e $OUTSIDE/go ]; do sleep 0.02; done")
    await until(lambda: output or job.done())
    with contextlib.closing(Claims(claims_file())) as another:
        assert not another.take_turn([])
    (tmp_path / "go").touch()
    assert await job == Verdict(True)


def test_jobs_get_the_machine_in_the_order_in_which_they_asked():
    running, first = Claims(claims_file()), Claims(claims_file())
    assert running.take_turn([MACHINE]) and not first.take_turn([MACHINE])
    with contextlib.closing(Claims(claims_file())) as second:
        running.close()
        assert not second.take_turn([MACHINE]) and first.take_turn([MACHINE])
        first.close()
        assert second.take_turn([MACHINE])


def test_a_job_has_not_been_alone_if_a_neighbour_came_and_went():
    with contextlib.closing(Claims(claims_file())) as claims:
        assert claims.take_turn([])
        with contextlib.closing(Claims(claims_file())) as another:
            assert another.take_turn([])
        assert not claims.take_machine()


@needs_root
async def test_a_lock_beside_a_mount_in_the_home_is_noticed(tmp_path, home):
    (home / ".local/state/app").mkdir(parents=True)
    with small_disk(home / ".local/share/pnpm/store"):
        async with neighbour(tmp_path, "", 0):
            assert await start(tmp_path / "job", "true")[0] == Verdict(True)
            with pytest.raises(Disturbed, match="keeps no other job out"):
                await start(tmp_path / "job", "mkdir ~/.local/state/app/db.lock; sleep 600")[0]


async def test_locks_that_are_shared_stop_no_job(tmp_path, home):
    command = """set -e; flock ~/.cache/db.lock true; flock $OUTSIDE/db.lock true; flock ~/shown/db.lock true
    flock $(mktemp -d)/own.lock ls -R ~; cat ~/db"""
    (home / "shown").mkdir()
    async with neighbour(tmp_path, "", 0):
        job, output = start(tmp_path / "job", command, Isolation(show=(home / "shown",)))
        assert await job == Verdict(True), output


def use_a_store(home):
    """The job's home is then built entry by entry, with an overlay for each folder."""
    (home / ".git-credentials").touch()
    (home / ".gitconfig").write_text("[credential]\nhelper = store\n")


# The worker answers each `flock` before it looks at the home, so these wait for its looks however slow it is.
HOLD = "for _ in 1 2 3 4 5 6 7 8; do flock . sleep 0.06; done"
GIVEN_BACK = {
    "folder": f"mkdir ~/busy; {HOLD}; rmdir ~/busy",
    "folder with an owner": f"mkdir ~/.app/busy; echo $$ > ~/.app/busy/owner; {HOLD}; rm -r ~/.app/busy",
    "file in a new folder": f"mkdir -p ~/a/b; set -C; seq 99 > ~/a/b/in-use; {HOLD}; rm ~/a/b/in-use",
    "link behind a link": f"ln -s $$ ~/.config/mine; {HOLD}; rm ~/.config/mine",
    "token that is renamed": f"mv ~/db ~/taken; {HOLD}; mv ~/taken ~/db",
    "stale one that is broken": f"rmdir ~/.app/stale; mkdir ~/.app/stale; {HOLD}; rmdir ~/.app/stale",
    "stale file that is written anew": f"echo $$ > ~/.app/db; {HOLD}; rm ~/.app/db",
    "token that is deleted": f"rm ~/db; {HOLD}; touch ~/db",
    "token that is taken away": f"mv ~/device.json .; {HOLD}; mv device.json ~",
    "by a job that fails": f"mkdir ~/busy; {HOLD}; rmdir ~/busy; false",
}


@pytest.mark.parametrize("has_store", [False, True], ids=["overlay", "entry by entry"])
@pytest.mark.parametrize("command", GIVEN_BACK.values(), ids=GIVEN_BACK)
async def test_a_lock_of_any_name_is_known_by_being_given_back(tmp_path, home, command, has_store):
    if has_store:
        use_a_store(home)
    (home / "device.json").write_text("x" * 1000)
    async with neighbour(tmp_path, "", 0):
        with pytest.raises(Disturbed, match="keeps no other job out"):
            await start(tmp_path / "job", command)[0]


@pytest.mark.parametrize("has_store", [False, True], ids=["overlay", "entry by entry"])
async def test_what_the_worker_or_the_machine_writes_in_the_home_is_no_lock(tmp_path, home, has_store):
    if has_store:
        use_a_store(home)
    command = f"cat ~/db; ls ~/.app; until [ -e $OUTSIDE/go ]; do sleep 0.02; done; {HOLD}"
    async with neighbour(tmp_path, "", 0):
        job, output = start(tmp_path / "job", command, kind="main")
        await until(lambda: output or job.done())
        (home / ".app/draft").touch()
        (home / ".app/draft").replace(home / "db")
        (tmp_path / "job/go").touch()
        assert await job == Verdict(True), output


async def test_a_job_that_keeps_no_lock_in_the_home_may_write_there_beside_others(tmp_path, home):
    async with neighbour(tmp_path, "", 0):
        job, output = start(tmp_path / "job", "flock ~/.cargo/own mkdir ~/src", locks_in_home=False)
        assert await job == Verdict(True), output


@pytest.mark.parametrize(
    "command",
    [
        "mkdir ~/busy; false",
        f"mkdir -p ~/a/b/c/d/busy; {HOLD}; rmdir ~/a/b/c/d/busy",
        f"flock ~/.cargo/board.lock sh -c '{HOLD}'",
        "mkdir ~/.app/stale/busy; rmdir ~/.app/stale/busy",
    ],
    ids=["held at a failure", "five levels deep", "in a tool's folder", "at once, and for an instant"],
)
async def test_every_lock_in_the_home_is_noticed(tmp_path, home, command):
    async with neighbour(tmp_path, "", 0):
        (ending,) = await asyncio.gather(start(tmp_path / "job", command)[0], return_exceptions=True)
    assert isinstance(ending, Disturbed)


async def test_a_turn_lasts_until_what_the_job_left_has_been_deleted(tmp_path):
    runner = shell_runner(tmp_path / "job", "true")
    with contextlib.closing(Claims(claims_file())) as alone:
        async with runner.turn():
            await runner.run(bytearray().extend)
            assert not alone.take_turn([MACHINE])
        await until(lambda: alone.take_turn([MACHINE]))


async def test_a_job_that_fails_while_memory_runs_out_runs_again_alone(tmp_path, monkeypatch):
    (counters := tmp_path / "vmstat").write_text("oom_kill 7\n")
    monkeypatch.setattr("tollgate.worker.shell.runner.KERNEL_COUNTERS", counters)
    command = f"echo oom_kill 1 >> {counters}; exit 137"
    verdict, output = await run_to_the_end(shell_runner(tmp_path / "job", command))
    assert (verdict, output.count("ran out of memory")) == (Verdict(False), 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can run a job as another account")
def test_a_job_whose_calls_the_worker_may_not_read_needs_the_machine():
    script = f"""import asyncio, pathlib, sys
from tests.worker.jobs import Isolation, run, shell_runner
from tollgate.worker.sandbox.claims import Claims
from tollgate.worker.sandbox.sandbox import claims_file
assert Claims(claims_file()).take_turn([])
call = "bash -c ': </dev/tcp/127.0.0.1/{reserve_ports(1)}'"
runner = shell_runner(pathlib.Path(sys.argv[1]), call, Isolation(user="nobody"))
asyncio.run(run(runner, len))"""
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        Path(folder).chmod(0o755)
        command = ["setpriv", "--bounding-set=-sys_ptrace", sys.executable, "-c", script, folder]
        done = subprocess.run(
            command, cwd=Path(__file__).parents[2], env=os.environ | {"TMPDIR": folder}, capture_output=True
        )
    assert b"Disturbed: this worker may not read" in done.stderr, done.stderr.decode()
