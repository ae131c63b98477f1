"""The numbers by which `apply` judges. Each term records its own, so no edit alters an old log's replay."""

from msgspec import Struct


class Thresholds(Struct, frozen=True, kw_only=True, gc=False):
    """The defaults are what a term without them used, as in formats 1 to 4. Tune `THRESHOLDS` instead."""

    # In rounds of builds of main. One may be a flake.
    red_after_failures: int = 2

    # A timeout is excused once a pass has been nearly as silent.
    excused_silence_factor: float = 1.2
    # A suite may really have grown slower. So each further try at main or an approved commit gets longer.
    retry_timeout_factor: int = 4
    most_timeout_factor: int = 1024
    # Silence is all that tells a hang from a slow job, so the longest is kept, for one or two such spans.
    silence_span_passes: int = 500

    # So many builds in a row hardly ever flake alike.
    outage_failures: int = 6
    # Builds meet an outage at about the same point of their run. One that got this much further did not.
    outage_further_factor: float = 1.25
    outage_neighbours: int = 5000
    # Such rows excuse so many builds of one tree at most, or its proof might never end. With 0, any number.
    most_guessed_excuses: int = 0
    # So many early failures, with one of main among them, are an outage at once. With 0, none are.
    early_failures: int = 0
    # In runs: how soon such a failure comes, and how long an outage may last before main is found red.
    early_within: float = 0.15
    longest_outage: float = 0.5
    # In runs, beside `outage_further_factor`. Jobs that fail within seconds differ by more than any factor.
    outage_margin: float = 0.01
    # Main is also found red by the next one after so many, if the same change has been first all along.
    most_outages: int = 6

    # Run times, and the rates of flakes and losses, are learnt from so many.
    recent_runs: int = 100
    # Of the latest pass, in the usual run time.
    run_time_weight: float = 0.1
    # Until a build has passed, nothing is known of how long a run takes.
    assumed_run_seconds: float = 1200.0
    # With quicker jobs, most of a wait is for merges, checkouts and pushes.
    least_run_seconds: float = 30.0
    remembered_flaky_tests: int = 500
    # Of commits that have left the queue, and may be approved again.
    remembered_timeouts: int = 100

    # Only the results of whole builds prove a change broken, or a machine sound.
    whole_results: bool = False
    # A tree that has failed so often lands only once it has passed as often. With 0, one pass is enough.
    outvoted_from: int = 0
    # A failure that is no known flake takes so many passes. With 1, no scout's failure counts.
    passes_per_failure: int = 1
    # Of those failures, for each that an outage explains, and each like failure of a control.
    forgiven_failures: int = 4
    # The longest pass beyond this is never forgotten. It is the fixed limit of a job. With 0, none is kept.
    long_pass_seconds: float = 0.0

    # This score of passes overturns a verdict. With 0, no failed tree is built again. See `appeals.model`.
    passes_to_overturn: int = 0
    rebuild_after_runs: tuple[int, ...] = (2, 8, 32)
    last_rebuild_seconds: float = 86_400.0
    # A round ends once it has lowered the score by so much, or after so many failed or lost builds.
    fall_a_round: int = 8
    failures_a_round: int = 20
    losses_a_round: int = 10
    # The last round waits so long for spare workers.
    appeal_grace_seconds: float = 3 * 86_400.0
    # A verdict that is still pending after so long lapses.
    pending_seconds: float = 86_400.0
    # Beyond so many, the oldest ends early.
    most_appeals: int = 10_000


# Those of each new term.
THRESHOLDS = Thresholds(
    whole_results=True,
    outvoted_from=1,
    passes_per_failure=2,
    most_guessed_excuses=24,
    early_failures=3,
    long_pass_seconds=7200.0,
    passes_to_overturn=11,
)
