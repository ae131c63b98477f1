"""The whole audit."""

from tollgate.audit.caps import check_caps
from tollgate.audit.ci_checks import check_ci
from tollgate.audit.evidence import Evidence
from tollgate.audit.findings import Findings
from tollgate.audit.git_checks import GitChecks
from tollgate.audit.history import History
from tollgate.audit.log_checks import check_clients, check_workers
from tollgate.audit.origin import Origin
from tollgate.audit.record_checks import replay
from tollgate.audit.sides import check_sides
from tollgate.base.errors import TollgateError


def audit(evidence: Evidence) -> tuple[History, Findings]:
    findings = Findings()
    history = replay(
        evidence.events,
        findings,
        runs_all_tests=evidence.runs_all_tests,
        selects_tests=evidence.selects_tests,
        jobs_file=evidence.jobs_file,
    )
    history.dry_run |= evidence.dry_run
    GitChecks(evidence, history, findings).run()
    check_clients(evidence.clients, history, findings)
    check_workers(evidence.ran, evidence.gate, history, findings)
    check_ci(evidence.events, history, findings)
    check_caps(evidence.events, history, findings)
    check_sides(evidence.events, evidence.ran, evidence.gate, findings)
    return history, findings


def require_rewinds_on_record(evidence: Evidence) -> None:
    """Raises if main has lost the last commit that the record has it at, and the gate pushed nothing since.

    A live gate learns of a forced push a moment after it, so its record may not explain main yet.
    """
    moves = (each for each in reversed(evidence.events) if each["type"] in ("main_moved", "landed"))
    # A push that begins with a refused change has its commit in a later record.
    if not (last := next((each for each in moves if each.get("commits") != []), None)):
        return
    origin, is_landing = Origin(evidence.git), last["type"] == "landed"
    commit = last["commits"][-1] if is_landing else last["commit"]
    if origin.holds(evidence.main, commit):
        return
    # A forced push leaves the fence alone. A landing that the origin knows nothing of is a breach.
    if not is_landing or any(each.get("merged_as") == commit for each in origin.endings(evidence.branch)):
        raise TollgateError(
            f"{commit[:12]} was forced off {evidence.branch}, and the record does not tell of that yet:"
            " run it again once the gate has read the origin"
        )
