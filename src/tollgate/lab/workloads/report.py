"""The figures of a run, computed in one way for the simulator and for a real cluster."""

import math
from collections import Counter
from collections.abc import Container, Mapping, Sequence
from dataclasses import dataclass

import msgspec
from rich.table import Table
from rich.text import Text

from tollgate.core.model import ChangeState, Reason
from tollgate.lab.workloads.floor import floor_percentiles
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import Approve, Workload


@dataclass(frozen=True, kw_only=True)
class Ending:
    """How one approval ended."""

    state: ChangeState
    # In the workload's seconds.
    at: float
    reason: Reason | None = None
    # For a failed change: the ids whose `.change` files the deciding tree held.
    deciding_tree: Container[str] = frozenset()
    # For a merged change: the commit that landed it. Changes that share one were carried, but for one.
    merged_as: str | None = None
    is_overturned: bool = False


class Report(msgspec.Struct, kw_only=True):
    workload: str
    seed: int
    policy: str
    changes: int
    merged: int
    failed: int
    withdrawn: int
    # Approvals that had no ending when the run was stopped.
    unfinished: int
    wait_p50: float
    wait_p95: float
    wait_p99: float
    wait_max: float
    floor_p50: float
    floor_p99: float
    verdicts_per_hour: float
    runs_per_change: float
    # A share of the verdicts, and how many of those the gate itself has overturned.
    wrongly_failed: float
    overturned: int = 0
    carried_share: float
    largest_carry: int
    failover_seconds: float
    builds_lost: int
    workers_leaked: int
    violations: int

    @property
    def clean(self) -> bool:
        return not (self.violations or self.workers_leaked or self.unfinished)

    def json_line(self) -> str:
        return msgspec.json.encode(self).decode()

    def table(self) -> Table:
        title = Text(f"{self.workload}, seed {self.seed}, policy {self.policy}")
        table = Table(title=title, title_justify="left", show_header=False, box=None, pad_edge=False)
        ended = f"{self.merged} merged, {self.failed} failed, {self.withdrawn} withdrawn"
        waits = ", ".join(f"{k} {getattr(self, f'wait_{k}'):.1f}" for k in ("p50", "p95", "p99", "max"))
        for row in (
            ("changes", ended + (f", {self.unfinished} unfinished" if self.unfinished else "")),
            ("wait, minutes", waits),
            ("floor, minutes", f"p50 {self.floor_p50:.1f}, p99 {self.floor_p99:.1f}"),
            ("verdicts an hour", f"{self.verdicts_per_hour:.1f}"),
            ("runs per change", f"{self.runs_per_change:.2f}"),
            ("wrongly failed", f"{self.wrongly_failed:.2%}"),
            ("overturned", str(self.overturned)),
            ("carried", f"{self.carried_share:.1%}, at most {self.largest_carry} in one commit"),
            ("longest failover", f"{self.failover_seconds:.1f} s"),
            ("builds lost", str(self.builds_lost)),
            ("workers leaked", str(self.workers_leaked)),
            ("violations", str(self.violations)),
        ):
            table.add_row(*row)
        return table


def percentile(ordered: Sequence[float], share: float) -> float:
    """By nearest rank. 0 if there are no values."""
    return ordered[max(0, math.ceil(share * len(ordered)) - 1)] if ordered else 0.0


def make_report(
    workload: Workload,
    policy: str,
    endings: Mapping[str, Ending],
    *,
    worker_seconds: float,
    violations: int,
    workers_leaked: int,
    builds_lost: int = 0,
    failover_seconds: float = 0.0,
) -> Report:
    """`endings` is by the workload's ids. Only `failover_seconds` is in real time."""
    header, approvals, truth = workload.header, workload.approvals, Truth(workload)
    states = Counter(endings[a.id].state if a.id in endings else "queued" for a in approvals)
    verdicts = [
        (a, end) for a in approvals if (end := endings.get(a.id)) and end.state in ("merged", "failed")
    ]
    waits = sorted((end.at - approval.at) / 60 for approval, end in verdicts)
    hours = (max(end.at for _, end in verdicts) - approvals[0].at) / 3600 if verdicts else 0.0
    wrong = sum(_wrongly_failed(approval, endings, truth) for approval, _ in verdicts)
    commits = Counter(end.merged_as or a.id for a, end in verdicts if end.state == "merged")
    floor_p50, floor_p99 = floor_percentiles(workload)
    return Report(
        workload=header.workload,
        seed=header.seed,
        policy=policy,
        changes=len(approvals),
        merged=states["merged"],
        failed=states["failed"],
        withdrawn=states["withdrawn"],
        unfinished=states["queued"],
        wait_p50=round(percentile(waits, 0.5), 2),
        wait_p95=round(percentile(waits, 0.95), 2),
        wait_p99=round(percentile(waits, 0.99), 2),
        wait_max=round(percentile(waits, 1), 2),
        floor_p50=floor_p50,
        floor_p99=floor_p99,
        verdicts_per_hour=_ratio(len(verdicts), hours),
        runs_per_change=_ratio(worker_seconds, len(approvals) * header.shards * header.run_seconds),
        wrongly_failed=_ratio(wrong, len(verdicts)),
        overturned=sum(end.is_overturned for _, end in verdicts),
        carried_share=_ratio(states["merged"] - len(commits), states["merged"]),
        largest_carry=max(commits.values(), default=0),
        failover_seconds=round(failover_seconds, 2),
        builds_lost=builds_lost,
        workers_leaked=workers_leaked,
        violations=violations,
    )


def _wrongly_failed(approval: Approve, endings: Mapping[str, Ending], truth: Truth) -> bool:
    ending = endings[approval.id]
    if ending.is_overturned:
        return True
    if ending.state != "failed" or ending.reason == "conflict":
        return False
    parent = endings.get(approval.after or "")
    if parent and parent.state in ("failed", "withdrawn"):
        return False
    return not any(owned.involves(approval.id) for owned in truth.firing(ending.deciding_tree))


def _ratio(part: float, whole: float) -> float:
    return round(part / whole, 6) if whole > 0 else 0.0
