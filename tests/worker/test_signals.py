"""A job that something outside told to end has not passed. Being watched for that changes nothing else."""

import asyncio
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
from tests.worker.jobs import run, shell_runner, start
from tests.worker.test_leftovers import needs_root
from tollgate.packs.faults import MachineFault, TreeFault
from tollgate.worker.reaper import reaper, signal_watch
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.shell import process as process_module

BOTH_WAYS = pytest.mark.parametrize(
    "isolation", [Isolation(), Isolation(enabled=False)], ids=["isolated", "not isolated"]
)
PRELUDE = """import ctypes, os, signal, subprocess, threading, time
for number in (1, 2, 3, 15): signal.signal(number, lambda *_: os._exit(0))
ptrace = ctypes.CDLL(None).ptrace
"""
WAITS = "print('up', flush=True)\nwhile True: time.sleep(0.02)"
BLOCKS = "signal.pthread_sigmask(signal.SIG_BLOCK, [15])"
INNER_NAMESPACE = "bwrap --unshare-user --unshare-pid --dev-bind / /"
SAYS_ITS_ID = "print(os.readlink('/proc/self'), flush=True)\nwhile True: time.sleep(0.02)"
# Has one system call fail with EPERM, as a container's filter does, and runs the rest of its arguments.
REFUSES_A_CALL = """import ctypes, os, struct, sys
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, int(sys.argv[1])), (6, 0, 0, 0x50001), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert not ctypes.CDLL(None).prctl(22, 2, struct.pack("HP", len(rules), ctypes.addressof(code)))
os.execv(sys.argv[2], sys.argv[2:])"""


@pytest.fixture
def without_the_kernels_report(monkeypatch):
    """Reapers start as they do for an ordinary account."""
    start_process = subprocess.Popen

    def without_bpf(command, **options):
        if command[-1] == reaper.__file__ and os.getuid() == 0:
            number = signal_watch._BPF
            command = [sys.executable, "-c", REFUSES_A_CALL, str(number), *command]
        return start_process(command, **options)

    monkeypatch.setattr(subprocess, "Popen", without_bpf)
    monkeypatch.setattr(process_module, "_idle", idle := [])
    yield
    for each in idle:
        each.line.close()
        each.process.wait()


@pytest.fixture(params=["with BPF", "without BPF"])
def either_watch(request):
    if request.param == "without BPF":
        request.getfixturevalue("without_the_kernels_report")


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
        assert await job == JobResult(True), output
    except TreeFault as fault:
        assert "told it to end" in str(fault)
        return False
    return True


@needs_root
@BOTH_WAYS
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT])
async def test_status_0_after_a_signal_from_outside_is_no_pass(tmp_path, isolation, number):
    assert not await passes_when_signalled(tmp_path, WAITS, number, isolation)


def to_its_group(process, number):
    os.killpg(os.getpgid(process), number)


@BOTH_WAYS
@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT])
async def test_nor_is_it_after_a_signal_to_the_jobs_group(tmp_path, either_watch, isolation, number):
    assert not await passes_when_signalled(tmp_path, WAITS, number, isolation, "exec", to_its_group)


@BOTH_WAYS
async def test_nor_after_a_signal_to_the_workers_whole_service(tmp_path, either_watch, isolation):
    runner = shell_runner(tmp_path, f"exec {python(WAITS)}", isolation)
    job = asyncio.create_task(run(runner, (output := bytearray()).extend))
    await until(lambda: output or job.done())
    # The job hears first, which gives it the most time to end by itself.
    for process in reversed(psutil.Process().children(recursive=True)):
        with contextlib.suppress(psutil.Error):
            process.terminate()
    # The death of its network's keeper is the machine's fault.
    with contextlib.suppress(TreeFault, MachineFault):
        if (await job).passed:
            # The node waits for this before it reports a pass.
            await until(runner.was_signalled)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/operate/job-runtime.md#signals")
async def test_without_bpf_a_signal_to_one_process_is_seen(tmp_path, without_the_kernels_report):
    assert not await passes_when_signalled(tmp_path, WAITS, signal.SIGTERM, Isolation())


@needs_root
def test_a_worker_says_when_the_kernel_will_not_report_signals():
    asks = ["-c", f"from {signal_watch.__name__} import *; print(why_signals_go_unseen())"]
    assert subprocess.check_output([sys.executable, *asks]) == b"None\n"
    unprivileged = ["setpriv", "--bounding-set=-bpf,-perfmon,-sys_admin", sys.executable]
    assert b"CAP_BPF" in subprocess.check_output([*unprivileged, *asks])


@needs_root
@BOTH_WAYS
async def test_a_signal_counts_though_its_sender_has_gone(tmp_path, isolation):
    def send(process, number):
        subprocess.run(["sh", "-c", f"kill -{number} {process}"], check=True)

    code = "signal.signal(15, lambda *_: (time.sleep(0.3), os._exit(0)))\n" + WAITS
    assert not await passes_when_signalled(tmp_path, code, 15, isolation, send=send)


@needs_root
async def test_a_signal_counts_though_another_thread_takes_it(tmp_path):
    code = f"threading.Thread(target=time.sleep, args=[600]).start(); {BLOCKS}\n{WAITS}"
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation())


WAYS_TO_TAKE_IT = {
    "sigwait": f"{BLOCKS}; print('up', flush=True); signal.sigwait([15])",
    "signalfd": f"""{BLOCKS}; line = ctypes.CDLL(None).signalfd(-1, (1 << 14).to_bytes(128, 'little'), 0)
print('up', flush=True); os.read(line, 128)""",
    "parent that ignores SIGCHLD": f"subprocess.Popen(['sleep', '600']); {WAITS}",
    "parent that stops its child": """child = subprocess.Popen(['sleep', '600'])
signal.signal(15, lambda *_: child.terminate()); print('up', flush=True)
while child.poll() is None: time.sleep(0.02)""",
}


@needs_root
@pytest.mark.parametrize("is_isolated", [True, False])
@pytest.mark.parametrize("code", WAYS_TO_TAKE_IT.values(), ids=WAYS_TO_TAKE_IT)
async def test_however_the_job_takes_the_signal(tmp_path, code, is_isolated):
    assert not await passes_when_signalled(tmp_path, code, signal.SIGTERM, Isolation(enabled=is_isolated))
    for isolation in (Isolation(enabled=False), Isolation()):
        assert await start(tmp_path, "true", isolation)[0] == JobResult(True)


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
    assert not await passes_when_signalled(tmp_path, WAYS_TO_TAKE_IT["sigwait"], 15, Isolation(), send=send)


@needs_root
def test_a_signal_counts_from_a_namespace_between_the_workers_and_the_machines(tmp_path):
    """The worker is in an inner one, and a shell in the middle one sends the signal."""
    sender = """unshare -pf --mount-proc "$@" &
until test -e "$0/up"; do kill -0 $! || exit; sleep 0.02; done
kill $(grep -la "$0/[m]ark" /proc/[0-9]*/cmdline | cut -d/ -f3 | sort -n | tail -1); wait $!"""
    worker = f"""import asyncio, pathlib
from tests.worker.test_signals import *
async def main(folder):
    job, output = start(folder, f"{{python(WAYS_TO_TAKE_IT['sigwait'])}} {{folder}}/mark && true")
    await until(lambda: output or job.done())
    (folder / "up").touch()
    print(await asyncio.gather(job, return_exceptions=True))
asyncio.run(main(pathlib.Path({str(tmp_path)!r})))"""
    middle = ["unshare", "-pf", "--mount-proc", "--kill-child", "sh", "-c", sender, tmp_path]
    command = [*middle, sys.executable, "-c", worker]
    assert b"told it to end" in subprocess.check_output(command, cwd=Path(__file__).parents[2], timeout=100)


@needs_root
@BOTH_WAYS
async def test_a_signal_from_outside_counts_in_a_namespace_that_the_job_made(tmp_path, isolation):
    assert not await passes_when_signalled(tmp_path, WAITS, signal.SIGTERM, isolation, INNER_NAMESPACE)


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
    "signals into a namespace of its own": f"{INNER_NAMESPACE} {python(SAYS_ITS_ID)}"
    " | { read id; kill $id; }",
    "has a child signal another": python(
        "child = subprocess.Popen(['sleep', '600']); os.system(f'kill {child.pid}'); child.wait()"
    ),
    "signals its group": "trap : TERM; kill 0; env kill 0; kill -TERM -$$",
    "signals its group from a namespace of its own": "trap : TERM; unshare -rpf sh -c 'kill 0'; true",
    "signals its group, which has a namespace": "trap : TERM; unshare -rpf sh -c 'touch up; exec sleep 600' &"
    " until test -e up; do sleep 0.02; done; kill 0",
    "is not traced": "exec grep -x 'TracerPid:.0' /proc/self/status",
    "has no strange child": "exec " + python("assert not open('/proc/thread-self/children').read()"),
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
async def test_a_job_may_signal_and_trace_its_own_processes(tmp_path, either_watch, isolation, command):
    job, output = start(tmp_path, command, isolation)
    assert await job == JobResult(True), output


MISSES_FREES = """import sys, threading
from tollgate.worker.reaper import signal_watch
signal_watch._on_free = lambda *tables: []
watch = signal_watch.SignalWatch()
for _ in sys.stdin:
    threads = [threading.Thread(target=int) for _ in range(100)]
    for each in threads: each.start()
    for each in threads: each.join()
    print(watch.is_available, watch.end(), flush=True)"""


@needs_root
def test_a_signal_to_a_stranger_at_the_address_of_an_ended_thread_is_not_the_jobs():
    """A busy kernel leaves some frees unreported. This watch hears of none."""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", MISSES_FREES], **pipes) as watcher:
        for _ in range(20):
            print(file=watcher.stdin, flush=True)
            assert watcher.stdout.readline() == "True False\n"
            for _ in range(20):
                with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as stranger:
                    stranger.terminate()
                    stranger.wait()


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
    assert await job == JobResult(True), output
