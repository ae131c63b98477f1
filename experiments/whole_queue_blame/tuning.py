"""Every number that decides what `scouted` does. They are not settings.

Times are shares of a run. `python -m benchmarks.policies table --set NAME=VALUE` tries another value.
"""

from dataclasses import dataclass
from typing import NamedTuple


class Prior(NamedTuple):
    """A first guess of `hits` in `total`, which about the last `horizon` observations replace."""

    hits: float
    total: float
    horizon: float


# What is learnt. `Rates` says what each one means.
FLAKES = Prior(1, 40, 200)
STRAGGLERS = Prior(1, 40, 1000)
BREAKS = Prior(4, 100, 600)
WITHDRAWALS = Prior(1, 100, 1000)
SHUFFLED = Prior(0.5, 2, 60)
# To assume wrongly that tests keep to their shards misleads blame, which is then slow to learn better.
MOVING = Prior(1.2, 2, 60)
BLUR = Prior(0.3, 2, 60)
NAMED = Prior(0.5, 1, 200)
GOING = Prior(0, 1, 200)
BROAD = Prior(0, 3, 60)
MISTAKES = Prior(0, 2, 16)
DELAY = Prior(0, 1, 200)
# How many run lengths, flaky tests, defects and withdrawals are remembered.
REMEMBERED = 64


@dataclass(frozen=True)
class Tuning:
    # Pace: some lengths of the queue, and the rounds in a run at each. A short one is planned at every event.
    rounds_per_run: tuple[tuple[int, ...], tuple[int, ...]] = ((600, 1400), (45, 18))
    short_queue: int = 32
    least_pause_seconds: float = 0.05
    # Until a build has passed, an outage or a clock that jumps can make a run seem very long.
    longest_pause_seconds: float = 120.0
    # A round goes on in the gate's next step once it has looked at about so many changes or builds.
    work_per_step: int = 8000
    # A case of blame with this many pairs of a build and a change is spread over several steps.
    large_case: int = 2_000_000
    # After a gap this long between rounds, results may be on their way for as long again.
    gap: float = 0.08
    # Given so many passes, a build straggles past their length, this margin and so many median deviations.
    fewest_passes: int = 8
    straggler_margin: float = 0.03
    straggler_deviations: float = 2.5

    # Evidence. A failure stopped its shard if that ended within this share of its time. For a job that names
    # failures as it goes, it must also have ended this early.
    stopped_within: float = 0.03
    ended_early: float = 0.7
    # A late failure may only mean a slow machine, so its shard counts as having got this far towards it.
    surely_reached: float = 0.85
    # A build with no failure is dropped at once if it ran less than the first, and soon if it was cancelled
    # before the second. The others are kept for a while after their last change has ended.
    too_short: tuple[float, float] = (0.1, 0.6)
    kept_for: float = 0.5
    # Builds that fail in a row this early, with no name, may have met an outage.
    outage_within: float = 0.5
    # Names are ignored if this share of builds fail several rare tests at once, as a broad break does.
    scattered_at: float = 0.2
    rare_until: int = 3
    several_if_jobs_stop: int = 3
    several_if_jobs_go_on: int = 8

    # Priors of a cause. The share of changes that are broken, and the defects of each.
    breaks_between: tuple[float, float] = (0.005, 0.5)
    defects_per_break: float = 1.5
    # Beside a change that fails alone: one that fails with a partner, one that fails without a change
    # ahead, and one that fails until a change behind mends it.
    pair: float = 0.2
    need: float = 0.08
    mended: float = 0.08
    # One that fails where it stands, with a partner that has not been looked for.
    in_place: float = 0.06
    # That a partner shares a project with the culprit, and how far back from it partners fade.
    same_project: float = 0.6
    partner_horizon: float = 1.0
    # That an untested main is broken.
    broken_main: float = 0.01
    # That an unknown cause fails a share of all builds, that a defect does so instead, and that share.
    unknown: float = 0.005
    unsteady: float = 0.02
    unknown_rate: float = 0.4
    # The shares of defects that fail one given test, that go silent, that can't be checked out, and at
    # least that name no test.
    one_test: float = 0.01
    hangs: float = 0.03
    unbuildable: float = 0.01
    least_unnamed: float = 0.2
    # As counts beside the learnt ones: the flakes of a test that has had none, and of all such tests.
    unseen_flakes: float = 0.3
    all_unseen_flakes: float = 10
    # The learnt flake rate counts for so many runs beside the builds under way.
    remembered_runs: float = 100
    flake_rates_between: tuple[float, float] = (0.002, 0.5)
    # A test that flakes this often is taken to do so at its own time and in its own shard.
    unsteady_above: float = 0.1

    # How a defect shows. That a slow machine puts it off, and that a whole shard misses it.
    late: float = 0.03
    miss: float = 0.0003
    # Silence counts from this many blurs after its moment, and only once it is less likely than `slight`.
    shift: float = 1.0
    slight: float = 0.7
    blur_between: tuple[float, float] = (0.03, 0.3)
    manner_between: tuple[float, float] = (0.003, 0.95)
    # Below this share of moving tests, only a defect's own shard is looked at.
    seldom_moving: float = 0.05
    # A pattern can give a failure whose time and shard are at least this likely, beside a flake's.
    fits: float = 0.2
    # Until defects and withdrawals have been seen: times, the shares that come later, and that guess's count.
    first_guess: tuple[tuple[float, ...], tuple[float, ...]] = ((0, 0.85, 1.1), (1, 0.5, 0))
    first_guess_count: float = 1.5
    # How many failures of one defect teach how tests move.
    lessons: int = 4

    # Blame. A case has at most so many patterns, each for the failures that fit it this well beside its own.
    most_patterns: int = 5
    alike: float = 0.1
    # A pattern stops every shard if it did so in this share of its builds.
    everywhere_above: float = 0.25
    # A build is an alibi once the defect would have stayed silent in it this rarely.
    alibi: float = 0.15
    # As logarithms: the alibis at which a hypothesis is in question, and at which it is not even tried.
    contradicted: float = 3
    refuted: float = 14
    # The changes that are tried with partners, and the weight in ranking them of an alibi without one.
    shortlist: int = 12
    excusable: float = 0.1
    # The first choice of causes goes by their alibis once they gain this much. So many swaps improve it.
    most_gain: float = 6
    most_swaps: int = 24
    # A failure is a cause's own if that explains it this much better than the others do.
    own_gain: float = 0.5
    negligible: float = 0.02
    # A culprit is settled at this chance. It is weighed again after these times, if it is and if not, or
    # once more of its builds have run so many times past its moment.
    settled: float = 0.97
    review: float = 0.6
    review_in_doubt: float = 0.12
    past_moment: float = 1.2
    # A case is weighed at most once in this time for each of its failures, and that up to `review_in_doubt`.
    rest_per_failure: float = 0.001
    # Blame is wrong if a change that it accused passes, or one that it didn't fails. While it is this
    # often, a plain rule takes its place, with these chances after one failure and after more.
    accused_at: float = 0.85
    # Each change that lands counts this much in blame's favour.
    forgiven: float = 0.005
    mistaken_above: float = 0.45
    plain_chances: tuple[float, float] = (0.3, 0.95)

    # Scouts. New changes are gathered for this long, in batches of at most so many changes and breaks.
    gather: float = 0.05
    largest_batch: int = 45
    breaks_per_batch: float = 2.0
    # A shard is scouted again if its builds will leave this share of defects unseen.
    unseen_above: float = 0.08
    # A change gets a second look, in place, if they will leave this share of its partners untried.
    untried_above: float = 0.3
    # The share of breaks that only a second look, or the chain, can find.
    hidden_pairs: float = 0.1
    # A mask is a hidden defect that will stop a given shard. These many are allowed in a first look's base,
    # among its relatives, and ahead of a second look.
    base_masks: float = 0.035
    relative_masks: float = 0.08
    second_look_masks: float = 1.2
    most_relatives: int = 24
    # A change whose own build starts on a prefix this likely needs no scout.
    unscouted_above: float = 0.6
    # A change is probed until its chance of failing is this high, and it has failed where it stands.
    probe_until: float = 0.995
    # A cause that is spread over many changes is probed at so many even steps.
    probes_per_cause: int = 24
    # One probe may flake, so a tree gets so many.
    probes_per_tree: int = 2
    most_looks: int = 24
    scout_life: float = 1.25
    # Changes are tested alone if this share of defects show only at the end and with no name. So they are
    # near this many pairs of culprits that break one test, each within so many places of the other.
    blind_above: float = 0.3
    crowd: int = 2
    neighbours: int = 25
    # If those nameless failures also move between shards, each mask counts so many times.
    moving_masks: float = 16

    # The chain. What landing needs is built once its prefix is this likely, and the rest at `own_at`.
    build_at: float = 0.2
    own_at: float = 0.25
    # With workers to spare, the first bar falls as a change waits: these waits, and the bar at each.
    bar: tuple[tuple[float, ...], tuple[float, ...]] = ((0.5, 0.9, 1.1), (0.2, 0.08, 0.03))
    # A change that is this likely to fail has its own build.
    doubted_above: float = 0.08
    most_futures: int = 16
    # False: only what landing needs is built. So it is in a queue of more than this share of the pool.
    own_builds: bool = True
    own_builds_within: float = 0.7
    # A build that began this much earlier will carry a change before its own could pass.
    head_start: float = 0.12
    # Once the first change has waited this long for workers, overdue builds behind it give theirs up.
    make_way_after: float = 0.25
    # A build is cancelled once it rests on an outcome that is less likely than this.
    cancel_below: float = 0.1
    # A control, or a build that nothing can carry, is copied until it is expected to hold up fewer changes
    # than this. Together they get at most this share of the pool.
    held_up: float = 0.25
    copies_share: float = 0.5
    most_copies: int = 5
    suspect_copies: int = 2
    # A control is copied only if its prefix lands, and its change fails there, with this chance.
    control_copies_at: float = 0.5
    # The most copies of a ladder's control, apart from those for stragglers.
    control_copies: int = 3
    # The shares of the pool that scouts leave free, and that builds which can wait do.
    scouts_reserve: float = 0.04
    reserve: float = 0.12

    # A ladder opens once its prefix lands, and its change fails there, with this chance: with workers to
    # spare, and without.
    prove_at: tuple[float, float] = (0.15, 0.3)

    # Verdicts. One failed build fails its change if blame is this sure, and rests on so many failures.
    sure: float = 0.998
    proof: int = 4
    # Otherwise it takes so many that flakes would do it this rarely, within these bounds.
    wrongly_failed: float = 1e-5
    failures_between: tuple[int, int] = (4, 15)
    tries_at_once: int = 5
    partner_named_at: float = 0.99

    # The window, in places for each build that the pool can run: its start, and the least that it shrinks to.
    window_places: float = 3.5
    least_places: float = 2.0
    # So many more let a small pool carry changes.
    spare_places: int = 64
    # It shrinks when this share of the chain's worker time is thrown away, and this share of the pool's.
    wasteful: float = 0.4
    least_waste: float = 0.05
