"""Whether the forge still lets a queued change land. Twins, which share a head, share one change."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec import Struct
from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.forge.interface import Commits, Event, Forge, Judged, Pull, Push, Ruling
from tollgate.forge.messages import comments_by
from tollgate.forge.outage_windows import ASK_AGAIN, MERGED_UNSEEN, PLEASE_ASK
from tollgate.forge.ownership import Ownership
from tollgate.forge.request_log import RequestLog
from tollgate.forge.terms import Approved, Terms, awaits_check
from tollgate.forge.timeline import Stop, is_cancel, without_its_merge

# The forge may date a push so much later than it moved the head.
LATE_DATE_SECONDS = 2


class Finding(Struct, frozen=True):
    # Why it must be withdrawn, and why it must wait.
    refusal: str = ""
    pending: str = ""
    # The open pull request that stands behind it.
    pull: Pull | None = None
    # Its work is on main already, so it must change nothing.
    is_by_hand: bool = False


@dataclass
class Eligibility:
    _forge: Forge
    _terms: Terms
    _requests: RequestLog
    _commits: Commits
    _ownership: Ownership

    async def judge(self, numbers: Sequence[int]) -> list[Judged]:
        return [await self.complete(each) for each in await self._forge.judge(numbers)] if numbers else []

    async def complete(self, judged: Judged) -> Judged:
        """Adds what earlier readings and webhooks showed, and the objections on any twin."""
        await self._ownership.note_comments(judged.pull)
        await self._share_objections(judged.pull)
        pull, ruling = await self._requests.with_objections(judged.pull), judged.ruling
        speakers = self._terms.timeline(pull).speakers
        if self._terms.is_in_play(pull) and speakers != self._terms.timeline(judged.pull).speakers:
            ruling = await self._forge.ruling(judged.pull, speakers)
        judged = await self._requests.recall(Judged(pull, ruling))
        if self._is_asked_for(judged) and await self._unanswered_change(judged):
            return Judged(judged.pull, replace(ruling, pending=ASK_AGAIN))
        return judged

    async def has_changed_unseen(self, change: Approved, judged: Judged) -> bool:
        """Since the change was asked for, and with no request after that."""
        return bool(await self._unanswered_change(judged, self._terms.asked_at(change)))

    async def _unanswered_change(self, judged: Judged, token_asked_at: float = math.inf) -> float:
        """When it or a twin changed unseen, if that was after its last request. Else 0."""
        requests = [each.event.at for each in self._requests.current_signals(judged) if not each.void]
        changed_at = await self._ownership.outages.changed_at(await self._with_twins(judged.pull))
        return changed_at if max(requests, default=token_asked_at) < changed_at else 0

    async def _with_twins(self, pull: Pull) -> set[int]:
        """Even a twin that has been closed has its say."""
        past = (await self._ownership.of([pull.head]))[pull.head].heads
        return {pull.number, *past, *self._twins(pull.number, pull.head)}

    async def _share_objections(self, pull: Pull) -> None:
        if not (pull.head and (others := sorted(await self._with_twins(pull) - {pull.number}))):
            return
        read = [pull, *(each.pull for each in await self._forge.judge(others) if each.pull.head)]
        objections = [event for each in read for event in await self._objections(each, pull)]
        twins = [each for each in read if each.head == pull.head]
        for twin in (*filter(self._terms.is_in_play, twins), *filter(self._terms.is_merged_here, twins)):
            await self._requests.note_objections(
                twin.number, [each for each in objections if each.twin != twin.number]
            )

    async def _objections(self, other: Pull, pull: Pull) -> list[Event]:
        """Those on the other that are about this one's head."""
        await self._ownership.note_comments(other)
        other = await self._requests.with_objections(other)
        branch = self._terms.branch
        found = self._terms.timeline(other).objections(branch) if other.head == pull.head else []
        cancels = [
            each
            for each in other.events
            if is_cancel(each) and not each.twin and each.at >= pull.opened_at
            if _target_at(other, each) == branch and all(each.id != known.id for known in found)
        ]
        if not cancels:
            return found
        # It has moved on since, which it may have done before the gate had read the cancel.
        (pushes,) = await self._forge.pushes([other], cancels[0].at)
        return found + [
            replace(each, twin=other.number)
            for each in cancels
            if _may_have_had(other, pull.head, each.at, pushes)
        ]

    async def pulls_of(self, commit: str) -> list[int]:
        """Those that have had it as their head. This does not ask the forge."""
        return sorted((await self._ownership.of([commit]))[commit].heads)

    async def objection_to_admins(self, change: Approved) -> str:
        """The forge's rules don't bind an admin, but the gate queues nothing again that was called back."""
        judged = await self.judge(await self.pulls_of(change.commit))
        return next(filter(None, (self._terms.taking_back(each, change) for each in judged)), "")

    async def ruling_if_asked_for(self, number: int, latest: ChangeView | None) -> Ruling | None:
        """`latest` is its head's. The request of one that is out for a check has not been spent."""
        (judged,) = await self.judge([number])
        is_out = latest and awaits_check(latest, number) and not self._terms.taking_back(judged, latest)
        return judged.ruling if is_out or self._is_asked_for(judged) else None

    async def last_stop(self, merged: Pull) -> Stop | None:
        """A squash by hand may have been made to keep its commits out of main's history."""
        judged = await self._requests.recall(Judged(await self._requests.with_objections(merged), Ruling()))
        # People tidy the label off what is merged.
        timeline = self._terms.timeline(without_its_merge(judged.pull, "unlabel"))
        # A rule may let only some writers merge. Any writer's `/cancel` counts here.
        writers = {each for each in timeline.speakers if each and await self._forge.may_write(each)}
        return timeline.last_stop(writers)

    async def weigh(self, change: Approved, own: Judged, *, reads_main: bool) -> Finding:
        """`own` is the pull request that queued it. Main can't be read while a landing waits."""
        terms, pull = self._terms, own.pull
        if not (departure := terms.departure(pull, change)):
            return await self._finding(change, own, terms.objection(own, change))
        await self._requests.note_departure(pull.number, change.id, departure)
        if pull.state != "open" and reads_main:
            # If it was merged by hand, that ends the change.
            await self._commits.confirm_main()
        # Squashed or rebased by hand, its work is on main and its commit is not. Those built on it need that.
        if terms.is_merged_here(pull) and await self._commits.adds_nothing(change.commit):
            departure = await self._objection_despite_merge(change, pull)
            if not departure:
                return Finding(is_by_hand=True)
        for twin in await self.judge(self._twins(pull.number, change.commit)):
            if self._is_asked_for(twin) and not terms.departure(twin.pull, change):
                if not twin.ruling.refusal:
                    return await self._finding(change, twin, "")
                departure = twin.ruling.refusal
            elif (reset := twin.pull.last_reset) and reset.at >= int(terms.asked_at(change)):
                departure = reset.why
        return Finding(departure)

    async def _objection_despite_merge(self, change: Approved, pull: Pull) -> str:
        """Landing it would still put its commits into main's history, which a squash has kept them out of."""
        terms, still_open = self._terms, without_its_merge(pull)
        mergers = (await self._forge.ruling(pull, terms.timeline(pull).speakers)).mergers
        judged = Judged(still_open, Ruling(mergers=mergers))
        if why := terms.departure(still_open, change) or terms.objection(judged, change):
            return why
        # Nobody can ask again for one that is merged.
        return MERGED_UNSEEN if await self._unanswered_change(judged, terms.asked_at(change)) else ""

    async def _finding(self, change: Approved, judged: Judged, refusal: str) -> Finding:
        if not refusal and (at := await self._unanswered_change(judged, self._terms.asked_at(change))):
            # Twins share the status that asks, so either may answer.
            for twin in await self.judge(self._twins(judged.pull.number, change.commit)):
                if self._is_asked_for(twin) and twin.pull.head == change.commit and not twin.ruling.blocker:
                    return await self._finding(change, twin, "")
            return self._ask_again(change, judged.pull, at)
        self._ownership.outages.unconfirmed.pop(change.id, None)
        return Finding(refusal, judged.ruling.pending or judged.ruling.unsettled, judged.pull)

    async def unless_unanswered(self, change: Approved, finding: Finding, changed_at: float) -> Finding:
        """A pull request beneath it changed unseen at that time, so it needs a later request."""
        assert finding.pull
        number = finding.pull.number
        own, *twins = await self.judge([number, *self._twins(number, change.commit)])
        for judged in (each for each in (own, *twins) if each.pull.head == change.commit):
            signals = self._requests.current_signals(judged)
            if any(not each.void and each.event.at >= changed_at for each in signals):
                return finding
        return self._ask_again(change, own.pull, changed_at)

    def _ask_again(self, change: Approved, pull: Pull, changed_at: float) -> Finding:
        said = comments_by(self._forge.standing.account, pull)
        is_told = any(each.at >= changed_at and each.text.startswith(PLEASE_ASK) for each in said)
        self._ownership.outages.unconfirmed.setdefault(change.id, 0 if is_told else pull.number)
        return Finding(pending=ASK_AGAIN, pull=pull)

    def _twins(self, number: int, commit: str) -> list[int]:
        return [each for each, head in self._forge.heads.items() if head == commit and each != number]

    def _is_asked_for(self, judged: Judged) -> bool:
        return any(not each.void for each in self._requests.current_signals(judged))


def _target_at(pull: Pull, event: Event) -> str:
    later = pull.events[pull.events.index(event) :]
    return next((each.left for each in later if each.kind == "retarget"), pull.target)


def _may_have_had(pull: Pull, past_head: str, moment: float, log: Sequence[Push]) -> bool:
    """Unless the forge shows that it had another head then. A log of pushes can be late, cut or hidden."""
    listed = [Push(each.at, each.before, each.commit) for each in pull.events if each.kind == "push"]
    if later := [each for each in (*log, *listed) if each.before and each.at >= moment]:
        next_at = min((each.at for each in later if each.at > moment + LATE_DATE_SECONDS), default=math.inf)
        return any(each.before == past_head for each in later if each.at <= next_at)
    earlier = [each for each in (*log, *listed) if each.at < moment]
    return not earlier or max(reversed(earlier), key=lambda each: each.at).after == past_head
