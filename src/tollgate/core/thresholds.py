"""The numbers by which `apply` judges. Each term records its own, so no edit alters an old log's replay."""

from msgspec import Struct


class Thresholds(Struct, frozen=True, kw_only=True, gc=False):
    """A term that has not recorded one of these gets its default. So tune `THRESHOLDS`, and leave these."""

    # Main is red once so many rounds of its builds have failed, since one may be a flake.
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
    # Such rows excuse so many builds of one tree at most, or its proof might never end.
    most_guessed_excuses: int = 24
    # So many early failures, with one of main among them, are an outage at once. With 0, none are.
    early_failures: int = 3
    # A failure is early within this share of a run. An outage may last the next share before main is found
    # red.
    early_within: float = 0.15
    longest_outage: float = 0.5
    # This share of a run is added to that factor, since jobs that fail in seconds differ by more than any
    # factor.
    outage_margin: float = 0.01
    # After so many outages, the next one turns main red, if the same change has been first all along.
    most_outages: int = 6

    # Run times, and the rates of flakes and losses, are learnt from so many runs.
    recent_runs: int = 100
    # The latest pass has this weight in the usual run time.
    run_time_weight: float = 0.1
    # Until a build has passed, nothing is known of how long a run takes.
    assumed_run_seconds: float = 1200.0
    # With quicker jobs, most of a wait is for merges, checkouts and pushes.
    least_run_seconds: float = 30.0
    remembered_flaky_tests: int = 500
    # The limits for hangs are kept for so many definitions of jobs, those that passed last.
    remembered_jobs: int = 1200
    # So many commits that failed by a timeout get a longer limit if they are approved again.
    remembered_timeouts: int = 100

    # Before a tree lands, it needs so many passes for each failure that is no known flake.
    passes_per_failure: int = 2
    # So many of those failures are forgiven for each that an outage explains, and for each like one of a
    # control.
    forgiven_failures: int = 4
    # Only evidence of the same kind and job forgives a failure, and a change owes for its failures whatever
    # voids their tree. Release 0.7.0 did neither.
    is_strict_on_luck: bool = False
    # The longest pass beyond this is never forgotten. It is the fixed limit of a job.
    long_pass_seconds: float = 7200.0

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
    # Beyond so many appeals, the oldest ends early.
    most_appeals: int = 10_000


# Each new term records these. The verdicts of a term that knew no appeals get none in a replay.
THRESHOLDS = Thresholds(passes_to_overturn=11, is_strict_on_luck=True)
