"""The whole audit."""

from tollgate.audit.caps import check_caps
from tollgate.audit.ci_checks import check_ci
from tollgate.audit.evidence import Evidence
from tollgate.audit.findings import Findings
from tollgate.audit.git_checks import GitChecks
from tollgate.audit.history import History
from tollgate.audit.record_checks import replay
from tollgate.audit.sides import check_sides
from tollgate.audit.witness_checks import check_clients, check_workers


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
