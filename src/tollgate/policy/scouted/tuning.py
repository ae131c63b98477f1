"""The numbers that trade waits against workers. They are not settings.

Times are shares of a run. `python -m benchmarks.policies table --set NAME=VALUE` tries another value.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class Tuning:
    rounds_per_run: int = 45
    # A round goes on in the gate's next step once it has looked at about so many changes or builds.
    work_per_step: int = 2000

    # Scout batches. A mask is a hidden defect that will stop a given shard. With so few ahead, a change joins
    # a placed batch, and with fewer than `one_batch_masks` it needs no early one.
    placed_batch_masks: float = 1.0
    # Without test names, a placed batch that meets a mask also misleads blame.
    nameless_placed_masks: float = 0.6
    # Where a defect goes by several names, each counts as a mask, and stops its shard only late. That is for
    # a deep queue. In any other, a shard that is stopped early has cost little, so no batch waits.
    varied_placed_masks: float = 2.0
    one_batch_masks: float = 0.15
    # An early and a placed batch gather changes for so long, and hold at most so many.
    gather: tuple[float, float] = (0.05, 0.1)
    batch: tuple[int, int] = (45, 70)
    # A busy day gathers them for up to twice as long, so that an early batch has so many changes.
    cheap_batch: int = 21
    # This is the largest batch with three scouts for each change. Eight scouts tell so many apart.
    dense_batch: int = 56
    # An early batch takes along changes to the same projects, up to so many masks.
    relative_masks: float = 0.08
    # One that is less likely than this to be a change's partner is left out of one of its scouts.
    close_relative: float = 0.1
    # If tests keep their order, an early batch is built on the line until so many breaks have yet to show.
    base_breaks: float = 0.06

    # Hunts: the most probes of one, and of one change, if tests keep their order and if they are shuffled.
    probes: tuple[int, int] = (48, 56)
    probes_of_one: tuple[int, int] = (2, 7)
    # The most that test a change alone.
    probes_alone: int = 16
    # A joint hunt has at most so many probes.
    halving_probes: int = 48
    # A hunt is over at this chance.
    sure: float = 0.99

    # A change leaves the chain at the first chance of failing, and is back below the second.
    out_at: float = 0.5
    back_below: float = 0.35
    # A build is cancelled once it rests on an outcome that is less likely than this.
    cancel_below: float = 0.1
    # The chain is built on a prefix that is this likely: with workers to spare, and without.
    build_at: tuple[float, float] = (0.2, 0.5)
    # A build that a later one could stand in for needs a prefix that is this likely.
    own_build_at: float = 0.3
    # With workers to spare, for a change that has waited a run.
    build_late_at: float = 0.05
    # While the line `settles_late`, these replace the first of `build_at`, and `build_late_at`.
    settles_late_at: tuple[float, float] = (0.5, 0.3)
    # Other futures are built too, if they are this likely and a probe would end after a wait of so many runs.
    future_at: float = 0.08
    futures_after: float = 1.1
    # False: only what landing needs is built.
    own_builds: bool = True
    # The same holds while more changes come in a run than this share of the builds that the pool can run.
    thin_from: float = 0.3
    # A build that nothing can carry is copied until it is expected to hold up fewer changes than this.
    held_up: float = 0.25
    most_copies: int = 4
    # The share of the pool that builds which can wait leave free.
    reserve: float = 0.12
