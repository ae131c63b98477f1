"""Takes approvals in batches: inspect the commits, pin them on the origin, then record them."""

import asyncio
import contextlib
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Sequence, Set

import msgspec

from tollgate.base.errors import Conflict, Overloaded, TollgateError, Unavailable, Undated
from tollgate.coordinator.approvals.applicants import Applicant, Line, Renewal
from tollgate.coordinator.approvals.class_caps import Batch, ClassCaps
from tollgate.coordinator.approvals.signatures import SignatureRule
from tollgate.coordinator.faults import NO_LONGER_LEADS
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.landing.lander import Lander
from tollgate.coordinator.landing.queue_pins import QueuePins
from tollgate.coordinator.merging.assembler import Assembler
from tollgate.coordinator.storage.archive import Archive
from tollgate.coordinator.storage.engine import Engine
from tollgate.core.appeals.returns import in_place_of, require_returnable, resting_on, return_key
from tollgate.core.appeals.work import name_of_work
from tollgate.core.classes.held_since import left_after
from tollgate.core.classes.membership import never_held
from tollgate.core.model import MOST_KEYS, Approval, Change, Membership
from tollgate.core.pausing.pauses import MAIN_MAY_HAVE_MOVED
from tollgate.core.pausing.wording import pause_in_words
from tollgate.core.requests import Requests, needs_of, not_doomed, queued_as, require_after, same_approval
from tollgate.forge.interface import VettedApproval
from tollgate.git.mirror.fetcher import SECONDS_A_COMMIT, Problems
from tollgate.git.mirror.inspection import CommitSpan, Inspected
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.mirror.surveyor import Survey
from tollgate.git.origin.push import PushRefused
from tollgate.git.origin.replicas import fetch_just_pushed
from tollgate.runtime.tasks import Background, both, race
from tollgate.runtime.turns import thin_out

# A batch is recorded in one turn of the event loop, so its approvals may cover only so many commits in all.
BATCH_COMMITS = 50_000
# A batch costs about as much as one approval. So while several are in hand, batches begin up to this far
# apart: less if the origin is quick, since each then costs little.
BATCH_SECONDS = 0.45
GAP_PER_FETCH_SECOND = 2
# With this many in hand, they are large enough without that.
CROWD = 50
# Under a pace, a batch is closed this long before it must be, so that its pins don't miss a landing's push.
SPARE_SECONDS = 0.2
MOST_WAITING = 20_000
MOST_QUEUED = 50_000


class Admission:
    def __init__(
        self,
        engine: Engine,
        archive: Archive,
        mirror: Mirror,
        assembler: Assembler,
        pins: QueuePins,
        lander: Lander,
        signatures: SignatureRule,
        places: ClassCaps,
        history: HistoryQueries,
    ) -> None:
        self.places, self._history = places, history
        self._engine, self._state = engine, engine.state
        self._archive, self._mirror, self._assembler = archive, mirror, assembler
        self._pins, self._lander, self._signatures = pins, lander, signatures
        self._to_fetch, self._to_weigh, self._to_inspect, self._to_admit = (Line() for _ in range(4))
        self._aside = Background()
        # These are in the order of their arrival.
        self._fetching: dict[Applicant, asyncio.Task[None]] = {}
        # While a large change is checked, its applicant and those built on it wait here, under its commit.
        self._surveys: dict[str, list[Applicant]] = {}
        self._unanswered: set[Applicant] = set()
        # Ids of failed pins are not used again in this term.
        self._next_id = 0
        # The last batch took this long until its pins were ready.
        self._inspection_seconds = 0.0
        # After the host has refused a push, the next pins only so many new commits.
        self._pins_a_push = MOST_QUEUED

    @property
    def index(self) -> int:
        return self._state.index

    async def submit(
        self,
        vetted: VettedApproval,
        *,
        member: Membership | None = None,
        is_undated: bool = False,
        replaces: Change | None = None,
        renews: Renewal | None = None,
    ) -> tuple[Change, bool]:
        """Returns the change, and whether it is new. That is no acknowledgement until it has been stored.

        An approval that `replaces` an ended change is refused unless that change may return.
        """
        if len(self._unanswered) >= MOST_WAITING:
            raise Overloaded(f"{MOST_WAITING} approvals are waiting to be taken: try again shortly")
        since = self.index if vetted.since is None else vetted.since
        applicant = Applicant(vetted, since, is_undated, replaces, renews)
        applicant.member = self._member_in_place_of(replaces) if replaces else member
        async with self.places.entering(applicant):
            self._unanswered.add(applicant)
            self._to_fetch.join([applicant])
            try:
                answer = await applicant.answer
            finally:
                self._unanswered.discard(applicant)
        await thin_out()
        return answer

    def _member_in_place_of(self, ended: Change) -> Membership | None:
        """After a check it waits its turn, and after a wrong verdict it does not."""
        member = ended.member and never_held(ended.member)
        turns = self.places.turns.get(member.name) if member and ended.left_for_check else None
        return msgspec.structs.replace(member, cap=turns.cap) if member and turns else member

    async def run(self) -> None:
        try:
            await race(
                self._keep_fetching(),
                self._keep_inspecting(),
                self._keep_admitting(),
                self._aside.run(),
                self.places.run(),
            )
        finally:
            for applicant in self._unanswered:
                applicant.refuse(Unavailable(NO_LONGER_LEADS))

    async def _keep_fetching(self) -> None:
        """Gets the next batch's commits while the last one is pinned, but does not wait out a slow fetch."""
        while True:
            batch, began = await self._to_fetch.take(), time.monotonic()
            await asyncio.wait([fetch := self._aside.start(self._fetch(batch))], timeout=BATCH_SECONDS)
            if len(self._to_fetch) >= CROWD:
                # A crowd's fetches would only compete with each other.
                await asyncio.wait([fetch], timeout=SECONDS_A_COMMIT * len(batch))
            if 1 < len(self._unanswered.difference(self._fetching)) < CROWD:
                took = time.monotonic() - began
                await asyncio.sleep(min(BATCH_SECONDS, GAP_PER_FETCH_SECOND * took) - took)

    async def _fetch(self, batch: list[Applicant]) -> None:
        """Makes sure of main too. Each goes on as soon as its own commit is here."""
        fetches: dict[Applicant, asyncio.Task[None]] = {}
        try:
            self._require_known_main()
            unpinned = {each.request.commit for each in batch}.difference(self._state.holders)
            with self._engine.faults.contained("approvals"):
                purged, _ = await both(
                    self._start_fetches(batch, unpinned, fetches), self._lander.confirm_main()
                )
        except TollgateError as error:
            for applicant in batch:
                applicant.obstacle = error
            self._to_admit.join(batch)
            return
        for applicant in batch:
            applicant.obstacle = applicant.obstacle or purged.get(applicant.request.commit)
        self._fetching |= fetches
        some_ended = asyncio.Event()
        for fetch in fetches.values():
            fetch.add_done_callback(lambda _: some_ended.set())
        while not self._fetching.keys().isdisjoint(batch):
            await some_ended.wait()
            some_ended.clear()
            ready = self._take_fetched()
            await self._check_signatures(ready)
            self._to_weigh.join(ready)

    async def _start_fetches(
        self, batch: list[Applicant], unpinned: Set[str], fetches: dict[Applicant, asyncio.Task[None]]
    ) -> Problems:
        """Fills in `fetches`. Returns the commits that were here already, and that the origin has purged."""
        known = unpinned - self._mirror.unfetched(unpinned)
        await self._mirror.start_fetching([each.request.commit for each in batch])
        fetches |= {each: self._aside.start(self._fetch_one(each)) for each in batch}
        return await self._mirror.purged(known)

    def _take_fetched(self) -> list[Applicant]:
        """A parent whose commit came with its child's must not be overtaken by that child."""
        ahead = list(self._fetching.items())
        while ahead and not (ahead[-1][1].done() and not ahead[-1][0].obstacle):
            ahead.pop()
        slow = {each.request.commit for each, fetch in ahead if not fetch.done()}
        brought = slow - self._mirror.unfetched(slow)
        ready = [
            each for each, fetch in self._fetching.items() if fetch.done() or each.request.commit in brought
        ]
        for applicant in ready:
            del self._fetching[applicant]
        return ready

    async def _check_signatures(self, batch: list[Applicant]) -> None:
        """The forge has judged those of a pull request."""
        new = [
            each
            for each in batch
            if not (each.obstacle or each.vetted.pull or self._state.change_of(each.request.commit))
        ]
        commits = [each.request.commit for each in new]
        try:
            with self._engine.faults.contained("the check of signatures"):
                refusals = await self._signatures.refusals(commits)
        except TollgateError as error:
            refusals = dict.fromkeys(commits, error)
        for applicant in new:
            applicant.obstacle = applicant.obstacle or refusals.get(applicant.request.commit)

    def _require_known_main(self) -> None:
        if pause := self._engine.view.pauses.find(*MAIN_MAY_HAVE_MOVED):
            raise Unavailable(pause_in_words(pause))

    async def _fetch_one(self, applicant: Applicant) -> None:
        try:
            with self._engine.faults.contained(_work_of(applicant)):
                await fetch_just_pushed(self._mirror, applicant.request.commit)
        except TollgateError as error:
            applicant.obstacle = applicant.obstacle or error

    async def _survey(self, applicant: Applicant, base: str) -> None:
        """A change to very many files is checked outside its batch, and then joins another."""
        try:
            with self._engine.faults.contained(_work_of(applicant)):
                applicant.paths = await self._mirror.surveyor.whole(base, applicant.request.commit)
        except TollgateError as error:
            applicant.obstacle = error
        for each in (waiting := self._surveys.pop(applicant.request.commit)):
            each.is_set_aside = False
        self._to_admit.join(waiting)

    async def _keep_inspecting(self) -> None:
        """Surveys the next batch of a crowd while the last one is pinned. It decides nothing."""
        while True:
            if not self._to_inspect:
                await self._to_weigh.until_joined()
            self._to_inspect.join(arrived := self._to_weigh.take_ready())
            is_crowded = (
                len(self._unanswered) >= CROWD or self._to_inspect.has_heavy or self._to_admit.has_heavy
            )
            if is_crowded:
                await self._look_ahead(self._weigh, arrived)
            batch = self._to_inspect.take_ready()
            if is_crowded:
                await self._look_ahead(self._inspect, batch)
            self._to_admit.join(batch)

    async def _look_ahead(
        self, look: Callable[[list[Applicant], Main], Awaitable[None]], batch: list[Applicant]
    ) -> None:
        """Whatever goes wrong here is met again in the batch's own turn, and answered there."""
        sound = [each for each in _pending(batch) if not each.obstacle]
        if sound and (main := self._assembler.main):
            with contextlib.suppress(TollgateError), self._engine.faults.contained(None):
                await look(sound, main)

    async def _weigh(self, batch: list[Applicant], main: Main) -> None:
        spans = await self._mirror.spans([each.request.commit for each in batch], main)
        for applicant in batch:
            span = spans[applicant.request.commit]
            applicant.covers = span.covers if isinstance(span, CommitSpan) else ()

    async def _inspect(self, batch: list[Applicant], main: Main) -> None:
        results = await self._mirror.inspect([each.request.commit for each in batch], main)
        for applicant, result in zip(batch, results, strict=True):
            applicant.inspected = result if isinstance(result, Inspected) else None

    async def _keep_admitting(self) -> None:
        while True:
            batch, self._pins_a_push = await self._to_admit.take(), MOST_QUEUED
            while batch := _pending(batch):
                try:
                    await self._mirror.pace.until_free(sooner=SPARE_SECONDS + 2 * self._inspection_seconds)
                    async with self._lander.main_lock:
                        # Those that came while it waited for its turn share the push.
                        batch += self._to_admit.take_ready(besides=batch)
                        faults = await self._engine.faults.serve_batch(batch, self._admit, _work_of)
                    for applicant, fault in faults:
                        applicant.refuse(fault)
                except TollgateError as error:
                    for applicant in _pending(batch):
                        applicant.refuse(error)

    async def _admit(self, batch: list[Applicant]) -> None:
        """Those left without an answer overlap with another, or find the batch full, and go in the next."""
        began = time.monotonic()
        await self._answer_from_record(_pending(batch))
        if not (unanswered := _pending(batch)):
            return
        if not (main := self._assembler.main):
            self._require_known_main()
            raise Unavailable("main is being read: try again")
        # Any of them may land from here on, and the archive may then take it from the state.
        queued = list(map(self._state.changes.__getitem__, self._state.queue))
        repeats = _with_room_for_keys(unanswered)
        unanswered = [each for each in unanswered if not each.queued_as]
        room = MOST_QUEUED - len(self._state.queue)
        if unanswered and room <= 0:
            raise Unavailable(f"the queue is full, with {MOST_QUEUED} changes: try again later")
        earlier = {each.request.commit: each.inspected for each in unanswered if each.inspected}
        asked = [each.request.commit for each in unanswered]
        results = await self._assembler.coverage.inspect(asked, main, earlier)
        results = await self._refusing_undated(unanswered, results)
        accepted: list[tuple[Applicant, Approval]] = []
        keys = set(repeats)
        commits, covered, members = set[str](), 0, Batch()
        for applicant, result in zip(unanswered, results, strict=True):
            key = applicant.request.key
            if key in keys or key in self._state.keys or applicant.request.commit in commits:
                continue
            if isinstance(result, TollgateError):
                applicant.refuse(result)
            elif objection := self._objection(applicant, result):
                applicant.refuse(objection)
            elif surveyed := next(filter(self._surveys.__contains__, result.covers), None):
                # It must not overtake its parent, which would then be inside a queued change.
                applicant.is_set_aside = True
                self._surveys[surveyed].append(applicant)
            elif result.survey.paths is None and applicant.paths is None:
                applicant.is_set_aside = True
                self._surveys[applicant.request.commit] = [applicant]
                self._aside.start(self._survey(applicant, result.base))
            elif not applicant.answer.done():
                if covered >= BATCH_COMMITS or len(accepted) >= min(room, self._pins_a_push):
                    break
                if full := self.places.take_place(applicant, result.covers, members):
                    applicant.refuse(full)
                    continue
                covered += len(result.covers)
                keys.add(key)
                commits.update(result.covers)
                accepted.append((applicant, self._approval(applicant, result)))
        self._inspection_seconds = time.monotonic() - began
        try:
            await self._pin_and_record(accepted, list(repeats.values()), queued)
        except PushRefused as refusal:
            # The host may object to just one commit, so only one that was pushed alone is refused.
            self._pins_a_push = max(1, len(accepted) // 2)
            if len(accepted) == 1:
                accepted[0][0].refuse(refusal)
            elif not accepted:
                raise
        else:
            self._pins_a_push = min(2 * self._pins_a_push, MOST_QUEUED)

    async def _answer_from_record(self, batch: list[Applicant]) -> None:
        earlier = await self._archive.by_keys([each.request.key for each in batch])
        ids = {id for each in batch for id in _named_by(each)}
        named = {change.id: change for change in await self._archive.changes(sorted(ids))}
        for applicant in batch:
            request = applicant.request
            applicant.named = {id: named[id] for id in _named_by(applicant) if id in named}
            parent = named.get(request.after or 0)
            try:
                if applicant.replaces:
                    require_returnable(self._state, applicant.replaces)
                if change := earlier.get(request.key):
                    require_after(same_approval(change, request.commit), parent)
                    applicant.accept(change, created=False)
                    continue
                if request.after is not None and not parent:
                    raise TollgateError(f"`after` names change {request.after}, which does not exist")
                change = applicant.queued_as = queued_as(self._state, request.commit)
                if change:
                    require_after(change, parent)
                if applicant.obstacle:
                    raise applicant.obstacle
            except TollgateError as error:
                applicant.refuse(error)

    async def _refusing_undated(
        self, batch: list[Applicant], results: Sequence[Inspected | TollgateError]
    ) -> list[Inspected | TollgateError]:
        """With a refusal for each request that would bring back a withdrawn commit, and may be older."""
        state = self._state
        brought = [
            [commit for commit in found.covers if not state.change_of(commit)]
            if (applicant.is_undated or applicant.request.held_since) and isinstance(found, Inspected)
            else []
            for applicant, found in zip(batch, results, strict=True)
        ]
        # A holder that can only fail brings nothing.
        holders = {commit: state.holders.get(commit, ()) for commit in set[str]().union(*brought)}
        bringers = {
            each.id
            for each in not_doomed(state, map(state.changes.__getitem__, set[int]().union(*holders.values())))
        }
        coming = {commit for commit, ids in holders.items() if not bringers.isdisjoint(ids)}
        brought = [[commit for commit in commits if commit not in coming] for commits in brought]
        withdrawals = await self._archive.withdrawals({commit for commits in brought for commit in commits})
        refused = list(results)
        for number, commits in enumerate(brought):
            ids = {withdrawals[commit] for commit in commits if commit in withdrawals}
            unnamed, since = ids.difference(_named_by(batch[number])), batch[number].request.held_since
            if since and (refusal := await self._left_meanwhile(batch[number], since, commits, unnamed)):
                refused[number] = refusal
            elif unnamed and batch[number].is_undated:
                refused[number] = Undated(f"it would bring back change {max(unnamed)}, which was withdrawn")
        return refused

    async def _left_meanwhile(
        self, held: Applicant, since: str, commits: Sequence[str], withdrawn: Set[int]
    ) -> TollgateError | None:
        """Had it not been held, it would have failed with any change beneath it that has left the queue."""
        try:
            # A retry names the changes beneath it, and has been compared with the history already.
            ended = (
                await self._history.last_endings_of(commits) if commits and held.vetted.within is None else ()
            )
        except Unavailable as error:
            return error
        for change in await self._archive.changes(sorted({*withdrawn, *ended} - {*_named_by(held)})):
            if left_after(since, change):
                how = "was withdrawn" if change.is_taken_back else "failed"
                why = f"change {change.id} {how} while this waited its turn, and would come back"
                return Conflict(f"{why}: approve it anew if that commit is to land")
        return None

    def _objection(self, applicant: Applicant, found: Inspected) -> Conflict | None:
        if id := self._engine.withdrawals.of(found.commit, applicant.since):
            return Conflict(f"that commit was withdrawn, as change {id}, after this request was made")
        within = applicant.vetted.within
        if within is not None and (more := [commit for commit in found.covers if commit not in within]):
            below = next((commit for commit in more if commit != found.commit), found.commit)
            return Conflict(
                f"it would bring back commit {below[:12]}, which was taken off main, or may have been:"
                " rebase it, or approve it anew if that commit is to land"
            )
        return None

    def _approval(self, applicant: Applicant, found: Inspected) -> Approval:
        request = applicant.request
        id = max(self._next_id, self._state.next_change)
        self._next_id = id + 1
        unmet = [id for id in _named_by(applicant) if not _has_merged(applicant.named.get(id))]
        approval = Approval(
            id=id,
            commit=request.commit,
            key=request.key,
            author=request.author or found.survey.author,
            author_address=found.survey.author_address,
            title=request.title or found.survey.title,
            title_given=bool(request.title),
            ref=request.ref,
            after=request.after,
            by=applicant.vetted.by,
            pull=applicant.vetted.pull,
            asked_at=applicant.vetted.asked_at,
            covers=found.covers,
            paths=found.survey.paths or applicant.paths or (),
            is_retry=bool(renews := applicant.renews),
            member=applicant.member,
        )
        # Its pin must have these too.
        lost = self._engine.withdrawals.beneath(approval, applicant.since)
        approval = msgspec.structs.replace(approval, needs=(*unmet, *lost))
        if applicant.replaces:
            return in_place_of(applicant.replaces, approval)
        approval.work = (renews and renews.change.work) or name_of_work(approval, self._mirror.repo.branch)
        return resting_on(renews.change, approval) if renews and not renews.is_named else approval

    def _with_needs(self, approvals: list[Approval]) -> list[Approval]:
        """Settled before the pins are pushed, since a parent may end meanwhile. The pins hold them too."""
        ids = {approval.commit: approval.id for approval in approvals}
        return [
            msgspec.structs.replace(
                each, needs=(*needs_of(self._state, each), *(ids[c] for c in each.covers[1:] if c in ids))
            )
            for each in approvals
        ]

    async def _with_own_paths(self, approvals: list[Approval]) -> list[Approval]:
        """Each is compared with the nearest parent that it contains."""
        batch, bases = {each.id: each for each in approvals}, {}
        for each in approvals:
            parents = (
                batch.get(id) or self._state.changes.get(id) for id in sorted(each.needs, reverse=True)
            )
            beneath = (parent.commit for parent in parents if parent and parent.commit in each.covers[1:])
            if base := next(beneath, None):
                bases[each.commit] = base
        surveys = await self._mirror.surveyor.quickly(bases)
        paths = {commit: found.paths for commit, found in surveys.items() if isinstance(found, Survey)}
        return [msgspec.structs.replace(each, own_paths=paths.get(each.commit) or ()) for each in approvals]

    async def _pin_and_record(
        self, accepted: list[tuple[Applicant, Approval]], repeats: list[Applicant], queued: list[Change]
    ) -> None:
        other_keys = [
            (change, each.request.key, (*change.also_by, each.vetted.by))
            for each in repeats
            if (change := each.queued_as)
        ]
        # Before anything is awaited, or the withdrawal of a parent could be missed.
        approvals = self._with_needs([approval for _, approval in accepted])
        approvals = await self._with_own_paths(approvals)
        inherited = await self._archive.passes_owed([each.commit for each in approvals])
        returned = await self._archive.by_keys([return_key(each) for each in approvals])
        approvals = [
            each
            if each.retry_of
            else msgspec.structs.replace(
                each, inherited=passes, has_returned_before=return_key(each) in returned
            )
            for each, passes in zip(approvals, inherited, strict=True)
        ]
        await self._pins.add(approvals, other_keys, at := self._engine.now())
        for applicant, (change, key, _) in zip(repeats, other_keys, strict=True):
            # If it ended while the pins were pushed, the request starts again in the next batch.
            if change.is_queued:
                self._engine.request(Requests.repeat, change.commit, key, applicant.vetted.by)
                applicant.accept(change, created=False)
        merged = {change.id: change for change in queued if change.has_merged}
        landed = set[str]().union(*(change.covers for change in merged.values()))
        for (applicant, _), approval in zip(accepted, approvals, strict=True):
            unmet = tuple(id for id in approval.needs if id not in merged)
            covers = tuple(commit for commit in approval.covers if commit not in landed)
            current = msgspec.structs.replace(approval, covers=covers, needs=unmet)
            try:
                change = self._engine.request(Requests.admit, current, applicant.since, at)
            except Conflict as obstacle:
                applicant.refuse(obstacle)
                continue
            self.places.note_queued(change)
            applicant.accept(change, created=True)


def _named_by(applicant: Applicant) -> list[int]:
    return [*applicant.vetted.needs, *filter(None, [applicant.request.after])]


def _has_merged(change: Change | None) -> bool:
    return change is not None and change.has_merged


def _pending(batch: list[Applicant]) -> list[Applicant]:
    """Each once: one that was set aside may have joined the same batch again."""
    return [each for each in dict.fromkeys(batch) if not (each.answer.done() or each.is_set_aside)]


def _work_of(applicant: Applicant) -> str:
    return f"the approval of commit {applicant.request.commit}"


def _with_room_for_keys(batch: list[Applicant]) -> dict[str, Applicant]:
    """By key, those that approve a queued commit again. It refuses any for which that has no room."""
    repeats, added = dict[str, Applicant](), Counter[int]()
    for each in batch:
        if (change := each.queued_as) and each.request.key not in repeats:
            added[change.id] += 1
            if len(change.other_keys) + added[change.id] < MOST_KEYS:
                repeats[each.request.key] = each
            else:
                why = f"this commit is queued as change {change.id}, which has {MOST_KEYS:,} keys"
                each.refuse(TollgateError(f"{why} and takes no more: repeat the request with one of those"))
    return repeats
