"""A job that something outside told to end has not passed. Being traced for that changes nothing else."""

import contextlib
import ctypes
import os
import shlex
import signal
import subprocess
import sys
from pathlib import Path

import psutil
import pytest

from tests.pool.rig import until
from tests.worker.jobs import run_to_the_end, shell_runner, start
from tests.worker.test_leftovers import needs_root
from tollgate.packs.faults import TreeFault
from tollgate.worker.runner import Disturbed, Verdict
from tollgate.worker.sandbox.isolation import Isolation

BOTH_WAYS = pytest.mark.parametrize(
    "isolation",
    [Isolation(), pytest.param(Isolation(enabled=False), marks=needs_root)],
    ids=["isolated", "not isolated"],
)
PRELUDE = """import ctypes, os, signal, subprocess, threading, time
for number in (1, 2, 3, 15): signal.signal(number, lambda *_: os._exit(0))
ptrace = ctypes.CDLL(None).ptrace
"""
WAITS = "print('up', flush=True)\nwhile True: time.sleep(0.02)"
BLOCKS = "signal.pthread_sigmask(signal.SIG_BLOCK, [15])"
UNTIL_TRACED = "while 'TracerPid:\\t0' in open('/proc/self/status').read(): time.sleep(0.02)"
INNER_NAMESPACE = "bwrap --unshare-user --unshare-pid --dev-bind / /"
SAYS_ITS_ID = "print(os.readlink('/proc/self'), flush=True)\nwhile True: time.sleep(0.02)"
UNSEEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no tracer is told of it")


def python(code):
    return f"{sys.executable} -S -c {shlex.quote(PRELUDE + code)} $OUTSIDE"


async def passes_when_signalled(folder, code, number, isolation, wrapper="", send=os.kill):
    job, output = start(folder, f"{wrapper} {python(code)} && true", isolation)
    await until(lambda: output or job.done())
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            if process.cmdline()[-1:] == [str(folder)] and process.cmdline()[0] == sys.executable:
                send(process.pid, number)
    try:
        assert await job == Verdict(True), output
    except (TreeFault, Disturbed) as fault:
        assert "told it to end" in str(fault)
        return False
    return True


@BOTH_WAYS
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT])
async def test_status_0_after_a_signal_from_outside_is_no_pass(tmp_path, isolation, number):
    assert not await passes_when_signalled(tmp_path, WAITS, number, isolation)


async def test_a_signal_counts_though_another_thread_takes_it(tmp_path):
    code = f"threading.Thread(target=time.sleep, args=[600]).start(); {BLOCKS}\n{WAITS}"
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation())


UNTRACED = {
    "sigwait": f"{BLOCKS}; print('up', flush=True); signal.sigwait([15])",
    "signalfd": f"""{BLOCKS}; line = ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0)
print('up', flush=True); os.read(line, 128)""",
    "parent that ignores SIGCHLD": f"subprocess.Popen(['sleep', '600']); {WAITS}",
    "parent that stops its child": """child = subprocess.Popen(['sleep', '600'])
signal.signal(15, lambda *_: child.terminate()); print('up', flush=True)
while child.poll() is None: time.sleep(0.02)""",
}


@needs_root
@pytest.mark.parametrize("is_isolated", [True, pytest.param(False, marks=UNSEEN)])
@pytest.mark.parametrize("code", UNTRACED.values(), ids=UNTRACED)
async def test_however_the_job_takes_the_signal(tmp_path, code, is_isolated):
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation(enabled=is_isolated))
    for isolation in (Isolation(enabled=False), Isolation()):
        assert await start(tmp_path, "true", isolation)[0] == Verdict(True)


@needs_root
@pytest.mark.parametrize(
    "send",
    [
        lambda process, number: ctypes.CDLL(None).sigqueue(process, number, 0),
        lambda process, number: ctypes.CDLL(None).tgkill(process, process, number),
    ],
    ids=["sigqueue", "tgkill"],
)
async def test_however_the_outsider_sends_it(tmp_path, send):
    assert not await passes_when_signalled(tmp_path, UNTRACED["sigwait"], 15, Isolation(), send=send)


@needs_root
def test_a_signal_counts_from_a_namespace_between_the_workers_and_the_machines(tmp_path):
    """The worker is in an inner one, and a shell in the middle one sends the signal."""
    sender = """unshare -pf --mount-proc "$@" &
until test -e "$0/up"; do kill -0 $! || exit; sleep 0.02; done
kill $(grep -la "$0/[m]ark" /proc/[0-9]*/cmdline | cut -d/ -f3 | sort -n | tail -1); wait $!"""
    worker = f"""import asyncio, pathlib
from tests.worker.test_signals import *
async def main(folder):
    job, output = start(folder, f"{{python(UNTRACED['sigwait'])}} {{folder}}/mark && true")
    await until(lambda: output or job.done())
    (folder / "up").touch()
    print(await asyncio.gather(job, return_exceptions=True))
asyncio.run(main(pathlib.Path({str(tmp_path)!r})))"""
    middle = ["unshare", "-pf", "--mount-proc", "--kill-child", "sh", "-c", sender, tmp_path]
    command = [*middle, sys.executable, "-c", worker]
    assert b"told it to end" in subprocess.check_output(command, cwd=Path(__file__).parents[2], timeout=100)


@BOTH_WAYS
async def test_a_signal_from_outside_counts_in_a_namespace_that_the_job_made(tmp_path, isolation):
    assert not await passes_when_signalled(tmp_path, WAITS, signal.SIGTERM, isolation, INNER_NAMESPACE)


@needs_root
async def test_a_process_whose_children_have_gone_is_traced_again(tmp_path):
    code = f"os.system('true')\n{UNTIL_TRACED}\n{WAITS}"
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation(enabled=False))


@BOTH_WAYS
@pytest.mark.parametrize(
    "command",
    [
        f"{INNER_NAMESPACE} {python(SAYS_ITS_ID)} | {{ read id; kill $id; }}",
        python("child = subprocess.Popen(['sleep', '600']); os.system(f'kill {child.pid}'); child.wait()"),
    ],
    ids=["in its own namespace", "by an untraced child"],
)
async def test_a_job_passes_though_its_own_signal_has_no_known_sender(tmp_path, isolation, command):
    verdict, output = await run_to_the_end(shell_runner(tmp_path, command, isolation))
    assert verdict == Verdict(True), output


@pytest.mark.xfail(os.getuid() == 0, strict=True, raises=TreeFault, reason="see docs/known-issues.md")
async def test_a_job_passes_though_it_signals_its_group_from_a_namespace_that_it_made(tmp_path):
    command = """setsid -w sh -c 'trap : TERM; unshare -rpf sh -c "kill 0"; true'"""
    verdict, output = await run_to_the_end(shell_runner(tmp_path, command))
    assert verdict == Verdict(True), output


# Python would repeat an interrupted call, so this makes it through C.
READS = """import socket, struct
ours, theirs = socket.socketpair(); reader = os.getpid()
ours.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack('ll', 600, 0))
def until(process, state):
    while open(f'/proc/{process}/stat').read().split()[2] != state: time.sleep(0.02)
def answer():
    until(reader, 'S'); time.sleep(0.1); theirs.send(b'x')
%s
assert ctypes.CDLL(None).read(ours.fileno(), ctypes.create_string_buffer(1), 1) == 1
"""
CHILD_ENDS = """if not (helper := os.fork()): until(reader, 'S'); os._exit(0)
if not os.fork(): until(helper, 'Z'); answer(); os._exit(0)"""
SIGNAL_COMES = """def send():
    time.sleep(0.1); until(reader, 'S'); os.kill(reader, signal.%s); answer()
threading.Thread(target=send, daemon=True).start()"""
OWN_BUSINESS = {
    "reads while a child ends": python(READS % CHILD_ENDS),
    "reads while an ignored signal comes": python(READS % (SIGNAL_COMES % "SIGWINCH")),
    "reads while it is told to go on": python(READS % (SIGNAL_COMES % "SIGCONT")),
    "sees that a child is stopped": python(
        """child = subprocess.Popen(['sleep', '600']); child.send_signal(signal.SIGSTOP)
os.waitpid(child.pid, os.WUNTRACED); assert open(f'/proc/{child.pid}/stat').read().split()[2] == 'T'"""
    ),
    "stops its server": 'sleep 600 & /bin/sh -c "kill $!"; wait; timeout 0.01 sleep 600; test $? = 124',
    "gets a terminal's signals": python(
        """child, terminal = os.forkpty()
if not child: print('up', flush=True)
while not child: time.sleep(0.02)
os.read(terminal, 9); os.write(terminal, b'\\x03'); assert os.waitpid(child, 0)[1] == 0"""
    ),
    "ends with its parent": 'sh -c \'setpriv --pdeathsig TERM sh -c "touch up; exec sleep 600" &'
    " until test -e up; do sleep 0.02; done' | cat",
    "sets a timer for SIGTERM": python(
        """import struct
libc, timer = ctypes.CDLL(None), ctypes.c_void_p()
assert not libc.timer_create(1, struct.pack('Qi52x', 0, 15), ctypes.byref(timer))
assert not libc.timer_settime(timer, 0, struct.pack('4q', 0, 0, 0, 10**8), None); time.sleep(600)"""
    ),
    "signals itself": python("os.kill(os.getpid(), 15); time.sleep(600)"),
    "suspends a child": python(
        """child = subprocess.Popen(['sleep', '600']); child.send_signal(signal.SIGSTOP)
assert os.WIFSTOPPED(os.waitpid(child.pid, os.WUNTRACED)[1]); child.send_signal(signal.SIGCONT)
assert os.WIFCONTINUED(os.waitpid(child.pid, os.WCONTINUED)[1])
child.terminate(); assert child.wait() == -15"""
    ),
    "asks to be traced": python("assert ptrace(0, 0, 0, 0) == 0"),
    "attaches": python("assert ptrace(16, subprocess.Popen(['sleep', '600']).pid, 0, 0) == 0"),
    "seizes": python("assert ptrace(0x4206, subprocess.Popen(['sleep', '600']).pid, 0, 0) == 0"),
}


@BOTH_WAYS
@pytest.mark.parametrize("command", OWN_BUSINESS.values(), ids=OWN_BUSINESS)
async def test_a_job_may_signal_and_trace_its_own_processes(tmp_path, isolation, command):
    job, output = start(tmp_path, command, isolation)
    assert await job == Verdict(True), output


async def test_a_childs_end_cuts_no_write_short(tmp_path):
    code = """import fcntl, termios
source, sink = os.pipe(); size = 2 * fcntl.fcntl(sink, fcntl.F_GETPIPE_SZ)
if not (helper := os.fork()):
    while fcntl.ioctl(source, termios.FIONREAD, bytes(4)) == bytes(4): time.sleep(0.02)
    os._exit(0)
if not os.fork():
    while open(f'/proc/{helper}/stat').read().split()[2] != 'Z': time.sleep(0.02)
    while 'TracerPid:\\t0' not in open(f'/proc/{helper}/status').read(): time.sleep(0.02)
    time.sleep(0.1)
    while True: os.read(source, size)
assert os.write(sink, bytes(size)) == size"""
    job, output = start(tmp_path, python(code))
    assert await job == Verdict(True), output
