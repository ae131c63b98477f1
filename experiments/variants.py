"""Variants of 693b42d's `scouted` that were measured and not adopted, and it with one part taken out.

    python -m experiments.variants --help
    python -m experiments.variants peak as-is wide-scouts --seeds 1-10

Each patches the released policy for the length of one simulation. The figures are in
journal/scouted-variants.md.
"""

from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import click

from benchmarks.plays import Case, Played, play, print_table, seed_range
from experiments.released_scouted import builds, causes, chain, hedges, policy, scouts
from experiments.released_scouted.pools import design
from experiments.released_scouted.scouts import Pool, Scouts
from tollgate.core import records as r
from tollgate.core.planner import Planner
from tollgate.policy import landing as front


def settings(module, **values) -> Callable[[], list]:
    return lambda: [patch.object(module, name, value) for name, value in values.items()]


def wide_scouts() -> list:
    """A third kind of pool, built on the whole queue, for pairs in different projects."""
    send, pools, queued = Scouts.send, Scouts.pools, []

    def send_and_note_queue(self, planner, *rest):
        queued[:] = map(planner.state.changes.__getitem__, planner.state.queue)
        send(self, planner, *rest)

    def with_wide_pools(self, block):
        ahead = [change for change in queued if change.place < block[0].place]
        layout = design(len(block), 2) if len(block) >= scouts.SMALL_BLOCK else ()
        wide = [Pool([*ahead, *(block[index] for index in pool)], True, "wide", apart=-1) for pool in layout]
        return pools(self, block) + wide

    return [patch.object(Scouts, "send", send_and_note_queue), patch.object(Scouts, "pools", with_wide_pools)]


def no_company() -> list:
    """Bare pools only, so every pair is left for the chain to find."""
    pools = Scouts.pools

    def bare(self, block):
        return [pool._replace(company=False) for pool in pools(self, block)]

    return [patch.object(Scouts, "pools", bare)]


def stop_at_first_failure() -> list:
    """A scout's first failed shard stops its other shards."""
    start = Planner.start

    def start_failing_fast(self, *arguments, fail_fast=True):
        return start(self, *arguments)

    return [patch.object(Planner, "start", start_failing_fast)]


def thin_hedges() -> list:
    """A second future is built at every eighth change only."""
    staff = builds.Staffing.staff

    def staff_thinly(self, decided, cause):
        if cause.endswith("may fail"):
            self.stride = 8
        staff(self, decided, cause)

    return [patch.object(builds.Staffing, "staff", staff_thinly)]


def author_priors() -> list:
    """An author's own record scales the prior that their change is broken."""
    observe, of_owner, measure = policy.Scouted.observe, causes.CauseFinder._of_owner, policy.measure_exposure
    authors, changes, failed = {}, Counter(), Counter()

    def factor(change: int) -> float:
        author, usual, weight = authors.get(change), 0.035, 10
        return (failed[author] + usual * weight) / (changes[author] + weight) / usual

    def observe_authors(self, record):
        if isinstance(record, r.Approved):
            authors[record.approval.id] = record.approval.author
            changes[record.approval.author] += 1
        elif isinstance(record, r.Rejected):
            failed[authors.get(record.change)] += 1
        observe(self, record)

    def weighted_causes(self, failure, owner, odds, *rest):
        return of_owner(self, failure, owner, odds * factor(owner + self.evidence.offset), *rest)

    def weighted_exposure(evidence, *rest):
        exposure = measure(evidence, *rest)
        exposure.hidden = {
            bit: share * factor(bit + evidence.offset) for bit, share in exposure.hidden.items()
        }
        return exposure

    return [
        patch.object(policy.Scouted, "observe", observe_authors),
        patch.object(causes.CauseFinder, "_of_owner", weighted_causes),
        patch.object(policy, "measure_exposure", weighted_exposure),
    ]


VARIANTS: dict[str, Callable[[], list]] = {
    "as-is": list,
    "one-future": settings(hedges, MAX_HEDGES=0),
    "thin-hedges": thin_hedges,
    "wide-scouts": wide_scouts,
    "larger-pools": settings(scouts, GATHER=0.25, BLOCK=66),
    "one-scout-each": settings(scouts, SMALL_BLOCK=100, GATHER=0.0),
    "two-and-two-pools": settings(scouts, NAMED=(2, 2), UNNAMED=(2, 2)),
    "three-and-three-pools": settings(scouts, NAMED=(3, 3), UNNAMED=(3, 3)),
    "no-company": no_company,
    "more-mates": settings(scouts, MAX_MATES=48),
    "company-on-main": settings(chain, SOLID=2.0),
    "stop-at-first-failure": stop_at_first_failure,
    "author-priors": author_priors,
    "eager-chain": settings(chain, LIKELY=0.05),
    "patient-chain": settings(chain, LIKELY=0.7),
    "carry-at-once": settings(front, OVERDUE=0.0),
}


def play_variant(job: tuple[str, Case]) -> Played:
    with ExitStack() as patches:
        for each in VARIANTS[job[0]]():
            patches.enter_context(each)
        return play(job[1])


@click.command()
@click.argument("workload")
@click.argument("variants", nargs=-1, type=click.Choice(list(VARIANTS)))
@click.option("--seeds", default="1-8", callback=seed_range)
@click.option("--files", type=click.Path(exists=True, path_type=Path))
@click.option("--jobs", default=8)
def main(workload, variants, seeds, files, jobs) -> None:
    """Plays WORKLOAD under these variants, or under all."""
    variants = variants or list(VARIANTS)
    with ProcessPoolExecutor(jobs) as pool:
        cases = [(name, Case(workload, seed, "released", files=files)) for name in variants for seed in seeds]
        plays = pool.map(play_variant, cases)
        print_table((f"`{name}`", [next(plays) for _ in seeds]) for name in variants)


if __name__ == "__main__":
    main()
