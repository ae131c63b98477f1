"""Counts the simulated days on which a small pool breaks `no_crawl`, with a job that names no tests.

python -m experiments.small_pools scouted wide
"""

import random
import sys

from tests.policy.traffic import RUN, Play, changes, defect
from tollgate.base.config import Queue
from tollgate.lab.workloads.workload import BLIND

DAYS = 10


def crawls(policy: str, pool: int, broken: float, seed: int) -> bool:
    chance, count = random.Random(seed), int(5.5 * pool)
    defects = {n: defect(0.99, test=f"t{n}") for n in range(1, count + 1) if chance.random() < broken}
    traffic = changes(count, pool * 7 / 8, defects)
    header = {"workers": pool, "shards": 1, "seed": seed, "run_spread": 0.05 * (seed % 2), **BLIND}
    play = Play(traffic, Queue(policy=policy), **header)
    play.to_the_end()
    spans = [(each.at / RUN, play.sim.endings[each.id].at / RUN) for each in traffic]
    for start in (end + 1e-6 for _, end in spans):
        least = int(min(sum(came < start < end for came, end in spans), 6 * pool / 8))
        if sum(start < end < start + 6 for _, end in spans) < least:
            return True
    return False


for policy in sys.argv[1:]:
    for pool, broken in ((8, 0.15), (8, 0.27), (16, 0.27)):
        count = sum(crawls(policy, pool, broken, seed) for seed in range(DAYS))
        print(f"{policy}, {pool} workers, {broken:.0%} broken: {count} of {DAYS} days", flush=True)
