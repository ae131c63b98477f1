"""A neighbour's server must be out of reach even where no system call names its port."""

import contextlib
import socket
import sys
from pathlib import Path

import pytest

from tests.worker.jobs import run, shell_runner, start
from tests.worker.test_neighbours import ADDRESSES, neighbour, own_turns, python  # noqa: F401
from tollgate.local.ports import reserve_ports
from tollgate.worker.runner import Disturbed, Verdict
from tollgate.worker.sandbox.claims import Claims
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import claims_file

SERVER, CLIENT = ADDRESSES["tcp"]
MAKES_A_RING = """import ctypes, mmap, struct
call, facts = ctypes.CDLL(None).syscall, (ctypes.c_uint32 * 30)()
assert (ring := call(425, 1, facts)) >= 0
"""
CONNECTS_THROUGH_IT = """client = socket()
address = ctypes.create_string_buffer(struct.pack('HH4s8x', AF_INET, htons(PORT), inet_aton('127.0.0.1')))
request = struct.pack('BiQQ', 16, client.fileno(), 16, ctypes.addressof(address))
mmap.mmap(ring, 64, offset=1 << 28).write(request)
struct.pack_into('I', mmap.mmap(ring, facts[16] + 4), facts[11], 1)
call(426, ring, 1, 1, 1, None, None)
client.getpeername()"""
CALLS_THE_ENGINE = "socket(AF_UNIX).connect_ex('docker.sock')"


@pytest.fixture
def port():
    return reserve_ports(1)


@pytest.fixture
def engine(tmp_path):
    with socket.socket(socket.AF_UNIX) as listener, contextlib.chdir(tmp_path):
        listener.bind("docker.sock")
        listener.listen()
        yield tmp_path / "docker.sock"


async def test_a_job_does_not_reach_a_neighbours_server_through_io_uring(tmp_path, port):
    runner = shell_runner(tmp_path / "job", python(MAKES_A_RING + CONNECTS_THROUGH_IT, port))
    async with neighbour(tmp_path, f"server = {SERVER}", port):
        with pytest.raises(Disturbed, match="io_uring"):
            await run(runner, print)
    assert await run(runner, print) == Verdict(False)
    with socket.create_server(("127.0.0.1", port)):
        assert await run(runner, print) == Verdict(True)


async def test_nor_the_port_that_an_engine_has_bound_for_a_neighbour(tmp_path, port, engine):
    async with neighbour(tmp_path, CALLS_THE_ENGINE, port):
        with contextlib.closing(Claims(claims_file())) as another:
            assert not another.take_turn([])


async def test_a_job_starts_no_container_beside_another_job(tmp_path, port, engine):
    async with neighbour(tmp_path, "", port):
        with pytest.raises(Disturbed, match="container engine"):
            await start(tmp_path / "job", python(CALLS_THE_ENGINE, port))[0]


async def test_jobs_whose_ports_are_all_seen_still_run_together(tmp_path, port, engine):
    (library := tmp_path / "libuv.so.1").write_bytes(b"x")
    loads = f"import mmap; file = open('{library}', 'r+b'); kept = mmap.mmap(file.fileno(), 1)\n"
    async with neighbour(tmp_path, "", port):
        for code, options in (
            (MAKES_A_RING + CALLS_THE_ENGINE, {"unseen_ports": False}),
            (CALLS_THE_ENGINE, {"isolation": Isolation(hide=(engine,))}),
            (loads + MAKES_A_RING, {}),
        ):
            job, output = start(tmp_path / "job", python(code, port), **options)
            assert await job == Verdict(True), output


async def test_so_does_a_program_of_any_name_that_has_libuv_built_in(tmp_path, port):
    """As Julia and the standalone pnpm have."""
    (program := tmp_path / "a tool").write_bytes(bytes(2**20 - 5) + b"UV_USE_IO_URING\0")
    loads = f"import mmap; file = open('{program}'); kept = mmap.mmap(file.fileno(), 1, prot=5)\n"
    async with neighbour(tmp_path, "", port):
        job, output = start(tmp_path / "job", python(loads + MAKES_A_RING, port))
        assert await job == Verdict(True), output


async def test_even_if_its_file_has_been_deleted(tmp_path, port):
    (program := tmp_path / "tool").write_bytes(Path(sys.executable).read_bytes() + b"UV_USE_IO_URING")
    program.chmod(0o755)
    its_home = f"PYTHONHOME={sys.base_prefix} LD_LIBRARY_PATH={sys.base_prefix}/lib"
    command = python(f"os.unlink('{program}')\n{MAKES_A_RING}", port).replace(sys.executable, str(program))
    async with neighbour(tmp_path, "", port):
        job, output = start(tmp_path / "job", f"{its_home} {command}")
        assert await job == Verdict(True), output


async def test_or_if_it_has_loaded_libuv_under_chroot(tmp_path, port):
    (library := tmp_path / "loop.so").write_bytes(b"UV_USE_IO_URING")
    loads = f"import mmap; file = open('{library}'); kept = mmap.mmap(file.fileno(), 1, prot=5)\n"
    code = f"import ctypes, struct\n{loads}os.chroot('{tmp_path}')\n{MAKES_A_RING}"
    async with neighbour(tmp_path, "", port):
        job, output = start(tmp_path / "job", f"unshare -r {python(code, port)}")
        assert await job == Verdict(True), output


async def test_but_not_a_program_that_only_has_the_name_of_one(tmp_path, port):
    (program := tmp_path / "node").write_bytes(b"x")
    loads = f"import mmap; file = open('{program}'); kept = mmap.mmap(file.fileno(), 1, prot=5)\n"
    async with neighbour(tmp_path, "", port):
        with pytest.raises(Disturbed, match="io_uring"):
            await start(tmp_path / "job", python(loads + MAKES_A_RING, port))[0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only isolated jobs are watched")
async def test_a_job_without_isolation_does_not_reach_a_neighbours_server(tmp_path, port):
    async with neighbour(tmp_path, f"server = {SERVER}", port):
        with contextlib.suppress(Disturbed):
            assert not (
                await start(tmp_path / "job", python(CLIENT, port), Isolation(enabled=False))[0]
            ).passed


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every ring of such a program is exempt")
async def test_a_ring_beside_libuvs_reaches_no_neighbours_server(tmp_path, port):
    (library := tmp_path / "libuv.so.1").write_bytes(b"x")
    loads = f"import mmap; file = open('{library}'); kept = mmap.mmap(file.fileno(), 1, prot=5)\n"
    command = python(loads + MAKES_A_RING + CONNECTS_THROUGH_IT, port)
    async with neighbour(tmp_path, f"server = {SERVER}", port):
        with contextlib.suppress(Disturbed):
            assert not (await start(tmp_path / "job", command)[0]).passed
