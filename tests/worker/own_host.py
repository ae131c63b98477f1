"""A machine and the world outside it, in namespaces of their own. Nothing there reaches a real network.

The world answers on `WORLD`: at each of the ports below, and to any name.
"""

import asyncio
import hashlib
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

MACHINE, WORLD, WORLD_6 = "10.9.0.2", "10.9.0.1", "fd09::1"
GREETING_PORT, DOWNLOAD_PORT, DIGEST_PORT, RESET_PORT, CLOSED_PORT, ECHO_PORT = 80, 81, 82, 83, 84, 7
# The world's address on its link, as a router's name server may have.
WORLD_ON_LINK = "fe80::1"
# There, a host lists the timers of its connections to the world.
TIMERS_PORT = 85
DOWNLOAD = bytes(range(256)) * 2**17
ROUTES = {
    "a router": f"ip route add default via {WORLD}; ip -6 route add default via {WORLD_6}",
    "a tunnel": "ip route add default dev ours",
    "no default route": ":",
}
# The machine has the services of its resolver's address at one more, as on a bridge for containers.
BRIDGE = "10.8.0.1"
_WITH_BRIDGE = f"""ip link add bridge type veth peer name port; ip address add {BRIDGE}/24 dev bridge
ip link set bridge up; ip link set port up; (cd "$REPOSITORY"; "$0" -m tests.worker.own_host serve {BRIDGE} &)
until ss -Hlun | grep -q {BRIDGE}:53; do sleep 0.02; done"""
ACCOUNTS = {"root": "", "an ordinary account": "unshare --map-user=1000 --map-group=1000"}
_SET_UP = f"""set -e
ip link set lo up; echo 0 2147483647 > /proc/sys/net/ipv4/ping_group_range
mount -t tmpfs tmpfs /dev/net; mknod -m 666 /dev/net/tun c 10 200
echo "nameserver $RESOLVER" > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
touch world; unshare --net=world ip link set lo up; in_world="nsenter --net=$PWD/world"
ip link add ours type veth peer name theirs netns "$PWD/world"
ip address add {MACHINE}/24 dev ours; ip address add fd09::2/64 dev ours nodad; ip link set ours up
$in_world sh -ec 'ip address add {WORLD}/24 dev theirs; ip address add {WORLD_6}/64 dev theirs nodad
    ip address add {WORLD_ON_LINK}/64 dev theirs nodad; ip link set theirs up'
ip address add fe80::2/64 dev ours nodad
eval "$ROUTE"
eval "$FIRST"
cd "$REPOSITORY"
$in_world "$0" -m tests.worker.own_host serve {WORLD} {WORLD_6} {WORLD_ON_LINK}%theirs &
"$0" -m tests.worker.own_host serve 127.0.0.53 &
until $in_world ss -Hlun | grep -q 53 && ss -Hlun | grep -q 127.0.0.53:53; do sleep 0.02; done
$ACCOUNT "$0" -m tests.worker.own_host run "$@"
"""


def output_on_own_host(
    folder,
    *commands,
    route="a router",
    account="root",
    resolver=WORLD,
    sealed=True,
    is_try=False,
    bridge=False,
    first="",
) -> str:
    """Each job starts once the one before it has printed, or ended. `first` prepares the machine."""
    variables = {"ROUTE": ROUTES[route], "ACCOUNT": ACCOUNTS[account], "RESOLVER": resolver}
    variables |= {
        "REPOSITORY": str(Path(__file__).parents[2]),
        "FIRST": first,
        "SEALED": "yes" * sealed,
        "TRY": "yes" * is_try,
    }
    variables["ROUTE"] += f"\n{_WITH_BRIDGE}" * bridge
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child", "env"]
    unshare += [f"{name}={value}" for name, value in variables.items()]
    return subprocess.check_output(
        [*unshare, "sh", "-c", _SET_UP, sys.executable, folder, *commands], cwd=folder, text=True
    )


def _serve_stream(host: str, port: int, talk) -> None:
    server = socket.create_server(_address_of(host, port), family=_family_of(host))

    def answer(client: socket.socket) -> None:
        with client:
            talk(client)

    def accept() -> None:
        while True:
            threading.Thread(target=answer, args=[server.accept()[0]]).start()

    threading.Thread(target=accept).start()


def _serve_datagrams(host: str, port: int, reply) -> None:
    (server := socket.socket(_family_of(host), socket.SOCK_DGRAM)).bind(_address_of(host, port))

    def answer() -> None:
        while True:
            data, client = server.recvfrom(2**16)
            server.sendto(reply(data), client)

    threading.Thread(target=answer).start()


def _address_of(host: str, port: int):
    return socket.getaddrinfo(host, port, flags=socket.AI_NUMERICHOST)[0][4]


def _family_of(host: str) -> int:
    return socket.AF_INET6 if ":" in host else socket.AF_INET


def _digest(client: socket.socket) -> None:
    """It begins late, so that every buffer on the way is full."""
    time.sleep(0.2)
    digest = hashlib.sha256()
    while data := client.recv(2**20):
        digest.update(data)
    client.sendall(digest.hexdigest().encode())


def _reset(client: socket.socket) -> None:
    client.recv(1)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def _list_timers(client: socket.socket) -> None:
    client.sendall(subprocess.check_output(["ss", "-Htno", "dst", WORLD]))


def _world_has_that_name(query: bytes) -> bytes:
    question = query[12 : query.index(b"\0", 12) + 5]
    asks_for_ipv4 = question.endswith(b"\0\1\0\1")
    header = query[:2] + b"\x81\x80\0\1\0" + bytes([asks_for_ipv4]) + bytes(4)
    return header + question + (b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(WORLD)) * asks_for_ipv4


def _serve(host: str, *others: str) -> None:
    for each in (host, *others):
        _serve_stream(
            each, GREETING_PORT, lambda client: client.sendall(b"outside" if others else b"machine")
        )
        _serve_stream(each, DOWNLOAD_PORT, lambda client: client.sendall(DOWNLOAD))
        _serve_stream(each, DIGEST_PORT, _digest)
        _serve_stream(each, RESET_PORT, _reset)
        _serve_stream(each, TIMERS_PORT, _list_timers)
        _serve_datagrams(each, ECHO_PORT, lambda data: data)
    _serve_datagrams(host, 53, _world_has_that_name)


async def _run(folder: str, *commands: str) -> None:
    from tests.worker.jobs import shell_runner, start
    from tollgate.protocol.messages import Confinement

    assert (why := shell_runner(Path(folder), "").sandbox.why_unsealed) is None, why
    jobs, options = [], {"sealed": bool(os.environ["SEALED"])}
    options["confinement"] = Confinement(ports=(DOWNLOAD_PORT,)) if os.environ["TRY"] else None
    for number, command in enumerate(commands):
        jobs.append(started := start(Path(folder, str(number)), command, **options))
        while not (started[1] or started[0].done()):
            await asyncio.sleep(0.01)
    for job, output in jobs:
        await job
        sys.stdout.buffer.write(output)


if __name__ == "__main__":
    if sys.argv[1] == "serve":
        _serve(*sys.argv[2:])
    else:
        asyncio.run(_run(*sys.argv[2:]))
