"""An approver who signed in may withdraw or retry only the changes that they wrote or approved."""

from dataclasses import dataclass

from tollgate.core.model import Change
from tollgate.git.mirror.mirror import Mirror
from tollgate.runtime.tokens import Caller, Forbidden


@dataclass
class Owners:
    _mirror: Mirror

    async def objection(self, caller: Caller, change: Change) -> Forbidden | None:
        names = caller.known_as
        if caller.right == "admin" or not names:
            return None
        # Unless it is an address, the author is a display name, which may be another person's id.
        owners = [change.by, change.author] if "@" in change.author else [change.by]
        if names.intersection(map(str.lower, owners)) or await self._authors_address(change) in names:
            return None
        return Forbidden(
            f"{caller.name} neither wrote nor approved change {change.id}: ask someone who did, or an admin"
        )

    async def _authors_address(self, change: Change) -> str | None:
        is_gone = await self._mirror.fetch([change.commit])
        return None if is_gone else self._mirror.objects.author_address_of(change.commit).lower()
