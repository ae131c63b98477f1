"""Takes the policy's place while main is red: tries each change alone, and lands a head that passes."""

from collections.abc import Sequence
from itertools import takewhile

from tollgate.base.config import Config
from tollgate.core.model import FIRST, Build, Candidate, Change
from tollgate.core.planner import Planner
from tollgate.core.policy import Idle, Memory
from tollgate.core.views import StateView
from tollgate.policy.landing import end_front

PROMPT_TRIES = 2
# A queued change's builds stay in the state, so even the head's tries must thin out.
EAGER_TRIES = 16
LEAST_WAIT_SECONDS = 10.0
# Each change of a deep stack costs as much as the stack, so a step lays out only about so many merges.
MERGES_PER_STEP = 5000
# A step looks at so many of the newest changes, and sweeps as many of the others.
CHANGES_PER_STEP = 64


class FixSearch(Idle):
    def __init__(self, config: Config, state: StateView, memory: Memory) -> None:
        super().__init__(config, state, memory)
        self._state, self._selects_tests = state, config.selects_tests
        # By change: its candidate on main with only its parents, or the first broken one on the way there.
        self._alone: dict[int, Candidate] = {}
        self._merges = 0
        # The first build that it has not looked at, and its own tries, of which the last may be live.
        self._seen = 0
        self._tries: list[Build] = []
        # How many changes from the back of the queue its sweep has come, and whether one has ever ended.
        self._swept, self._has_swept = 0, False

    def plan(self, planner: Planner) -> float | None:
        state, self._merges = self._state, 0
        new = map(state.builds.get, range(self._seen, state.next_build)) if self._seen else state.live()
        for build in filter(None, new):
            if build.purpose == "fix_search" and build.kind == "chain":
                self._tries.append(build)
            elif build.state == "waiting" and build.kind != "main":
                planner.cancel(build, "main is red")
        self._seen = state.next_build
        self._land_first_pass(planner)
        self._end_broken_front(planner)
        if not (head := state.head):
            return None
        failed = [
            each for each in state.builds_of(state.root) if each.kind == "main" and each.state == "failed"
        ]
        latest = max(failed, key=lambda each: each.ended_index, default=None)
        # The head may have been promoted as the fix, and main may need several. After them the newest are
        # the likeliest.
        promoted = list(
            takewhile(_is_promoted, map(state.changes.__getitem__, state.queue[: planner.max_carry]))
        )
        self._try(planner, self._alone_on_main(planner, head), latest, FIRST + 1, keeps_trying=bool(promoted))
        for count in range(2, len(promoted) + 1):
            self._try(planner, self._on_main(planner, promoted[:count]), latest, FIRST + 1, keeps_trying=True)
        while self._tries and not self._tries[-1].live:
            self._tries.pop()
        is_searching = bool(self._tries) or state.next_build > self._seen
        end = len(state.queue) - self._swept
        older = state.queue[max(0, end - 2 * CHANGES_PER_STEP) : max(0, end - CHANGES_PER_STEP)]
        # In the smallest pool, one try waits for its turn between the retests of main.
        for change in map(state.changes.__getitem__, reversed([*older, *state.queue[-CHANGES_PER_STEP:]])):
            if planner.spent or (planner.room <= 0 and is_searching):
                return None
            if self._merges > MERGES_PER_STEP:
                return planner.now
            tried = self._alone_on_main(planner, change)
            priority = FIRST + 1 if change is head else -change.id
            is_searching |= self._try(planner, tried, latest, priority, keeps_trying=change is head)
        self._swept = self._swept + CHANGES_PER_STEP if end > 2 * CHANGES_PER_STEP else 0
        self._has_swept |= not self._swept
        return None if self._has_swept else planner.now

    def _land_first_pass(self, planner: Planner) -> None:
        state, front = self._state, list[Candidate]()
        for id in state.queue:
            if not (candidate := state.child(front[-1] if front else state.root, id)):
                return
            front.append(candidate)
            passes = [each for each in state.chain_builds(candidate) if each.state == "passed"]
            may_land = passes and planner.may_land_together(state.queue[: len(front)])
            # The first may show too little to carry the others.
            if may_land and (passed := next(filter(self._can_land, passes), None)):
                planner.land([passed])
                return

    def _end_broken_front(self, planner: Planner) -> None:
        """Fails first changes that no test could clear, where they hold up others that could land.

        A fix may wait behind one that the host refuses. If jobs select their tests, main may be well for the
        next change. Otherwise nothing could land anyway, and the fix may also end a conflict.
        """
        state = self._state
        if not (self._selects_tests or state.refused_front):
            return
        on_main = (planner.extend(state.root, state.changes[id]) for id in state.queue[:CHANGES_PER_STEP])
        if broken := [*takewhile(lambda each: each.broken, on_main)]:
            for candidate in (each for each in broken if not planner.failures(each)):
                planner.start(candidate, "chain", FIRST, "It can't be merged", purpose="fix_search")
            end_front(planner, lambda each: planner.failures(each)[0])

    def _can_land(self, build: Build) -> bool:
        state = self._state
        lineage = state.lineage(state.candidates[build.candidate], state.root.depth)
        return all(state.can_land(build, each) for each in lineage)

    def _alone_on_main(self, planner: Planner, change: Change) -> Candidate:
        known = self._alone.get(change.id)
        if known is None or known.void:
            known = self._alone[change.id] = self._on_main(planner, self._state.with_parents(change))
        return known

    def _on_main(self, planner: Planner, changes: Sequence[Change]) -> Candidate:
        candidate = self._state.root
        for change in changes:
            self._merges += 1
            if (candidate := planner.extend(candidate, change)).broken:
                break
        return candidate

    def _try(
        self,
        planner: Planner,
        candidate: Candidate,
        main_failure: Build | None,
        priority: int,
        *,
        keeps_trying: bool,
    ) -> bool:
        """Returns whether it started a build."""
        state = self._state
        tries = [each for each in state.chain_builds(candidate) if each.state not in ("cancelled", "lost")]
        tries = [each for each in tries if state.can_land(each, candidate)]
        passes = (
            each
            for each in tries
            if each.state == "passed" and each.started_index > state.main_trouble.well_until
        )
        if candidate.broken or any(each.live for each in tries) or any(map(self._can_land, passes)):
            return False
        failed = [each for each in tries if each.state == "failed"]
        if not _deserves_a_try(failed, main_failure, planner.now, keeps_trying=keeps_trying):
            return False
        planner.start(
            candidate, "chain", priority, "looks for a change that repairs main", purpose="fix_search"
        )
        return True


def _is_promoted(change: Change) -> bool:
    """A promotion that moves nothing leaves the place as it was."""
    return change.place < 0 or change.urgent or bool(change.promoted_by)


def _deserves_a_try(
    failed: list[Build], main_failure: Build | None, now: float, *, keeps_trying: bool
) -> bool:
    """A failure that is not plainly main's own may be a flake of the fix, or an outage's."""
    if not failed:
        return True
    last = failed[-1]
    if keeps_trying and len(failed) < EAGER_TRIES:
        # It may have been promoted as the fix, so at first it is tried as often as main is.
        return len(failed) < PROMPT_TRIES or (main_failure is not None and main_failure.id > last.id)
    test = last.failure and last.failure.test
    is_mains = test and main_failure and main_failure.failure and test == main_failure.failure.test
    if is_mains and not keeps_trying:
        return False
    first_ended, last_ended = failed[0].ended_at or 0, last.ended_at or 0
    # The wait between tries doubles.
    return len(failed) < PROMPT_TRIES or now - last_ended > last_ended - first_ended + LEAST_WAIT_SECONDS
