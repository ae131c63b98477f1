"""All that a policy can do. `rules` checks each verb, and raises `RuleViolation` if it is not allowed."""

from collections.abc import Collection, Sequence
from itertools import takewhile
from typing import NamedTuple

from msgspec.structs import replace

from tollgate.base.config import Config
from tollgate.core import records as r
from tollgate.core import rules
from tollgate.core.effects import Assemble
from tollgate.core.landing.landings import HandMerges, Landings, explain
from tollgate.core.landing.refusals import Refusals
from tollgate.core.ledger import Ledger, fatal_errors
from tollgate.core.model import FIRST, Build, BuildKind, Candidate, Change, Focus, Purpose
from tollgate.core.pausing.pauses import Pauses
from tollgate.core.proof import controls
from tollgate.core.proof.control_planner import ControlPlanner
from tollgate.core.proof.early_planner import ShortRulePlanner, Starts
from tollgate.core.proof.early_verdict import ShortRule
from tollgate.core.proof.forecast import Lengths
from tollgate.core.proof.four_steps import Proof
from tollgate.core.proof.full_planner import PROMPT_TRIES, FullProofPlanner, Needs
from tollgate.core.proof.full_proof import untried_machine
from tollgate.core.selection import diffs
from tollgate.core.views import StateView

# One pass writes about this many records, so that it never holds up the leader's loop.
RECORDS_PER_PLAN = 1000
# A failure counts as one more record for so many parents, since it goes through them all several times.
PARENTS_A_RECORD = 50
# The full proof of a suspect that holds up more changes than this does not wait for its first control.
HURRY_FROM = 16
# The full proof also starts spare builds, while more than one in so many workers is free.
SPARES_FROM = 10
# With so many queued, the first change's proof is planned only on news, or after this share of a run.
RESTS_FROM, LONGEST_REST = 128, 0.03
DECIDES = "It is expected to fail, and this build decides it"


class _PutOff(NamedTuple):
    """A call of `Planner.suspect` that is to be repeated when it is `due`."""

    due: float
    priority: int
    copies: int | None
    is_likely: bool


class Planner:
    def __init__(self, config: Config, ledger: Ledger, pauses: Pauses) -> None:
        self._state = ledger.state
        self.state: StateView = ledger.state
        self.follow_jobs(ledger.job_sets.main)
        # A squashed commit holds one change, so no pass can carry another.
        self.max_carry = 1 if config.repo.merge_method == "squash" else config.queue.max_carry
        self._ledger, self._pauses = ledger, pauses
        # A team's own CI counts as one machine, and may not stop a run that the gate has cancelled.
        self._may_be_early = not (config.queue.confirm_first or config.ci)
        # Only the core starts controls. A policy calls `suspect` instead.
        self.controls = ControlPlanner(ledger, pauses)
        self.hand_merges = HandMerges(ledger, has_forge=bool(config.forge))
        self._lengths = Lengths()
        self._plan_began = self._for_parents = 0
        self.refusals = Refusals(ledger, pauses)
        self._landings = Landings(config, ledger, pauses, self.hand_merges, self.refusals)
        # Each suspect's candidate maps to the call of `suspect` that is due next.
        self._put_off: dict[int, _PutOff] = {}
        # It has the circumstances in which the first change's proof was last planned, when that was, and when
        # it is next due if they stay the same.
        self._head_rest: tuple[tuple[int, ...], float, float] = ((), 0.0, 0.0)

    def follow_jobs(self, of_main: Config) -> None:
        self.shards = of_main.shards
        # The jobs of these shards are expected to honour a `Focus`.
        self.focusing_shards = of_main.focusing_shards

    def begin_planning(self, *, main_is_fresh: bool) -> None:
        self._plan_began, self._for_parents = self._state.index, 0
        self._landings.begin_planning(main_is_fresh=main_is_fresh)

    @property
    def now(self) -> float:
        return self._ledger.now

    @property
    def spent(self) -> bool:
        """Whether the policy has written enough for now. It should stop, and is called again at once."""
        return self._state.index - self._plan_began + self._for_parents >= RECORDS_PER_PLAN

    @property
    def verdict_is_near(self) -> bool:
        """Whether a rejection waits only for the origin's main to be read."""
        return self._landings.is_reading_main

    @property
    def waiting_places(self) -> int:
        """How many changes at the front may not end until a later one passes. A window begins behind them."""
        state = self._state
        if state.refused_front:
            on_main = (state.child(state.root, id) for id in state.queue)
            return len([*takewhile(lambda each: each and self.failures(each), on_main)])
        if state.head and state.head.taken_along:
            return len([*takewhile(lambda id: state.changes[id].urgent, state.queue)])
        return 0

    @property
    def capacity(self) -> int:
        """How many builds the pool can run at once."""
        return self._pauses.workers // self.shards

    @property
    def verdict_context(self) -> rules.VerdictContext:
        return rules.VerdictContext(self._pauses.machines, self.capacity, self.now, self._may_be_early)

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
    def is_proven(self, candidate: Candidate) -> bool:
        """Whether it has all that a verdict needs. If not, `suspect` will start one more build of it."""
        return rules.verdict(self._state, candidate, self.verdict_context) is not None

    @property
    def is_large(self) -> bool:
        return self.capacity >= rules.LARGE_FROM

    def may_carry(self, change: Change, carried: Change) -> bool:
        """In a pause, the pass of an ordinary change can't land an urgent one."""
        return change.urgent or not carried.urgent or self._pauses.may_decide(urgent=False)

    def may_land_together(self, changes: Sequence[int]) -> bool:
        return len(changes) <= self.max_carry or rules.mends_as_a_stack(self._state, changes)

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
        focus: Focus | None = None,
    ) -> Build:
        """A lower `priority` gets workers first. On a broken candidate the build fails at once.

        A scout may run `only` some shards. It holds that many workers, and its pass clears nothing else.
        It may also have a `focus`. Its pass then speaks only for the tests that it `confirms`.
        """
        state, only = self._state, tuple(sorted(set(only)))
        rules.check_start(state, candidate, kind, only, self.shards)
        if focus:
            rules.check_focus(kind, focus)
        # A policy counts in the shards of main's jobs, and a candidate behind an edit has others.
        shards = self._ledger.job_sets.shards(state.jobs_of(candidate))
        only = tuple(sorted({shard % shards for shard in only})) if len(only) < self.shards else ()
        if focus and not focus.then_rest:
            only = only or tuple(range(shards))
        elif len(only) == shards:
            only = ()
        base = diffs.base_for(state, candidate) if kind == "chain" else diffs.main_as_base(state)
        planned = self._ledger.planned(candidate, kind, priority, why, base)
        planned = replace(planned, fail_fast=fail_fast, only=only, purpose=purpose)
        return self._ledger.begin(replace(planned, focus=focus) if focus else planned)

    @fatal_errors
    def scout_old_jobs(self, edit: Candidate, priority: int, why: str) -> Build:
        """Runs the jobs from before an edit on its tree. Like any scout, it is only a hint."""
        rules.check_start(self._state, edit, "scout", (), self.shards)
        rules.require(edit.replaces, "that candidate does not edit the jobs")
        planned = self._ledger.planned(edit, "scout", priority, why, diffs.main_as_base(self._state))
        shards = self._ledger.job_sets.shards(edit.replaces)
        return self._ledger.begin(replace(planned, job=edit.replaces, shards=shards, purpose="other_jobs"))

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
    def suspect(
        self, candidate: Candidate, priority: int, copies: int | None = None, *, is_likely: bool = False
    ) -> float | None:
        """Starts what a verdict on this candidate's change needs and lacks: its own builds, and controls.

        Call it for as long as the change is expected to fail, and before any `start` on the candidate.
        With `copies`, it keeps that many controls running whenever one is needed.
        A large pool starts many at the second failure of this very tree, or at once if a defect `is_likely`.
        Returns when to call it again, if it has put something off.
        """
        state = self._state
        rules.check_start(state, candidate, "chain", (), self.shards)
        self._put_off.pop(candidate.id, None)
        failed = self.failures(candidate)
        if candidate.broken or state.passed(candidate) or rules.is_unbuildable(failed):
            return None
        for build in (*controls.of(state, candidate), *state.chain_builds(candidate)):
            if build.priority > priority:
                self.prioritize(build, priority)
        starts = self._start_for_short_rule(candidate, priority, copies or 1, is_likely=is_likely)
        proof = Proof.of(state, candidate)
        is_early = rules.may_fail_early(state, candidate, self.verdict_context) and (
            bool(starts) if self.is_large else self._expects_four_steps(proof)
        )
        needs = self._needs(candidate, FullProofPlanner(proof, failed, self.now), is_early=is_early)
        asked = copies
        if needs.next_round_at or (is_early and self.is_large):
            # The copies of one round would count once.
            copies = 1
        due = self._start_controls(candidate, needs, priority, copies) if needs.controls_first else None
        for _ in range(needs.builds):
            self.start(candidate, "chain", priority, DECIDES)
        if not needs.controls_first:
            due = self._start_controls(candidate, needs, priority, copies)
        if due := min(filter(None, [due, needs.next_round_at, starts and starts.wake_at]), default=None):
            self._put_off[candidate.id] = _PutOff(due, priority, asked, is_likely)
        return due

    def suspect_head(self, head: Candidate) -> float | None:
        """Calls `suspect` for the first change at every step, or in a long queue only on news of it."""
        state, ledger = self._state, self._ledger
        if len(state.queue) < RESTS_FROM or state.main_trouble.failing:
            return self.suspect(head, FIRST)
        circumstances = (head.id, state.excused_count, state.blame_from)
        seen, since, until = self._head_rest
        if not (ledger.quiet_change == head.change and seen == circumstances and since <= self.now < until):
            ledger.quiet_change, until = head.change, self.now + LONGEST_REST * state.trend.median_run_seconds
            until = min(until, self.suspect(head, FIRST) or until)
            self._head_rest = circumstances, self.now, until
        return until if until > self.now else None

    def _start_for_short_rule(
        self, suspect: Candidate, priority: int, copies: int, *, is_likely: bool
    ) -> Starts | None:
        """In a large pool, starts what the short rule lacks. Returns None if that rule can't apply.

        Those builds count towards the full proof too, so they also start if that must come first.
        """
        state = self._state
        if not self.is_large:
            return None
        proof = Proof.of(state, suspect)
        rule = ShortRule(proof, self.now)
        # A second try at a hang would cost a whole limit.
        is_likely = is_likely or any(each.reason == "timeout" for each in proof.failures)
        if not (is_likely or len(proof.failures) >= PROMPT_TRIES) or rule.is_vetoed:
            return None
        change = state.changes[suspect.change or 0]
        starts = ShortRulePlanner(proof, self.now, copies - 1, change, self._lengths).starts()
        for _ in range(starts.builds):
            self.start(suspect, "chain", priority, DECIDES)
        if starts.controls:
            self.controls.start_round(suspect, priority, starts.controls)
        return starts

    def _expects_four_steps(self, proof: Proof) -> bool:
        """Whether a small pool can expect an early verdict, since nothing hints at other trouble."""
        if not proof.failures or (proof.passed_controls and untried_machine(proof)):
            return False
        return not ShortRule(proof, self.now).sees_trouble

    def _needs(self, suspect: Candidate, full_planner: FullProofPlanner, *, is_early: bool) -> Needs:
        """What the full proof needs. If that is expected to follow the verdict, nothing is spent on haste."""
        if is_early and not self.is_large:
            return full_planner.needs_for_four_steps()
        in_a_hurry = not is_early and (self.is_large or self.controls.holds_up(suspect) > HURRY_FROM)
        return full_planner.needs(
            in_a_hurry=in_a_hurry,
            has_copies=in_a_hurry and self.is_large and full_planner.has_failed_again,
            has_room=self.room > self.capacity // SPARES_FROM,
            is_patient=is_early,
        )

    def _start_controls(
        self, candidate: Candidate, needs: Needs, priority: int, copies: int | None
    ) -> float | None:
        """Starts the controls that are lacking, or returns when to ask again."""
        wanted = needs.controls and max(needs.controls, copies or 1)
        if needs.serving >= wanted:
            return None
        if (due := self.controls.next_round_at(candidate)) is None:
            return None
        if (due := max(due, needs.controls_at)) > self.now:
            return due
        count = wanted - needs.serving if copies or wanted > 1 else None
        self.controls.start_round(candidate, priority, count)
        return None

    def resume_suspects(self) -> float | None:
        """Starts what `suspect` has put off, unless the policy has. Returns when more is due."""
        state = self._state
        for id, (due, priority, copies, is_likely) in list(self._put_off.items()):
            candidate = state.candidates.get(id)
            if not candidate or candidate.void or candidate is state.root:
                del self._put_off[id]
            elif due <= self.now:
                del self._put_off[id]
                if any(
                    each.live for each in (*state.chain_builds(candidate), *controls.of(state, candidate))
                ):
                    self.suspect(candidate, priority, copies, is_likely=is_likely)
                    # A policy that still finds it likely says so again.
                    if again := self._put_off.get(id):
                        self._put_off[id] = again._replace(is_likely=False)
        return min((each.due for each in self._put_off.values()), default=None)

    @fatal_errors
    def cancel(self, build: Build, why: str) -> None:
        """Cancels a build, unless the core has kept it for the proof of a pending verdict."""
        if build.live and not build.is_kept:
            self._ledger.cancel(build, why)

    @fatal_errors
    def cancel_above(self, candidate: Candidate, why: str) -> None:
        """Cancels every chain build and control on top of `candidate`, but not its own."""
        for above in self._state.subtree(candidate):
            if above is not candidate:
                for build in (*self._state.chain_builds(above), *controls.of(self._state, above)):
                    self.cancel(build, why)

    @property
    def may_land(self) -> bool:
        """Whether a push could begin now."""
        return self._landings.may_begin

    @fatal_errors
    def land(self, builds: Sequence[Build]) -> bool:
        """Begins one push of these builds, in the queue's order. False: not now, so propose it again.

        Each pass lands on top of the last. A failure behind one fails its change. The push may stop short.
        It may begin with a failure only if that has the reason `refused`, which `reject` does not take.
        """
        return self._landings.begin(builds, self.max_carry, self.verdict_context)

    @fatal_errors
    def reject(self, build: Build) -> bool:
        """Fails the head of the queue, of which this is a failure. False: not now, so propose it again.

        The verdict may cite another of its failures as the deciding build. `rules.verdict` chooses that.
        """
        if has_failed := self._landings.reject_head(build, self.verdict_context):
            self._for_parents += len(self._state.changes[build.change or 0].needs) // PARENTS_A_RECORD
        return has_failed

    @fatal_errors
    def explain(self, change: Change, because_of: Sequence[int], evidence: Sequence[str]) -> None:
        """Says why a change fails, before its verdict or after. The last word stays with it for good.

        It does nothing for a change that has merged, was withdrawn or is archived, or if nothing is new.
        The search for a partner checks what a policy says, and may overrule it.
        """
        explain(self._ledger, change, because_of, evidence)
