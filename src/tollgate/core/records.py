"""The record: every fact that changes the state, in the form that is stored and that /v1/events serves."""

import re
from collections.abc import Sequence
from typing import Any, Literal, get_args

import msgspec
from msgspec import UNSET, Struct, UnsetType

from tollgate.base.jobs_file import JobSet
from tollgate.core.ci_runs import Check, CiRun
from tollgate.core.model import (
    Aftermath,
    Approval,
    BuildKind,
    Ending,
    Focus,
    Landing,
    PassesOwed,
    Pause,
    PauseKind,
    Probe,
    Purpose,
    Reason,
    Seat,
    ShardResult,
    Symptom,
    Waiver,
)
from tollgate.core.quarantine.model import Listing, QuarantinedTest, Withheld
from tollgate.core.side_builds.model import SideEnding, SideReason, SideRequest
from tollgate.core.thresholds import Thresholds

# This is the format of records, snapshots and archive rows. Raise it, with a step in `migrate`, when an old
# one would be misread.
FORMAT = 8


def _snake_case(name: str) -> str:
    return re.sub(r"(?<=.)([A-Z])", r"_\1", name).lower()


class Fact(Struct, frozen=True, tag_field="type", tag=_snake_case, gc=False):
    # This is the leader's wall clock. It is for people and for estimates, and no promise rests on it.
    at: float


class Elected(Fact, frozen=True):
    """A leader has begun its term."""

    epoch: int
    leader: str
    format: int = FORMAT
    thresholds: Thresholds = Thresholds()
    # No job in its configuration leaves `sealed` unset.
    jobs_say_sealed: bool = False
    # If the state has `recent_passes`, each of their shards has its job's identity and its number there.
    shard_jobs: tuple[tuple[str, int], ...] | UnsetType = UNSET


class Configured(Fact, frozen=True):
    """The job definitions or the merge method are new, so every build is void."""

    job: str
    shards: int
    merge_method: str
    # This candidate stands for main from now on.
    root: int
    # Every job declares that each build really runs every test.
    runs_all_tests: bool = False
    # The jobs of these shards have `rerun_lost_shards`.
    movable_shards: tuple[int, ...] = ()
    # Some job declares `selects_tests`, and some job declares neither. See `diffs`.
    selects_tests: bool = False
    shows_every_file: bool = False
    # Under `repo.jobs_file`, these are its path, the digest of the server's rules for it, and main's jobs.
    jobs_file: str = ""
    job_rules: str = ""
    jobs: JobSet | None = None


class JobsDefined(Fact, frozen=True):
    """A candidate's jobs file has jobs that are new."""

    jobs: JobSet


class JobsForgotten(Fact, frozen=True):
    """No build runs the jobs with these digests any more."""

    digests: tuple[str, ...]


class Waived(Fact, frozen=True):
    """An admin has waived main's jobs for that change's commit, under any approval, until they change."""

    change: int
    commit: str
    waiver: Waiver


class WaiverEnded(Fact, frozen=True):
    """Someone has withdrawn a failed change whose commit had a waiver."""

    change: int
    commit: str
    by: str = ""


class MainMoved(Fact, frozen=True):
    """Main was first seen, or was moved by someone else. Every build is void."""

    commit: str
    tree: str
    root: int
    # Only old records have this. It says what queued changes cover from now on.
    covers: dict[int, tuple[str, ...]] = {}


class Reached(Fact, frozen=True):
    """These commits were found in main, so no queued change covers them any more."""

    commits: tuple[str, ...]


class Restored(Fact, frozen=True):
    """The store is older than the origin. Ids skip past any that the lost records used."""

    next_change: int
    next_build: int
    # The backup lacked the records from this one on. Their events' indexes are higher by `skipped`.
    first_new: int = 0
    skipped: int = 0
    # The store was a new one, and adopts another gate's record.
    took_over: bool = False
    # The origin's refs are older than the lost records, so a pin does not show that its change was queued.
    stale_refs: bool = False


class Recovered(Fact, frozen=True):
    """The change ended in records that were lost, and the origin knew how."""

    change: int
    ending: Ending


class AftermathRecovered(Fact, frozen=True):
    """The origin has this of a change that is queued or has an appeal. Each decision has its own record."""

    change: int
    aftermath: Aftermath


class ListRecovered(Fact, frozen=True):
    """These are the next tests of an earlier quarantine list, with which a recovered verdict was given."""

    version: str
    tests: Listing


class DebtsRecovered(Fact, frozen=True):
    """These queued changes owe so many more passes, for failed builds that the restore has lost."""

    debts: dict[int, PassesOwed]
    # Nobody knows on which base they failed. See `diffs`.
    loses_bases: bool


class CaughtUp(Fact, frozen=True):
    """What the origin knew of the lost records is on record again."""

    # Those records last put this commit on main.
    landed: str | None = None
    # These changes are queued or may return, but the origin can't show that they were not withdrawn.
    untraced: tuple[int, ...] = ()


class EndingsSaved(Fact, frozen=True):
    """These endings may be shown: the origin has them, or the gate is in a dry run."""

    changes: tuple[int, ...]
    # This is the origin's newest commit of endings, if that is known to lead to all the earlier ones.
    newest: str = ""
    # This is the same commit, whether or not that is known.
    last: str = ""


class AftermathsSaved(Fact, frozen=True):
    """The origin has these, by change, so they may be shown."""

    aftermaths: dict[int, Aftermath]


class Approved(Fact, frozen=True, omit_defaults=True):
    approval: Approval
    # If a restore has brought the approval back, it was first given then.
    first_at: float | None = None
    # Its pin has this time, which is all that a restore would know.
    pinned_at: float | None = None
    # These passes overturn the verdict on its `retry_of`. A change that follows its parents back has none.
    overturns: tuple[int, ...] = ()


class KeyAdded(Fact, frozen=True):
    """A queued commit was approved again under another key."""

    change: int
    key: str
    by: str = ""


class Promoted(Fact, frozen=True):
    """These changes go to the front, in this order."""

    changes: tuple[int, ...]
    urgent: bool
    by: str = ""
    # These among them are urgent only as the parents of another.
    taken_along: tuple[int, ...] = ()


class Withdrawn(Fact, frozen=True):
    change: int
    note: str
    by: str = ""
    # Only a check of its pull request is pending, so it returns once the forge clears it.
    for_check: bool = False


class Arrived(Fact, frozen=True):
    """A queued commit was found in main, where someone else had pushed it."""

    change: int
    merged_as: str
    note: str
    build: int | None = None


class Rejected(Fact, frozen=True):
    """The change has failed. A verdict on tests cites its four steps, or else meets the short rule."""

    change: int
    # This is the deciding build.
    build: int
    # This is the origin's main, read for this verdict, or else the commit just ahead of it in its push.
    main: str
    # This build passed without the change, after `first_failure` and before `build`.
    control: int | None = None
    note: str = ""
    first_failure: int | None = None
    # This one passed without the change too, and ended after `build`.
    last_control: int | None = None
    # Only releases 0.5.0 and 0.6.0 set this, if a ladder of other builds made up the proof.
    second_failure: int | None = None
    # The verdict rests on tests, and only on the results of whole builds. That tells the audit to check them.
    whole_results: bool = False
    # The full proof is yet to be completed. An `Upheld`, or an overturn, follows.
    is_pending: bool = False
    # If it rests on the short rule, these failures of its tree and these passed controls meet that. It then
    # has no `first_failure` or `last_control`, and `control` is the first of `controls`.
    failures: tuple[int, ...] = ()
    controls: tuple[int, ...] = ()


class Upheld(Fact, frozen=True):
    """The full proof of a pending verdict is complete. These are its four steps, as in `Rejected`."""

    change: int
    first_failure: int
    control: int
    build: int
    last_control: int


class Lapsed(Fact, frozen=True):
    """The proof of a pending verdict can't be completed, so an overturn with no passes follows."""

    change: int
    why: str


class Explained(Fact, frozen=True):
    """Why a change fails. It replaces any earlier explanation, and may come before or after the verdict."""

    change: int
    because_of: tuple[int, ...]
    evidence: tuple[str, ...]


class Searched(Fact, frozen=True):
    """What the search for a failed change's partner has found."""

    change: int
    finding: str
    # In this build, the commit passed alone.
    passed_alone: int | None
    is_final: bool


class Overturned(Fact, frozen=True):
    """The failed change's tree has passed again and again, and the change does not return.

    If it does, the `Approved` whose `retry_of` names it is the record of the overturn.
    """

    change: int
    passes: tuple[int, ...]
    no_return: str
    # Only a restore sets this, since it learns of a return from the change's ending.
    retried_as: int | None = None


class CalledOff(Fact, frozen=True):
    """The change has left the queue, and must not return."""

    change: int
    note: str
    by: str = ""


class AppealDropped(Fact, frozen=True):
    """Its tree can't be built again, its last round found no workers in time, or it can't return."""

    change: int
    no_return: str = ""


class Extended(Fact, frozen=True):
    """A new candidate: its parent plus one change."""

    candidate: int
    parent: int
    change: int
    # A change that it needs is not ahead of it there, so it is broken from the start.
    lacks_parent: bool = False
    probe: Probe | None = None


class Assembled(Fact, frozen=True, omit_defaults=True):
    """The candidate has merged, and has a tree."""

    candidate: int
    tree: str
    # If the tree's jobs are not its parent's, this is their digest. A waived edit need not pass the parent's.
    jobs: str = ""
    is_waived: bool = False


# Two in three records are of these types, and few readers care. `isinstance` and `match` are slow for a
# Struct.
OF_MERGES = frozenset({Extended, Assembled})


class Conflicted(Fact, frozen=True):
    """The candidate does not merge, so those on top of it are void."""

    candidate: int
    paths: tuple[str, ...]
    # These changes, which have landed or are ahead of it, made the other side of the conflict.
    rivals: tuple[int, ...] = ()
    # If git found no conflict, this says why the merge would not bring exactly what was approved.
    note: str = ""
    # It did merge, and `note` says what is wrong with its jobs file.
    breaks_jobs_file: bool = False


class Refused(Fact, frozen=True):
    """The host won't take the candidate, so those on top of it are void. Its change has not failed yet."""

    candidate: int
    # This is the host's message.
    note: str


class Awaited(Fact, frozen=True):
    """The first change is refused, and the others before this one will fail too. So this counts as first."""

    change: int | None


class Voided(Fact, frozen=True):
    """The candidate must be merged and built again, and so must those on top of it."""

    candidate: int
    why: str = "the new leader's merge gave another tree"


class Planned(Fact, frozen=True):
    """A build is wanted. `Build` says what the fields mean."""

    build: int
    kind: BuildKind
    candidate: int
    base: str
    job: str
    shards: int
    fail_fast: bool
    priority: int
    why: str
    only: tuple[int, ...] = ()
    purpose: Purpose = "queue"
    # So many changes have landed since `base`.
    landed_since: int = 0
    subject: int | None = None
    focus: Focus | UnsetType = UNSET
    is_uncached: bool = False
    beside: int | UnsetType = UNSET
    quarantine: str | UnsetType = UNSET
    withheld: tuple[Withheld, ...] | UnsetType = UNSET


class TestsWithheld(Fact, frozen=True):
    """The build is not to excuse these quarantined tests. It has yet to start."""

    build: int
    withheld: tuple[Withheld, ...]


class JobPaths(Struct, frozen=True, gc=False):
    name: str
    shards: int
    # A job with no paths always runs.
    paths: tuple[str, ...]


class PathsDeclared(Fact, frozen=True):
    """The voting jobs of the definitions with this digest, in the order of their shards. For the audit."""

    job: str
    jobs: tuple[JobPaths, ...]
    jobs_file: str | None


class Scoped(Fact, frozen=True):
    """The build leaves these shards out, since nothing that it tests touches their jobs' `paths`."""

    build: int
    skipped: tuple[int, ...]


class Prioritized(Fact, frozen=True):
    build: int
    priority: int


class Started(Fact, frozen=True, omit_defaults=True):
    build: int
    seats: tuple[Seat, ...]
    # For a team's own CI, this has the commit that is about to be pushed there.
    ci: CiRun | None = None


class CiRepeated(Fact, frozen=True):
    """A control has passed on a team's own CI, and must now pass as a change's build would run."""

    build: int
    ci: CiRun


class CheckReported(Fact, frozen=True):
    build: int
    check: Check


class ShardPrepares(Fact, frozen=True):
    """Its job is slow to begin, or has now begun."""

    build: int
    shard: int
    preparing: bool


class ShardMoved(Fact, frozen=True):
    """Its worker went away, so it starts again on `seat`. The first try counts for nothing."""

    build: int
    shard: int
    seat: Seat
    why: str
    # That worker gave no notice.
    died: bool


class SymptomSeen(Fact, frozen=True):
    """A running shard has shown a failed test, or a long silence."""

    build: int
    symptom: Symptom


class ShardEnded(Fact, frozen=True):
    build: int
    result: ShardResult


class BuildEnded(Fact, frozen=True):
    build: int
    state: Literal["passed", "failed", "cancelled", "lost"]
    reason: Reason | None = None
    note: str = ""
    lost_machine: str | None = None
    aborted_on: str | None = None
    by_error: bool = False


class LandingIntended(Fact, frozen=True):
    landing: Landing


class Landed(Fact, frozen=True, omit_defaults=True):
    """The push has happened. The records of its sequels follow at once. See `landings`."""

    landing: str
    # There is one commit for each of the landing's own steps, and a later one for each step of its sequels.
    commits: tuple[str, ...]
    later_commits: tuple[str, ...] = ()


class LandingCancelled(Fact, frozen=True):
    landing: str
    why: str


# This stands for main alone, in place of a change's id.
MAIN = 0


class Paused(Fact, frozen=True):
    """Merging stops until an admin resumes it, or until a `change` that is named ends, or `MAIN` moves."""

    reason: str
    change: int | None = None
    by: str = ""
    # The queue came back from a backup or another gate, and waits for an admin to check it.
    restored: bool = False
    # The host has lost merges that the gate could not put back.
    lost_merges: bool = False
    # It is an admin's pause from the records that a restore lost.
    came_back: bool = False
    # If this is set, it takes the place of any other pause of its kind.
    replaces: bool = True
    # It had this id and this time in those records, or in its plan. Otherwise it gets this event's.
    first_id: int = 0
    first_at: float | None = None
    # A pause has a start only if it was planned.
    start: float | None = None
    until: float | None = None
    key: str = ""

    @property
    def kind(self) -> PauseKind:
        if self.lost_merges:
            return "lost_merges"
        return "restored" if self.restored else "admin" if self.change is None else "deadly_builds"


class PausePlanned(Fact, frozen=True):
    """An admin has set a pause in advance. It holds nothing back until its `Paused`."""

    reason: str
    by: str
    start: float
    until: float | None
    # These mean what they do in `Paused`.
    first_id: int = 0
    key: str = ""


class PauseCancelled(Fact, frozen=True):
    """A planned pause will not begin."""

    id: int
    by: str = ""


class Resumed(Fact, frozen=True):
    by: str = ""
    # These kinds of pause have ended. An old record names none, and ends all but an earlier restore's pause.
    ended: tuple[PauseKind, ...] = ()
    # These are their ids. An old record has none, since there was then only one pause of each kind.
    ids: tuple[int, ...] = ()
    # Their `until` has come, so this is nobody's new order.
    expired: bool = False

    @staticmethod
    def of(at: float, pauses: Sequence[Pause], by: str = "") -> "Resumed":
        return Resumed(at, by, tuple(each.kind for each in pauses), tuple(each.id for each in pauses))


class PoolLost(Fact, frozen=True):
    """Every worker went away during the pause over this change's builds. So an outage may explain them."""

    change: int


class PauseChanged(Fact, frozen=True):
    """Merging has stopped, has resumed, or is now stopped by other kinds of pause."""

    reason: str | None
    kind: PauseKind | None = None
    # It has one pause of each kind, in words, with the most pressing first. Old records lack it.
    holding: tuple[Pause, ...] | None = None


class Drained(Fact, frozen=True):
    machine: str
    drained: bool
    by: str = ""


class Quarantined(Fact, frozen=True):
    """It takes the place of any earlier order for that test."""

    order: QuarantinedTest


class Unquarantined(Fact, frozen=True):
    order: QuarantinedTest
    by: str = ""
    # Its `until` has come, so this is nobody's new order.
    expired: bool = False


class ForcedOff(Fact, frozen=True):
    """Main has lost these commits. With each is the id of the first change that was approved after that."""

    commits: dict[str, int]


class MergesLost(Fact, frozen=True):
    """Main no longer has these changes. With each is the commit that it merged as."""

    changes: dict[int, str]
    # The fence went back too, so it was no forced push.
    by_host: bool


class MergesBack(Fact, frozen=True):
    """A push from outside has brought those commits back."""

    changes: tuple[int, ...]


class Learned(Fact, frozen=True):
    policy: str
    memory: dict[str, Any]


class Archived(Fact, frozen=True):
    """These changes and builds are in the archive now, and leave the state."""

    changes: tuple[int, ...]
    builds: tuple[int, ...]


class SideAsked(Fact, frozen=True):
    """A side build is wanted. It and the records below decide nothing, and no policy hears of them."""

    side: int
    request: SideRequest


class SidePlanned(Fact, frozen=True):
    side: int
    run: int
    base: str
    tree: str
    job: str
    # This names the job of each shard.
    shard_jobs: tuple[str, ...]
    priority: int
    edited_jobs: tuple[str, ...] = ()


class SideStarted(Fact, frozen=True, omit_defaults=True):
    side: int
    seats: tuple[Seat, ...]
    ci: CiRun | None = None


class SideCheckReported(Fact, frozen=True):
    side: int
    check: Check


class SideSymptomSeen(Fact, frozen=True):
    side: int
    symptom: Symptom


class SideShardEnded(Fact, frozen=True):
    side: int
    result: ShardResult


class SideInterrupted(Fact, frozen=True):
    """Its run counts for nothing, and it waits for another."""

    side: int
    note: str
    was_lost: bool


class SideEnded(Fact, frozen=True):
    side: int
    state: SideEnding
    reason: SideReason | None = None
    note: str = ""
    conflicts: tuple[str, ...] = ()


class _OfLadder(Fact, frozen=True):
    """Releases 0.5.0 and 0.6.0 wrote these. They are still served as events, and change nothing."""

    candidate: int


class LadderOpened(_OfLadder, frozen=True):
    setup: dict[str, Any]


class Witnessed(_OfLadder, frozen=True):
    witness: dict[str, Any]


class Proved(_OfLadder, frozen=True):
    cited: dict[str, Any]


class LadderClosed(_OfLadder, frozen=True):
    setback: str


SideRecord = (
    SideAsked
    | SidePlanned
    | SideStarted
    | SideCheckReported
    | SideSymptomSeen
    | SideShardEnded
    | SideInterrupted
    | SideEnded
)
OF_SIDES = frozenset(get_args(SideRecord))

Record = (
    Elected
    | Configured
    | JobsDefined
    | JobsForgotten
    | Waived
    | WaiverEnded
    | MainMoved
    | Reached
    | Restored
    | Recovered
    | AftermathRecovered
    | ListRecovered
    | DebtsRecovered
    | CaughtUp
    | EndingsSaved
    | AftermathsSaved
    | Approved
    | KeyAdded
    | Promoted
    | Withdrawn
    | Arrived
    | Rejected
    | Upheld
    | Lapsed
    | LadderOpened
    | Witnessed
    | Proved
    | LadderClosed
    | Explained
    | Searched
    | Overturned
    | CalledOff
    | AppealDropped
    | Extended
    | Assembled
    | Conflicted
    | Refused
    | Awaited
    | Voided
    | Planned
    | PathsDeclared
    | Scoped
    | Prioritized
    | Started
    | CiRepeated
    | CheckReported
    | ShardPrepares
    | ShardMoved
    | SymptomSeen
    | ShardEnded
    | BuildEnded
    | LandingIntended
    | Landed
    | LandingCancelled
    | Paused
    | PausePlanned
    | PauseCancelled
    | Resumed
    | PoolLost
    | PauseChanged
    | Drained
    | Quarantined
    | Unquarantined
    | TestsWithheld
    | ForcedOff
    | MergesLost
    | MergesBack
    | Learned
    | Archived
    | SideRecord
)

encode_record = msgspec.json.Encoder().encode
record_decoder: msgspec.json.Decoder[Record] = msgspec.json.Decoder(Record)
