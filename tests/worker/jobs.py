"""Runs the shell runner in a plain directory. In a job, $OUTSIDE is the test's own folder.

Many of these jobs try things that must be refused, so they go on after a failure unless they say `set -e`.
"""

import asyncio
import shlex

from tollgate.base.config import Job
from tollgate.packs.ticket import Supply, Ticket
from tollgate.protocol.messages import NamedSecrets
from tollgate.worker.cache.cache import ObjectCache
from tollgate.worker.checkout.workspace import Workspace
from tollgate.worker.runner import Assignment, Disturbed
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sandbox import Sandbox
from tollgate.worker.shell.runner import ShellRunner

ISOLATED, NO_SECRETS = Isolation(), NamedSecrets()


def shell_runner(
    folder,
    command,
    isolation=ISOLATED,
    lease=60,
    kind="chain",
    focus=None,
    confinement=None,
    quarantined=(),
    secrets_of_others=NO_SECRETS,
    **job,
):
    worker = folder / "worker"
    (worker / "checkout").mkdir(parents=True, exist_ok=True)
    job = Job(command=f"set +e; export OUTSIDE={shlex.quote(str(folder))}; {command}", shards=3, **job)
    supply = Supply(Ticket("abc", "abc", "0", 0, base="def", kind=kind), None)
    assignment = Assignment(
        build=7,
        attempt=1,
        tree="abc",
        supply=supply,
        job=job,
        shard=2,
        lease_seconds=lease,
        focus=focus,
        quarantined=tuple(quarantined),
        quarantined_files=tuple(quarantined.items()) if isinstance(quarantined, dict) else (),
    )
    cache = ObjectCache(worker / "cache", None, None)
    sandbox = Sandbox(isolation, worker, folder / "tokens")
    if confinement:
        sandbox = sandbox.for_try(confinement, job, secrets_of_others)
    return ShellRunner(assignment, Workspace(cache, worker), sandbox)


async def run(runner, log):
    async with runner.turn():
        return await runner.run(log)


async def run_to_the_end(runner, prepare=None):
    """Starts a disturbed job again, as a shard does. Returns its verdict and its output."""
    output = bytearray()
    while True:
        if prepare:
            await prepare()
        try:
            return await run(runner, output.extend), output.decode()
        except Disturbed as error:
            output += f"[{error}, so it starts again]".encode()


def start(*arguments, **options):
    output = bytearray()
    return asyncio.create_task(run(shell_runner(*arguments, **options), output.extend)), output
