"""What an operator should know at once about how jobs will run."""

from collections.abc import Sequence
from pathlib import Path

from tollgate.base.config import Config, Job
from tollgate.base.errors import TollgateError
from tollgate.worker.sandbox.isolation import Isolation
from tollgate.worker.sandbox.sealing import why_unsealed
from tollgate.worker.sandbox.signal_watch import why_signals_go_unseen

SHARED_LOCKS = (
    "A sealed job has its own home and /tmp, so a lock there keeps no other job out. Put a lock that jobs"
    " share in a folder of its own, and list that in security.show_to_jobs, or give each worker --show"
)


def isolation_of(config: Config) -> Isolation:
    security = config.security
    shown = tuple(map(Path, security.show_to_jobs))
    return Isolation(enabled=security.isolate_jobs, user=security.job_user, show=shown)


def advice_on_jobs(gates: Sequence[Config]) -> dict[str, str]:
    """By topic, for workers on this host that run as this account."""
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
