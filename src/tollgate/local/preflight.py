"""Finds what would keep a gate from working, before any process of it starts.

It also says what an operator should know at once about how jobs will run.
"""

import asyncio
import contextlib
import functools
import os
import shutil
import socket
import ssl
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from pathlib import Path
from typing import get_args
from urllib.parse import urlsplit

from msgspec import Struct

from tollgate.base.config import Ci, Config, Job, Security
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.base.jobs_file import JobSet
from tollgate.ci.cached_results import check_caches
from tollgate.ci.trial import CiTrial, open_reports
from tollgate.forge.github.api import GitHubApi
from tollgate.forge.github.assumptions import Trial
from tollgate.forge.registry import git_credentials, open_forge, settings_of
from tollgate.git.merge.jobs_files import JobsFiles
from tollgate.git.mirror.mirror import Mirror
from tollgate.git.origin.origin import Origin
from tollgate.git.signing import Signer
from tollgate.runtime.git_auth import shown_url
from tollgate.runtime.logins import read_logins
from tollgate.runtime.net import client_context, client_session, listen_host, server_context
from tollgate.runtime.tokens import WEBHOOK_SECRET, Right, Tokens
from tollgate.store.guard.process import check_members, find_etcd
from tollgate.worker.reaper.signal_watch import why_signals_go_unseen
from tollgate.worker.runner import runner_named
from tollgate.worker.sandbox.isolation import Isolation, why_unsealed
from tollgate.worker.sandbox.own_folders import require_separate_homes
from tollgate.worker.sandbox.sandbox import Sandbox

# OpenSSL's X509_V_ERR_HOSTNAME_MISMATCH and X509_V_ERR_IP_ADDRESS_MISMATCH.
_OTHER_HOST = (62, 64)
_FLIGHTS = 3

# A running gate shares the host's limit on pushes, so a check that meets it waits a minute and starts over.
LIMIT_SECONDS, LIMIT_TRIES = 60, 3

SHARED_LOCKS = (
    "A sealed job has its own home and /tmp, so a lock there keeps no other job out. Put a lock that jobs"
    " share in a folder of its own, and list that in security.show_to_jobs, or give each worker --show"
)


def names_host(security: Security, host: str) -> bool:
    """Whether a node that shows the configured certificate would be believed at that host.

    It makes a handshake in memory, and raises if the certificate would be refused at any host.
    """
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    trusting = ssl.create_default_context(cafile=security.tls_ca)
    try:
        client = trusting.wrap_bio(down, up, server_hostname=host)
    except ValueError:
        raise TollgateError(f"{host!r} is not a valid host name") from None
    server = server_context(security).wrap_bio(up, down, server_side=True)
    try:
        for side in (client, server) * _FLIGHTS:
            with contextlib.suppress(ssl.SSLWantReadError):
                side.do_handshake()
    except ssl.SSLCertVerificationError as error:
        if error.verify_code in _OTHER_HOST:
            return False
        raise TollgateError(f"nodes would refuse {security.tls_cert}: {error.verify_message}") from None
    return True


class Finding(Struct):
    name: str
    ok: bool
    detail: str


async def check_jobs(config: Config) -> str:
    if config.ci:
        return f"a build waits for {', '.join(config.ci.checks)} on your CI"
    if path := config.repo.jobs_file:
        for runner in config.job_limits.runners:
            runner_named(runner)
        return f"a build runs the jobs in {path}"
    for job in config.jobs:
        runner_named(job.runner)
    return jobs_in_words(config)


def check_isolation(config: Config) -> None:
    """Raises unless a worker on this machine could isolate a job."""
    require_separate_homes(config.security.job_user)
    with tempfile.TemporaryDirectory(prefix="tollgate-check-") as scratch:
        shown = tuple(map(Path, config.security.show_to_jobs))
        isolation = Isolation(enabled=config.security.isolate_jobs, show=shown)
        Sandbox(isolation, Path(scratch), Path(scratch) / "tokens").check()


async def check_nodes(config: Config) -> str:
    cluster = config.cluster
    if not (cluster.coordinators and (cluster.cells or config.ci)):
        raise TollgateError("list at least one node in each of cluster.coordinators and cluster.cells")
    for nodes in (cluster.coordinators, cluster.cells, cluster.stores):
        for url in nodes.values():
            listen_host(url, config.security)
    store = "etcd" if cluster.stores else "SQLite"
    return f"{len(cluster.coordinators)} coordinator(s) and {len(cluster.cells)} cell(s), on {store}"


async def check_store(config: Config) -> str:
    if not (members := config.cluster.stores):
        _check_writable(Path(config.cluster.sqlite_file))
        return "SQLite needs no other program"
    check_members(members)
    if not (shutil.which("etcd") or "TOLLGATE_ETCD" in os.environ or any(map(_is_here, members.values()))):
        return "no member runs on this host: check on each of theirs too"
    return f"{find_etcd()} is an etcd that `tollgate store` accepts"


def _check_writable(file: Path) -> None:
    # SQLite makes further files beside it.
    for path in (file.resolve().parent, *filter(Path.exists, [file])):
        if not os.access(path, os.R_OK | os.W_OK):
            raise TollgateError(f"cluster.sqlite_file is {file}, but this account can't write {path}")


def _is_here(url: str) -> bool:
    try:
        socket.create_server((urlsplit(url).hostname or "", 0)).close()
    except OSError:
        return False
    return True


async def check_tokens(config: Config) -> str:
    tokens = Tokens(config.security.tokens_dir)
    for right in ("cluster", "worker", "admin"):
        tokens.own(right)
    if config.ci and not config.ci.account:
        tokens.own("ci")
    if config.webhooks:
        tokens.own(WEBHOOK_SECRET)
    every = [token for right in get_args(Right) for token in set(tokens.lines(right))]
    if len(set(every)) < len(every):
        raise TollgateError(f"two files in {config.security.tokens_dir} hold the same token")
    if problem := read_logins(tokens).problem:
        raise TollgateError(f"in {config.security.tokens_dir}, {problem}")
    return f"in {config.security.tokens_dir}"


async def check_certificates(config: Config) -> str:
    security = config.security
    client_context(security.tls_ca)
    if not security.tls_cert:
        return "not in use"
    server_context(security)
    cluster = config.cluster
    urls = [*cluster.coordinators.values(), *cluster.cells.values(), *cluster.stores.values()]
    hosts = {urlsplit(url).hostname or "": url for url in urls if url.startswith("https:")}
    named = {host for host in hosts if names_host(security, host)}
    here = {host for host, url in hosts.items() if _is_here(url)}
    # A machine may have a certificate of its own. One from `init` is for them all.
    is_own = len(named) == 1 or (named and named <= here)
    if lacking := (here if is_own else hosts.keys()) - named:
        raise TollgateError(
            f"{security.tls_cert} does not name {', '.join(sorted(lacking))}, so no node there would be"
            " trusted: see docs/operate/runbook.md#replace-the-certificates"
        )
    return f"{security.tls_cert} matches its key" + (
        f", and names {', '.join(sorted(named))}" if named else ""
    )


async def check_signing_key(config: Config) -> str:
    if not (key := config.repo.signing_key):
        return "not in use"
    return f"{key} signs for {config.repo.committer_email}, with the fingerprint {Signer(key).fingerprint}"


@contextlib.asynccontextmanager
async def _scratch_mirror(config: Config) -> AsyncIterator[Mirror]:
    with tempfile.TemporaryDirectory(prefix="tollgate-check-") as scratch:
        mirror = Mirror(Path(scratch), config.repo, git_credentials(config))
        await mirror.open()
        try:
            yield mirror
        finally:
            await mirror.close()


async def check_origin(config: Config) -> str:
    repo = config.repo
    if (Path(repo.url) / ".git").exists():
        raise TollgateError(f"{repo.url} has a work tree: the origin must be bare (git clone --bare)")
    async with _scratch_mirror(config) as mirror:
        # A wrong URL or branch is named best by a read, and nothing is pushed there.
        if not await mirror.peek_main():
            raise TollgateError(
                f"the origin has no branch {repo.branch}: push it, or name yours, as in"
                " `--branch master` (repo.branch in a configuration)"
                if config.gate == DEFAULT_GATE
                else f"the origin has no branch {repo.branch}: push it, or correct gate {config.gate}"
            )
        if repo.dry_run:
            return f"{shown_url(repo.url)} has {repo.branch}, and a dry run pushes nothing"
        await (host := Origin(mirror).host).check()
        advice = await host.advice_on_refs()
    takes = f"{shown_url(repo.url)} takes atomic pushes and custom refs, and a push to {repo.branch}"
    return ". ".join([takes, *advice])


async def check_jobs_file(config: Config) -> str:
    """Checks the jobs file as the branch has it now."""
    async with _scratch_mirror(config) as mirror:
        found = JobsFiles(config, mirror.objects).in_tree((await mirror.refresh(pins=False)).tree)
    if not isinstance(found, JobSet):
        raise TollgateError(f"on {config.repo.branch}, {found}")
    return f"on {config.repo.branch}, {jobs_in_words(config.with_jobs(found.jobs))}"


def jobs_in_words(config: Config) -> str:
    some = ", as its diff calls for them," if config.has_paths else ""
    build = (
        f"a build runs {', '.join(job.name for job in config.voting_jobs)}{some} on {config.shards} worker(s)"
    )
    others = ", ".join(job.name for job in config.jobs if not job.voting)
    return f"{build}. Without a vote, on spare workers: {others}" if others else build


async def check_forge(config: Config) -> str:
    async with client_session() as session:
        standing = await open_forge(config, Tokens(config.security.tokens_dir), session).check()
    if standing.problems:
        raise TollgateError(" ".join(standing.problems))
    return f"connected to {settings_of(config).repo} as {standing.account}"


async def check_gates(gates: Sequence[Config]) -> list[Finding]:
    """What holds for a later gate as it does for the first is not said again."""
    findings = (first := await check_all(gates[0])).copy()
    for gate in gates[1:]:
        own = (each for each in await check_all(gate) if each not in first)
        findings += [Finding(f"{gate.gate}: {each.name}", each.ok, each.detail) for each in own]
    return findings


async def check_all(config: Config) -> list[Finding]:
    checks: dict[str, Callable[[Config], Awaitable[str]]] = {
        "jobs": check_jobs,
        "nodes": check_nodes,
        "store": check_store,
        "tokens": check_tokens,
        "tls": check_certificates,
        "origin": check_origin,
    }
    if config.repo.jobs_file:
        checks["jobs file"] = check_jobs_file
    if config.repo.signing_key:
        checks["signing"] = check_signing_key
    if config.forge:
        checks["forge"] = check_forge
    findings = [await _finding(name, functools.partial(check, config)) for name, check in checks.items()]
    if config.github:
        async with client_session() as session:
            trial = Trial(config, config.github, GitHubApi(config.github, config.security, session))
            async with trial.steps() as steps:
                findings += [await _finding(f"GitHub: {name}", step) for name, step in steps.items()]
    can_push = all(each.ok for each in findings if each.name in ("tokens", "origin"))
    if config.ci and can_push and not config.repo.dry_run:
        findings += await _try_ci(config, config.ci)
    return findings


async def _try_ci(config: Config, ci: Ci) -> list[Finding]:
    try:
        async with _scratch_mirror(config) as mirror, open_reports(config, ci) as reports:
            mirror.pace.note_other_pusher()
            main = await mirror.refresh(pins=False)
            steps = await CiTrial(ci, mirror, main, reports).run()
            steps["caches"] = functools.partial(check_caches, mirror.git, main.commit)
            return [await _finding(f"CI: {name}", step) for name, step in steps.items()]
    except (TollgateError, OSError) as error:
        return [Finding("CI: builds", False, str(error))]


async def _finding(name: str, check: Callable[[], Awaitable[str]], tries: int = LIMIT_TRIES) -> Finding:
    try:
        return Finding(name, True, await check())
    except (TollgateError, OSError) as error:
        if tries == 1 or "returned error: 429" not in str(error):
            return Finding(name, False, str(error))
    await asyncio.sleep(LIMIT_SECONDS)
    return await _finding(name, check, tries - 1)


def isolation_of(config: Config) -> Isolation:
    security = config.security
    shown = tuple(map(Path, security.show_to_jobs))
    return Isolation(enabled=security.isolate_jobs, user=security.job_user, show=shown)


def advice_on_jobs(gates: Sequence[Config]) -> dict[str, str]:
    """Returns advice by topic, for workers on this host that run as this account."""
    # A jobs file has not been read yet, so one usual job stands for it.
    known = (job for gate in gates for job in ([Job(command="true")] if gate.repo.jobs_file else gate.jobs))
    jobs = [job for job in known if job.runner == "shell" or not job.asks_for_seal]
    if not jobs:
        return {}
    try:
        why = why_unsealed(isolation_of(gates[0]))
    except (TollgateError, KeyError) as error:
        why = f"isolation can't be tried: {error}"
    advice = {}
    if alone := sorted({job.name for job in jobs if job.runs_alone(can_seal=why is None)}):
        cause = why or f"{', '.join(alone)} has sealed = false: remove that, or confine it with a label"
        advice["sealing"] = f"Jobs are not sealed, so they take turns on this host, one at a time: {cause}"
        if any(gate.shards > 1 for gate in gates):
            advice["sealing"] += (
                ". With fewer hosts than shards, a build's shards take turns, and can't wait for each other"
            )
    if any(job.name not in alone for job in jobs):
        advice["locks"] = SHARED_LOCKS
    if unseen := why_signals_go_unseen():
        advice["signals"] = unseen[0].upper() + unseen[1:]
    return advice
