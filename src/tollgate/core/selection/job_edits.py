"""Takes a change that edits the jobs file through the queue. See journal/jobs-from-main.md.

    main ── A ── E ── B        A is built with the old jobs, B with the new, and the edit E with both

Each candidate has the jobs of its own tree, and each build runs one set of jobs. So a chain build of an edit
has a *companion*, which runs whatever the other set has besides, and it passes only once that has. They are
placed apart, so a pool with room for one build runs them in turn. If only the companion fails, the two change
roles, and the proof is then an ordinary one. No later pass carries an edit: see `State.ran_jobs_of`.
"""

import math
from collections.abc import Iterator
from itertools import takewhile

from msgspec.structs import replace

from tollgate.base.config import Config, Job
from tollgate.base.jobs_file import Found, JobSet
from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.ledger import Ledger
from tollgate.core.model import FIRST, Base, Build, Candidate, Change, Pause
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.planner import Planner
from tollgate.core.proof import controls
from tollgate.core.selection.job_sets import NO_JOBS

FORGET_EVERY_SECONDS = 60.0
# After so many lost companions the roles change, since only a chain build's losses lead to a verdict.
MOST_LOST = 2
# With no jobs on main there can be no control, and so no verdict. A repair gets this many tries.
REPAIR_FAILURES = 3
STACKED_REPAIR = (
    "Change {fix} depends on change {parent}, which no jobs can test. Withdraw that stack, and approve the"
    " commit of change {fix} alone, which brings the commits below it along"
)


class JobEdits:
    def __init__(self, config: Config, ledger: Ledger, pauses: Pauses, planner: Planner) -> None:
        self._config, self._ledger, self._state = config, ledger, ledger.state
        self._pauses, self._planner = pauses, planner
        self._edits = {each.id for each in self._state.candidates.values() if each.replaces}
        self._forgot_at = -math.inf
        # This says what is wrong with main's file, as of its last reading.
        self._main_refusal = ""

    def main_read(self, found: Found) -> tuple[str, JobSet | None]:
        """Returns the digest of main's jobs, and the jobs if it has any."""
        if isinstance(found, JobSet):
            self._pauses.end("jobs_file")
            return found.digest, found
        self._main_refusal = str(found)
        self._pauses.begin(Pause("jobs_file", self._main_refusal))
        return NO_JOBS, None

    def assembled(self, candidate: Candidate, tree: str, found: JobSet) -> None:
        state, ledger = self._state, self._ledger
        parent = state.candidates.get(candidate.parent or 0)
        if not (parent and parent.tree):
            # The parent's own file is invalid, so this one is void and its jobs are unknown.
            return
        ahead = state.jobs_of(parent)
        if found.digest != ahead:
            if found.digest not in state.job_sets:
                ledger.write(r.JobsDefined(ledger.now, found))
            change = state.changes.get(candidate.change or 0)
            # An edit ahead of it ends the waiver as it lands, even if another then undoes that edit.
            follows_an_edit = any(each.replaces for each in state.lineage(parent, state.root.depth))
            is_waived = bool(change and change.waiver and change.waiver.jobs == ahead) and not follows_an_edit
            ledger.write(r.Assembled(ledger.now, candidate.id, tree, found.digest, is_waived))
            self._edits.add(candidate.id)
        else:
            ledger.write(r.Assembled(ledger.now, candidate.id, tree))
        self._replace_misplanned(candidate)

    def _replace_misplanned(self, candidate: Candidate) -> None:
        """A build is planned before its merge, and so on a guess at its jobs."""
        state = self._state
        for build in state.builds_of(candidate):
            if build.live and build.job != candidate.jobs:
                self._ledger.cancel(build, "it was planned before its merge showed an edit of the jobs")
                if build.kind == "chain" and not candidate.void:
                    self._planner.start(
                        candidate,
                        "chain",
                        build.priority,
                        build.why,
                        fail_fast=build.fail_fast,
                        purpose=build.purpose,
                    )

    def step(self) -> None:
        state = self._state
        if state.job != NO_JOBS:
            self._pauses.end("jobs_file")
        for id in sorted(self._edits):
            if candidate := state.candidates.get(id):
                self._follow(candidate)
            if not candidate or not self._may_have_builds(candidate):
                self._edits.discard(id)
        if len(state.job_sets) > 1 and not 0 <= self._ledger.now - self._forgot_at < FORGET_EVERY_SECONDS:
            self._forget_unused()

    def _may_have_builds(self, edit: Candidate) -> bool:
        return not (edit.void or edit.landed) or any(each.live for each in self._state.builds_of(edit))

    def _follow(self, edit: Candidate) -> None:
        state, ledger = self._state, self._ledger
        companions = [each for each in state.builds_of(edit) if each.beside]
        for build in [each for each in state.chain_builds(edit) if each.may_pass]:
            own = [each for each in companions if each.beside == build.id]
            if self.may_pass(build):
                if rules.has_passed(build):
                    ledger.end(r.BuildEnded(ledger.now, build.id, "passed"))
            elif own and (own[-1].reason or sum(each.state == "lost" for each in own) >= MOST_LOST):
                # Until its own shards have ended, it may yet fail by itself.
                if rules.has_passed(build):
                    ledger.cancel(build, f"build {own[-1].id} has not passed the other jobs")
            elif edit.void and not (own and own[-1].live):
                # It was kept for the proof of a pending verdict, which has builds of its own.
                ledger.cancel(build, edit.void)
            elif not (own and own[-1].live):
                self._start_companion(build, edit)
        for companion in companions:
            if companion.live and companion.beside not in state.live_builds:
                ledger.cancel(companion, f"build {companion.beside} has ended")

    def may_pass(self, build: Build) -> bool:
        """Whether no other jobs have yet to pass beside it."""
        if not (self._state.job_rules and self._other_shards(build)[1]):
            return True
        builds = self._state.builds_of(self._state.candidates[build.candidate])
        return any(each.beside == build.id and each.state == "passed" for each in builds)

    def _other_shards(self, build: Build) -> tuple[str, tuple[int, ...]]:
        """The other set that its candidate must pass, and the shards of the jobs that only that set has."""
        sets = self._state.sets_of(self._state.candidates[build.candidate])
        other = next((each for each in sets if each != build.job), None)
        if build.kind != "chain" or not other:
            return "", ()
        own, theirs = ([*_by_shard(self._ledger.job_sets.of(each))] for each in (build.job, other))
        return other, tuple(shard for shard, job in enumerate(theirs) if job not in own)

    def _start_companion(self, build: Build, edit: Candidate) -> None:
        digest, shards = self._other_shards(build)
        if not self._pauses.may_build:
            return
        whose = "main's" if digest == edit.replaces else "its own"
        why = f"It edits the jobs, so {whose} must pass too, beside build {build.id}"
        count = self._ledger.job_sets.shards(digest)
        planned = self._ledger.planned(edit, "scout", build.priority, why, Base.of(build))
        only = shards if len(shards) < count else ()
        self._ledger.begin(
            replace(planned, job=digest, shards=count, only=only, purpose="other_jobs", beside=build.id)
        )

    def lack_at_front(self) -> str | None:
        """An edit ignores `paths`, so it may need workers that the changes ahead of it did without."""
        state, oversized = self._state, self._ledger.oversized
        if not (oversized and (front := state.front) and front.replaces):
            return None
        builds = (*state.builds_of(front), *controls.of(state, front))
        lacking = {each.job: oversized[each.id] for each in builds if each.live and each.id in oversized}
        if own := lacking.get(front.jobs):
            return f"it edits the jobs, and the pool has too few workers: {own}"
        if not (of_main := lacking.get(front.replaces)):
            return None
        why = "it edits the jobs, so main's must pass too unless an admin waives them (`tollgate waive`)"
        if front.is_waived:
            why = "it has failed its own jobs, so main's must tell whether it is to blame"
        return f"{why}, and the pool has too few workers for those: {of_main}"

    def _forget_unused(self) -> None:
        state, self._forgot_at = self._state, self._ledger.now
        used = {state.job, *(each.job for each in state.builds.values())}
        used.update(digest for each in state.appeals.values() for digest in (each.job, each.control_job))
        used.update(
            digest for each in state.candidates.values() if each.jobs for digest in state.sets_of(each)
        )
        if unused := sorted(state.job_sets.keys() - used):
            self._ledger.write(r.JobsForgotten(self._ledger.now, tuple(unused)))

    def repair(self) -> None:
        """While main's file is broken, no policy runs, and only an urgent, waived change is built."""
        state, planner, head = self._state, self._planner, self._state.head
        if self._main_refusal:
            self._pauses.begin(Pause("jobs_file", self._main_refusal))
        if head and not head.waiver and (fix := self._waived_on_top(head)):
            told = STACKED_REPAIR.format(fix=fix.id, parent=head.id)
            self._pauses.begin(Pause("jobs_file", f"{self._main_refusal}. {told}"))
        if not (head and head.waiver and head.urgent and self._pauses.may_build_but_for("jobs_file")):
            return
        candidate = planner.extend(state.root, head)
        builds = state.chain_builds(candidate)
        failed = [each for each in builds if each.state == "failed" or each.aborted_on]
        if passed := state.passed(candidate):
            planner.land([passed])
        elif candidate.broken == "jobs_file":
            # It may not be to blame, since the file was broken without it.
            told = f"Change {head.id} does not mend that. With it, {candidate.note}"
            self._pauses.begin(Pause("jobs_file", f"{self._main_refusal}. {told}"))
        elif failed and candidate.broken in ("conflict", "parent"):
            planner.reject(failed[0])
        elif len(failed) >= REPAIR_FAILURES:
            told = f"Change {head.id} does not pass its own jobs either, as build {failed[-1].id} shows"
            self._pauses.begin(Pause("jobs_file", f"{self._main_refusal}. {told}"))
        elif not any(each.live for each in builds):
            planner.start(candidate, "chain", FIRST, "It repairs the jobs file")

    def _waived_on_top(self, head: Change) -> Change | None:
        """The waived change whose promotion has taken this one along."""
        state = self._state
        urgent = takewhile(lambda each: each.urgent, map(state.changes.__getitem__, state.queue))
        return next((each for each in urgent if each.waiver), None) if head.taken_along else None


def _by_shard(config: Config) -> Iterator[Job]:
    return (job for job in config.voting_jobs for _ in range(job.shards))
