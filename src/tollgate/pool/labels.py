"""Shares workers out among shards that need different labels, and says how many builds a pool can so run."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from tollgate.base.config import Job
from tollgate.core.model import LabelLimit

# A worker has labels, and a shard may need its worker to have some.
Labels = frozenset[str]
Counts = Mapping[Labels, int]


def share_out(wanted: Counts, supply: Counts) -> dict[Labels, Counter[Labels]] | None:
    """Returns, for each set of needs, how many workers of each kind it gets.

    None if there are too few for all. A group that finds its kinds used up has other groups move to theirs,
    so no way to fit them is missed.
    """
    spare, shares = dict(supply), {needs: Counter[Labels]() for needs in wanted}

    def serve(needs: Labels, most: int, tried: set[Labels]) -> int:
        for kind in supply:
            if kind in tried or not needs <= kind:
                continue
            tried.add(kind)
            got = min(most, spare[kind])
            spare[kind] -= got
            for other, share in shares.items():
                if not got and other != needs and share[kind]:
                    got = serve(other, min(most, share[kind]), tried)
                    share[kind] -= got
            if got:
                shares[needs][kind] += got
                return got
        return 0

    for needs, count in wanted.items():
        while missing := count - shares[needs].total():
            if not serve(needs, missing, set()):
                return None
    return shares


def wanted_by_label(jobs: Sequence[Job], workers: float) -> dict[str, int]:
    """Each label's share of so many workers, in whole builds."""
    shards = [job for job in jobs for _ in range(job.shards)]
    of_a_build = Counter(label for job in shards for label in sorted({*job.labels}))
    return {label: count * math.ceil(workers / len(shards)) for label, count in of_a_build.items()}


def label_limit(jobs: Sequence[Job], live: Counts) -> LabelLimit | None:
    """`live` counts the workers by their labels. None if no job has a label or `paths`."""
    return _limit(jobs, live) if any(job.labels or job.paths for job in jobs) else None


class _Counted(LabelLimit, frozen=True):
    live: tuple[tuple[Labels, int], ...] = ()

    def for_jobs(self, jobs: Sequence[Job]) -> LabelLimit:
        return _limit(jobs, dict(self.live))


def _limit(jobs: Sequence[Job], live: Counts) -> LabelLimit:
    shards = Counter(Labels(job.labels) for job in jobs for _ in range(job.shards))
    workers = sum(count for kind, count in live.items() if any(needs <= kind for needs in shards))

    def are_too_many(builds: int) -> bool:
        return share_out({needs: builds * count for needs, count in shards.items()}, live) is None

    builds = bisect_left(range(1, workers // shards.total() + 1), True, key=are_too_many)
    shortage = "" if builds else shortage_in_words((job for job in jobs for _ in range(job.shards)), live)
    if any(job.paths for job in jobs):
        return _Counted(workers, builds, shortage, live=tuple(live.items()))
    return LabelLimit(workers, builds, shortage)


def shortage_in_words(by_shard: Iterable[Job], live: Counts) -> str:
    """What the pool lacks for shards that do not fit it."""
    jobs = Counter(by_shard)
    if not any(job.labels or job.paths for job in jobs):
        return f"{sum(live.values())} live, {jobs.total()} needed"
    able = {job: sum(n for kind, n in live.items() if Labels(job.labels) <= kind) for job in jobs}

    def wish(job: Job) -> str:
        noun = "labels" if len(job.labels) > 1 else "label"
        labels = f" with the {noun} {' and '.join(job.labels)}"
        return f"job {job.name} needs {jobs[job]}{labels if job.labels else ''}"

    short = (f"{wish(job)}, and has {able[job]}" for job in jobs if able[job] < jobs[job])
    return "; ".join(short) or f"{', '.join(map(wish, jobs))}, and no worker can serve two at once"
