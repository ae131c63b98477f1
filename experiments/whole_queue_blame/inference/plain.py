"""The beliefs of a plain queue. They stand in for blame while that keeps being wrong.

Front to back, a failed build counts against the first suspect that it holds, or else makes its last change
one, unless it holds a change that has been failed. A build that holds a suspect and has run well past its
failure clears it.
"""

import numpy as np

from experiments.whole_queue_blame.inference.blame import Beliefs, Group
from experiments.whole_queue_blame.inference.evidence import Failure
from experiments.whole_queue_blame.inference.findings import Finding
from experiments.whole_queue_blame.inference.hypotheses import Hypothesis, Kind
from experiments.whole_queue_blame.inference.likelihood import Pattern
from experiments.whole_queue_blame.inference.table import Table
from experiments.whole_queue_blame.tuning import Tuning


def plain_beliefs(table: Table, tuning: Tuning) -> Beliefs:
    failed = np.array([bool(each.failures) for each in table.observations], bool)
    counted: dict[int, list[Failure]] = {}
    explained = table.row_totals(table.guilty * 1.0) > 0.5
    for row in sorted(np.flatnonzero(failed & ~explained).tolist(), key=lambda row: table.holds[row]):
        failure, last = table.observations[row].failures[0], table.ids[table.tips[row] - 1]
        suspect = next((id for id in counted if table.holders(id)[row]), last)
        past = ~failed & (table.reach.min(axis=1) > tuning.past_moment * failure.seconds / table.run)
        if suspect in counted or (table.holds[row] and not (past & table.holders(last)).any()):
            counted.setdefault(suspect, []).append(failure)
    findings: dict[Group, list[Finding]] = {}
    for id, failures in counted.items():
        chance, first = tuning.plain_chances[len(failures) > 1], failures[0]
        pattern = Pattern(first.signature, first.seconds, first.shard, False)
        finding = Finding(
            pattern,
            Hypothesis(Kind.ALONE, id),
            chance,
            {id: chance},
            {id: chance},
            chance,
            frozenset(failures),
            table.now,
        )
        findings.setdefault((first.signature, None), []).append(finding)
    return Beliefs(findings)
