"""Preparing a deployment: `init` writes its files, and `check` tries them."""

import asyncio
import ipaddress
import logging
import re
import shlex
import subprocess
import tempfile
from collections.abc import Iterable, Sequence
from importlib.resources import files
from pathlib import Path
from typing import Any

import click
import tomlkit
from yarl import URL

from tollgate.base.config import Config
from tollgate.base.config_file import load_config, parse_config, resolve_repo
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.base.wording import every_file_notice
from tollgate.cli.check_jobs import check_local_copy
from tollgate.cli.options import FOLDER, branch_option, gate_or_all_option, json_option
from tollgate.cli.output import print_json, print_table, say
from tollgate.coordinator.signin.provider import Provider
from tollgate.local.preflight import SHARED_LOCKS, Finding, advice_on_jobs, check_gates
from tollgate.runtime.net import is_loopback
from tollgate.runtime.process import log_to_stderr
from tollgate.runtime.tokens import create_tokens

PORTS = {"store": 7420, "cell": 7410, "coordinator": 7400}
HOSTS = "HOST[:PORT],..."
OPENSSL_REQUEST = (
    "openssl req -x509 -config /dev/null -nodes -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -days 3650"
)


@click.command()
@click.option(
    "--dir", "folder", required=True, type=FOLDER, help="The folder to write to, such as /etc/tollgate."
)
@click.option("--repo", required=True, help="The origin's git URL.")
@branch_option
@click.option("--job", required=True, help="The shell command that tests a checkout.")
@click.option("--shards", default=1, help="How many copies of the job a build runs side by side.")
@click.option(
    "--coordinators", default="127.0.0.1", metavar=HOSTS, help="The hosts on which coordinators will run."
)
@click.option(
    "--cells",
    default="",
    metavar=HOSTS,
    help="The hosts on which cells will run.  [default: beside each coordinator]",
)
@click.option(
    "--stores", default="", metavar=HOSTS, help="Three hosts for etcd. Without them, the store is SQLite."
)
@click.option(
    "--tls/--plain",
    default=None,
    help="With --plain, tokens cross the network in clear.  [default: TLS, unless all is on loopback]",
)
def init(
    folder: Path,
    repo: str,
    branch: str | None,
    job: str,
    shards: int,
    coordinators: str,
    cells: str,
    stores: str,
    tls: bool | None,
) -> None:
    """Write a commented tollgate.toml and new tokens, and print the command that starts each role.

    For TLS, it also makes a private CA and a certificate for the hosts, with openssl.
    """
    path = folder / "tollgate.toml"
    if path.exists():
        raise TollgateError(f"{path} exists: edit it, or choose another --dir")
    given = {"store": stores, "cell": cells, "coordinator": coordinators}
    members = {role: _addresses(role, hosts) for role, hosts in given.items()}
    if not members["coordinator"]:
        raise TollgateError("--coordinators must name at least one host")
    if not members["cell"]:
        beside = dict.fromkeys(url.with_port(PORTS["cell"]) for url in members["coordinator"].values())
        members["cell"] = {f"cell-{number}": url for number, url in enumerate(beside, 1)}
    hosts = sorted({str(url.host) for urls in members.values() for url in urls.values()})
    remote = not all(map(is_loopback, hosts))
    tls = remote if tls is None else tls

    document: Any = tomlkit.parse(files("tollgate.cli").joinpath("tollgate.toml").read_text())
    document["repo"]["url"] = resolve_repo(repo)
    if branch is not None:
        document["repo"]["branch"] = branch
    document["jobs"][0].update(command=job, shards=shards)
    document["security"]["allow_plain"] = remote and not tls
    text = document.as_string()
    for role, urls in members.items():
        # Tomlkit would put a new key below the comment of the next table.
        table = {name: str(url.with_scheme("https" if tls else "http")) for name, url in urls.items()}
        *before, _, after = re.split(rf"(?m)((?:^{role}-\d = .*\n)+)", text)
        text = "".join(before) + tomlkit.dumps(table) + after
    if not tls:
        text = text.replace("\ntls_", "\n# tls_")
    parse_config(text, "these options")

    if tls:
        _make_certificates(folder / "tls", hosts)
    create_tokens(folder / "tokens")
    # The URL of the origin may hold a password.
    path.touch(mode=0o600)
    path.write_text(text, encoding="utf-8")
    say(f"Wrote {path}, {folder / 'tokens'}{' and the certificates' if tls else ''}. Start these:")
    print_table(["host", "command"], _start_commands(config := load_config(path), path))
    tell_of_undeclared_jobs([config])
    say(f"{SHARED_LOCKS}.", err=True)


@click.command()
@click.argument("jobs_file", metavar="[FILE]", required=False, type=click.Path(path_type=Path))
@click.option("--config", "config_file", type=click.Path(path_type=Path), help="The gate's TOML file.")
@click.option(
    "--dir", "folder", type=FOLDER, help="With FILE, take the limits from this gate, which `up` started."
)
@gate_or_all_option
@json_option
def check(
    jobs_file: Path | None,
    config_file: Path | None,
    folder: Path | None,
    gate_name: str | None,
    as_json: bool,
) -> None:
    """Check a configuration, its tokens and certificates, and what its git host allows. Main is not changed.

    With [ci], it also runs up to four builds there. Exits 1 if anything fails.

    With FILE, it checks only that local copy of the jobs file. The limits come from --config, or from the
    gate that --dir or TOLLGATE_URL names.
    """
    log_to_stderr(logging.ERROR)
    if jobs_file:
        _report(check_local_copy(jobs_file, config_file, folder, gate_name), as_json)
        return
    if not config_file:
        raise click.UsageError("Missing option '--config', or the FILE that holds the repository's jobs.")
    config = load_config(config_file)
    gates = [config.for_gate(gate_name)] if gate_name else config.every_gate
    if any(gate.ci and not gate.repo.dry_run for gate in gates):
        say("trying the CI with builds of its own, which takes as long as they run", err=True)
    findings = asyncio.run(check_gates(gates))
    findings += [Finding(topic, True, advice) for topic, advice in advice_on_jobs(gates).items()]
    findings += _unset_seals(gates)
    if config.oidc:
        findings.append(_check_provider(Provider(config.oidc, config.security)))
    _report(findings, as_json, gates)


def _report(findings: Sequence[Finding], as_json: bool, gates: Iterable[Config] = ()) -> None:
    if as_json:
        print_json(findings)
    else:
        print_table([], [("ok" if each.ok else "FAILED", each.name, each.detail) for each in findings])
    tell_of_undeclared_jobs(gates)
    if not all(each.ok for each in findings):
        raise SystemExit(1)


def tell_of_undeclared_jobs(gates: Iterable[Config]) -> None:
    for gate in gates:
        if gate.undeclared:
            whose = "" if gate.gate in ("", DEFAULT_GATE) else f"Gate {gate.gate}: "
            say(whose + every_file_notice(gate.undeclared), err=True)


def _unset_seals(gates: Sequence[Config]) -> list[Finding]:
    """A configuration does not show whether its gate is new."""
    if names := sorted({name for gate in gates for name in gate.silent_on_sealing}):
        what = "Only a gate that has run a release before 0.7.0 needs sealed = true or false in these jobs"
        return [Finding("upgrade", True, f"{what}: {', '.join(names)}")]
    return []


def _check_provider(provider: Provider) -> Finding:
    try:
        issuer = asyncio.run(provider.describe()).issuer
    except TollgateError as error:
        return Finding("sign-in", False, str(error))
    return Finding("sign-in", True, f"{issuer} answers. Only a sign-in can try the client's id and secret")


def _addresses(role: str, hosts: str) -> dict[str, URL]:
    addresses = {}
    for number, host in enumerate(hosts.replace(",", " ").split(), 1):
        try:
            url = URL(f"http://{host}")
        except ValueError:
            url = URL()
        if not url.host or "/" in host:
            raise TollgateError(f"--{role}s: {host} is not a host name, or HOST:PORT")
        addresses[f"{role}-{number}"] = url.with_port(url.explicit_port or PORTS[role])
    return addresses


def _start_commands(config: Config, path: Path) -> Iterable[tuple[object, str]]:
    cluster, security = config.cluster, config.security
    for role, members in zip(PORTS, (cluster.stores, cluster.cells, cluster.coordinators), strict=True):
        for name, url in members.items():
            command = f"tollgate {role} --config {path} --name {name} --dir /var/lib/tollgate/{name}"
            yield URL(url).host, command + (" --init" if role == "store" else "")
    command = f"tollgate worker --cell {','.join(cluster.cells.values())} --tokens-dir {security.tokens_dir}"
    trust = f" --tls-ca {security.tls_ca}" if security.tls_ca else ""
    yield "each worker", f"{command}{trust} --dir /var/lib/tollgate/worker --count 4"


def _make_certificates(folder: Path, hosts: Iterable[str]) -> None:
    """The CA's key is thrown away, so nobody can add a certificate that the nodes would trust."""

    def issue(name: str, key: Path, *options: str) -> None:
        command = shlex.split(f"{OPENSSL_REQUEST} -subj '/CN=Tollgate {name}'")
        command += ["-keyout", str(key), "-out", str(folder / f"{name}.pem"), *options]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode:
            raise TollgateError(f"can't make certificates, which needs OpenSSL 3: {done.stderr[-300:]}")

    names = ",".join(f"{'IP' if _is_address(host) else 'DNS'}:{host}" for host in hosts)
    folder.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch:
        ca_key = Path(scratch) / "ca.key"
        issue("ca", ca_key, "-addext", "basicConstraints=critical,CA:TRUE", "-addext", "keyUsage=keyCertSign")
        issue(
            "node",
            folder / "node.key",
            *("-CA", str(folder / "ca.pem"), "-CAkey", str(ca_key)),
            *("-addext", f"subjectAltName={names}", "-addext", "extendedKeyUsage=serverAuth"),
        )


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
