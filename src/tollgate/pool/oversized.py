"""Sets aside the builds that the pool could not hold even if it were idle, so that they block no other."""

from collections import Counter
from collections.abc import Callable, Iterable

from tollgate.base.config import Job
from tollgate.pool.labels import Labels, share_out, shortage_in_words
from tollgate.pool.placement import Request
from tollgate.pool.roster import Roster

MOST_CACHED = 1000


class OversizedBuilds:
    def __init__(self, roster: Roster, jobs_of: Callable[[Request], Iterable[Job]]) -> None:
        """`jobs_of` gives the job of each shard that a build runs."""
        self._roster, self._jobs_of = roster, jobs_of
        self.requests: dict[int, Request] = {}
        # Each of those builds maps to what the pool lacks for it, in words.
        self.shortages: dict[int, str] = {}
        # The workers are counted by kind, as of this revision of the roster.
        self._revision, self._supply = -1, Counter[Labels]()
        # It caches what that supply lacks for each choice of shards from each set of jobs.
        self._found: dict[tuple[str, tuple[int, ...]], str] = {}

    def recount(self) -> bool:
        """Returns whether the pool has changed, so that each build has to be measured again."""
        if self._revision == self._roster.revision:
            return False
        self._revision, supply = self._roster.revision, self._roster.alive_by_kind()
        if has_changed := supply != self._supply:
            self._supply, self._found = supply, {}
        return has_changed

    def takes(self, request: Request) -> bool:
        """Sets the build aside if it does not fit, and lets go of it if it does."""
        build = request.dispatch.build
        if why := self._shortage(request):
            self.requests[build], self.shortages[build] = request, why
        else:
            self.release(build)
        return bool(why)

    def release(self, build: int) -> None:
        self.requests.pop(build, None)
        self.shortages.pop(build, None)

    def _shortage(self, request: Request) -> str:
        jobs = request.dispatch.jobs
        key = jobs.digest if jobs else "", tuple(request.shards)
        if key not in self._found:
            if len(self._found) >= MOST_CACHED:
                self._found.clear()
            fits = share_out(request.wanted, self._supply) is not None
            self._found[key] = "" if fits else shortage_in_words(self._jobs_of(request), self._supply)
        return self._found[key]
