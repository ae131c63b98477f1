"""What a worker does with a try, whatever the leader has sent."""

import os
import socket
import tempfile
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import asdict

from tests.pool.rig import until
from tests.worker import own_host
from tests.worker.jobs import start as start_job
from tests.worker.test_node import node, start  # noqa: F401
from tests.worker.test_sealed_network import needs_root, python
from tollgate.protocol.messages import (
    Confinement,
    Greet,
    Limit,
    NamedSecrets,
    Start,
    StartTry,
    Stop,
    WorkerCommand,
)
from tollgate.worker import shard

# ruff: noqa: F811


def start_try(confinement=None, command="x", **job):
    order = start(1, **job)
    fields = asdict(order) | {"job": msgspec.structs.replace(order.job, command=command)}
    return StartTry(**fields, confinement=confinement or Confinement())


async def outcome_of(node, order):
    node.may_end.set()
    node.obey(order)
    await until(lambda: node.report().held.outcome)
    return node.report().held.outcome


@pytest.fixture
def sealing_node(node, monkeypatch):
    monkeypatch.setattr(shard.runner_named("shell"), "confines_tries", True)
    node._host.sandbox.why_unsealed = None
    return node


def test_a_worker_that_knows_no_tries_cannot_read_the_order():
    order = msgspec.msgpack.encode(start_try())
    assert isinstance(msgspec.msgpack.decode(order, type=WorkerCommand), StartTry)
    with pytest.raises(msgspec.ValidationError):
        msgspec.msgpack.decode(order, type=Start | Stop | Limit | Greet)


async def test_a_runner_that_does_not_say_that_it_confines_tries_gets_none(node):
    assert "can't seal job test for a try" in (await outcome_of(node, start_try())).why
    assert node.ran == []


async def test_nor_does_a_worker_that_cannot_seal(sealing_node):
    sealing_node._host.sandbox.why_unsealed = "isolation is off"
    assert "a try must be sealed" in (await outcome_of(sealing_node, start_try())).why
    assert sealing_node.ran == []


@pytest.mark.parametrize(
    ("command", "confinement", "runs"),
    [
        ("MODE=careful make", Confinement(), True),
        ("API_TOKEN=a-long-value make", Confinement(), False),
        ("curl https://me:a-password@example.com/x", Confinement(), False),
        ("migrate 'host=db password=a-password'", Confinement(), False),
        ('API_TOKEN=1 make --token="$TOKEN"; true', Confinement(), True),
        ("API_TOKEN=a-long-value make", Confinement(variables=("API_TOKEN",)), True),
        ("DB=postgres://me:a-password@db/x make", Confinement(variables=("DB",)), True),
        ("POSTGRES_PASSWORD=postgres make", Confinement(is_command_public=True), True),
    ],
)
async def test_a_command_that_spells_out_a_secret_is_not_run(sealing_node, command, confinement, runs):
    outcome = await outcome_of(sealing_node, start_try(confinement, command))
    assert sealing_node.ran == [1] * runs
    assert runs or ("a-long-value" not in outcome.why and "a-password" not in outcome.why)


REACH = f"""
def reaches(call, *address):
    try:
        return bool(call(*address))
    except ConnectionRefusedError:
        return False
hosts = "{own_host.WORLD}", "127.0.0.53", "{own_host.BRIDGE}"
print([reaches(fetch, host, {own_host.GREETING_PORT}) for host in hosts])
print([reaches(ask, host, {own_host.ECHO_PORT}) for host in hosts])
print([reaches(fetch, host, {own_host.DOWNLOAD_PORT}) for host in hosts], socket.gethostbyname("a.example"))
"""


@needs_root
@pytest.mark.parametrize("account", own_host.ACCOUNTS)
@pytest.mark.parametrize("is_try", [False, True])
def test_a_try_reaches_the_outside_and_of_the_machine_only_named_ports(tmp_path, account, is_try):
    options = {"account": account, "resolver": "127.0.0.53", "is_try": is_try, "bridge": True}
    assert own_host.output_on_own_host(tmp_path, python(REACH), **options).splitlines() == [
        *[str([True, not is_try, not is_try])] * 2,
        f"[True, True, True] {own_host.WORLD}",
    ]


@pytest.mark.skipif(not os.access("/run", os.W_OK), reason="only root can make a socket in /run")
@pytest.mark.parametrize("is_try", [False, True])
@pytest.mark.parametrize("place", ["/run", "/dev/shm", None])
async def test_a_try_finds_no_socket_of_the_machine(tmp_path, place, is_try):
    with (
        tempfile.TemporaryDirectory(dir=place) as folder,
        socket.create_server(path := str(Path(folder, "s")), family=socket.AF_UNIX),
    ):
        code = python(f"socket.socket(socket.AF_UNIX).connect({path!r})")
        job, _ = start_job(tmp_path, code, confinement=Confinement() if is_try else None)
        assert (await job).passed != is_try


async def output_of_try(folder, command, confinement=None, **options):
    job, output = start_job(folder, command, confinement=confinement or Confinement(), **options)
    await job
    return output.decode()


async def test_a_try_gets_only_a_toolchains_variables_and_those_that_are_named(tmp_path, monkeypatch):
    for name in ("STRIPE_SK", "PG_CONNINFO", "https_proxy", "NAMED", "JAVA_HOME", "GOPATH"):
        monkeypatch.setenv(name, f"has-{name}")
    confinement, others = Confinement(variables=("NAMED",)), NamedSecrets(listed=("GOPATH",))
    look = "cat /proc/[0-9]*/environ 2>&- | tr '\\0' '\\n' | grep -o '=has-[A-Za-z_]\\+' | sort -u"
    output = await output_of_try(tmp_path, look, confinement, secrets_of_others=others)
    assert output.split() == ["=has-JAVA_HOME", "=has-NAMED"]


async def test_a_try_gets_no_file_that_a_withheld_variable_or_another_jobs_command_names(
    tmp_path, monkeypatch
):
    (folder := tmp_path / "files").mkdir()
    for name in ("pin", "token", "named", "other"):
        (folder / name).write_text(f"{name}\n")
    monkeypatch.setenv("DEPLOY_PIN", str(folder / "pin"))
    monkeypatch.setenv("NAMED", str(folder / "named"))
    confinement = Confinement(variables=("NAMED",), show=(str(folder),))
    others = NamedSecrets(commands=(f"publish {folder}/token",))
    output = await output_of_try(tmp_path, f"cat {folder}/*", confinement, secrets_of_others=others)
    assert output.split() == ["named", "other"]


@pytest.mark.parametrize("exists", [True, False])
async def test_nor_one_that_an_agent_writes_while_the_try_runs(tmp_path, monkeypatch, exists):
    """Kubernetes renews a token by moving a link to a new folder."""

    def renew(folder, version):
        (folder / version).mkdir()
        (folder / version / "token").write_text("made-up\n")
        (folder / "next").symlink_to(f"{version}/token")
        (folder / "next").replace(folder / "token")

    with tempfile.TemporaryDirectory(dir=Path.home()) as name:
        (folder := Path(name)).joinpath("notes").write_text("harmless\n")
        if exists:
            renew(folder, "old")
        monkeypatch.setenv("API_TOKEN_FILE", str(folder / "token"))
        (signs := tmp_path / "signs").mkdir()
        look = f"echo started; until test -e {signs}/go; do sleep 0.01; done; grep -rh . {folder}"
        job, output = start_job(tmp_path, look, confinement=Confinement(show=(str(signs),)))
        await until(lambda: output)
        renew(folder, "new")
        (signs / "go").touch()
        await job
    assert output.split() == [b"started", b"harmless"]
