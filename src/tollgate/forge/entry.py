"""What a pull request must meet to enter the queue, whether a person on the forge asks or a token does."""

import math
from dataclasses import dataclass

from msgspec.structs import replace

from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.claims import Claims
from tollgate.forge.eligibility import Eligibility
from tollgate.forge.interface import CopyLfs, Forge, GateService, Judged, Pull, Vetted
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stack_reader import StackReader
from tollgate.forge.stacks import Beneath
from tollgate.forge.terms import Terms


@dataclass
class Entry:
    _forge: Forge
    _service: GateService
    _terms: Terms
    _eligibility: Eligibility
    _claims: Claims
    _stacks: StackReader
    _rewinds: Rewinds
    _copy_lfs: CopyLfs

    async def check(self, judged: Judged, asked_at: float = math.inf) -> Beneath:
        """If nothing is in the way, it copies a fork's LFS content, which builds need on the origin."""
        pull = judged.pull
        if blocker := judged.ruling.blocker:
            return Beneath(obstacle=blocker)
        try:
            # One that is known to wait costs no listing.
            if not (beneath := await self._stacks.beneath(pull, asked_at)).obstacle:
                await self._claims.catch_up(may_wait=True)
                beneath = await self._stacks.beneath(pull, asked_at)
            if not beneath.obstacle:
                if lost := await self._rewinds.obstacle([*beneath.covers, *beneath.merges], asked_at):
                    return Beneath(obstacle=lost)
                beneath = await self._since_endings(pull, beneath, asked_at)
            if not beneath.obstacle and (question := await self._question(pull, beneath, asked_at)):
                return Beneath(obstacle=question)
        except Unavailable:
            raise
        except TollgateError as refusal:
            return Beneath(obstacle=str(refusal))
        try:
            if pull.fork and not beneath.obstacle:
                await self._copy_lfs(pull.fork, pull.head)
        except TollgateError as error:
            return Beneath(obstacle=str(error))
        return beneath

    async def _since_endings(self, pull: Pull, found: Beneath, asked_at: float) -> Beneath:
        """Only a request that comes after a change's ending can queue its commit again, even inside this."""
        changes = [
            each for each in await self._service.latest_of(found.covers[1:]) if each.pull != pull.number
        ]
        bringers = await self._service.bringers([each.commit for each in changes], None) if changes else {}
        for change in changes:
            is_later = self._forge.clock.latest(change.ended_at or 0) >= asked_at
            if is_later and change.state in ("failed", "withdrawn") and change.commit not in bringers:
                return Beneath(
                    obstacle=f"it holds the commit of change {change.id}, which has ended as {change.state}"
                    " since it was asked for: rebase it, or ask again if that commit is to land"
                )
        return replace(found, needs=tuple(sorted({*found.needs, *bringers.values()})))

    async def _question(self, pull: Pull, found: Beneath, asked_at: float) -> str:
        commits = await self._claims.maybe_unseen_heads([each for each in found.covers if each != pull.head])
        brought = await self._service.bringers(commits, None) if commits else {}
        commits = [each for each in commits if brought.get(each) not in found.needs]
        return await self._claims.spells.question(pull.number, commits, asked_at) if commits else ""

    async def vet(self, commit: str) -> Vetted:
        """For a token's approval. Raises unless a pull request with that head may merge."""
        why = f"it is not the head of an open pull request for {self._terms.branch}"
        numbers = sorted(number for number, head in self._forge.heads.items() if head == commit)
        for judged in await self._eligibility.judge(numbers):
            pull = judged.pull
            if self._terms.is_in_play(pull) and pull.head == commit:
                obstacle = judged.ruling.blocker or self._terms.lacks_merger(judged)
                beneath = Beneath(obstacle=obstacle) if obstacle else await self.check(judged)
                if not beneath.obstacle:
                    return Vetted(pull, beneath.needs)
                why = f"pull request #{pull.number} may not merge yet, as {beneath.obstacle}"
        raise Conflict(
            f"{commit[:12]} can't be approved: {why}. Only an admin may approve past the forge's rules"
        )
