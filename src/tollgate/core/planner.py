"""All that a policy can do. `rules` checks each verb, and raises `RuleViolation` if it is not allowed."""

from bisect import bisect_left
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.core import bases, controls, rules
from tollgate.core import records as r
from tollgate.core.effects import Assemble, Push, ReadMain
from tollgate.core.explanation import explanation
from tollgate.core.ledger import Ledger, fatal_errors
from tollgate.core.model import Build, BuildKind, Candidate, Change, Landing, Purpose
from tollgate.core.pauses import MAIN_IN_DOUBT, Pauses
from tollgate.core.state_view import StateView

# One pass writes about this many records, so that it never holds up the leader's loop.
RECORDS_PER_PASS = 1000
MAX_STEPS_PER_PUSH = 500
# The forge is asked about them in one go, which must be quick. A push ends with the step that reaches this.
MAX_PULL_REQUESTS_PER_PUSH = 20
# The priority of what the whole queue waits for.
FIRST = -(10**9)
# A control that flakes or straggles holds up every change behind its suspect. Past each of these numbers of
# changes, it gets one more copy.
CONTROL_COPY_AT = (16, 128)
# A control that fails on a prefix which has not landed may be failing because of that prefix.
MOST_FAILED_CONTROLS_AHEAD = 3
# After a control has failed on main, a short outage gets this long to end.
CONTROL_RETRY_SECONDS = 5.0
# When a control fails on main, main also runs the tests of some other changes from the front of the queue.
MOST_OTHERS, OTHERS_AMONG = 3, 32
FAILS_WITHOUT_IT = "its tests failed three times, and fail without it too, while other changes' tests pass"


class Planner:
    def __init__(self, config: Config, ledger: Ledger, pauses: Pauses) -> None:
        self._state = ledger.state
        self.state: StateView = ledger.state
        self.shards = config.shards
        # A squashed commit holds one change, so no pass can carry another.
        self.max_carry = 1 if config.repo.merge_method == "squash" else config.queue.max_carry
        self._ledger, self._pauses = ledger, pauses
        self._pass_began = 0
        self._main_is_fresh = False
        self._reading_main = False

    def begin_pass(self, *, main_is_fresh: bool) -> None:
        self._pass_began, self._main_is_fresh = self._state.index, main_is_fresh
        if main_is_fresh or self._pauses.find(*MAIN_IN_DOUBT):
            self._reading_main = False

    @property
    def now(self) -> float:
        return self._ledger.now

    @property
    def spent(self) -> bool:
        """Stop planning: another pass follows at once."""
        return self._state.index - self._pass_began >= RECORDS_PER_PASS

    @property
    def verdict_is_near(self) -> bool:
        """A rejection waits only for the origin's main to be read."""
        return self._reading_main

    @property
    def capacity(self) -> int:
        """How many builds the pool can run at once."""
        return self._pauses.workers // self.shards

    @property
    def free_workers(self) -> int:
        """The workers that no live build holds or waits for. It is negative if builds must wait."""
        return self._pauses.workers - self._ledger.workers_wanted

    @property
    def room(self) -> int:
        """How many more whole builds would start without waiting for workers."""
        return self.free_workers // self.shards

    @fatal_errors
    def failures(self, candidate: Candidate) -> list[Build]:
        """The failed builds that could reject the candidate's change, oldest first."""
        return rules.failures(self._state, candidate, self._pauses.machines)

    @fatal_errors
    def extend(self, parent: Candidate, change: Change) -> Candidate:
        """`parent` plus `change`: the one that exists, or a new one. Nothing is merged until it is needed."""
        state = self._state
        rules.check_extension(state, parent, change)
        if candidate := state.child(parent, change.id):
            return candidate
        id, lacks_parent = state.next_candidate, rules.lacks_parent(state, parent, change)
        self._ledger.write(r.Extended(self.now, id, parent.id, change.id, lacks_parent))
        return state.candidates[id]

    def assemble(self, candidate: Candidate) -> None:
        """Has the candidate merged, to learn of a conflict. `start` does so too."""
        if not (candidate.tree or candidate.broken):
            self._ledger.effects.append(Assemble(candidate.id))

    @fatal_errors
    def start(
        self,
        candidate: Candidate,
        kind: BuildKind,
        priority: int,
        why: str,
        *,
        fail_fast: bool = True,
        only: Collection[int] = (),
        purpose: Purpose = "queue",
    ) -> Build:
        """A lower `priority` gets workers first. On a broken candidate the build fails at once.

        A scout may run `only` some shards. It holds that many workers, and its pass clears nothing else.
        """
        state, only = self._state, tuple(sorted(set(only)))
        rules.check_start(state, candidate, kind, only, self.shards)
        if len(only) == self.shards:
            only = ()
        base = bases.of_chain_build(state, candidate, self.max_carry) if kind == "chain" else None
        planned = self._planned(candidate, kind, priority, why, base or bases.of_main(state))
        return self._begin(replace(planned, fail_fast=fail_fast, only=only, purpose=purpose))

    def _planned(
        self, candidate: Candidate, kind: BuildKind, priority: int, why: str, base: bases.Base
    ) -> r.Planned:
        state = self._state
        return r.Planned(
            at=self.now,
            build=state.next_build,
            kind=kind,
            candidate=candidate.id,
            base=base.commit,
            landed_since=state.root.depth - base.depth,
            job=state.job,
            shards=self.shards,
            fail_fast=True,
            priority=priority,
            why=why,
        )

    def _begin(self, planned: r.Planned) -> Build:
        self._ledger.write(planned)
        build, candidate = self._state.builds[planned.build], self._state.candidates[planned.candidate]
        if candidate.broken:
            self._ledger.fail(build, candidate.broken)
        elif candidate.tree:
            self._ledger.dispatch(build)
        else:
            self.assemble(candidate)
        return build

    @fatal_errors
    def prioritize(self, build: Build, priority: int) -> None:
        """Moves a build that still waits for its merge or for workers."""
        if build.state == "waiting" and build.priority != priority:
            self._ledger.write(r.Prioritized(self.now, build.id, priority))
            if build.attempt:
                self._ledger.dispatch(build)
            else:
                self.assemble(self._state.candidates[build.candidate])

    @fatal_errors
    def suspect(self, candidate: Candidate, priority: int) -> float | None:
        """Starts what a verdict on this candidate's change needs and lacks: a control, then its own build.

        Call it for as long as the change is expected to fail, and before any `start` on the candidate.
        Returns when to call it again, if it has put something off.
        """
        state = self._state
        rules.check_start(state, candidate, "chain", (), self.shards)
        failed = self.failures(candidate)
        if candidate.broken or state.passed(candidate) or rules.is_unbuildable(failed):
            return None
        own = [*failed, *(build for build in state.chain_builds(candidate) if build.live)]
        earlier = controls.of(state, candidate)
        for build in (*earlier, *own):
            self.prioritize(build, min(priority, build.priority))
        if any(controls.stands_beside(state, control, build) for control in earlier for build in own):
            return None
        base = bases.of_chain_build(state, candidate, self.max_carry)
        if not any(controls.can_serve_again(state, control, base.depth) for control in earlier):
            if (due := self._next_control_at(candidate, earlier)) != self.now:
                return due
            self._start_controls(candidate, priority, base)
        self.start(candidate, "chain", priority, "It is expected to fail, and this build decides it")
        return None

    def _next_control_at(self, suspect: Candidate, earlier: Sequence[Build]) -> float | None:
        """None: not before some other build has ended."""
        state, failed = self._state, [each for each in earlier if each.state == "failed"]
        if suspect.parent != state.root_id:
            return self.now if len(failed) < MOST_FAILED_CONTROLS_AHEAD else None
        if suspect.change not in state.doubt.failing:
            return self.now
        under_way = any(each.live and each.kind == "main" for each in state.builds_of(state.root))
        if state.health == "red" or (under_way and state.doubt.failing[suspect.change or 0] > 1):
            return None
        if rules.verdict(state, suspect, self._pauses.machines):
            return None
        due = (failed[-1].ended_at or 0) + CONTROL_RETRY_SECONDS if failed else self.now
        # A clock that went back must not put it off.
        return due if self.now < due <= self.now + CONTROL_RETRY_SECONDS else self.now

    def _start_controls(self, suspect: Candidate, priority: int, base: bases.Base) -> None:
        state = self._state
        ahead, change = state.candidates[suspect.parent or 0], state.changes[suspect.change or 0]
        is_in_doubt = ahead is state.root and change.id in state.doubt.failing
        holds_up = min(len(state.queue) - state.position(change), self.capacity)
        for _ in range(1 if is_in_doubt else 1 + bisect_left(CONTROL_COPY_AT, holds_up)):
            self._start_control(
                ahead, change, priority, f"runs the tests of change {change.id} without it", base
            )
        for other in self.others_to_try(change) if is_in_doubt else ():
            self.test_main(other, f"tells whether main fails only the tests of change {change.id}")

    def others_to_try(self, change: Change | None) -> list[Change | None]:
        """Whose tests tell best whether main fails for more than this change. None: main's own."""
        state = self._state
        front = [state.changes[id] for id in state.queue[:OTHERS_AMONG] if not change or id != change.id]
        failing = (each for each in front[1:] if _failed_last(state.builds_of(each)))
        others: list[Change | None] = [*front[:1], *failing]
        others = others[:MOST_OTHERS]
        # Until something has landed, main's own diff is empty. A job may fail for that alone.
        return [*others, None] if state.root.depth or not others else others

    @fatal_errors
    def test_main(self, change: Change | None, why: str) -> None:
        """Has main run the tests of this change, or with None its own. Policies leave this to the core."""
        self._start_control(self._state.root, change, FIRST, why, bases.of_main(self._state))

    def _start_control(
        self, ahead: Candidate, change: Change | None, priority: int, why: str, base: bases.Base
    ) -> None:
        state = self._state
        # Several changes may lack what the job demands of a diff, and so look like a red main. The diffs
        # that have landed had it.
        with_landed = state.doubt.was_red if change else state.root.depth > 0
        planned = self._planned(ahead, "main", priority, why, base)
        subject = change.id if change else None
        self._begin(replace(planned, purpose="control", subject=subject, with_landed=with_landed))

    @fatal_errors
    def cancel(self, build: Build, why: str) -> None:
        if build.live:
            self._ledger.cancel(build, why)

    @fatal_errors
    def cancel_above(self, candidate: Candidate, why: str) -> None:
        """Cancels every chain build on top of `candidate`, but not its own."""
        for above in self._state.subtree(candidate):
            if above is not candidate:
                for build in self._state.chain_builds(above):
                    self.cancel(build, why)

    @fatal_errors
    def land(self, builds: Sequence[Build]) -> bool:
        """Begins to land these passes, each on top of the last. False: not now, so propose it again."""
        state, pauses = self._state, self._pauses
        if state.landing is not None or self.now < pauses.retry_at:
            return False
        # After a refusal, go one by one to find the commit that the host objects to.
        builds = builds[: 1 if pauses.find("push_refused") else MAX_STEPS_PER_PUSH]
        steps, pull_requests = [], 0
        for step in rules.landing_steps(state, builds, self.max_carry):
            if not pauses.may_decide(urgent=all(state.changes[id].urgent for id in step.changes)):
                break
            if pull_requests >= MAX_PULL_REQUESTS_PER_PUSH or not pauses.held.keys().isdisjoint(step.changes):
                break
            pull_requests += sum(bool(state.changes[id].pull) for id in step.changes)
            steps.append(step)
        if steps:
            landing = Landing(f"{state.epoch}.{state.index + 1}", state.main, tuple(steps))
            self._ledger.write(r.LandingIntended(self.now, landing))
            self._ledger.effects.append(Push(landing))
        return bool(steps)

    @fatal_errors
    def reject(self, build: Build) -> bool:
        """Fails the head of the queue, of which this is a failure. False: not now, so propose it again.

        The deciding build may be a later one, that ran beside a control.
        """
        state, pauses = self._state, self._pauses
        if state.landing is not None:
            return False
        rules.check_rejection(state, build, pauses.machines)
        change = state.changes[state.queue[0]]
        verdict = rules.verdict(state, state.candidates[build.candidate], pauses.machines)
        if not verdict or pauses.find("push_refused") or not pauses.may_decide(urgent=change.urgent):
            return False
        if not self._main_is_fresh:
            if not self._reading_main:
                self._reading_main = True
                self._ledger.effects.append(ReadMain())
            return False
        self._ledger.write(_rejection(self.now, change, verdict, state.main))
        self.explain(change, change.because_of, change.evidence)
        self._ledger.cancel_void()
        return True

    @fatal_errors
    def explain(self, change: Change, because_of: Sequence[int], evidence: Sequence[str]) -> None:
        """Says why a change fails, before its verdict or after. The last word stays with it for good.

        It does nothing for a change that has merged, was withdrawn or is archived, or if nothing is new.
        The search for a partner checks what a policy says, and may overrule it.
        """
        is_settled = change.searched and change.finding
        if change.id in self._state.changes and change.state in ("queued", "failed") and not is_settled:
            told = explanation(self._state, change, because_of, evidence)
            if told != (change.because_of, change.evidence):
                self._ledger.write(r.Explained(self.now, change.id, *told))


def _failed_last(builds: Sequence[Build]) -> bool:
    return [build.state for build in builds if build.state in ("passed", "failed")][-1:] == ["failed"]


def _rejection(now: float, change: Change, verdict: rules.Verdict, main: str) -> r.Rejected:
    build, control = verdict
    note = FAILS_WITHOUT_IT if control and control.state == "failed" else ""
    return r.Rejected(now, change.id, build.id, main, control.id if control else None, note)
