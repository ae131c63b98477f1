"""What a pull request must meet to enter the queue, whether a person on the forge asks or a token does."""

import math

from tollgate.base.errors import Conflict, TollgateError, Unavailable
from tollgate.forge.claims import Claims
from tollgate.forge.grounds import Grounds
from tollgate.forge.interface import CopyLfs, Forge, Judged, Vetted
from tollgate.forge.rewinds import Rewinds
from tollgate.forge.stacks import Beneath, Stacks
from tollgate.forge.terms import Terms


class Entry:
    def __init__(
        self,
        forge: Forge,
        terms: Terms,
        grounds: Grounds,
        claims: Claims,
        stacks: Stacks,
        rewinds: Rewinds,
        copy_lfs: CopyLfs,
    ) -> None:
        self._forge, self._terms, self._grounds = forge, terms, grounds
        self._claims, self._stacks, self._rewinds, self._copy_lfs = claims, stacks, rewinds, copy_lfs

    async def check(self, judged: Judged, asked_at: float = math.inf) -> Beneath:
        """If nothing is in the way, it copies a fork's LFS content, which builds need on the origin."""
        pull = judged.pull
        if blocker := judged.ruling.blocker:
            return Beneath(obstacle=blocker)
        try:
            # One that is known to wait costs no listing.
            if not (beneath := await self._stacks.beneath(pull, asked_at)).obstacle:
                await self._claims.catch_up()
                beneath = await self._stacks.beneath(pull, asked_at)
            if not beneath.obstacle:
                if lost := await self._rewinds.obstacle([*beneath.covers, *beneath.merges], asked_at):
                    return Beneath(obstacle=lost)
                beneath = await self._stacks.since_endings(pull, beneath, asked_at)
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

    async def vet(self, commit: str) -> Vetted:
        """For a token's approval. Raises unless a pull request with that head may merge."""
        why = f"it is not the head of an open pull request for {self._terms.branch}"
        numbers = sorted(number for number, head in self._forge.heads.items() if head == commit)
        for judged in await self._grounds.judge(numbers):
            pull = judged.pull
            if self._terms.is_in_play(pull) and pull.head == commit:
                obstacle = judged.ruling.blocker or self._terms.lacks_merger(judged)
                beneath = Beneath(obstacle=obstacle) if obstacle else await self.check(judged)
                if not beneath.obstacle:
                    return Vetted(pull.number, beneath.needs)
                why = f"pull request #{pull.number} may not merge yet, as {beneath.obstacle}"
        raise Conflict(
            f"{commit[:12]} can't be approved: {why}. Only an admin may approve past the forge's rules"
        )
