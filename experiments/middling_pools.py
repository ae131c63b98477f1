"""Plays `field` in small pools, without ladders and with them. See journal/cost-of-a-proof.md.

python -m experiments.middling_pools 30 14    # so many builds, and approvals an hour
"""

import sys
from dataclasses import replace
from statistics import fmean

from tollgate.core import rules
from tollgate.lab.sim import Simulation, sim_config
from tollgate.lab.workloads.catalog import RECIPES, cook

builds, load = map(int, sys.argv[1:])
for trait in ({}, {"hangs": 0.01}, {"blind": True}):
    recipe = replace(RECIPES["field"], traffic=((7, load),), header={"workers": 4 * builds}, **trait)
    cells = []
    for rules.LADDERS_FROM in (100, 1):
        days = [cook(recipe, "middling", seed) for seed in range(1, 7)]
        reports = [Simulation(day, sim_config(day, runs_all_tests=False)).run() for day in days]
        names = ("wait_p50", "wait_p99", "runs_per_change")
        cells.append(", ".join(f"{fmean(getattr(each, name) for each in reports):.3g}" for name in names))
    print(f"| {builds} | {load} | {trait} | {' | '.join(cells)} |", flush=True)
