"""The gate: events in, records and effects out, with time passed in.

Tell it what happened through the methods below, then call `step`. Store the step's records before
acting on its effects or answering anyone. If they can't be stored, throw the gate away.
"""

import contextlib
import math
from collections.abc import Iterator, Mapping, Sequence
from functools import partial

from msgspec import UNSET, Struct
from msgspec.structs import replace

from tollgate.base.config import Config, Job
from tollgate.base.jobs_file import BadJobsFile, Found
from tollgate.base.wording import FORCED_OFF
from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.appeals.rebuilds import Rebuilds
from tollgate.core.ci_runs import CI_MACHINE, Check, CiRun
from tollgate.core.effects import Effect, Release
from tollgate.core.explain.partner_search import PartnerSearch, is_about_a_probe
from tollgate.core.health import main_watch
from tollgate.core.health.hangs import UNLEARNT, HangLimit, widest
from tollgate.core.health.outage_watch import OutageWatch
from tollgate.core.landing import urgency
from tollgate.core.landing.landings import explain, finish_records, record_push, to_land_apart
from tollgate.core.landing.refusals import HostTrial
from tollgate.core.ledger import Ledger
from tollgate.core.losses import ci_losses, lost_builds
from tollgate.core.losses import lost_builds as losses
from tollgate.core.losses.outside_losses import OutsideLosses
from tollgate.core.model import (
    FIRST,
    MAX_SYMPTOMS,
    MOST_KEYS,
    Build,
    Candidate,
    Ending,
    LabelLimit,
    LandedWork,
    Landing,
    Pause,
    Seat,
    ShardResult,
    Step,
    Symptom,
)
from tollgate.core.outcomes import Lost, ShardOutcome
from tollgate.core.pausing.pauses import MAIN_MAY_HAVE_MOVED, Pauses, follow_clock
from tollgate.core.planner import Planner
from tollgate.core.policy import HearsExcuses, Idle, MakePolicy, Policy
from tollgate.core.progress import giving_way, stalls
from tollgate.core.progress.fallback import Fallback, StandIn
from tollgate.core.progress.scarce_labels import ScarceLabels
from tollgate.core.proof import controls
from tollgate.core.quarantine import orders as quarantine_orders
from tollgate.core.quarantine.model import Withheld
from tollgate.core.requests import Requests
from tollgate.core.selection import diffs, scopes
from tollgate.core.selection.job_edits import JobEdits
from tollgate.core.selection.job_sets import NO_JOBS
from tollgate.core.side_builds.advice import is_advised
from tollgate.core.side_builds.lifecycle import Advisor, SideBuilds
from tollgate.core.state import State
from tollgate.core.thresholds import THRESHOLDS

RECORDS_BETWEEN_MEMORIES = 500
REACHED_AT_ONCE = 5000
# So many of main's last builds stay out of the archive, to say why it is red.
RED_EVIDENCE = 4
# A batch for the archive takes the builds of so many changes with appeals, for each other change.
APPEALED_PER_CHANGE = 10
# After a record of one of these types, the policy is made anew.
_RENEW_THE_POLICY = {
    r.MainMoved,
    r.Configured,
    r.Promoted,
    r.Voided,
    r.Refused,
    r.Restored,
    r.Recovered,
    r.Arrived,
}
_RENEW_THE_POLICY.add(r.Waived)


class Ready(Struct):
    """What a step gives. Store the records before carrying out any effect."""

    records: list[r.Record]
    effects: list[Effect]
    # Call `step` again at this time even if nothing happens. It may be now.
    wake_at: float | None
    # The policy raised this, and has been made anew. It is for the log.
    policy_error: Exception | None = None
    # This says why the plain policy has just taken over. It is for the log too.
    fallback: str | None = None


class _PolicyRaised(Exception):
    def __init__(self, error: Exception) -> None:
        self.error = error


class Gate:
    """Lasts for one term. It begins by adopting what `state` says is under way.

    If `state.landing` is set, find out first whether that push happened. Then report main.
    The policy `while_red` takes the other's place while main is red, and `plain` does in a `Fallback`.
    """

    def __init__(
        self,
        config: Config,
        state: State,
        make_policy: MakePolicy,
        now: float,
        epoch: int,
        leader: str,
        while_red: MakePolicy = Idle,
        plain: MakePolicy | None = None,
    ) -> None:
        self.state = state
        self.pauses = Pauses(config, state)
        self._config, self._make_policy, self._while_red = config, make_policy, while_red
        self._stand_in, self._fallback = plain and partial(StandIn, plain), Fallback(state)
        self._job_digest = config.job_digest
        self._kinds_of_job = config.selects_tests, config.shows_every_file
        self._ledger = Ledger(config, state)
        self.job_sets = self._ledger.job_sets
        self.requests = Requests(self._ledger)
        self.planner = Planner(config, self._ledger, self.pauses)
        self._job_edits = JobEdits(config, self._ledger, self.pauses, self.planner)
        self._followed_jobs = self.job_sets.main
        self.pauses.follow_jobs(self._followed_jobs)
        self._outside_losses = OutsideLosses(self._ledger, self.planner.controls, self.pauses)
        self._outage_watch = OutageWatch(self._ledger, self.planner)
        self._right_of_way = giving_way.RightOfWay(state, self.planner)
        self._scarce = ScarceLabels(self._ledger, self.planner, self.pauses)
        self._at(now).write(self._elected(now, epoch, leader))
        finish_records(self._ledger)
        self._policy_is_stale = True
        self._follow_jobs()
        self._adopt_builds()
        self._partners = PartnerSearch(self._ledger, self.planner)
        self._rebuilds = Rebuilds(config, self._ledger)
        self.side_builds = SideBuilds(config, self._ledger)
        self._advisor = Advisor(state, self.side_builds)
        # The real one is made at the first step, where it may raise.
        self.policy: Policy = Idle(self._followed_jobs, state, state.memories.get(config.queue.policy, {}))
        self._is_searching = False
        self._unobserved: list[r.Record] = []
        self._noted = 0
        self._remembered = (state.index, self.policy.window)
        # These changes ended in this term without merging. The archive may have taken them since.
        self._dropped: set[int] = set()
        self._policy_error: Exception | None = None
        self._urgency_may_have_lapsed = True
        self._main_is_fresh = False
        self._content_outage: str | None = None
        self._front_trouble: tuple[int, str] | None = None
        self._archived: r.Archived | None = None
        # These changes were explained since the last batch was chosen for the archive.
        self._explained: set[int] = set()
        # These changes stay out of the archive until the other side of their conflict has been looked for.
        self._seeking_rivals: set[int] = set()

    def _at(self, now: float) -> Ledger:
        self._ledger.now = now
        return self._ledger

    def _elected(self, now: float, epoch: int, leader: str) -> r.Elected:
        state = self.state
        knows_its_jobs = state.recent_passes and (state.job_rules or state.job == self._job_digest)
        return r.Elected(
            now,
            epoch,
            leader,
            thresholds=THRESHOLDS,
            jobs_say_sealed=not self._config.silent_on_sealing,
            shard_jobs=self.job_sets.shard_jobs(state.job) if knows_its_jobs else UNSET,
        )

    def _is_configured(self) -> bool:
        """Whether the record already has this leader's jobs and merge method.

        A job whose text is the same may still get another diff, and its earlier builds are then void.
        """
        state, config = self.state, self._config
        if config.repo.jobs_file:
            return (state.job_rules, state.merge_method) == (self._job_digest, config.repo.merge_method)
        on_record = state.job, state.merge_method, state.selects_tests, state.shows_every_file
        wanted = self._job_digest, config.repo.merge_method, *self._kinds_of_job
        return on_record == wanted and not state.job_rules

    def _adopt_builds(self) -> None:
        """Goes on with the last leader's builds where that is safe, and cancels the others."""
        state, ledger = self.state, self._ledger
        configured = self._is_configured()
        for build in state.live():
            if not configured:
                ledger.cancel(build, "the job definitions or the merge method changed")
            elif build.is_of_ladder:
                ledger.cancel(build, "this release proves a failure by whole builds alone")
            elif build.state == "running":
                # The last leader may have stored a result, and not what follows from it.
                self._end_if_decided(build)
            elif build.kind == "scout":
                ledger.cancel(build, "the leader changed before it started")
            elif broken := state.candidates[build.candidate].broken:
                ledger.fail(build, broken)
            elif build.live and build.attempt and not self._config.ci:
                # Workers begin before their seats are on record, and no build may start twice.
                ledger.cancel(build, "the leader changed before it started")
        ledger.cancel_void(look_at_all=True)
        for build in state.live():
            if build.state == "waiting" and build.attempt:
                ledger.dispatch(build)
            elif build.state == "waiting":
                self.planner.assemble(state.candidates[build.candidate])

    # The origin.

    def main_read(
        self,
        now: float,
        commit: str,
        tree: str,
        arrived: Sequence[int] = (),
        reached: Sequence[str] = (),
        jobs: Found | None = None,
    ) -> None:
        """The origin's main, read just now with no landing in flight. Call `step` at once.

        If it has moved: `arrived` are the queued changes that it holds, and `reached` the commits
        that it holds and that the others cover. Under `repo.jobs_file`, `jobs` are what it has there.
        """
        state, ledger = self.state, self._at(now)
        if state.landing is not None:
            # The intent came while main was being read. If main has moved, the origin will refuse that push.
            return
        if commit != state.main:
            # Arrivals go first: if only some of these records are stored, the move is found again.
            for id in arrived:
                self.arrived(now, commit, id)
            for first in range(0, len(reached), REACHED_AT_ONCE):
                ledger.write(r.Reached(now, tuple(reached[first : first + REACHED_AT_ONCE])))
            ledger.write(r.MainMoved(now, commit, tree, state.next_candidate))
            ledger.cancel_void(scouts_too=True)
            self.planner.hand_merges.main_moved()
        self.configure(now, jobs)
        self.pauses.end(*MAIN_MAY_HAVE_MOVED)
        self._main_is_fresh = True

    def configure(self, now: float, found: Found | None = None) -> None:
        """Puts an edit of the jobs that has not come through the queue, or of the merge method, on record."""
        job, jobs = self._job_edits.main_read(found) if found else (self._job_digest, None)
        if self._is_configured() and job == self.state.job:
            return
        config = self._config.with_jobs(jobs.jobs) if jobs else self._config
        self._at(now).write(
            r.Configured(
                now,
                job,
                config.shards,
                config.repo.merge_method,
                self.state.next_candidate,
                config.runs_all_tests,
                config.movable_shards,
                config.selects_tests,
                config.shows_every_file,
                config.repo.jobs_file or "",
                self._job_digest if found else "",
                jobs,
            )
        )
        self._ledger.cancel_void()
        self._follow_jobs()

    def _follow_jobs(self) -> None:
        """Passes a change of main's jobs on. The pool follows them too, and then counts its workers again."""
        if (jobs := self.job_sets.main) is not self._followed_jobs:
            if jobs.shards != self._followed_jobs.shards:
                self._policy_is_stale = True
            self._followed_jobs = jobs
            self.pauses.follow_jobs(jobs)
            self.planner.follow_jobs(jobs)

    def arrived(self, now: float, commit: str, id: int) -> None:
        """A push from outside has brought this queued change to main.

        Many can be told of in turns, after `main_may_have_moved` and before the `main_read` of that commit.
        """
        if not self.state.landing and (change := self.state.changes.get(id)) and change.state == "queued":
            self._at(now).write(r.Arrived(now, id, commit, "it reached main by a push from outside the gate"))

    def forced_off(self, now: float, commits: Sequence[str]) -> None:
        """Main has lost these. Call it before that `main_read`, so that a crash between loses nothing."""
        self._at(now).write(r.ForcedOff(now, dict.fromkeys(commits, self.state.next_change)))

    def origin_failed(self, message: str) -> None:
        """The origin can't be reached, so merging pauses until the next `main_read`."""
        self.pauses.begin(Pause("origin", message))

    def main_may_have_moved(self) -> None:
        """Main may have moved. Nothing is decided until the next `main_read`."""
        self.pauses.begin(Pause("rereading_main"))

    def landed(self, now: float, commits: Sequence[str]) -> None:
        """The push has happened. It made one commit for each step, those of the sequels included."""
        landing = self.state.landing
        assert landing is not None
        record_push(self._at(now), commits)
        self._follow_jobs()
        self.pauses.push_taken()
        for sequel in landing.sequels:
            for rejection in sequel.rejections:
                self._partners.begin(self.state.changes[rejection.change])
        self._ledger.cancel_void()

    def not_landed(self, now: float, why: str, *, refused: bool = False) -> None:
        """The push did not happen and never can: it was not sent, was refused, or has been fenced off."""
        landing = self.state.landing
        assert landing is not None
        self._at(now).write(r.LandingCancelled(now, landing.id, why))
        if refused:
            self._push_refused(why, landing)

    def _push_refused(self, message: str, landing: Landing) -> None:
        self._build_carried(landing)
        if set_aside := self.planner.refusals.push_refused(message, landing):
            self.planner.start(set_aside, "chain", FIRST, "The host refuses this tree")

    def push_lost(self, now: float, trouble: str | None) -> None:
        """A push that got no answer did not happen. Only the leader that sent it knows the `trouble`."""
        landing = self.state.landing
        assert landing is not None
        self.not_landed(now, "its push did not happen, and now never can")
        self.pauses.push_lost(now, trouble, landing)
        if trouble:
            self._build_carried(landing)

    def host_tried(self, now: float, trial: HostTrial, taken: Step | None = None, refusal: str = "") -> None:
        """The host did as expected, unless a refused step would be `taken`, or another got a `refusal`."""
        refusals = self.planner.refusals
        self._at(now)
        if taken:
            refusals.would_be_taken(taken)
        elif not refusal:
            refusals.held(trial)
        elif trial.landing and trial == refusals.trial and not self._is_void(trial.landing):
            self._push_refused(refusal, trial.landing)

    def _is_void(self, landing: Landing) -> bool:
        state = self.state
        return any(state.candidates[state.builds[part.build].candidate].void for part in landing.parts)

    def _build_carried(self, failed: Landing) -> None:
        if self.pauses.may_build and self._is_configured():
            for candidate in to_land_apart(self.state, failed):
                self.planner.start(candidate, "chain", FIRST, "the push of the pass that carried it failed")

    def content_dropped(self, now: float, candidate_id: int, why: str) -> None:
        """The landing was not pushed, since a server no longer has something that this candidate adds."""
        self.not_landed(now, why)
        self._ledger.write(r.Voided(now, candidate_id, why))
        self._ledger.cancel_void()

    def content_outage_seen(self, now: float, outage: str | None) -> None:
        """A server that main needs gives no LFS content or submodules. With None, it does again."""
        self._content_outage = outage

    # Merges.

    def front_trouble_seen(self, now: float, trouble: tuple[int, str] | None) -> None:
        """The leader keeps failing to prepare a build for the first change. `trouble` has its id, and why."""
        self._front_trouble = trouble

    def assembled(self, now: float, candidate_id: int, tree: str, jobs: Found | None = None) -> None:
        """A candidate has been merged. A new leader merges again what the last one had, and reports that too.

        Under `repo.jobs_file`, report parents first, with the `jobs` in the tree.
        """
        candidate, ledger = self.state.candidates.get(candidate_id), self._at(now)
        if candidate is None or candidate.broken or candidate.tree == tree:
            return
        if candidate.tree is not None:
            self._disown(candidate_id)
            return
        builds = self.state.builds_of(candidate)
        if isinstance(jobs, BadJobsFile):
            self._break(candidate, r.Conflicted(now, candidate_id, (), note=str(jobs), breaks_jobs_file=True))
        elif jobs:
            self._job_edits.assembled(candidate, tree, jobs)
        else:
            ledger.write(r.Assembled(now, candidate_id, tree))
        for build in builds:
            if build.live and candidate.tree:
                ledger.dispatch(build)

    def conflicted(
        self, now: float, candidate_id: int, paths: Sequence[str], rivals: Sequence[int] = (), note: str = ""
    ) -> None:
        self._at(now)
        if (candidate := self.state.candidates.get(candidate_id)) is None or candidate.broken:
            return
        if candidate.tree is not None:
            self._disown(candidate_id)
            return
        self._break(candidate, r.Conflicted(now, candidate_id, tuple(paths), tuple(rivals), note))

    def seek_rivals(self, now: float, change: int) -> None:
        """Its conflict is reported with no rivals, and `rivals_found` follows once it has ended."""
        self._seeking_rivals.add(change)

    def rivals_found(self, now: float, change: int, rivals: Sequence[int]) -> None:
        self._seeking_rivals.discard(change)
        if rivals and (failed := self.state.changes.get(change)):
            explain(self._at(now), failed, rivals, ())

    def _break(self, candidate: Candidate, record: r.Conflicted) -> None:
        ledger = self._ledger
        ledger.write(record)
        for build in self.state.builds_of(candidate):
            if build.live:
                ledger.fail(build, "jobs_file" if record.breaks_jobs_file else "conflict")
        # Scouts on top of a void candidate were upset before, and are only now stranded.
        ledger.cancel_void(look_at_all=candidate.branches > 0)

    def scoped(self, now: float, build_id: int, called: scopes.Called | None) -> None:
        """The build's diff calls for these jobs, or with None for all. The report may be late or repeated."""
        ledger, config = self._at(now), self.job_sets.main
        if (build := ledger.build(build_id)) and build.state == "waiting" and not build.is_scoped:
            ledger.scope(build, scopes.left_out(self.state, config, build, called))
            ledger.dispatch(build)
            if called and called.by_change and build.change:
                self._scarce.learn(config, build.change, called.by_change)

    def forge_asked(self, now: float, build_id: int) -> None:
        self.planner.hand_merges.answered(build_id)

    def not_assembled(self, now: float, candidate_id: int) -> None:
        """A void candidate can't be merged. A scout's changes, or its main, may be gone by then."""
        candidate, ledger = self.state.candidates[candidate_id], self._at(now)
        for build in self.state.builds_of(candidate):
            if build.state == "waiting" and candidate.probe:
                why = "the commits of this probe could not be read"
                self._at(now).end(r.BuildEnded(now, build.id, "lost", note=why))
            elif build.state == "waiting" and candidate.void:
                ledger.cancel(build, candidate.void)

    def prefix_forced_off(self, now: float, change: int) -> None:
        """Main no longer has the commit on which this change failed, so its tree must not be built again."""
        self._at(now)
        self._rebuilds.give_up(change, FORCED_OFF)

    def _disown(self, candidate_id: int) -> None:
        """Voids a candidate that has merged in another way than it did for an earlier leader."""
        if self.state.landing is None and candidate_id != self.state.root_id:
            self._ledger.write(r.Voided(self._ledger.now, candidate_id))
            self._ledger.cancel_void()

    def landed_listed(self, now: float, change: int, landed: Sequence[LandedWork]) -> None:
        """These landed between the change's fork and verdict, oldest first. With none, its search ends."""
        self._partners.listed(change, landed)

    def seeks_partner(self, change: int) -> bool:
        return change in self._partners

    # The pool.

    def pool_changed(self, live_workers: int, machines: int, limit: LabelLimit | None = None) -> None:
        self._scarce.pool_counted(self.job_sets.main, live_workers, machines, limit)

    def pool_lacks(self, shortages: Mapping[int, str]) -> None:
        """The pool could not hold these builds even if it were idle. Each maps to why."""
        self._ledger.oversized = shortages

    def hang_limit(self, job: Job) -> HangLimit:
        """A job's shards share one limit, since any change can move a test to another shard."""
        passes = self.state.passes_by_job.get(job.identity)
        return widest([each.limit for each in passes.values()]).at_least(job) if passes else UNLEARNT

    def changes_in(self, build_id: int) -> set[int] | None:
        """Those of the build's changes that have not merged. None once it is archived."""
        state = self.state
        if build_id not in state.builds:
            return None
        members = state.members(state.builds[build_id])
        known, dropped = state.changes, self._dropped
        return {id for id in members if id in dropped or (id in known and known[id].state != "merged")}

    @property
    def workers_wanted(self) -> int:
        """How many workers would serve the live builds, and a build for each queued change that has none."""
        state = self.state
        front = map(state.changes.__getitem__, state.queue[: self._config.queue.window_ceiling])
        served = ("waiting", "running", "passed")
        unserved = sum(
            not any(build.state in served for build in state.builds_of(change)) for change in front
        )
        return max(self.pauses.min_workers, self._ledger.workers_wanted + unserved * self.planner.shards)

    def tests_withheld(self, now: float, build_id: int, withheld: tuple[Withheld, ...]) -> None:
        """The build must not excuse these tests, nor any withheld before. Call it before its start."""
        if (build := self._at(now).build(build_id)) and build.state == "waiting":
            by_test = {each.test: each for each in (*withheld, *build.withheld)}
            if len(by_test) > len(build.withheld):
                self._ledger.write(r.TestsWithheld(now, build_id, tuple(sorted(by_test.values()))))

    def build_started(self, now: float, build_id: int, seats: Sequence[Seat]) -> bool:
        """Whether these seats are the build's. The first placement that is reported wins."""
        if build_id in self.side_builds:
            return self.side_builds.started(now, build_id, seats)
        build = self._at(now).build(build_id)
        if build is None or not build.live or not build.attempt:
            return False
        workers = {seat.worker for seat in seats}
        if build.state == "waiting" and len(workers) == len(seats) == len(build.shard_numbers):
            self._at(now).write(r.Started(now, build_id, tuple(seats)))
        return build.seats == tuple(seats)

    def sent_to_ci(self, now: float, build_id: int, run: CiRun) -> bool:
        """Whether this run on a team's CI is the build's. Push its commit only once this is stored."""
        if build_id in self.side_builds:
            return self.side_builds.started(now, build_id, (Seat(run.branch, CI_MACHINE),), run)
        build = self._at(now).build(build_id)
        if build is not None and build.state == "waiting" and build.attempt:
            self._at(now).write(r.Started(now, build_id, (Seat(run.branch, CI_MACHINE),), run))
        elif build is not None and build.live and build.ci and build.ci.has_passed and not build.ci.earlier:
            self._at(now).write(r.CiRepeated(now, build_id, run))
        return bool(build and build.ci and build.ci.commit == run.commit)

    def pass_contradicted(self, now: float, build_id: int, late: Check) -> None:
        """The CI has contradicted its pass. If a push is under way, the next landing finds the mark."""
        state, ledger = self.state, self._at(now)
        if not ((build := state.builds.get(build_id)) and build.ci):
            return
        why = f"`{late.name}` passed build {build_id}, and the CI has contradicted that since"
        if build.live:
            self.build_lost(now, build_id, why, None)
        if build.state != "passed":
            return
        # The run that passed stays on record, to tell later reports from its own.
        contradicted = replace(build.ci.check(late.name), state=late.state, said=late.said)
        if build.ci.after(contradicted) != build.ci:
            ledger.write(r.CheckReported(now, build_id, contradicted))
        candidate = state.candidates.get(state.suspect_of(build))
        is_pushed = candidate and state.landing and candidate.change in state.landing.changes
        if candidate and not (candidate.void or candidate is state.root or is_pushed):
            ledger.write(r.Voided(now, candidate.id, why))
            ledger.cancel_void()

    def ci_reports_lost(self, now: float) -> None:
        """After a restore, any build on the CI may have had another ending, even one that had passed."""
        state, ledger = self.state, self._at(now)
        why = "the restored store may lack some of the CI's reports"
        for build in state.live():
            if build.ci:
                self.build_lost(now, build.id, why, None)
        for build in [*state.builds.values()]:
            candidate = state.candidates.get(build.candidate) if build.ci and build.kind == "chain" else None
            if candidate and not (candidate.void or candidate.landed or candidate is state.root):
                ledger.write(r.Voided(now, candidate.id, why))
        ledger.cancel_void()

    def check_reported(self, now: float, build_id: int, check: Check) -> None:
        """A team's CI has reported on one check. The report may be late or repeated."""
        if build_id in self.side_builds:
            self.side_builds.check_reported(now, build_id, check)
        build = self._at(now).build(build_id)
        if build is not None and build.live and build.ci and build.ci.after(check) != build.ci:
            self._at(now).write(r.CheckReported(now, build_id, check))

    def shard_prepares(self, now: float, build_id: int, shard: int, preparing: bool) -> None:
        """A shard's job is slow to begin, or has now begun. The report may be late."""
        build = self._at(now).build(build_id)
        if build is not None and build.state == "running" and shard in build.shard_numbers:
            self._at(now).write(r.ShardPrepares(now, build_id, shard, preparing))

    def symptom_seen(self, now: float, build_id: int, symptom: Symptom) -> None:
        """A running shard has named a failed test, or gone silent. The report may be late or repeated."""
        if build_id in self.side_builds:
            self.side_builds.symptom_seen(now, build_id, symptom)
        build = self._at(now).build(build_id)
        if build is None or build.state != "running" or symptom.shard not in build.shard_numbers:
            return
        known = [each for each in build.symptoms if each.shard == symptom.shard]
        if symptom not in known and len(known) < MAX_SYMPTOMS:
            self._at(now).write(r.SymptomSeen(now, build_id, symptom))

    def shard_reported(
        self, now: float, build_id: int, shard: int, seat: Seat, outcome: ShardOutcome, greeted_by: int
    ) -> None:
        """The one place that says what a worker's outcome means for its build."""
        if not isinstance(outcome, Lost):
            self.shard_ended(now, build_id, outcome.as_result(shard, seat.worker, greeted_by))
            return
        why = f"worker {seat.worker}: {outcome.why}"
        if outcome.fault == "tree":
            self.build_aborted(now, build_id, why, seat.machine)
        else:
            self.build_lost(now, build_id, why, None, by_error=outcome.fault != "server")

    def shard_ended(self, now: float, build_id: int, result: ShardResult) -> None:
        """Counts the result if `rules` lets it, and ends the build once that is settled."""
        if build_id in self.side_builds:
            self.side_builds.shard_ended(now, build_id, result)
        build = self._at(now).build(build_id)
        if build is not None and ci_losses.must_repeat(self.state, build):
            return
        if build is not None and rules.result_counts(self.state, build, result):
            if jobs := self.job_sets.shard_jobs(build.job):
                job, job_shard = jobs[result.shard]
                result = replace(result, job=job, job_shard=job_shard)
            self._at(now).write(r.ShardEnded(now, build_id, result))
            self._end_if_decided(build)

    def _end_if_decided(self, build: Build) -> None:
        """Ends the build once its results decide it. If it fails fast, one failed shard does."""
        failure = build.failure
        if rules.has_passed(build) and self._job_edits.may_pass(build):
            self._ledger.end(r.BuildEnded(self._ledger.now, build.id, "passed"))
        elif failure and (not build.unfinished or build.fail_fast):
            self._ledger.fail(build, "timeout" if failure.outcome == "timeout" else "tests")

    def move_shard(self, now: float, build_id: int, shard: int, seat: Seat, why: str, died: bool) -> bool:
        """Whether `seat` now has that lost shard. If not, report the build as lost."""
        build = self.state.builds.get(build_id)
        if build is None or shard not in self.job_sets.of(build.job).movable_shards:
            return False
        if may := lost_builds.may_move(self.state, build, shard, seat, died=died):
            self._at(now).write(r.ShardMoved(now, build_id, shard, seat, why, died))
        return may

    def build_lost(
        self, now: float, build_id: int, why: str, machine: str | None, by_error: bool = False
    ) -> None:
        """The build has no result. `machine` is set if that went away under it. See `Build.by_error`."""
        if build_id in self.side_builds:
            self.side_builds.lost(now, build_id, why)
        state, build = self.state, self._at(now).build(build_id)
        if build is None or not build.live:
            return
        ledger, candidate = self._at(now), state.candidates[build.candidate]
        if build.state == "waiting" and not self._config.ci:
            # Its workers did not all accept it. That cost no run, and must put off no retry.
            ledger.cancel(build, why)
            return
        ledger.end(r.BuildEnded(now, build_id, "lost", note=why, lost_machine=machine, by_error=by_error))
        if not machine or build.kind == "scout" or candidate.void or state.pause_of("deadly_builds"):
            return
        if pause := losses.deadly_pause(state, candidate, self.pauses.machines, now):
            ledger.write(pause)
            # Builds that have yet to start would take more machines down.
            for other in state.live():
                if pause.change == r.MAIN or pause.change in state.members(other):
                    ledger.cancel(other, pause.reason)

    def give_way(self, now: float, workers: int, among: set[int] | None = None) -> None:
        """Another gate is owed so many of this one's workers. `among` are the builds that have any of use."""
        for build in giving_way.to_cancel(self.state, now, workers, among):
            self._at(now).cancel(build, giving_way.WHY)

    def build_aborted(self, now: float, build_id: int, why: str, machine: str) -> None:
        """That machine could not check the tree out, or the job destroyed its own run there."""
        if build_id in self.side_builds:
            self.side_builds.lost(now, build_id, why)
        build = self._at(now).build(build_id)
        if build is None or build.state != "running":
            return
        if losses.fails_as_unbuildable(self.state, build, machine, self.pauses.machines):
            ending = r.BuildEnded(now, build_id, "failed", "unbuildable", why, aborted_on=machine)
        else:
            ending = r.BuildEnded(now, build_id, "lost", note=why, aborted_on=machine)
        self._at(now).end(ending)
        if build.ci and (pause := ci_losses.pause_if_ignored(self.state, build, now)):
            self._at(now).write(pause)

    # Deciding.

    @property
    def _is_current(self) -> bool:
        """Whether the gate may decide anything by itself. Until main is read, the store may be an old copy.

        A leader reads main only once it has compared the store with the origin, and a restore has caught up.
        """
        return bool(self.state.main) and not self.pauses.find("main_unread", "backup")

    def step(self, now: float, time_of_day: float | None = None) -> Ready:
        """Decides what follows from the events since the last step.

        Times that people gave go by `time_of_day`, which differs from `now` once the clock has been set.
        """
        state, ledger, pauses = self.state, self._at(now), self.pauses
        self.planner.begin_planning(main_is_fresh=self._main_is_fresh)
        self._main_is_fresh = False
        self._scarce.measure(self.job_sets.main)
        self._scarce.replan(self.job_sets.main)
        if not (pauses.workers or pauses.find("counting_workers")) and (lost := losses.pool_lost(state, now)):
            ledger.write(lost)
        pause_due = follow_clock(ledger, time_of_day or now)
        expiry_due = quarantine_orders.follow_clock(ledger, time_of_day or now)
        self._note_records()
        if self._is_current:
            self._keep_urgent_changes_first()
        fallback = self._review_fallback()
        wakes, error = [ledger.dispatch_due(), pause_due, expiry_due], None
        if ledger.cancel_next_batch():
            # No policy sees a void chain build that is live.
            wakes.append(now)
        elif self._is_current and self._is_configured():
            pauses.forget_stale_refusal(now)
            self._follow_edits()
            wakes.append(self._advisor.step(now, self.job_sets.main))
            try:
                wakes += self._plan()
            except _PolicyRaised as raised:
                error, self._policy_is_stale = raised.error, True
                self._fallback.policy_raised()
                wakes.append(now + 1)
            self._follow_edits()
            wakes += [self._use_spare_workers(), self.side_builds.step(now, may_start=pauses.may_build)]
            wakes += [ledger.dispatch_due(), pauses.retry_at if pauses.retry_at > now else None]
        self._policy_error = error
        self._scarce.measure(self.job_sets.main)
        pauses.end("content_host", "cant_build")
        if (why := self._why_front_cant_build()) and (awaited := state.awaited):
            pauses.begin(Pause("cant_build", why, awaited.id))
        # Changes that need nothing new from that server go on merging.
        if self._content_outage and stalls.front_is_losing_builds(state):
            pauses.begin(Pause("content_host", self._content_outage))
        while (holding := pauses.to_announce()) is not None:
            ledger.write(r.PauseChanged(now, pauses.reason, holding[0].kind if holding else None, holding))
        ready = Ready(*self.take_output(), min(filter(None, wakes), default=None), error, fallback)
        if error is None and (self.planner.spent or any(map(_needs_another_step, self._unobserved))):
            ready.wake_at = now
        return ready

    def _follow_edits(self) -> None:
        if self.state.job_rules:
            self._job_edits.step()
            self._note_records()

    def _why_front_cant_build(self) -> str | None:
        if why := self._job_edits.lack_at_front():
            return why
        if self._front_trouble and self.state.is_awaited(self._front_trouble[0]):
            return self._front_trouble[1]
        return stalls.refusal_at_front(self.state) if self._config.ci else None

    def take_output(self) -> tuple[list[r.Record], list[Effect]]:
        """What the events since the last step gave, without planning. A step must still follow."""
        self._note_records()
        ledger = self._ledger
        ledger.require_sound()
        records, effects = ledger.records, ledger.effects
        ledger.records, ledger.effects, self._noted = [], [], 0
        return records, effects

    def _note_records(self) -> None:
        """Passes new records on to the parts of the gate that follow them, and keeps them for the policy."""
        fresh, self._noted = self._ledger.records[self._noted :], len(self._ledger.records)
        if not fresh:
            return
        for record in fresh:
            if not (type(record) in r.OF_SIDES or is_about_a_probe(self.state, record)):
                self._unobserved.append(record)
            if type(record) is r.Approved or type(record) is r.Withdrawn:
                self._advisor.note(record)
            if type(record) is r.Rejected or type(record) is r.Withdrawn:
                self._dropped.add(record.change)
                if self.state.changes[record.change].urgent:
                    self._urgency_may_have_lapsed = True
            elif type(record) is r.Explained:
                self._explained.add(record.change)
            elif type(record) in _RENEW_THE_POLICY:
                self._policy_is_stale = self._urgency_may_have_lapsed = True

    def _keep_urgent_changes_first(self) -> None:
        """Promotes them again if a parent that is no longer urgent would hold them behind a pause."""
        if self._urgency_may_have_lapsed and not self.state.landing:
            if changes := urgency.held_back(self.state):
                self.write(r.Promoted(self._ledger.now, changes, urgent=False))
                self._note_records()
            self._urgency_may_have_lapsed = False

    def _review_fallback(self) -> str | None:
        """Decides whether the plain policy takes over. If it does so just now, this returns why."""
        fallback, before = self._fallback, self._fallback.reason
        if self._stand_in:
            # A pause leaves the wait only once its end is on record.
            is_paused = bool(self.pauses.current or self.state.announced_pause)
            fallback.review(self._ledger.now, self.planner.capacity, is_paused=is_paused)
        if fallback.reason != before:
            self._policy_is_stale = True
        return None if before else fallback.reason

    def _plan(self) -> list[float | None]:
        """Lets the policy plan. Before and after it, the core starts what a verdict needs under any policy.

        Returns the times at which its parts want another step.
        """
        state, planner = self.state, self.planner
        unobserved, self._unobserved = self._unobserved, []
        is_searching = state.health == "red" and planner.now < (main_watch.recovers_at(state) or math.inf)
        excused, state.indexes.excused = state.indexes.excused, []
        hearer = self.policy if excused and isinstance(self.policy, HearsExcuses) else None
        if self._policy_is_stale or is_searching != self._is_searching or (excused and not hearer):
            self._make_policy_anew(is_searching=is_searching)
        else:
            with self._in_policy():
                for record in unobserved:
                    self.policy.observe(record)
                if hearer:
                    hearer.excused(excused)
                self._remember()
        if self._archived:
            self._ledger.write(self._unrevised(self._archived))
            self._archived = None
        trial_due = None if self._config.ci else self._outside_losses.step()
        if state.job == NO_JOBS:
            self._job_edits.repair()
        if not self.pauses.may_build:
            return [trial_due]
        outage_due = self._outage_watch.step(unobserved)
        planner.refusals.follow_verdicts(planner.verdict_context)
        main_due, watched = main_watch.watch_main(state, planner, self.pauses), state.index
        with self._in_policy():
            wake_at = self.policy.plan(planner)
        self._retry_stranded(unobserved)
        self._scarce.build_first_change()
        self._ledger.cancel_needless_controls()
        # The policy may have ended the head, or cancelled a build that its verdict needs.
        if state.index > watched:
            planner.refusals.follow_verdicts(planner.verdict_context)
            main_due = main_watch.watch_main(state, planner, self.pauses)
        return [
            wake_at,
            main_due,
            outage_due,
            planner.resume_suspects(),
            self._right_of_way.enforce(),
        ]

    def _retry_stranded(self, records: Sequence[r.Record]) -> None:
        """Builds a failed tree again, if the policy counts on a build behind it whose base is too new."""
        state, planner = self.state, self.planner
        failed = (each.build for each in records if isinstance(each, r.BuildEnded) and each.state == "failed")
        for build in filter(None, map(state.builds.get, failed)):
            candidate = state.candidates[build.candidate]
            is_open = build.kind == "chain" and not (
                build.excused or candidate.void or candidate is state.root
            )
            if is_open and (stranded := diffs.stranded(state, candidate, planner.max_carry)):
                planner.start(stranded, "chain", build.priority, "the builds behind it ran fewer tests")

    def _use_spare_workers(self) -> float | None:
        """Gives the workers that the queue does not want to searches for partners, and then to appeals."""
        state, pauses = self.state, self.pauses
        for record in self._ledger.records[self._noted :]:
            if isinstance(record, r.Rejected) and record.change in state.changes:
                self._partners.begin(state.changes[record.change])
        may_start = pauses.may_build and not state.main_trouble.failing
        self._partners.step(pauses.workers, may_start=may_start)
        free_workers = self.planner.free_workers - self._partners.held
        return self._rebuilds.step(pauses.workers, free_workers, may_start=may_start)

    def _make_policy_anew(self, *, is_searching: bool) -> None:
        state, self._policy_is_stale = self.state, True
        for build in () if is_searching else state.live():
            if build.purpose == "fix_search" and build.change not in state.queue[:1]:
                self._ledger.cancel(build, "main is recovering")
        self._note_records()
        self._unobserved.clear()
        make_policy = self._while_red if is_searching else self._make_policy
        if self._stand_in and self._fallback.reason:
            make_policy = self._stand_in
        with self._in_policy():
            self.policy = make_policy(self.job_sets.main, state, self.policy.memory)
        self._policy_is_stale, self._is_searching = False, is_searching

    @contextlib.contextmanager
    def _in_policy(self) -> Iterator[None]:
        """A policy may raise, and is then made anew. An error of the core that it called ends the term."""
        try:
            yield
        except Exception as error:
            self._ledger.require_sound()
            raise _PolicyRaised(error) from error

    def _remember(self) -> None:
        """Stores what the policy has learnt, when its window changes and now and then."""
        index, window = self._remembered
        overdue = self.state.index - index >= RECORDS_BETWEEN_MEMORIES
        # Of a change that is archived, a new policy knows only what the memory says.
        if window != self.policy.window or overdue or self._archived:
            self._ledger.write(r.Learned(self._ledger.now, self._config.queue.policy, self.policy.memory))
            self._remembered = (self.state.index, self.policy.window)

    def stall(self, now: float, trouble: str | None = None) -> str | None:
        """Why the front of the queue has not moved for a few run times, if it has not."""
        if self._policy_error:
            trouble = f"the policy keeps raising {self._policy_error!r}: see the leader's log"
        return stalls.stall(self.state, self.pauses, now, trouble)

    # Housekeeping.

    def archivable(self, limit: int) -> r.Archived:
        """Ended changes and builds that nothing depends on any more, and that never change again."""
        if self._archived or not self._is_current:
            # Only a step that plans lets a batch leave, and no change may be in two.
            return r.Archived(self._ledger.now, (), ())
        state = self.state
        self._explained.clear()
        # A failed parent stays until its children end, so that they can say where their stack broke.
        with_builds = {build.change for build in state.builds.values()}
        ended = [
            change
            for change in state.changes.values()
            if change.state != "queued"
            and (change.id in with_builds or change.id not in state.appeals)
            and change.id not in state.needed_by
            and change.confirmation != "pending"
            and not (self.seeks_partner(change.id) or change.id in self._seeking_rivals)
            and not is_advised(state, change)
            and not any(build.live for build in state.builds_of(change))
        ]
        changes = [change for change in ended if change.id not in state.appeals][:limit]
        # Of these only the builds go, and most have a single one.
        appealed = [change for change in ended if change.id in state.appeals][: APPEALED_PER_CHANGE * limit]
        builds = [build.id for change in (*changes, *appealed) for build in state.builds_of(change)]
        of_main = [build for build in state.builds.values() if build.kind == "main" and not build.live]
        kept = [build.id for build in of_main if build.candidate == state.root_id][-RED_EVIDENCE:]
        kept += (build.id for build in self._outside_losses.tests)
        builds += (
            each.id for each in of_main if each.id not in kept and not controls.may_decide(state, each)
        )
        return r.Archived(self._ledger.now, tuple(change.id for change in changes), tuple(builds))

    def archived(self, batch: r.Archived) -> None:
        """The archive holds these. They leave at the next step, once the policy has seen their end."""
        self._archived = batch

    def _unrevised(self, batch: r.Archived) -> r.Archived:
        """Leaves out any change that was explained while its row was being written, to write it again."""
        changes = tuple(id for id in batch.changes if id not in self._explained)
        kept = {
            build
            for id in self._explained & self.state.changes.keys()
            for build in self.state.changes[id].builds
        }
        return r.Archived(batch.at, changes, tuple(id for id in batch.builds if id not in kept))

    def write(self, record: r.Record) -> None:
        """Records what the origin has taken, or what was found there after a restore."""
        self._at(record.at).write(record)
        if isinstance(record, r.Promoted):
            self._ledger.cancel_void()

    def recover(self, now: float, ending: Ending) -> None:
        """Ends a change as the origin tells. It is queued, or the restored state has never heard of it."""
        ledger, build = self._at(now), self.state.builds.get(ending.change.build or 0)
        if build and build.live and build.attempt:
            ledger.effects.append(Release(build.id))
        # An old ending may have more keys than one record holds.
        keys = ending.change.other_keys
        told = replace(ending.change, other_keys=keys[:MOST_KEYS])
        ledger.write(r.Recovered(now, told.id, replace(ending, change=told)))
        for key in keys[MOST_KEYS:]:
            ledger.write(r.KeyAdded(now, told.id, key))
        if self.state.changes[ending.change.id].candidates:
            ledger.cancel_void()


def _needs_another_step(record: r.Record) -> bool:
    return isinstance(record, r.Rejected) or (isinstance(record, r.BuildEnded) and record.state == "failed")
