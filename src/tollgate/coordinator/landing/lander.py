"""The leader's one conversation with the origin: it watches main, pushes landings and sends endings.

It works in *turns*, one at a time. Under `repo.pushes_per_minute`, each push also waits for the *pace*.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from itertools import pairwise
from typing import Any, NamedTuple, TypeVar

import structlog

from tollgate.base.config import Repo
from tollgate.base.errors import TollgateError, Unavailable
from tollgate.coordinator.faults import Fault
from tollgate.coordinator.landing.branch_state import BranchState
from tollgate.coordinator.landing.outbox import PACED_TURNS
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.landing.takeover import Takeover
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.engine import Engine
from tollgate.core import rules
from tollgate.core.gate import Gate
from tollgate.core.model import MOST_FORCED_OFF, Build, Change, Landing, Pause
from tollgate.git.mirror.lost import Lost, ends_of_lost, still_lost
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.host_check import with_remedy
from tollgate.git.origin.origin import Fenced, LandingStep, MainMoved, Origin, PushRefused
from tollgate.git.origin.replicas import Lagging
from tollgate.packs.publish.added_content import AddedContent
from tollgate.runtime.idleness import stretched
from tollgate.runtime.tasks import Notifier, race

log = structlog.get_logger()

# An idle gate can poll this seldom, since an approval always looks at main first.
IDLE_POLL_SECONDS = 30.0
RETRY_SECONDS = 0.5
REFUSED_SECONDS = 10.0
STUCK_SECONDS = 4.0
CONFIRM_SECONDS = 30.0
ARRIVALS_SECONDS = 0.2
# A landing that waits for another server holds up a request for at most this long.
GIVE_WAY_SECONDS = 1.0

T = TypeVar("T")

# These are asked just before each push to main. After a no, each keeps the gate from proposing the same.
PassCheck = Callable[[Sequence[Build]], Awaitable[bool]]
ForgeCheck = Callable[[Sequence[Change]], Awaitable[bool]]
NOT_CLEARED = "the forge did not clear every pull request in it"


class _Objection(NamedTuple):
    why: str
    # If a server has lost content, these are the tree that adds it, and the candidate to build again.
    lacking: tuple[str, int] | None = None


class Lander:
    def __init__(
        self,
        repo: Repo,
        engine: Engine,
        mirror: Mirror,
        origin: Origin,
        assembler: Assembler,
        takeover: Takeover,
        pins: QueuePins,
        due: asyncio.Event,
        added: AddedContent,
        passes_stand: PassCheck | None,
        may_land: ForgeCheck | None,
    ) -> None:
        self._repo, self._engine, self._state = repo, engine, engine.state
        self._mirror, self._origin, self._assembler, self._takeover = mirror, origin, assembler, takeover
        self._pins, self._added = pins, added
        self._passes_stand, self._may_land = passes_stand, may_land
        # The lock is held while approvals are compared with main, so that none slips past a move of it.
        self.main_lock = asyncio.Lock()
        # It is notified when the outcome of a push becomes known.
        self.outcome_known = Notifier()
        # It is set when a turn must not wait for the next poll.
        self._due = due
        # This is the latest landing whose intent is stored. The flag says whether its push has begun.
        self._to_push: Landing | None = None
        self._is_landing = False
        self._is_asking_others = False
        # It is set if requests had the last turn that a landing wanted, since they must not starve it.
        self._gave_way = False
        self._intended_index = 0
        # A landing counts as a read, since it succeeds only on the main that the gate knows.
        self._reads = self._last_heeded_read = 0
        self._main_heard = Notifier()
        self._turn_began = time.monotonic()

    @property
    def _holds_branch(self) -> bool:
        return self._takeover.branch is BranchState.HOLDING

    @property
    def is_stuck(self) -> bool:
        """Whether a turn is overdue. A cut that drops packets gives no error until git's long timeout."""
        usual = self._repo.poll_seconds + PACED_TURNS * self._mirror.pace.turn_seconds
        return not self._is_asking_others and time.monotonic() - self._turn_began > usual + STUCK_SECONDS

    @property
    def is_pushing(self) -> bool:
        """Whether a landing is on its way to a host that took the last push. Git's timeout ends that."""
        return self._is_landing and not self._origin.failed_pushes

    @property
    def _holds_up_a_request(self) -> bool:
        return self._pins.outbox.has_unconfirmed_request and self._pins.needs_push

    def push(self, landing: Landing) -> None:
        """Has the next turn push this landing, whose intent is stored."""
        self._to_push, self._intended_index = landing, self._state.index
        self._due.set()

    def read_main(self) -> None:
        """Asks for a turn, since each reads main or lands on it."""
        self._due.set()

    def call_off_landing(self, why: str = "a request came before its push") -> bool:
        """Cancels a landing that only waits for its turn, so that a request can go first."""
        if not (self._state.landing and self._holds_branch) or self._is_landing:
            return False
        self._engine.submit(Gate.not_landed, why)
        self._announce_outcome(reread=False)
        return True

    async def run(self) -> None:
        while True:
            self._due.clear()
            self._turn_began = time.monotonic()
            try:
                with self._engine.faults.contained(self._work()):
                    await self._turn()
                rest = stretched(self._repo.poll_seconds, if_idle=IDLE_POLL_SECONDS)
                # A long rest must not look like a turn that is stuck.
                self._turn_began += rest - self._repo.poll_seconds
            except Fenced:
                raise
            except Unavailable as error:
                if self._engine.view.pauses.find("origin") != Pause("origin", str(error)):
                    log.warning("trouble with the origin", error=str(error))
                if isinstance(error, Fault) and self._state.landing:
                    # Its push may have been made. Moving the fence settles that.
                    self._takeover.retake()
                self._takeover.origin_failed(error)
                rest = REFUSED_SECONDS if self._takeover.branch is BranchState.REFUSED else RETRY_SECONDS
                if not isinstance(error, Lagging):
                    await self._takeover.lost_merges.look()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(rest):
                    await self._due.wait()

    def _work(self) -> str:
        if landing := self._state.landing:
            return f"the landing that begins with change {landing.changes[0]}"
        return "the work with the origin"

    async def _turn(self) -> None:
        """Takes hold of the branch if it must. Then each turn lands, or else reads main and sends endings."""
        if not self._holds_branch:
            await self._takeover.run(self._read)
            self._announce_outcome(reread=False)
            return
        is_urgent = self._to_push or (self._pins.outbox.is_awaited and self._pins.needs_push)
        if is_urgent and await self._push():
            return
        await self._read()
        # A landing that this read has let go cleans up too, and must not wait for that.
        if not (self._due.is_set() or self._state.landing):
            await self._pins.sweep()
            if self._pins.needs_push:
                await self._push()

    async def _push(self) -> bool:
        """Returns whether a landing was due. That is decided only when the pace allows a push."""
        async with self._mirror.pace.turn():
            await self._renew_intent()
            self._gave_way = bool(self._state.landing) and self._holds_up_a_request and not self._gave_way
            if self._gave_way:
                # A landing's push may be large, or wait for the host's hooks.
                await self._pins.clean_up()
                self._due.set()
                return True
            landing, self._to_push = self._to_push, None
            if landing and landing == self._state.landing:
                self._is_landing = True
                try:
                    await self._land(landing)
                finally:
                    self._is_landing = False
                if self._holds_up_a_request:
                    self._due.set()
                return True
            if not self._state.landing:
                await self._pins.clean_up()
            return False

    async def _renew_intent(self) -> None:
        """Under a pace, all that was decided during the wait for this turn goes in the same push."""
        if not self._mirror.pace.gap_seconds:
            return
        if self._state.index > self._intended_index and self.call_off_landing("it is renewed for its turn"):
            self._engine.step()
        if self._engine.view.planner.verdict_is_near and not self._state.landing:
            await self._read(follows_a_move=False)
        if self._state.landing and self._state.landing != self._to_push:
            await self._engine.stored()

    async def confirm_main(self) -> None:
        """Returns once the gate knows of every push to main that was made before the call."""
        before = self._state.main
        tip = await self._mirror.peek_main()
        reads = self._reads
        try:
            async with asyncio.timeout(CONFIRM_SECONDS):
                while tip not in (before, self._state.main) and self._last_heeded_read <= reads:
                    if not self._state.landing:
                        self._due.set()
                    await self._main_heard.wait()
        except TimeoutError:
            raise Unavailable("main has moved, and is being read: try again") from None

    async def forced_off(self, after: int) -> Lost:
        await self.confirm_main()
        return await still_lost(self._mirror, self._state.forced_off, self._assembler.require_main(), after)

    async def _read(self, compared: str | None = None, *, follows_a_move: bool = True) -> None:
        """Tells the gate of main. Each forced push up to `compared`, a later main, is on record already."""
        self._reads += 1
        main = await self._origin.read_main(self._engine.mark)
        if main.commit == self._state.main:
            self._report(main, [], [])
            return
        if not follows_a_move:
            # Following the move takes `main_lock`, whose holder may be waiting for the push that the caller
            # is about to make. So the next turn does it.
            self._due.set()
            return
        async with self.main_lock:
            queued = [self._state.changes[id] for id in self._state.queue]
            gone = await self._mirror.fetch(change.commit for change in queued)
            known = [change for change in queued if change.commit not in gone]
            outside = await self._mirror.ancestry.between([each.commit for each in known], [main.history])
            arrived = [change.id for change in known if change.commit not in outside]
            covered = set[str]().union(*(change.covers for change in known if change.commit in outside))
            if self._state.main and main.commit != self._state.recovered_landing:
                log.warning("main was moved from outside the gate", before=self._state.main, now=main.commit)
                if lost := await ends_of_lost(self._mirror, compared or self._state.main, main):
                    self._engine.submit(Gate.forced_off, lost[:MOST_FORCED_OFF])
                await self._takeover.lost_merges.follow(main, may_have_lost=bool(lost))
            await self._report_in_turns(main, arrived)
            self._report(main, arrived, reached := sorted(covered.difference(outside)))
            if reached:
                self._pins.sweep_soon()

    async def _report_in_turns(self, main: Main, arrived: list[int]) -> None:
        """Tells of the changes that have arrived on main. Thousands at once would outlast the lease."""
        began = time.monotonic()
        for id in arrived:
            self._engine.submit(Gate.arrived, main.commit, id)
            if time.monotonic() - began > ARRIVALS_SECONDS:
                self._engine.submit(lambda gate, _: gate.main_may_have_moved())
                await self._engine.stored()
                began = time.monotonic()

    def _report(self, main: Main, arrived: list[int], reached: list[str]) -> None:
        jobs = self._assembler.jobs_files.in_tree(main.tree)
        self._engine.submit(Gate.main_read, main.commit, main.tree, arrived, reached, jobs)
        self._heed(main)
        self._engine.step()

    def _heed(self, main: Main) -> None:
        if main.commit == self._state.main:
            self._assembler.set_main(main)
            self._last_heeded_read = self._reads
        self._main_heard.notify()

    async def _land(self, landing: Landing) -> None:
        """Merges the landing again, checks it and pushes it. The gate hears only a certain outcome."""
        state, submit = self._state, self._engine.submit
        try:
            steps = await self._steps(landing)
        except TollgateError as error:
            submit(Gate.not_landed, str(error))
            self._announce_outcome(reread=True)
            await self._check_trees(landing)
            return
        try:
            pins, parcel, keeping = await self._pins.cleanup(landing)
            if not await self._may_push(landing):
                return
            self._reads += 1
            own_endings = partial(self._pins.outbox.foresee, landing)
            commits, main = await self._origin.land(
                self._engine.mark, landing.id, landing.base, steps, pins, *parcel, own_endings, keeping
            )
        except Fenced:
            raise
        except PushRefused as refusal:
            submit(Gate.not_landed, with_remedy(refusal), refused=not isinstance(refusal, MainMoved))
            self._announce_outcome(reread=isinstance(refusal, MainMoved))
        except Unavailable as error:
            # It may yet happen. Moving the fence settles that, just as for a new leader.
            self._takeover.push_got_no_answer(landing, error)
            raise
        else:
            submit(Gate.landed, commits)
            self._pins.outbox.landed(parcel)
            self._heed(main)
            self._announce_outcome(reread=main.commit != state.main)

    async def _may_push(self, landing: Landing) -> bool:
        """The last checks before a push: three questions to other servers, and then one rule of the core's.

        If it returns False, the landing has been called off, by a check or by a request that came meanwhile.
        """
        checks = [self._check_content]
        if self._passes_stand:
            checks.append(partial(self._check_passes, self._passes_stand))
        if self._may_land:
            checks.append(partial(self._check_pull_requests, self._may_land))
        for check in checks:
            objection = await self._ask_others(landing, check(landing))
            if landing != self._state.landing:
                return False
            if objection:
                self._give_up(objection)
                return False
        if rules.has_late_pass(self._state, landing):
            self._give_up(_Objection("a change that it would have failed has passed after all"))
            return False
        return True

    async def _check_content(self, landing: Landing) -> _Objection | None:
        """Other servers must still have the LFS files and the submodules' commits that each tree adds."""
        builds = {step.tree: self._state.builds[step.build] for step in reversed(landing.all_steps)}
        trees = [self._state.root.tree or "", *(step.tree for step in landing.all_steps)]
        if dropped := await self._added.first_unconfirmed(list(pairwise(trees))):
            tree, why = dropped
            return _Objection(why, (tree, builds[tree].candidate))
        return None

    async def _check_passes(self, all_stand: PassCheck, landing: Landing) -> _Objection | None:
        """A team's own CI must not have contradicted any of the passes since."""
        passes = [self._state.builds[step.build] for step in landing.all_steps]
        return None if await all_stand(passes) else _Objection(NOT_CLEARED)

    async def _check_pull_requests(self, may_land: ForgeCheck, landing: Landing) -> _Objection | None:
        """The forge must still allow each pull request to merge."""
        changes = [self._state.changes[id] for step in landing.all_steps for id in step.changes]
        return None if await may_land(changes) else _Objection(NOT_CLEARED)

    def _give_up(self, objection: _Objection) -> None:
        if objection.lacking:
            tree, candidate = objection.lacking
            self._added.forget(tree)
            self._engine.submit(Gate.content_dropped, candidate, objection.why)
        else:
            self._engine.submit(Gate.not_landed, objection.why)
        self._announce_outcome(reread=False)

    async def _ask_others(self, landing: Landing, question: Coroutine[Any, Any, T]) -> T | None:
        """The answer, or None if a request has called the landing off, as it may until the push."""
        self._is_asking_others, self._is_landing = True, False
        try:
            return await race(question, self._until_called_off(landing))
        finally:
            self._is_asking_others, self._is_landing = False, True
            self._turn_began = time.monotonic()

    async def _until_called_off(self, landing: Landing) -> None:
        while landing == self._state.landing:
            try:
                async with asyncio.timeout(GIVE_WAY_SECONDS):
                    await self.outcome_known.wait()
            except TimeoutError:
                if self._holds_up_a_request:
                    self.call_off_landing()

    async def _steps(self, landing: Landing) -> list[LandingStep]:
        state, steps = self._state, []
        for step in landing.all_steps:
            if await self._assembler.tree_of(state.builds[step.build].candidate) != step.tree:
                raise TollgateError(f"merging again did not give the tree that build {step.build} tested")
            steps.append(LandingStep(step.build, step.tree, [state.changes[id] for id in step.changes]))
        return steps

    async def _check_trees(self, landing: Landing) -> None:
        """The gate can void a candidate whose merge has changed only while no landing is under way."""
        for step in landing.all_steps:
            await self._assembler.tree_of(self._state.builds[step.build].candidate)

    def _announce_outcome(self, *, reread: bool) -> None:
        """Wakes those who wait for a landing. With `reread`, nothing is decided until main is read."""
        if reread:
            self._engine.submit(lambda gate, _: gate.main_may_have_moved())
            self._due.set()
        self.outcome_known.notify()
        self._main_heard.notify()
