"""A job that something outside told to end has not passed. Being traced for that changes nothing else."""

import contextlib
import shlex
import signal
import sys

import psutil
import pytest

from tests.pool.rig import until
from tests.worker.jobs import start
from tests.worker.test_leftovers import needs_root
from tollgate.packs.faults import TreeFault
from tollgate.worker.runner import Verdict
from tollgate.worker.sandbox.sandbox import Isolation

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


def python(code):
    return f"{sys.executable} -S -c {shlex.quote(PRELUDE + code)} $OUTSIDE"


async def passes_when_signalled(folder, code, number, isolation):
    job, output = start(folder, f"{python(code)} && true", isolation)
    await until(lambda: output or job.done())
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error):
            if process.cmdline()[-1:] == [str(folder)]:
                process.send_signal(number)
    try:
        assert await job == Verdict(True), output
    except TreeFault as fault:
        assert "told it to end" in str(fault)
        return False
    return True


@BOTH_WAYS
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT])
async def test_status_0_after_a_signal_from_outside_is_no_pass(tmp_path, isolation, number):
    assert not await passes_when_signalled(tmp_path, WAITS, number, isolation)


@pytest.mark.parametrize(
    "code",
    [
        f"threading.Thread(target=time.sleep, args=[600]).start(); {BLOCKS}\n{WAITS}",
        pytest.param(
            f"{BLOCKS}; print('up', flush=True); signal.sigwait([15])",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no tracer is told of it"),
        ),
    ],
    ids=["another thread", "sigwait"],
)
async def test_however_the_job_takes_the_signal(tmp_path, code):
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation())


OWN_BUSINESS = {
    "stops its server": 'sleep 600 & /bin/sh -c "kill $!"; wait; timeout 0.01 sleep 600; test $? = 124',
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
