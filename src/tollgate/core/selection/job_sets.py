"""The job definitions that a digest names. Only a gate with `repo.jobs_file` has more than one set."""

from tollgate.base.config import Config
from tollgate.core.state import State

# This stands in for a digest while main's jobs file is missing or invalid.
NO_JOBS = "none"


class JobSets:
    def __init__(self, config: Config, state: State) -> None:
        self._config, self._state = config, state
        self._made: dict[str, Config] = {}
        self._own_shards = config.shards
        self._shard_jobs: dict[str, tuple[tuple[str, int], ...]] = {}

    def of(self, digest: str) -> Config:
        """The gate's configuration with those jobs. For an unknown digest it has only the server's own."""
        known = self._state.job_sets
        if not (self._config.repo.jobs_file and digest in known):
            return self._config
        if digest not in self._made:
            self._made = {each: made for each, made in self._made.items() if each in known}
            self._made[digest] = self._config.with_jobs(known[digest].jobs)
        return self._made[digest]

    def shards(self, digest: str) -> int:
        return self.of(digest).shards if self._state.job_sets else self._own_shards

    def shard_jobs(self, digest: str) -> tuple[tuple[str, int], ...]:
        """For each shard, the identity of its job and its number there. A team's own CI has none."""
        if not (found := self._shard_jobs.get(digest)):
            jobs = [(job.identity, job.shards) for job in self.of(digest).voting_jobs]
            found = tuple((identity, shard) for identity, shards in jobs for shard in range(shards))
            kept = {each: jobs for each, jobs in self._shard_jobs.items() if self._state.can_run(each)}
            self._shard_jobs = kept | {digest: found}
        return found

    @property
    def main(self) -> Config:
        return self.of(self._state.job)
