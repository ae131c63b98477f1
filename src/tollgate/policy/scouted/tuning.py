"""Every number of `scouted` that was chosen by measurement. docs/policies.md gives the worth of each.

Times are shares of a run. Rates are not here: they are learnt.
"""

import math
from dataclasses import dataclass

# As the age of a layer of scouts: it is built on bare main, without its members' projects.
BARE = math.inf


@dataclass(frozen=True)
class Tuning:
    passes_per_run: int = 60

    # New changes are gathered for this long, or until there are this many, and then scouted together.
    gather: float = 0.07
    largest_batch: int = 28
    # Each layer of scouts is built on the changes of this age. Younger ones may still stop a shard early.
    layers_if_jobs_go_on: tuple[float, ...] = (0.15,)
    layers_if_jobs_stop: tuple[float, ...] = (0.9, 0.0)
    layers_without_names: tuple[float, ...] = (BARE, 2.0, 1.2)
    # Whatever their age, a scout is built on changes that hide at least and at most so many dropouts.
    hidden_between: tuple[float, float] = (0.2, 4.0)
    # A scout also holds this many of the latest changes to each project of its members.
    same_project: int = 8
    # A change whose own build starts on a prefix this likely needs no scout.
    unscouted_above: float = 0.6
    resend: bool = True

    # A change is built once its prefix is this likely to be right.
    build_at: float = 0.2
    # Between these waits, the bar for the builds that landing can't do without falls to `urgent_at`.
    urgent_between: tuple[float, float] = (0.5, 0.9)
    urgent_at: float = 0.05
    # False: only those builds are made, and they carry the other changes.
    own_builds: bool = True
    # A build is cancelled once it rests on an outcome that is less likely than this.
    cancel_below: float = 0.045
    # A build that nothing can carry is copied until it is expected to hold up fewer changes than this.
    held_up: float = 0.5
    # The share of the pool that is kept free for scouts and for the builds that landing needs.
    reserve: float = 0.12
    # One failed build fails its change if blame is this sure.
    sure: float = 0.998
    # The window shrinks when more than this share of the chain's worker time is thrown away.
    wasteful: float = 0.4
    # But it always reaches the changes that have waited this long.
    window_reaches: float = 0.7
