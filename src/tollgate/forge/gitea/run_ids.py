"""Finds the id of a run of Gitea Actions from the number in its link, where no list or webhook gives it.

Ids count all repositories' runs, and numbers only this one's. So an id grows at least as fast as its number.
"""

from collections.abc import Awaitable, Callable

MOST_ASKS = 100
REMEMBERED_NUMBERS = 1000


class RunIds:
    def __init__(self, number_of: Callable[[int], Awaitable[int | None]]) -> None:
        """`number_of` gives None for an id that no run of this repository has."""
        self._number_of = number_of
        # By number, the least id that its run can have.
        self._least: dict[int, int] = {}

    def note(self, number: int, least_id: int) -> None:
        self._least[number] = least_id
        if len(self._least) > REMEMBERED_NUMBERS:
            del self._least[min(self._least)]

    def is_on_the_way_to(self, number: int) -> bool:
        """After a search that found nothing: whether it only ran out of calls."""
        return number in self._least

    async def find(self, number: int) -> int | None:
        """None if that takes too many calls. The next search goes on from there."""
        for _ in range(MOST_ASKS):
            ahead = (id - earlier for earlier, id in self._least.items() if earlier <= number)
            id = number + max(ahead, default=0)
            if (found := await self._number_of(id)) is None:
                self.note(number, id + 1)
            elif found < number:
                self.note(found, id)
                self.note(number, id + number - found)
            elif found == number:
                self.note(found, id)
                return id
            else:
                # Its run was deleted, or hidden for a moment, so the search has gone too far.
                self._least.clear()
                break
        return None
