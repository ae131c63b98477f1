"""Whether a failed change's pull request still stands behind it, so that the change may return."""

import time
from dataclasses import dataclass, field

from msgspec.structs import replace

from tollgate.api.schemas import ChangeView
from tollgate.base.config import ForgeSettings
from tollgate.base.errors import Conflict, Unavailable
from tollgate.forge.blind_spells import CHANGED_UNSEEN
from tollgate.forge.claims import Claims
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.entry import Entry
from tollgate.forge.interface import Judged
from tollgate.forge.terms import Terms
from tollgate.forge.webhook_notes import WebhookNotes


def why_taken_back(terms: Terms, judged: Judged, failed: ChangeView) -> str:
    """What a person did to the request that the change was queued on, as with a `/cancel`. Else empty."""
    if not terms.is_in_play(judged.pull):
        return terms.departure(judged.pull, failed)
    if judged.pull.head != failed.commit:
        return ""
    as_if_returned = replace(failed, retry_of=failed.id, first_key=failed.key)
    # A rule that is not met now, such as a failed check, may be met by the time that it would return.
    return terms.objection(Judged(judged.pull, replace(judged.ruling, refusal="")), as_if_returned)


@dataclass
class ReturnCheck:
    _terms: Terms
    _eligibility: Eligibility
    _entry: Entry
    _claims: Claims
    _webhooks: WebhookNotes
    _settings: ForgeSettings
    # By change: since when its return has waited for a check.
    _pending_since: dict[int, float] = field(default_factory=dict)

    async def vet(self, failed: ChangeView) -> tuple[int, ...]:
        """The queued changes that it is built on. Raises Conflict if it must not return, or Unavailable."""
        await self._claims.catch_up()
        await self._webhooks.catch_up()
        (judged,) = await self._eligibility.judge([failed.pull or 0])
        terms, ruling = self._terms, judged.ruling
        why = terms.departure(judged.pull, failed) or why_taken_back(terms, judged, failed)
        # Once queued, it would hold up the queue while the gate asked.
        if not why and await self._eligibility.has_changed_unseen(failed, judged):
            why = CHANGED_UNSEEN
        if ruling.unjudged and not why:
            raise Unavailable(ruling.unjudged)
        since = self._pending_since.pop(failed.id, time.monotonic())
        if ruling.pending and not why and time.monotonic() - since < self._settings.hold_seconds:
            self._pending_since[failed.id] = since
            raise Unavailable(ruling.pending)
        if why:
            raise Conflict(why)
        if (beneath := await self._entry.check(judged, terms.asked_at(failed))).obstacle:
            raise Conflict(beneath.obstacle)
        return beneath.needs
