"""`tollgate audit`."""

import tempfile
from pathlib import Path

import click

from tollgate.audit import checks, evidence
from tollgate.audit.checks import require_rewinds_on_record
from tollgate.audit.ci_checks import is_of_ci
from tollgate.audit.evidence import Evidence
from tollgate.audit.findings import CHECKS, PROMISES, Findings
from tollgate.base.config import CONFIG_FILE
from tollgate.base.config_file import load_config
from tollgate.base.errors import TollgateError
from tollgate.cli.connection import Gate, find_gate
from tollgate.cli.options import FOLDER, gate_option, json_option
from tollgate.cli.output import one_line, print_json, print_table, progress, say
from tollgate.forge.registry import git_credentials

MOST_SHOWN = 50


class CouldNotRun(click.ClickException):
    exit_code = 2


@click.command()
@click.option(
    "--dir", "folder", type=FOLDER, help="A gate that `up` started. Otherwise TOLLGATE_URL names the gate."
)
@click.option("--repo", help="The origin's URL or path. With TOLLGATE_URL, give this or --config.")
@click.option(
    "--config",
    "config_file",
    type=click.Path(path_type=Path),
    help="Take the origin from this file, which keeps its password off the command line.",
)
@click.option("--branch", help="The gated branch.  [default: main, or the one that --dir has]")
@click.option("--run", type=FOLDER, help="Audit what `tollgate bench --out` saved. No gate is needed.")
@click.option(
    "--worker-logs",
    multiple=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="A folder with workers' ran.jsonl files anywhere under it. May be repeated.",
)
@gate_option
@json_option
def audit(
    folder: Path | None,
    gate_name: str | None,
    repo: str | None,
    config_file: Path | None,
    branch: str | None,
    run: Path | None,
    worker_logs: tuple[Path, ...],
    as_json: bool,
) -> None:
    """Check the five promises from the gate's record and from git itself.

    Exits 1 on a breach, and 2 if it could not run.
    """
    try:
        findings = _audit(folder, gate_name, repo, config_file, branch, run, worker_logs)
    except Exception as error:
        expected = isinstance(error, TollgateError | OSError)
        raise CouldNotRun(one_line(error if expected else f"the audit failed: {error!r}")) from None
    if as_json:
        counts = {"checked": dict(findings.checked), "unchecked": dict(findings.unchecked)}
        print_json({"violations": len(findings.breaches), "breaches": findings.breaches, **counts})
    else:
        print_findings(findings)
    if findings.breaches:
        raise SystemExit(1)


def _audit(
    folder: Path | None,
    gate_name: str | None,
    repo: str | None,
    config_file: Path | None,
    branch: str | None,
    run: Path | None,
    worker_logs: tuple[Path, ...],
) -> Findings:
    if run and (folder or repo or config_file):
        raise TollgateError("--run brings its own record and origin: leave out --dir, --repo and --config")
    with tempfile.TemporaryDirectory(prefix="tollgate-audit-") as scratch, progress() as show:
        show("reading the record and the origin")
        if run:
            seen = evidence.load_saved(run, Path(scratch), branch or "main")
        else:
            gate = find_gate(folder).named(gate_name)
            seen = gate.run(_read_live(gate, repo, config_file, branch, Path(scratch)))
        logs = [*worker_logs, *([folder / "nodes"] if folder else [])]
        seen.ran = list(dict.fromkeys(seen.ran + evidence.read_ran(logs)))
        show(f"checking {len(seen.events)} records")
        history, findings = checks.audit(seen)
    if not (seen.ran or any(map(is_of_ci, history.builds.values()))):
        findings.skip("no worker's log was found: see --worker-logs")
    return findings


def print_findings(findings: Findings) -> None:
    rows = []
    for number, promise in PROMISES.items():
        checked = sum(count for check, count in findings.checked.items() if CHECKS[check] == number)
        broken = sum(breach.promise == number for breach in findings.breaches)
        rows.append((f"{number}. {promise}", checked, f"BROKEN ({broken})" if broken else "kept"))
    print_table(("promise", "checks", "result"), rows)
    for why, count in findings.unchecked.items():
        say(f"{count} checks could not be made: {why}")
    for breach in findings.breaches[:MOST_SHOWN]:
        say(str(breach))
    if len(findings.breaches) > MOST_SHOWN:
        say(f"and {len(findings.breaches) - MOST_SHOWN} more: --json lists them all")


async def _read_live(
    gate: Gate, repo: str | None, config_file: Path | None, branch: str | None, scratch: Path
) -> Evidence:
    credentials = None
    if config_file := config_file or (gate.folder and gate.folder / CONFIG_FILE):
        config = load_config(config_file).for_gate(gate.name)
        if not repo and (provider := git_credentials(config)):
            credentials = await provider()
        repo, branch = repo or config.repo.url, branch or config.repo.branch
    if not repo:
        raise TollgateError(
            "which origin? Give --repo or --config, so that the audit need not take the gate's word for it"
        )
    async with gate.client() as client:
        found = await evidence.read_live(client, repo, branch or "main", scratch, credentials)
        found.gate, status = gate.name, await client.get("/v1/status")
        found.dry_run, found.runs_all_tests = (
            status.get("dry_run", False),
            status.get("runs_all_tests", False),
        )
        found.selects_tests = status.get("selects_tests", False)
        found.jobs_file = (status.get("jobs_file") or {}).get("path", "")
        # A backup that is only looked at never reads main.
        if not status.get("is_backup"):
            require_rewinds_on_record(found)
        return found
