"""Times the core's longest turn in the worst shapes of a queue, at the limits that the manual states.

    python -m benchmarks.limits

It plays `tests/limits/plays.py`, with no store, git or workers. Times are the processor's, in seconds.
"""

import gc
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager

import click

from tests.limits import plays
from tests.limits.bare_gate import BareGate
from tollgate.cli.output import print_json

LIMITS = {plays.deep: 1000, plays.broom: 1000, plays.wide: 10_000, plays.flat: 10_000}
WORKERS = 1000


def timed(play: Callable[..., None], shape: plays.Shape, size: int) -> dict[str, object]:
    longest, total = dict[str, float](), Counter[str]()

    @contextmanager
    def meter(kind: str) -> Iterator[None]:
        began = time.process_time()
        yield
        total[kind] += (seconds := time.process_time() - began)
        longest[kind] = max(longest.get(kind, 0), seconds)

    # A coordinator makes no full collection while it has a long queue.
    gc.collect()
    gc.disable()
    play(BareGate(meter, workers=WORKERS), shape, size)
    kind = max(longest, key=longest.__getitem__)
    figures = {"longest_turn": round(longest[kind], 2), "kind": kind, "total": round(total.total(), 1)}
    return {"shape": shape.__name__, "size": size, "play": play.__name__, **figures}


@click.command()
@click.option("--share", default=1.0, help="Play each shape at this share of its limit.")
@click.option("--jobs", default=4, help="Processes.")
def main(share: float, jobs: int) -> None:
    with ProcessPoolExecutor(jobs) as pool:
        runs = [
            pool.submit(timed, play, shape, round(share * limit))
            for shape, limit in LIMITS.items()
            for play in plays.PLAYS
        ]
        print_json([run.result() for run in runs])


if __name__ == "__main__":
    main()
