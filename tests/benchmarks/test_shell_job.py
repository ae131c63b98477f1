"""The real job of a workload must fail exactly the trees that the workload's truth fails."""

import subprocess
from itertools import combinations

from benchmarks.shell_job import shell_job
from tollgate.lab.workloads.truth import Truth
from tollgate.lab.workloads.workload import Approve, Defect, Header, Workload, marker_path


def test_it_fails_breaks_pairs_and_needs(tmp_path):
    defects = {
        "good": (),
        "broken": (Defect(test="it's broken", at=0.9),),
        "pair": (Defect(test="paired", at=0.2, with_=("good",)),),
        "need": (Defect(test="needy", at=0.5, unless=("good",), kind="build"),),
    }
    approvals = (
        Approve(at=0, id=id, edits=((0, 0, n),), defects=defects[id]) for n, id in enumerate(defects)
    )
    workload = Workload.in_order(Header(workload="four", shards=2), *approvals)
    command, truth = shell_job(workload, speed=1e9).command, Truth(workload)
    for number, tree in enumerate(each for size in range(5) for each in combinations(defects, size)):
        (checkout := tmp_path / str(number)).mkdir()
        for path in (checkout / marker_path(workload.commits[id]) for id in tree):
            path.parent.mkdir(parents=True, exist_ok=True)
            path.touch()
        shards = [f"TOLLGATE_SHARD={shard}\n{command}" for shard in range(2)]
        statuses = [subprocess.call(each, shell=True, cwd=checkout) for each in shards]
        assert any(statuses) == any(True for _ in truth.firing(frozenset(tree))), tree
