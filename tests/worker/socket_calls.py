"""Makes socket calls that a seed chooses, and prints how each ended. It also holds their services.

It imports only the standard library, so that it runs the same on a machine and as a job.
`tests/worker/test_same_network.py` sets up the machine, and the world beside it.
"""

import asyncio
import contextlib
import errno
import itertools
import os
import random
import resource
import socket
import struct
import subprocess
import sys
import time
from pathlib import Path

LOCAL = ["127.0.0.1", "127.0.1.1", "10.9.0.2", "10.9.0.3", "10.88.0.2", "10.77.0.9"]
LOCAL_6 = ["::1", "fd09::2", "fd88::2"]
FAR, FAR_6 = ["10.9.0.1", "10.88.0.1", "10.99.0.1"], ["fd09::1", "fd88::1"]
# The first is served at every address, and the second at 127.0.0.1 alone. A NAT rule leads the third to the
# first. The datagrams of the fourth are answered from another port.
EVERYWHERE, LOOPBACK, TRANSLATED, OTHER_PORT, CLOSED, REJECTED, SHARED, REUSED = range(7000, 7008)
# There, each connection's line asks for a new service.
MANAGER = 7100
_late_ports = itertools.count(7200)
ABSTRACT = {"\0stream": socket.SOCK_STREAM, "\0messages": socket.SOCK_SEQPACKET}
# ICMP quotes no more of a datagram.
LONGEST_TRANSLATED = 520
PATIENCE_SECONDS = 20
IP_PKTINFO = 8


def new(host, kind=socket.SOCK_STREAM):
    end = socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, kind)
    end.settimeout(PATIENCE_SECONDS)
    return end


def read_all(end):
    return b"".join(iter(lambda: end.recv(2**20), b""))


def stream(host, port, source, size, ending):
    with new(host) as client:
        if source:
            client.bind((source, 0))
        client.connect((host, port))
        yield "connected", client.getsockname()[0], client.getpeername()[:2]
        client.sendall(ending.encode() + bytes(size))
        client.shutdown(socket.SHUT_WR)
        yield read_all(client)


def datagram(host, port, source, size, is_connected):
    with new(host, socket.SOCK_DGRAM) as client:
        if source:
            client.bind((source, 0))
        if is_connected:
            client.connect((host, port))
        client.sendto(bytes(size), (host, port))
        answer, sender = client.recvfrom(2**16)
        yield len(answer), answer.rstrip(b"\0"), sender[0], sender[1] == port


def own_server(bound, called, kind):
    with new(bound, kind) as server, new(called, kind) as client:
        server.bind((bound, 0))
        if kind == socket.SOCK_STREAM:
            server.listen()
        client.connect((called, server.getsockname()[1]))
        client.send(b"own")
        yield (server.accept()[1] if kind == socket.SOCK_STREAM else server.recvfrom(9)[1])[0]


def bind(host, port, kind, option):
    with new(host, kind) as server:
        if option:
            server.setsockopt(socket.SOL_SOCKET, option, 1)
        server.bind((host, port))
        yield "bound"


def abstract(name, size, files):
    with socket.socket(socket.AF_UNIX, ABSTRACT.get(name, socket.SOCK_STREAM)) as client:
        client.settimeout(PATIENCE_SECONDS)
        client.connect(name)
        socket.send_fds(client, [bytes(size)], [own := file_of(b"job")] * files)
        os.close(own)
        client.shutdown(socket.SHUT_WR)
        answer, [file], _, _ = socket.recv_fds(client, 999, 1)
        yield answer, os.pread(file, 99, 0), client.recv(1)
        os.close(file)


def late_service(kind):
    """Only an abstract socket may take a moment."""
    with socket.create_connection(("127.0.0.1", MANAGER)) as manager:
        manager.sendall(kind.encode() + b"\n")
        name = read_all(manager).decode()
    if kind == "abstract":
        give_up_at = time.monotonic() + PATIENCE_SECONDS
        while outcome(abstract, name, 1, 0) == ["ECONNREFUSED"] and time.monotonic() < give_up_at:
            time.sleep(0.01)
        yield from abstract(name, 1, 1)
    elif kind == "stream":
        yield list(stream("127.0.0.1", int(name), None, 1, "e"))[-1]
    else:
        yield from datagram("127.0.0.1", int(name), None, 99, True)


def facts():
    for name in (
        "core/somaxconn",
        "ipv4/tcp_keepalive_time",
        "ipv4/ip_local_reserved_ports",
        "ipv6/bindv6only",
    ):
        yield Path("/proc/sys/net", name).read_text()
    listed = subprocess.check_output(["ip", "-o", "address", "show", "scope", "global"], text=True)
    yield sorted(line.split()[1:4] for line in listed.splitlines())
    yield [each[4][0] for each in socket.getaddrinfo("localhost", 1, type=socket.SOCK_STREAM)]


def file_of(data):
    os.write(file := os.open("/dev/shm", os.O_TMPFILE | os.O_RDWR), data)
    return file


def outcome(call, *arguments):
    seen = []
    try:
        for step in call(*arguments):
            seen.append(step)
    except OSError as error:
        seen.append(errno.errorcode.get(error.errno, "no answer"))
    return seen


def draw(chance):
    local, far = chance.choice([(LOCAL, FAR), (LOCAL, FAR), (LOCAL_6, FAR_6)])
    host = chance.choice(chance.choice([local, far]))
    # A call from the loopback can't leave the machine.
    source = chance.choice([None, chance.choice([*local[1:], "127.0.0.2"] if host in LOCAL else local[2:])])
    kind = chance.choice([socket.SOCK_STREAM, socket.SOCK_DGRAM])
    port = chance.choice([EVERYWHERE, EVERYWHERE, LOOPBACK, TRANSLATED, TRANSLATED, OTHER_PORT, CLOSED])
    size = chance.choice([0, 1, 500, 1473, 65_000, 65_493, 65_507])
    anywhere = "::" if ":" in host else "0.0.0.0"
    # Only a connected socket hears of a refusal, and only another one hears from a second port.
    is_served = port in (EVERYWHERE, TRANSLATED)
    is_connected = port != OTHER_PORT and (not is_served or chance.random() < 0.5)
    short = min(size, LONGEST_TRANSLATED) if port == TRANSLATED and host in local else size
    calls = [
        (stream, host, chance.choice([port, port, port, REJECTED]), source, size * 9, chance.choice("eer")),
        (datagram, host, port, source, short, is_connected),
        (own_server, chance.choice([anywhere, called := chance.choice(local)]), called, kind),
        (
            bind,
            chance.choice([anywhere, host]),
            chance.choice([EVERYWHERE, LOOPBACK, CLOSED, SHARED, REUSED]),
            kind,
            chance.choice([0, socket.SO_REUSEADDR, socket.SO_REUSEPORT]),
        ),
        (abstract, chance.choice([*ABSTRACT, "\0nobody"]), size + 1, chance.choice([0, 1, 20])),
        (late_service, chance.choice(["stream", "stream", "datagram", "datagram", "abstract"])),
    ]
    return chance.choices(calls, [10, 10, 3, 4, 2, 1])[0]


def make_calls(seed, count):
    print(outcome(facts))
    chance = random.Random(int(seed))
    for call, *arguments in (draw(chance) for _ in range(int(count))):
        print(call.__name__, arguments, seen := outcome(call, *arguments))
        if "no answer" in seen:
            return


async def answer_stream(reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        if (data := await reader.read(1)) == b"g":
            writer.write(b"greeted")
        data += await reader.read()
        if data.startswith(b"r"):
            writer.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
            )
        else:
            ends = [writer.get_extra_info(end)[0] for end in ("peername", "sockname")]
            writer.write(f"{len(data)} bytes between {ends}".encode())


def serve_datagrams(host, port, option=0, *, from_another_port=False):
    """It answers from the address that was called, with as many bytes as it got."""

    def answer():
        data, called, _, client = server.recvmsg(2**16, 99)
        called = [
            (level, kind, bytes(4) + at[8:] * 2 if level == 0 else at[:16] + bytes(4))
            for level, kind, at in called
        ]
        with new(host, socket.SOCK_DGRAM) if from_another_port else server.dup() as sender:
            sender.sendmsg([client[0].encode().ljust(len(data), b"\0")], called, 0, client)

    server = new(host, socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, option or socket.SO_BROADCAST, 1)
    if ":" in host:
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_V6ONLY, 1)
        server.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_RECVPKTINFO, 1)
    else:
        server.setsockopt(socket.IPPROTO_IP, IP_PKTINFO, 1)
    server.bind((host, port))
    asyncio.get_running_loop().add_reader(server, answer)
    return server.getsockname()[1]


def serve_abstract(name, kind):
    def answer():
        with server.accept()[0] as client:
            sizes, texts = [], b""
            while (got := socket.recv_fds(client, 2**17, 99))[0]:
                sizes.append(len(got[0]))
                for file in got[1]:
                    texts += os.pread(file, 99, 0)
                    os.close(file)
            heard = sizes if kind == socket.SOCK_SEQPACKET else sum(sizes)
            socket.send_fds(client, [f"{heard} {texts}".encode()], [own])

    own, server = file_of(b"service"), socket.socket(socket.AF_UNIX, kind)
    server.bind(name)
    server.listen()
    asyncio.get_running_loop().add_reader(server, answer)
    return name


async def start_another(reader, writer):
    kind = await reader.readline()
    if kind == b"abstract\n":
        name = serve_abstract(f"\0late-{random.random()}", socket.SOCK_STREAM)
    elif kind == b"stream\n":
        name = (
            (await asyncio.start_server(answer_stream, "127.0.0.1", next(_late_ports)))
            .sockets[0]
            .getsockname()[1]
        )
    else:
        name = serve_datagrams("127.0.0.1", next(_late_ports))
    writer.write(str(name).encode())
    writer.close()


async def serve(ready):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    for host in ("0.0.0.0", "::"):
        for port in (EVERYWHERE, OTHER_PORT):
            await asyncio.start_server(answer_stream, host, port, backlog=4096)
            serve_datagrams(host, port, from_another_port=port == OTHER_PORT)
        serve_datagrams(host, SHARED, socket.SO_REUSEADDR)
        serve_datagrams(host, REUSED, socket.SO_REUSEPORT)
    await asyncio.start_server(answer_stream, "127.0.0.1", LOOPBACK)
    serve_datagrams("127.0.0.1", LOOPBACK)
    await asyncio.start_server(start_another, "127.0.0.1", MANAGER)
    for name, kind in ABSTRACT.items():
        serve_abstract(name, kind)
    os.mkdir(ready)  # noqa: PTH102
    await asyncio.Event().wait()


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        asyncio.run(serve(sys.argv[2]))
    else:
        make_calls(*sys.argv[1:])
