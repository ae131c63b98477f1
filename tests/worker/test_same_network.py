"""The same socket calls end in the same way on a machine and in a seal.

The machine and the world beside it are namespaces of the test's own, so nothing reaches a real network.
"""

import errno
import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from tests.worker import socket_calls
from tests.worker.own_host import ACCOUNTS
from tests.worker.socket_calls import CLOSED, EVERYWHERE, LONGEST_TRANSLATED, REJECTED, TRANSLATED

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make a host")
_RULES = f"""add table inet t; add chain inet t filter {{ type filter hook input priority 0; }};
add rule inet t filter tcp dport {REJECTED} reject with icmpx admin-prohibited;
add chain inet t nat {{ type nat hook output priority -100; }};
add rule inet t nat meta l4proto {{ tcp, udp }} th dport {TRANSLATED} dnat to :{EVERYWHERE}"""
_SET_UP = f"""set -e
mount -t tmpfs tmpfs /dev/net; mknod -m 666 /dev/net/tun c 10 200
printf '127.0.0.1 localhost\\n::1 localhost\\n' > hosts; mount --bind hosts /etc/hosts
ip link set lo up; touch world; unshare --net=world ip link set lo up; in_world="nsenter --net=$PWD/world"
$in_world sysctl -q net.ipv4.icmp_ratemask=0 net.ipv6.icmp.ratelimit=0
for n in 9 88; do
    ip link add ours$n type veth peer name theirs$n netns "$PWD/world"
    ip address add 10.$n.0.2/24 dev ours$n; ip address add fd$(printf %02d $n)::2/64 dev ours$n nodad
    ip address add fe80::2/64 dev ours$n nodad; $in_world ip address add fe80::1/64 dev theirs$n nodad
    $in_world ip address add 10.$n.0.1/24 dev theirs$n
    $in_world ip address add fd$(printf %02d $n)::1/64 dev theirs$n nodad
    ip link set ours$n up; $in_world ip link set theirs$n up
done
ip address add 10.9.0.3/24 dev ours9; ip address add 10.77.0.9/32 dev lo
ip route add default via 10.9.0.1; ip route add 10.99.0.0/24 via 10.88.0.1
$in_world ip address add 10.99.0.1/32 dev lo; $in_world ip route add default via 10.9.0.2
sysctl -q net.ipv4.tcp_keepalive_time=999 net.ipv4.ip_local_reserved_ports=40000
nft "{_RULES}"
$in_world "$0" -S {socket_calls.__file__} serve far &
"$0" -S {socket_calls.__file__} serve near &
until test -d far -a -d near; do sleep 0.02; done
eval "$CHANGE"
$ACCOUNT sh -c "$2" > plain 2>&1 || true
cd "{Path(__file__).parents[2]}"
SEALED=yes TRY= $ACCOUNT "$0" -m tests.worker.own_host run "$@" > "$1/sealed" 2>&1 || true
"""
WITHOUT_IPV6 = "sysctl -q net.ipv6.conf.all.disable_ipv6=1"
FEW_FILES = "ulimit -n 256"


def on_machine_and_sealed(folder, command, account="root", change=":"):
    """Returns the lines that each has printed. The machine first makes the `change`."""
    unshare = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
    variables = os.environ | {"ACCOUNT": ACCOUNTS[account], "CHANGE": change}
    subprocess.run(
        [*unshare, "sh", "-c", _SET_UP, sys.executable, folder, command],
        cwd=folder,
        env=variables,
        check=True,
    )
    return [(folder / name).read_text().splitlines() for name in ("plain", "sealed")]


def python(code):
    head = f"import runpy; globals().update(runpy.run_path({socket_calls.__file__!r}))\n"
    return f"{sys.executable} -uSc {shlex.quote(head + code)}"


@pytest.mark.parametrize("account", ACCOUNTS)
@pytest.mark.parametrize(
    ("seed", "change"),
    [
        (1, ":"),
        (2, WITHOUT_IPV6),
        (3, FEW_FILES),
        (4, "sysctl -q net.ipv6.bindv6only=1; ip route del default"),
    ],
)
def test_socket_calls_end_as_on_the_machine(tmp_path, seed, change, account):
    plain, sealed = on_machine_and_sealed(tmp_path, python(f"make_calls({seed}, 400)"), account, change)
    assert len(plain) == 401, plain[-5:]
    assert [pair for pair in zip(plain, sealed, strict=False) if pair[0] != pair[1]] == []
    # The log notes a long datagram to a closed port, since a NAT rule might have taken it.
    assert len([line for line in sealed if line and "a long datagram" not in line]) == len(plain)


@pytest.mark.parametrize(
    ("host", "port"), [("127.0.0.1", EVERYWHERE), ("::1", TRANSLATED), ("10.9.0.1", EVERYWHERE)]
)
def test_a_jobs_processes_hold_more_connections_than_one_process_may(tmp_path, host, port):
    code = f"""
from multiprocessing import Barrier, Process
def hold():
    held = [socket.create_connection(("{host}", {port}), PATIENCE_SECONDS) for _ in range(200)]
    for each in held:
        each.sendall(b"g"), each.recv(99)
    all_hold.wait(60)
    for each in held:
        each.shutdown(socket.SHUT_WR)
    os.write(1, b"%d\\n" % sum(read_all(each).startswith(b"1 bytes") for each in held))
all_hold = Barrier(5)
for _ in range(5):
    Process(target=hold).start()"""
    assert on_machine_and_sealed(tmp_path, python(code), change=FEW_FILES) == [["200"] * 5] * 2


@pytest.mark.parametrize("host", ["127.0.0.1", "10.9.0.1"])
def test_a_socket_that_waits_outlasts_thousands_that_are_closed(tmp_path, host):
    code = f"""
(first := new("{host}", socket.SOCK_DGRAM)).sendto(b"", ("{host}", OTHER_PORT))
print(sum(len(outcome(datagram, "{host}", EVERYWHERE, None, 1, True)[0]) == 4 for _ in range(9000)))
print(first.recv(99), outcome(stream, "10.9.0.1", EVERYWHERE, None, 1, "e"))"""
    plain, sealed = on_machine_and_sealed(tmp_path, python(code), change=FEW_FILES)
    assert plain[0] == "9000"
    assert sealed == plain


def test_one_socket_asks_thousands_of_ports(tmp_path):
    code = """
(client := new("", socket.SOCK_DGRAM)).setsockopt(socket.IPPROTO_IP, 11, 1)
refused = 0
for port in range(20000, 22000):
    client.sendto(b"", ("10.9.0.1", port))
    with contextlib.suppress(ConnectionRefusedError):
        client.recv(1)
    refused += client.recvmsg(1, 99, socket.MSG_ERRQUEUE)[3][1] == port
print(refused)"""
    assert on_machine_and_sealed(tmp_path, python(code), change=FEW_FILES) == [["2000"]] * 2


def test_a_jobs_keepalive_finds_that_a_server_has_gone(tmp_path):
    goes_silent = "add table inet t; add chain inet t c { type filter hook input priority 0; };"
    goes_silent += f" add rule inet t c tcp dport {EVERYWHERE} ct original packets > 5 drop"
    code = """
client = socket.create_connection(("10.9.0.1", EVERYWHERE), 50)
client.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
for option in (socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, socket.TCP_KEEPCNT):
    client.setsockopt(socket.IPPROTO_TCP, option, 1)
print(outcome(lambda: [client.recv(1)]))"""
    seen = on_machine_and_sealed(tmp_path, python(code), change=f'$in_world nft "{goes_silent}"')
    assert seen == [["['ETIMEDOUT']"]] * 2


@pytest.mark.parametrize("link", ["ours9", "ours88"])
def test_a_job_reaches_each_links_own_addresses(tmp_path, link):
    code = f"""
for host in ("fe80::1", "fe80::2"):
    address = socket.getaddrinfo(host + "%{link}", EVERYWHERE)[0][4]
    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
        (client := new(host, kind)).bind(socket.getaddrinfo("fe80::2%{link}", 0)[0][4])
        client.connect(address), client.send(b"e"), client.shutdown(socket.SHUT_WR), print(client.recv(99))
    print(errno.errorcode[new(host).connect_ex((host, CLOSED, *address[2:]))])"""
    plain, sealed = on_machine_and_sealed(tmp_path, python(code))
    assert plain[2::3] == ["ECONNREFUSED"] * 2
    assert sealed == plain


ONLY_ON_LOOPBACK = pytest.mark.xfail(strict=True, raises=AssertionError, reason="no link has such an address")


@pytest.mark.parametrize(
    "change",
    [
        pytest.param("ip link add old type bridge; ip address add 10.99.0.7/25 dev old", id="a link is down"),
        pytest.param("ip address add 10.99.0.7/25 dev ours9 noprefixroute", id="an address has no route"),
        pytest.param(
            "ip -4 address flush dev ours9; ip -4 address flush dev ours88; "
            "ip address add 10.9.0.2/32 dev lo; ip route add 10.9.0.1 dev ours9; "
            "ip route replace default via 10.9.0.1 src 10.9.0.2",
            id="only the loopback has addresses",
            marks=ONLY_ON_LOOPBACK,
        ),
    ],
)
def test_a_job_has_the_machines_routes_and_no_others(tmp_path, change):
    code = "print(socket.create_connection(('10.99.0.1', EVERYWHERE), PATIENCE_SECONDS).getsockname()[0])"
    plain, sealed = on_machine_and_sealed(tmp_path, python(code), change=change)
    if plain not in (["10.88.0.2"], ["10.9.0.2"]):
        pytest.fail(f"the machine itself can't call: {plain}")
    assert sealed == plain


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the machine must refuse the call too")
def test_a_closed_tcp_port_has_refused_by_the_time_that_connect_returns(tmp_path):
    code = f"""
def is_refused_at_once():
    (client := socket.socket()).setblocking(False), client.connect_ex(("127.0.0.1", {CLOSED}))
    return client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
print(all(is_refused_at_once() for _ in range(1000)))"""
    assert on_machine_and_sealed(tmp_path, python(code)) == [["True"]] * 2


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the kernel quotes only the start of a datagram that it refuses",
)
def test_a_long_datagram_reaches_a_service_behind_a_nat_rule(tmp_path):
    code = f"print(outcome(datagram, '127.0.0.1', TRANSLATED, None, {LONGEST_TRANSLATED + 1}, True))"
    plain, sealed = on_machine_and_sealed(tmp_path, python(code))
    assert sealed == plain


WAITS_FOR_NAT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the machine must refuse the datagram too"
)


@pytest.mark.parametrize("change", ["nft flush ruleset", pytest.param(":", marks=WAITS_FOR_NAT)])
def test_a_closed_udp_port_has_refused_by_the_time_that_send_returns(tmp_path, change):
    code = f"""
def is_refused_at_once():
    (client := new("", socket.SOCK_DGRAM)).connect(("127.0.0.1", {CLOSED})), client.send(b"")
    return client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
print(all(is_refused_at_once() for _ in range(1000)))"""
    assert on_machine_and_sealed(tmp_path, python(code), change=change) == [["True"]] * 2


def test_a_name_server_behind_a_nat_rule_answers_the_machines_first_datagram(tmp_path):
    """Nothing has been tracked yet when the job starts."""
    code = "print(outcome(datagram, '127.0.0.11', TRANSLATED, None, 99, True))"
    command = f'test -n "$TOLLGATE_TREE" || exit 0; {python(code)}'
    assert on_machine_and_sealed(tmp_path, command)[1] == ["[(99, b'127.0.0.1', '127.0.0.11', True)]"]


@pytest.mark.parametrize("group", ["239.1.2.3", "10.9.0.255"])
def test_the_log_says_what_a_seal_does_not_carry(tmp_path, group):
    code = f"""
(client := new("", socket.SOCK_DGRAM)).setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
client.sendto(b"", ("{group}", CLOSED))"""
    _, [_, note] = on_machine_and_sealed(tmp_path, python(code))
    assert "multicast" in note
    assert "`sealed = false`" in note


def test_a_job_whose_network_runs_out_of_descriptors_has_no_verdict(tmp_path):
    code = """
from multiprocessing import Barrier, Process
def hold():
    held = [new("", socket.SOCK_DGRAM) for _ in range(200)]
    for each in held:
        each.sendto(b"", ("10.9.0.1", EVERYWHERE)), time.sleep(0.001)
    all_hold.wait(60), outcome(stream, "10.9.0.1", CLOSED, None, 1, "e")
all_hold = Barrier(2)
for _ in range(2):
    Process(target=hold).start()"""
    plain, sealed = on_machine_and_sealed(tmp_path, python(code), change=FEW_FILES)
    assert plain == []
    assert "MachineFault" in sealed[-1]


def test_dockers_port_stays_out_of_reach_behind_a_nat_rule(tmp_path):
    rule = f"nft add rule inet t nat tcp dport 2375 dnat to :{EVERYWHERE}"
    code = "print(new('').connect_ex(('127.0.0.1', 2375)))"
    plain, sealed = on_machine_and_sealed(tmp_path, python(code), change=rule)
    assert (plain, sealed[0]) == (["0"], str(errno.ECONNREFUSED))
    assert "Docker's port" in sealed[-1]


@pytest.mark.parametrize("host", ["127.0.0.1", "::1"])
def test_a_job_reaches_a_translated_port_from_which_it_has_sent(tmp_path, host):
    code = f"""
for _ in range(20):
    with new("{host}", socket.SOCK_DGRAM) as client:
        client.bind(("{host}", TRANSLATED)), client.sendto(b"", ("{host}", EVERYWHERE))
print(outcome(datagram, "{host}", TRANSLATED, None, 99, True))"""
    plain, sealed = on_machine_and_sealed(tmp_path, python(code))
    assert "99" in plain[0]
    assert sealed == plain
