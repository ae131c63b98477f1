"""Approves ended changes again, each with the rest of the stack that failed with it.

Each wait takes long on a busy leader. So it reads about many changes at once, and then goes through them.
"""

import asyncio
import graphlib
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from typing import NamedTuple

from tollgate.api.schemas import MOST_RETRIED, ApprovalRequest, ChangeView, Retried, RetryRequest
from tollgate.base.errors import ClassFull, Conflict, NotFound, TollgateError, Unavailable
from tollgate.coordinator.approvals.applicants import Renewal
from tollgate.coordinator.approvals.past_changes import PastChanges
from tollgate.coordinator.history.service import HistoryQueries
from tollgate.coordinator.storage.archive import Archive
from tollgate.core.explain.id_lists import listed
from tollgate.core.model import REPLACED_BY_RETRY, REVERT_KEY_PREFIX, Change, fell_with_parent
from tollgate.core.requests import not_doomed
from tollgate.core.state import State
from tollgate.git.mirror.lost import Lost
from tollgate.runtime.turns import Turns


class Reapproval(NamedTuple):
    """An approval that may bring no more than the one that it renews. See `VettedApproval`."""

    request: ApprovalRequest
    renews: Renewal
    needs: tuple[int, ...]
    within: frozenset[str]
    is_revert: bool


Approve = Callable[[Reapproval], Awaitable[tuple[ChangeView, bool]]]
# Why the caller may not retry that change, if so.
Objection = Callable[[Change], Awaitable[TollgateError | None]]


def still_approved(change: Change, merged_in: Mapping[str, int], lost: Lost) -> frozenset[str]:
    """Leaves out the commits that have landed since. If main lacks those, somebody took them off."""
    if change.id < lost.unknown_below:
        return frozenset()
    needs = set(change.needs)
    later = (c for c in change.covers if (id := merged_in.get(c, 0)) > change.id or id in needs)
    taken_off = (c for c in change.covers if lost.commits.get(c, 0) > change.id)
    return frozenset(change.covers).difference(later, change.landed_meanwhile, taken_off)


def _is_revert(change: Change) -> bool:
    """The gate made it, or it is the retry of one, which alone shares a return's freedom from the cap."""
    was_never_held = change.member is not None and not (change.member.cap or change.retry_of)
    return was_never_held or (change.first_key or change.key).startswith(REVERT_KEY_PREFIX)


class Retry:
    """One request. It goes by commits, so a change stands for the latest approval of its commit."""

    def __init__(
        self,
        request: RetryRequest,
        state: State,
        archive: Archive,
        history: HistoryQueries,
        forced_off: Callable[[int], Awaitable[Lost]],
    ) -> None:
        self._forced_off = forced_off
        self._request, self._state, self._archive, self._history = request, state, archive, history
        self._past, self._turns = PastChanges(state, archive, history), Turns()
        # By commit: what is to be approved again, and the changes that this made.
        self._chosen: dict[str, Change] = {}
        self._made: dict[str, ChangeView] = {}
        self._refusals: list[TollgateError] = []
        # It says of a queued change whether it may land.
        self._may_land: dict[int, bool] = {}
        # By commit: the change that is to bring it into main, as far as that is known.
        self._bringers: dict[str, int] = {}
        self._earlier: dict[str, Change] = {}

    async def choose(self, objection: Objection) -> None:
        """Raises if a change that was named can't be retried. Nothing has been approved by then."""
        named = await self._past.changes(ids := sorted(self._request.changes))
        if unknown := set(ids) - {each.id for each in named}:
            raise NotFound(f"there is no change {min(unknown)}")
        await self._past.catch_up(min(ids))
        await self._past.read_around(named)
        for change in named:
            if change.is_queued:
                raise Conflict(f"change {change.id} has not ended: it is still queued")
            latest = await self._past.latest(change)
            if not self._is_ours(latest) and (merged := await self._merged_in(change)):
                if merged in self._state.off_main:
                    raise Conflict(
                        f"main has lost the merge of change {merged}, and no retry brings that back:"
                        f" approve {change.commit} again, with a new key"
                    )
                how = "it has merged" if merged == change.id else f"its commit has merged, in change {merged}"
                raise Conflict(f"change {change.id} needs no retry: {how}")
            self._chosen[change.commit] = change
        await self._add_parents()
        for change in self._chosen.values():
            if refusal := await objection(change):
                raise refusal
        if not self._request.alone:
            await self._add_children(objection)
        await self._past.read_around(self._chosen.values())
        self._earlier = await self._archive.by_keys(list(map(self._key, self._chosen.values())))
        self._bringers |= {change.commit: change.id for change in self._earlier.values()}

    async def unnamed_withdrawals(self) -> list[int]:
        """After `choose`: the later approvals of those commits that someone has withdrawn."""
        earlier = self._earlier
        latest = [
            await self._past.latest(each) for each in self._chosen.values() if self._key(each) not in earlier
        ]
        withdrawn = (each for each in latest if each.is_taken_back and not fell_with_parent(each))
        return [each.id for each in withdrawn if each.id not in self._request.changes]

    async def approve(self, approve: Approve, *, vetted: bool) -> Retried:
        """They go side by side, except that one waits for the id of the change that it names as `after`.

        If they are `vetted`, one also waits for those that it is built on, which must be queued by then.
        """
        wave: dict[str, Reapproval] = {}
        landed = await self._history.merged_in({c for change in self._chosen.values() for c in change.covers})
        lost = await self._forced_off(min(change.id for change in self._chosen.values()))
        doomed, withdrawn = set[str](), await self._withdrawn_inside()
        # An earlier copy of this request has made these, so nothing need wait for their ids.
        known = {each.commit for each in self._earlier.values()}
        for change in await self._parents_first():
            await self._turns.take()
            latest = await self._past.latest(change)
            if latest.is_queued and not self._is_ours(latest) and not await self._is_met(latest):
                doomed.add(change.commit)
                why = f"it is queued as change {latest.id}, which is bound to fail for its parent"
                self._refusals.append(Conflict(f"change {change.id} was not retried: {why}"))
                continue
            if not doomed.isdisjoint(change.covers):
                why = "it is built on a queued change that is bound to fail"
                self._refusals.append(Conflict(f"change {change.id} was not retried: {why}"))
                continue
            if inside := [
                id for each in withdrawn.keys() & change.covers if (id := withdrawn[each]) > change.id
            ]:
                why = f"it holds the commit of change {max(inside)}, which was withdrawn: name that one too"
                self._refusals.append(
                    Conflict(f"change {change.id} was not retried: {why}, if it is to land")
                )
                continue
            parents = await self._after(change)
            awaited = {*(parent.commit for parent in parents), *(change.covers if vetted else ())}
            if not (awaited - known).isdisjoint(wave):
                await self._send(wave, approve)
            try:
                request = await self._approval(change, *parents)
                within = still_approved(change, landed, lost)
                needs = tuple({self._bringers[c] for c in change.covers[1:] if c in self._bringers})
                renews = Renewal(change, is_named=change.id in self._request.changes)
                wave[change.commit] = Reapproval(request, renews, needs, within, _is_revert(change))
            except Conflict as error:
                self._refusals.append(error)
        await self._send(wave, approve)
        if not self._made:
            raise self._refusals[0]
        return Retried(changes=list(self._made.values()), skipped=list(map(str, self._refusals)))

    async def _withdrawn_inside(self) -> dict[str, int]:
        """By commit, the withdrawn changes that the chosen ones would bring back without being asked to."""
        inside = {commit for each in self._chosen.values() for commit in each.covers} - self._chosen.keys()
        withdrawn = await self._past.changes([*(await self._archive.withdrawals(inside)).values()])
        await self._past.read_around(withdrawn)
        return {
            each.commit: each.id
            for each in withdrawn
            if not (fell_with_parent(each) or await self._is_met(each))
        }

    async def stranded_children(self, objection: Objection) -> tuple[list[int], list[str]]:
        """After `approve`: the queued changes that can only fail, but could land behind what it queued.

        Also returns why the caller may not replace others.
        """
        state = self._state
        # The answer also holds changes that were queued already.
        new = (each.id for commit, each in self._made.items() if each.key == self._key(self._chosen[commit]))
        first_made = min(new, default=math.inf)
        queued = list(map(state.changes.__getitem__, state.queue))
        may_land = {each.id for each in not_doomed(state, queued)}
        renewed = {commit for commit, each in self._made.items() if each.id in may_land}
        children, refusals = set[int](), list[str]()
        stranded = [each for each in queued if each.id < first_made and each.id not in may_land]
        await self._past.read_around(stranded)
        for child in stranded:
            await self._turns.take()
            parents = await self._past.changes(child.needs)
            if renewed.isdisjoint(each.commit for each in parents):
                continue
            if not all([await self._is_met(each) for each in parents if each.id not in children]):
                continue
            if refusal := await objection(child):
                refusals.append(f"change {child.id} will fail, since it is ahead of its parent: {refusal}")
            elif len(renewed) < MOST_RETRIED:
                renewed.add(child.commit)
                children.add(child.id)
        return [each.id for each in stranded if each.id in children], refusals

    async def _after(self, change: Change) -> list[Change]:
        return await self._past.changes([change.after] if change.after else [])

    async def _parents_first(self) -> list[Change]:
        order = graphlib.TopologicalSorter[str]()
        for change in sorted(self._chosen.values(), key=lambda each: each.id):
            below = {*change.covers, *(parent.commit for parent in await self._after(change))}
            order.add(change.commit, *below.intersection(self._chosen) - {change.commit})
            await self._turns.take()
        try:
            return [self._chosen[commit] for commit in order.static_order()]
        except graphlib.CycleError:
            raise Conflict("these changes must each land after the other: approve them anew") from None

    async def _add_parents(self) -> None:
        waiting, seen = list(self._chosen.values()), set[int]()
        async for child in self._one_by_one(waiting, self._read_parents):
            for parent in await self._unmet_parents(child):
                if parent.is_taken_back and not fell_with_parent(parent):
                    raise Conflict(
                        f"change {child.id} depends on change {parent.id}, which was withdrawn:"
                        " name that one too, if it is to land"
                    )
                if parent.is_queued:
                    raise Conflict(
                        f"change {child.id} depends on change {parent.id}, which is bound to fail for its own"
                        " parent: retry once it has ended"
                    )
                if why := await self._past.why_replaced(parent):
                    raise Conflict(
                        f"change {child.id} depends on change {parent.id}, and {why}:"
                        " name that one too, if it is to land"
                    )
                self._choose(parent, waiting)
            # An earlier copy of this request may have got no further, and left that parent's other children.
            for parent in await self._past.changes([id for id in child.needs if id not in seen]):
                seen.add(parent.id)
                if parent.commit not in self._chosen and self._is_ours(await self._past.latest(parent)):
                    self._choose(parent, waiting)

    async def _read_parents(self, children: list[Change]) -> None:
        await self._past.read_around(children)
        for child in children:
            await self._turns.take()
            if await self._unmet_parents(child):
                # One may have left the queue by merging, since the history was brought up to date.
                await self._past.catch_up(min(self._request.changes))
                await self._past.read_around(children)
                return

    async def _read_children(self, parents: list[Change]) -> None:
        await self._past.read_around(parents)
        ids = {id for each in parents for id in (await self._past.attempts(each.commit)).children}
        await self._past.read_around(await self._past.changes(sorted(ids)))

    async def _one_by_one(
        self, waiting: list[Change], read: Callable[[list[Change]], Awaitable[None]]
    ) -> AsyncIterator[Change]:
        """Goes through a list that grows meanwhile. It calls `read` once for each generation."""
        done = 0
        while generation := waiting[done:]:
            done = len(waiting)
            await read(generation)
            for change in generation:
                await self._turns.take()
                yield change

    async def _add_children(self, objection: Objection) -> None:
        waiting, seen = list(self._chosen.values()), set[int]()
        earlier = await self._archive.by_keys(list(map(self._key, waiting)))
        # A child that came after an earlier copy of this request, or that fell with its answer, is not meant.
        first_made = min((each.id for key, each in earlier.items() if each.key == key), default=math.inf)
        answered = {each.id for each in earlier.values()}
        async for parent in self._one_by_one(waiting, self._read_children):
            children = (await self._past.attempts(parent.commit)).children
            ids = sorted({id for id in children if id < first_made} - seen)
            for child in await self._past.changes(ids):
                await self._turns.take()
                latest = await self._past.latest(child)
                # Its latest approval may have other terms, such as an `after`.
                last = child if self._is_ours(latest) else latest
                orphaned = fell_with_parent(latest) and not await self._is_met(child)
                fell_with_answer = child.note != REPLACED_BY_RETRY and not answered.isdisjoint(child.needs)
                is_meant = not fell_with_answer and (orphaned or self._is_ours(latest))
                if child.commit in self._chosen or not is_meant:
                    seen.add(child.id)
                # One that has another failed parent would only fail again.
                elif not await self._unmet_parents(last):
                    if refusal := await self._if_replaced(last) or await objection(last):
                        seen.add(child.id)
                        self._refusals.append(refusal)
                    else:
                        self._choose(last, waiting)

    async def _if_replaced(self, child: Change) -> Conflict | None:
        if why := await self._past.why_replaced(child):
            return Conflict(f"change {child.id} was not retried: {why}. Name it, if it is to land")
        return None

    def _choose(self, change: Change, waiting: list[Change]) -> None:
        if len(self._chosen) >= MOST_RETRIED:
            raise TollgateError(
                f"that would retry more than {MOST_RETRIED} changes: name fewer, with --alone"
            )
        self._chosen[change.commit] = change
        waiting.append(change)

    async def _unmet_parents(self, child: Change) -> list[Change]:
        parents = await self._past.changes(child.needs)
        missing = [
            each for each in parents if each.commit not in self._chosen and not await self._is_met(each)
        ]
        return [await self._past.latest(each) for each in missing]

    async def _merged_in(self, change: Change) -> int | None:
        """An earlier change does not count: main had lost the commit again, or this one would not exist."""
        if change.has_merged:
            return change.id
        merged_in = (await self._past.attempts(change.commit)).merged_in
        return next((id for id in merged_in if id > change.id), None)

    async def _is_met(self, change: Change) -> bool:
        """Whether its commit has merged or may yet land, by itself or inside another change."""
        if change.commit not in self._bringers:
            if not (bringing := self._bringing(change.commit)):
                return bool(await self._merged_in(change))
            self._bringers[change.commit] = min(bringing, key=lambda each: each.place).id
        return True

    def _bringing(self, commit: str) -> list[Change]:
        """The queued changes that hold the commit and may land. A stack is gone through only once."""
        state = self._state
        holders = [state.changes[id] for id in state.holders.get(commit, ())]
        if unknown := [each for each in holders if each.id not in self._may_land]:
            stacks = state.with_parents(*unknown)
            self._may_land |= {each.id: False for each in stacks}
            self._may_land |= {each.id: True for each in not_doomed(state, stacks)}
        return [each for each in holders if self._may_land[each.id]]

    def _key(self, change: Change) -> str:
        return f"retry-{self._request.key}-{change.commit}"

    def _is_ours(self, change: Change) -> bool:
        """Whether an earlier copy of this request made it."""
        return self._key(change) in (change.key, *change.other_keys)

    async def _approval(self, change: Change, parent: Change | None = None) -> ApprovalRequest:
        after = None
        # An `after` that names an earlier approval of the same commit has no more to say.
        parent = parent if parent and parent.commit != change.commit else None
        if earlier := self._earlier.get(self._key(change)):
            after = earlier.after
        elif parent and await self._is_met(parent):
            # Even one that has merged is named, since main may lose it.
            after = self._bringers.get(parent.commit) or await self._merged_in(parent)
        elif parent:
            raise Conflict(f"change {change.id} was not retried: it must land after change {parent.id}")
        return ApprovalRequest(
            commit=change.commit,
            key=self._key(change),
            author=change.author,
            title=None if change.title_given is False else change.title,
            ref=change.ref,
            after=after,
            held_since=self._request.held_since,
        )

    async def _send(self, wave: dict[str, Reapproval], approve: Approve) -> None:
        answers = await asyncio.gather(*map(approve, wave.values()), return_exceptions=True)
        held = list[ClassFull]()
        for commit, answer in zip(wave, answers, strict=True):
            if not isinstance(answer, BaseException):
                self._made[commit], self._bringers[commit] = answer[0], answer[0].id
            elif isinstance(answer, ClassFull):
                held.append(answer)
            elif isinstance(answer, TollgateError) and not isinstance(answer, Unavailable):
                kind = Conflict if isinstance(answer, Conflict) else TollgateError
                refusal = kind(f"change {self._chosen[commit].id} was not retried: {answer}")
                refusal.status = answer.status
                self._refusals.append(refusal)
            else:
                raise answer
        wave.clear()
        if held:
            raise self._unfinished(held[0])

    def _unfinished(self, full: ClassFull) -> ClassFull:
        """What has been queued stays queued, and a repeat of the request goes on from there."""
        made = sorted(each.id for each in self._made.values())
        rest = sorted(each.id for commit, each in self._chosen.items() if commit not in self._made)
        so_far = f", and so far this request has queued {listed(made)}" if made else ""
        again = f"send it again in {full.retry_seconds} s, with the same key, to retry {listed(rest)}"
        full.args, full.facts = (
            (f"{full.why}{so_far}: {again}",),
            {**full.facts, "queued": made, "held": rest},
        )
        return full
