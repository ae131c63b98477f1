"""`tollgate check FILE`: tries a local copy of the jobs file, as the gate will read it."""

import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

import msgspec

from tollgate.api.schemas import JobsFileView
from tollgate.base.config import Config, Job, JobLimits, Repo
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.base.gates import DEFAULT_GATE
from tollgate.base.jobs_file import BadJobsFile, parse_jobs_file, require_small
from tollgate.cli.connection import Gate, find_gate
from tollgate.local.preflight import Finding, jobs_in_words

NO_LIMITS = "not checked: give --dir or --config, or set TOLLGATE_URL"


def check_local_copy(
    file: Path, config_file: Path | None, folder: Path | None, gate_name: str | None
) -> list[Finding]:
    """The limits come from the server's file, or else from the running gate."""
    limits, is_shared, whose = None, False, NO_LIMITS
    if config_file:
        config = load_config(config_file).for_gate(gate_name or DEFAULT_GATE)
        if not config.repo.jobs_file:
            raise TollgateError(f"{config_file} does not set repo.jobs_file, so that gate reads no such file")
        limits, is_shared, whose = config.job_limits, bool(config.tenant), f"those of {config_file}"
    elif folder or os.environ.get("TOLLGATE_URL"):
        gate = find_gate(folder).named(gate_name)
        (limits, is_shared), whose = gate.run(_limits_of(gate)), "those of the running gate"
    config = Config(repo=Repo(url=".", jobs_file=file.name), job_limits=limits or JobLimits())
    try:
        content = _content(file)
        jobs = parse_jobs_file(content, config, file, is_limited=limits is not None, is_shared=is_shared).jobs
    except BadJobsFile as refusal:
        return [Finding("jobs", False, str(refusal))]
    findings = [Finding("jobs", True, jobs_in_words(config.with_jobs(jobs))), Finding("limits", True, whose)]
    if idle := _idle_patterns(file.absolute().parent, jobs):
        findings.append(Finding("paths", True, f"these match no file in this clone: {', '.join(idle)}"))
    return findings


def _idle_patterns(folder: Path, jobs: Sequence[Job]) -> list[str]:
    """A mistyped one would let its job be skipped. It is no error, since the files may be yet to come."""
    idle = []
    for job in jobs:
        for pattern in job.paths or ():
            pathspecs = (f":(top,glob){each}" for each in (pattern, f"{pattern.rstrip('/')}/**"))
            command = ["git", "ls-files", "--cached", "--others", "--exclude-standard", "--", *pathspecs]
            listed = subprocess.run(command, cwd=folder, capture_output=True, check=False)
            if listed.returncode:
                return []
            idle += [] if listed.stdout else [f"{pattern} of job {job.name}"]
    return idle


async def _limits_of(gate: Gate) -> tuple[JobLimits, bool]:
    """And whether it is one of several."""
    async with gate.client() as client:
        status = await client.get("/v1/status")
        if not (told := status.get("jobs_file")):
            raise TollgateError("that gate has no repo.jobs_file, so it reads no such file")
    return msgspec.convert(told, JobsFileView).limits, bool(status["gate"])


def _content(file: Path) -> bytes:
    if file.is_symlink():
        raise BadJobsFile(file, "it is a symbolic link, and must be an ordinary file")
    try:
        require_small(file.stat().st_size, file)
        return file.read_bytes()
    except OSError as error:
        raise BadJobsFile(file, error.strerror or "it can't be read") from None
