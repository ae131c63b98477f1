"""A live gate learns of a forced push a moment after it, so its record may not explain main yet."""

from tollgate.audit.evidence import Evidence
from tollgate.audit.origin import Origin
from tollgate.base.errors import TollgateError


def require_rewinds_on_record(evidence: Evidence) -> None:
    """Raises if main has lost the last commit that the record has it at. The gate pushed nothing since."""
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
