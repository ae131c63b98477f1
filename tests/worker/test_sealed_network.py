"""A sealed job has a network of its own, and still reaches the outside and the machine's services."""

import asyncio
import contextlib
import hashlib
import os
import re
import shlex
import socket
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import psutil
import pytest

from tests.pool.rig import until
from tests.worker import own_host
from tests.worker.jobs import shell_runner, start
from tests.worker.own_host import output_on_own_host
from tests.worker.test_like_a_shell import passes_in_user_namespace
from tollgate.local.ports import reserve_ports
from tollgate.packs.faults import MachineFault
from tollgate.worker.runner import JobResult
from tollgate.worker.sandbox import isolation as isolation_module
from tollgate.worker.sandbox.isolation import Isolation, why_unsealed

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a host")
pytestmark = pytest.mark.skipif(
    not os.access(isolation_module.TUN, os.W_OK), reason="only root can open a tunnel here"
)
_HELPERS = """
import contextlib, os, socket, sys, time
def fetch(*address, family=None):
    with socket.socket(family) if family else socket.create_connection(address, 30) as client:
        if family:
            client.connect(*address)
        return b"".join(iter(lambda: client.recv(2**20), b""))
def ask(host, port):
    client = socket.socket(type=socket.SOCK_DGRAM)
    client.settimeout(30)
    client.connect((host, port))
    client.send(b"datagram")
    return client.recv(99)
def wait_for(name):
    while not os.path.exists(name):
        time.sleep(0.01)
"""


def python(code):
    return f"{sys.executable} -uSc {shlex.quote(_HELPERS + code)}"


async def output_of(folder, code, **options):
    job, output = start(folder, python(code), **options)
    assert await job == JobResult(True), output
    return output.decode()


@contextlib.contextmanager
def service(address, family=socket.AF_INET, answer=lambda client: client.sendall(b"service"), **options):
    def serve():
        with contextlib.suppress(OSError):
            while True:
                with server.accept()[0] as client:
                    answer(client)

    with socket.create_server(address, family=family, **options) as server:
        threading.Thread(target=serve, daemon=True).start()
        try:
            yield server.getsockname()
        finally:
            server.shutdown(socket.SHUT_RDWR)


@pytest.mark.parametrize(
    "server",
    [
        "socket.socket(), ('127.0.0.1', PORT)",
        "socket.socket(socket.AF_INET6), ('::', PORT)",
        "socket.socket(socket.AF_UNIX), '/tmp/server.sock'",
        "socket.socket(socket.AF_UNIX), '/var/tmp/server.sock'",
        "socket.socket(socket.AF_UNIX), os.path.expanduser('~/server.sock')",
        "socket.socket(socket.AF_UNIX), '\\0server'",
    ],
)
async def test_jobs_hold_one_address_at_once_and_none_reaches_anothers_server(tmp_path, server):
    server = server.replace("PORT", str(reserve_ports(1)))
    serves = f"""
server, address = {server}
server.bind(address), server.listen(), print("up"), wait_for("{tmp_path}/done")
server.setblocking(False)
try:
    print("reached", server.accept())
except BlockingIOError:
    pass"""
    jobs = [start(tmp_path / name, python(serves)) for name in "ab"]
    await until(lambda: all(output or job.done() for job, output in jobs))
    calls = f"client, address = {server}; print(client.connect_ex(address) != 0)"
    assert await output_of(tmp_path / "c", calls) == "True\n"
    (tmp_path / "done").touch()
    assert [(await job, output) for job, output in jobs] == [(JobResult(True), b"up\n")] * 2


async def test_a_job_reaches_a_service_on_a_udp_port_of_every_address(tmp_path):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("0.0.0.0", port := reserve_ports(1)))
        threading.Thread(target=lambda: server.sendto(*server.recvfrom(99)), daemon=True).start()
        assert await output_of(tmp_path, f"print(ask('127.0.0.1', {port}))") == "b'datagram'\n"


@pytest.mark.parametrize(
    ("family", "host", "called"),
    [
        (socket.AF_INET, "127.0.0.1", "127.0.0.1"),
        (socket.AF_INET, "127.0.1.1", "127.0.1.1"),
        (socket.AF_INET, "0.0.0.0", "127.0.0.2"),
        (socket.AF_INET6, "::1", "::1"),
        (socket.AF_INET6, "::", "127.0.0.1"),
    ],
)
async def test_a_job_reaches_a_service_at_its_own_address(tmp_path, family, host, called):
    with service((host, 0), family, dualstack_ipv6=host == "::") as (_, port, *_):
        assert await output_of(tmp_path, f"print(fetch('{called}', {port}))") == "b'service'\n"


async def test_and_is_refused_at_another_so_that_a_client_of_localhost_tries_the_next(tmp_path):
    with service(("127.0.0.1", 0)) as (_, port):
        code = f"print(os.strerror(socket.socket(socket.AF_INET6).connect_ex(('::1', {port}))))"
        assert await output_of(tmp_path, code) == "Connection refused\n"


async def test_a_services_port_is_taken_as_it_is_in_a_clone(tmp_path):
    with service(("127.0.0.1", 0)) as address:
        job, output = start(tmp_path, python(f"socket.create_server({address})"))
        assert await job == JobResult(False)
        assert b"Address already in use" in output


async def test_a_job_reaches_a_service_that_starts_while_it_runs_and_is_refused_once_that_ends(tmp_path):
    code = f"""
print("began"), wait_for("{tmp_path}/port")
address = ("127.0.0.1", int(os.readlink("{tmp_path}/number")))
while socket.socket().connect_ex(address):
    time.sleep(0.01)
print(fetch(*address))
while not socket.socket().connect_ex(address):
    time.sleep(0.01)"""
    job, output = start(tmp_path, python(code))
    await until(lambda: output)

    def greet(client):
        with contextlib.suppress(OSError):
            client.sendall(b"service")

    with service(("127.0.0.1", 0), answer=greet) as (_, port):
        (tmp_path / "number").symlink_to(str(port))
        (tmp_path / "port").touch()
        await until(lambda: b"service" in output or job.done())
    assert await job == JobResult(True), output


async def test_a_service_gets_all_the_data_and_answers_after_its_end(tmp_path):
    def digest(client):
        data = b"".join(iter(lambda: client.recv(2**20), b""))
        client.sendall(hashlib.sha256(data).hexdigest().encode())

    with service(("127.0.0.1", 0), answer=digest) as address:
        code = f"""
client = socket.create_connection({address})
client.sendall(bytes(range(256)) * 2**16), client.shutdown(socket.SHUT_WR), print(client.recv(99).decode())"""
        assert await output_of(tmp_path, code) == hashlib.sha256(bytes(range(256)) * 2**16).hexdigest() + "\n"


@pytest.mark.parametrize("sealed", [True, False])
@pytest.mark.parametrize("place", ["home", "temporary folder", "linked", "relative", "memory", "abstract"])
async def test_a_job_reaches_a_services_unix_socket(tmp_path, monkeypatch, place, sealed):
    with tempfile.TemporaryDirectory(dir="/dev/shm" if place == "memory" else None) as folder:
        if place in ("home", "relative"):
            monkeypatch.setenv("HOME", folder)
        bound = called = f"\0{uuid.uuid4()}" if place == "abstract" else f"{folder}/db.sock"
        if place == "relative":
            monkeypatch.chdir(folder)
            bound = "db.sock"
        with service(bound, socket.AF_UNIX):
            if place == "linked":
                os.link(bound, called := f"{folder}/linked.sock")
                Path(bound).unlink()
            code = f"print(fetch({called!r}, family=socket.AF_UNIX))"
            assert await output_of(tmp_path, code, sealed=sealed) == "b'service'\n"


async def test_a_job_reaches_a_new_unix_socket_in_a_listed_folder_at_its_first_try(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory() as folder:
        monkeypatch.setenv("HOME", folder)
        code = f"print(), wait_for('{tmp_path}/made'), fetch('{folder}/db.sock', family=socket.AF_UNIX)"
        job, output = start(tmp_path, python(code), Isolation(show=(Path(folder),)))
        await until(lambda: output)
        with service(f"{folder}/db.sock", socket.AF_UNIX):
            (tmp_path / "made").touch()
            assert await job == JobResult(True), output


def reaching(path, tmp_path, marker):
    """Code that marks its start in `tmp_path`, and waits until a service at `path` says `marker`."""
    return f"""
os.path.exists('{path}'), os.mkdir('{tmp_path}/waits-for-{marker}')
for _ in range(3000):
    with contextlib.suppress(OSError):
        if fetch('{path}', family=socket.AF_UNIX) == b'{marker}':
            break
    time.sleep(0.01)
else:
    sys.exit('never reached')"""


def says(marker):
    return lambda client: client.sendall(marker.encode())


@pytest.mark.parametrize("account", ["own", "own, not sealed", "ordinary"])
@pytest.mark.parametrize("place", ["home", "listed", "temporary folder", "memory", "link"])
@pytest.mark.parametrize("first", ["before the job", "during the job"])
async def test_a_job_reaches_a_unix_socket_that_is_made_and_made_anew_while_it_runs(
    tmp_path, monkeypatch, account, place, first
):
    with contextlib.ExitStack() as stack:
        folder = stack.enter_context(
            tempfile.TemporaryDirectory(dir="/dev/shm" if place == "memory" else None)
        )
        called = bound = Path(folder, "new/db.sock")
        if place in ("home", "listed"):
            monkeypatch.setenv("HOME", folder)
        if place == "link":
            stack.callback((called := Path(f"/tmp/{uuid.uuid4().hex}.sock")).unlink, missing_ok=True)
        shown = (Path(folder),) * (place == "listed")
        command = python(reaching(called, tmp_path, "first") + reaching(called, tmp_path, "second"))

        async def passes():
            if account == "ordinary":
                return await asyncio.to_thread(passes_in_user_namespace, 1000, tmp_path, command, *shown)
            job, _ = start(tmp_path, command, Isolation(show=shown), sealed=account == "own")
            return (await job).passed

        async def job_waits_for(marker):
            await until(lambda: job.done() or (tmp_path / f"waits-for-{marker}").exists())

        # It starts at the first await.
        job = asyncio.create_task(passes())
        if first == "during the job":
            await job_waits_for("first")
        bound.parent.mkdir()
        if place == "link":
            called.symlink_to(bound)
        with service(str(bound), socket.AF_UNIX, says("first")):
            await job_waits_for("second")
        bound.unlink()
        with service(str(bound), socket.AF_UNIX, says("second")):
            assert await job


@pytest.mark.parametrize("kind", ["an agent's", "an engine's", "hidden", "where the job has its own"])
async def test_a_new_socket_stays_out_of_reach_if_it_would_have_at_the_start(tmp_path, kind):
    """The job looks once it has reached a socket that was made later, so that one's turn has passed."""
    with tempfile.TemporaryDirectory(prefix="ssh-" if kind == "an agent's" else "", dir="/tmp") as folder:
        path = f"{folder}/docker.sock" if kind == "an engine's" else f"{folder}/agent.1"
        own = f"os.mkdir('{folder}'); own = socket.create_server('{path}', family=socket.AF_UNIX)\n"
        is_there = f"os.path.exists('{path}') and os.stat('{path}').st_ino"
        with tempfile.TemporaryDirectory() as later:
            code = own * kind.endswith("own") + f"before = {is_there}"
            code += "".join(reaching(f"{later}/{name}", tmp_path, name) for name in "ab")
            isolation = Isolation(hide=(Path(folder),) * (kind == "hidden"))
            job, output = start(tmp_path, python(f"{code}\nassert before == ({is_there})"), isolation)
            await until(lambda: job.done() or (tmp_path / "waits-for-a").exists())
            with service(path, socket.AF_UNIX), service(f"{later}/a", socket.AF_UNIX, says("a")):
                await until(lambda: job.done() or (tmp_path / "waits-for-b").exists())
                with service(f"{later}/b", socket.AF_UNIX, says("b")):
                    assert await job == JobResult(True), output


async def test_also_through_a_link_in_the_temporary_folder(tmp_path):
    link = Path(f"/tmp/{uuid.uuid4().hex}.sock")
    with tempfile.TemporaryDirectory() as folder, service(f"{folder}/db.sock", socket.AF_UNIX) as bound:
        link.symlink_to(bound)
        try:
            assert (
                await output_of(tmp_path, f"print(fetch('{link}', family=socket.AF_UNIX))") == "b'service'\n"
            )
        finally:
            link.unlink()


@pytest.mark.parametrize("name", ["ssh-{}/agent.1", "{}/docker.sock"])
async def test_but_not_an_agents_or_a_container_engines(tmp_path, name):
    path = Path("/tmp", name.format(uuid.uuid4().hex))
    path.parent.mkdir()
    try:
        with service(str(path), socket.AF_UNIX):
            is_it = f"os.path.exists('{path}')"
            if path.name == "docker.sock":
                # A decoy takes the place of an engine's.
                is_it += f" and os.stat('{path}').st_ino == {path.stat().st_ino}"
            assert await output_of(tmp_path, f"print({is_it})") == "False\n"
    finally:
        path.unlink()
        path.parent.rmdir()


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
@pytest.mark.parametrize("route", own_host.ROUTES)
def test_a_job_reaches_the_outside_and_has_the_machines_address(tmp_path, route, account):
    code = f"""
import hashlib
print(fetch("any.example", {own_host.GREETING_PORT}), ask("{own_host.WORLD}", {own_host.ECHO_PORT}))
print(hashlib.sha256(fetch("{own_host.WORLD}", {own_host.DOWNLOAD_PORT})).hexdigest())
socket.create_server(("{own_host.MACHINE}", 8000))"""
    digest = hashlib.sha256(own_host.DOWNLOAD).hexdigest()
    assert (
        output_on_own_host(tmp_path, python(code), route=route, account=account)
        == f"b'outside' b'datagram'\n{digest}\n"
    )


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
def test_a_job_resolves_names_through_the_machines_own_resolver_and_has_ipv6(tmp_path, account):
    code = f"""
print(socket.gethostbyname("any.example"), fetch("{own_host.WORLD_6}", {own_host.GREETING_PORT}))
print(fetch("127.0.0.53", {own_host.GREETING_PORT}), ask("127.0.0.53", {own_host.ECHO_PORT}))"""
    seen = output_on_own_host(tmp_path, python(code), account=account, resolver="127.0.0.53")
    assert seen == f"{own_host.WORLD} b'outside'\nb'machine' b'datagram'\n"


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
def test_a_job_reaches_an_ipv6_address_that_only_the_machines_link_has(tmp_path, account):
    code = f"""
print(fetch(host := "{own_host.WORLD_ON_LINK}%ours", {own_host.GREETING_PORT}))
(client := socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)).settimeout(30)
client.connect(socket.getaddrinfo(host, {own_host.ECHO_PORT})[0][4])
client.send(b"datagram"), print(client.recv(99))"""
    assert output_on_own_host(tmp_path, python(code), account=account) == "b'outside'\nb'datagram'\n"


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
def test_jobs_that_send_from_one_udp_port_each_get_their_own_answers(tmp_path, account):
    code = f"""
(own := socket.socket(type=socket.SOCK_DGRAM)).bind(("0.0.0.0", 5000)), own.settimeout(30)
def echo():
    own.sendto(sys.argv[1].encode(), ("{own_host.WORLD}", {own_host.ECHO_PORT})), print(own.recv(99).decode())
echo(), os.mkdir("{tmp_path}/" + sys.argv[1]), wait_for("{tmp_path}/b"), echo()"""
    seen = output_on_own_host(tmp_path, f"{python(code)} a", f"{python(code)} b", account=account)
    assert seen.split() == ["a", "a", "b", "b"]


@needs_root
def test_the_machine_keeps_a_jobs_silent_connection_alive(tmp_path):
    code = f"""
silent = socket.create_connection(("{own_host.WORLD}", {own_host.DIGEST_PORT}))
print(fetch("127.0.0.53", {own_host.TIMERS_PORT}))"""
    assert re.search(r"keepalive,(1min|\d+sec),", output_on_own_host(tmp_path, python(code)))


@needs_root
@pytest.mark.parametrize("host", [own_host.WORLD, own_host.WORLD_6])
def test_uploads_at_once_arrive_whole_and_are_answered_after_their_end(tmp_path, host):
    code = f"""
from concurrent.futures import ThreadPoolExecutor
def upload(_):
    with socket.create_connection(("{host}", {own_host.DIGEST_PORT})) as client:
        client.sendall(bytes(range(256)) * 2**17), client.shutdown(socket.SHUT_WR)
        return client.recv(99).decode()
print(*ThreadPoolExecutor(8).map(upload, range(16)))"""
    digest = hashlib.sha256(own_host.DOWNLOAD).hexdigest()
    assert output_on_own_host(tmp_path, python(code)).split() == [digest] * 16


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
@pytest.mark.parametrize(("host", "nowhere"), [(own_host.WORLD, "10.8.0.1"), (own_host.WORLD_6, "fd08::1")])
def test_a_call_to_the_outside_ends_as_it_would_on_the_machine(tmp_path, host, nowhere, account):
    code = f"""
family, ping, echo = (socket.AF_INET6, 58, 128) if ":" in "{host}" else (socket.AF_INET, 1, 8)
def call(host, port, kind=socket.SOCK_STREAM, protocol=0, data=b"x"):
    (client := socket.socket(family, kind, protocol)).settimeout(30)
    try:
        client.connect((host, port)), client.send(data), print(len(client.recv(2**16)))
    except OSError as error:
        print(error.strerror)
call("{host}", {own_host.CLOSED_PORT}), call("{host}", {own_host.CLOSED_PORT}, socket.SOCK_DGRAM)
call("{host}", {own_host.RESET_PORT}), call("{nowhere}", 80)
call("{host}", {own_host.ECHO_PORT}, socket.SOCK_DGRAM, data=bytes(60001))
call("{host}", 0, socket.SOCK_DGRAM, ping, bytes([echo]) + bytes(9))"""
    assert output_on_own_host(
        tmp_path, python(code), route="no default route", account=account
    ).splitlines() == [
        *("Connection refused", "Connection refused", "Connection reset by peer", "Network is unreachable"),
        *("60001", "10"),
    ]


async def test_what_a_job_has_sent_just_before_its_end_arrives(tmp_path):
    sizes = []

    def count_slowly(client):
        sizes.append(0)
        while data := client.recv(2**18):
            sizes[0] += len(data)
            time.sleep(0.005)
        sizes.append("end")

    with service(("127.0.0.1", 0), answer=count_slowly) as address:
        await output_of(tmp_path, f"socket.create_connection({address}).sendall(bytes(2**24)), os._exit(0)")
        await until(lambda: "end" in sizes)
    assert sizes == [2**24, "end"]


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
def test_a_job_finds_its_own_interfaces_ready(tmp_path, account):
    command = "cd /sys/class/net; ls; ip -6 address show tentative; ip link | grep -c $(cat ours/address)"
    assert output_on_own_host(tmp_path, command, account=account) == "lo\nours\n1\n"


def keeper_of_this_test():
    def is_keeper(process):
        return "reaper.py" in " ".join(process.cmdline()) and process.ppid() != os.getpid()

    [keeper] = filter(is_keeper, psutil.Process().children(recursive=True))
    return keeper


def has_ended(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.status() == psutil.STATUS_ZOMBIE
    return True


@pytest.mark.parametrize("ending", ["exit", "cancel", "the reaper's death"])
async def test_the_keeper_of_its_network_ends_with_the_job(tmp_path, ending):
    job, output = start(tmp_path, python(f"print(), wait_for('{tmp_path}/done')"))
    await until(lambda: output)
    keeper = keeper_of_this_test()
    if ending == "exit":
        (tmp_path / "done").touch()
    elif ending == "cancel":
        job.cancel()
    else:
        keeper.parent().kill()
    await asyncio.gather(job, return_exceptions=True)
    await until(lambda: has_ended(keeper))


@pytest.mark.parametrize("status", [0, 1])
async def test_a_job_that_has_lost_its_network_has_no_verdict(tmp_path, status):
    job, output = start(tmp_path, python(f"print(), wait_for('{tmp_path}/done'), sys.exit({status})"))
    await until(lambda: output)
    keeper = keeper_of_this_test()
    keeper.kill()
    await until(lambda: has_ended(keeper))
    (tmp_path / "done").touch()
    with pytest.raises(MachineFault, match="carries its network died"):
        await job
    assert b"`sealed = false`" in output


def test_a_worker_says_why_it_cannot_seal(tmp_path, monkeypatch):
    assert why_unsealed(Isolation()) is None
    assert "--no-isolation" in why_unsealed(Isolation(enabled=False))
    assert "containers" in why_unsealed(Isolation(show=(tmp_path / "docker.sock",)))
    with monkeypatch.context() as patch:
        patch.setenv("DOCKER_HOST", f"unix://{tmp_path}/engine")
        (tmp_path / "engine").touch()
        assert "containers" in why_unsealed(Isolation(show=(tmp_path,)))
    with monkeypatch.context() as patch:
        patch.setattr(isolation_module, "TUN", tmp_path / "missing")
        assert "mode 666" in why_unsealed(Isolation())
    (bwrap := tmp_path / "bwrap").write_text("#!/bin/sh\necho not today >&2; exit 1")
    bwrap.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    assert "not today" in why_unsealed(Isolation())


async def test_a_job_without_a_network_of_its_own_still_has_its_own_files(tmp_path, monkeypatch):
    monkeypatch.setattr(isolation_module, "TUN", tmp_path / "missing")
    assert shell_runner(tmp_path, "").sandbox.why_unsealed
    code = "os.mkdir('/tmp/left-by-a-job'), print(os.readlink('/proc/self/ns/net'))"
    for _ in range(2):
        assert await output_of(tmp_path, code) == f"{Path('/proc/self/ns/net').readlink()}\n"
