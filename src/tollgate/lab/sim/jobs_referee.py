"""Works out which jobs each change had to pass under a jobs file, from the origin, and what workers ran."""

import tomllib
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from functools import cache
from typing import Any

import msgspec

from tollgate.base.config import Job
from tollgate.lab.sim.attempts import Attempt, Json, promise
from tollgate.lab.sim.origin import Content, Origin
from tollgate.lab.sim.workers import Run

Shard = tuple[Job, int]


@cache
def jobs_in(text: str) -> tuple[Job, ...]:
    """There are none if the file is invalid."""
    try:
        return msgspec.convert(tomllib.loads(text).get("jobs", ()), tuple[Job, ...])
    except (tomllib.TOMLDecodeError, msgspec.ValidationError):
        return ()


def _shards(jobs: Iterable[Job]) -> set[Shard]:
    return {(job, shard) for job in jobs if job.voting for shard in range(job.shards)}


class JobsReferee:
    def __init__(self, origin: Origin[Any], runs: Callable[[Attempt], list[Run]]) -> None:
        self._origin, self._runs = origin, runs
        self.rules, self.max_shards = "", 0
        # The digests that the gate has had reason to know since the server's rules last changed.
        self.known: set[str] = set()
        # By chain build.
        self.companions: dict[int, list[Attempt]] = defaultdict(list)
        self.waivers_ended: set[int] = set()
        # By commit, the jobs that an admin has waived for it.
        self._waived: dict[str, list[tuple[Job, ...]]] = defaultdict(list)
        # By candidate, the digest of its jobs as the record gives it, and for an edit its parent's.
        self._digests: dict[int, str] = {}
        self.replaced: dict[int, str] = {}

    def of(self, content: Content) -> tuple[Job, ...]:
        jobs = jobs_in(self._origin.jobs_file(content))
        return jobs if sum(job.shards for job in jobs) <= self.max_shards else ()

    def new_root(self, record: Json, landed: int) -> None:
        """`landed` is the candidate that stood for main until now."""
        if "job" in record:
            is_alike = record["job_rules"] and record["job_rules"] == self.rules
            self.known = (self.known if is_alike else set()) | {record["job"]}
            self.rules = record["job_rules"]
        self._digests[record["root"]] = record.get("job") or self._digests.get(landed, "")

    def assembled(self, record: Json, parent: int) -> None:
        ahead = self._digests.get(parent, "")
        self._digests[record["candidate"]] = record.get("jobs", ahead)
        if "jobs" in record:
            self.known.add(record["jobs"])
            self.replaced[record["candidate"]] = ahead

    def waived(self, record: Json, main: str) -> list[int]:
        """Returns the candidates that edit the jobs which were waived."""
        self._waived[record["commit"]].append(self.of(self._origin.content(main)))
        return [id for id, digest in self.replaced.items() if digest == record["waiver"]["jobs"]]

    def _needed(self, commit: str, before: Content, after: Content) -> set[Shard]:
        old, new = self.of(before), self.of(after)
        return _shards(new if old in self._waived.get(commit, ()) else old + new)

    def _ran(self, builds: Iterable[Attempt]) -> set[Shard]:
        return {run.jobs[shard] for each in builds for run in self._runs(each) for shard in run.jobs}

    def check_landing(self, passed: Attempt, commits: Sequence[str], before: Content) -> None:
        companions = [each for each in self.companions.get(passed.id, ()) if each.state == "passed"]
        promise(1, all(each.path is passed.path for each in companions), "a companion tested another tree")
        ran, on_main = self._ran([passed, *companions]), self.of(before)
        for commit in commits:
            after = before.plus(self._origin.ancestry(commit))
            promise(1, self.of(after), f"{commit} lands an invalid jobs file")
            is_edit = self.of(before) != self.of(after)
            promise(1, not is_edit or commit == commits[-1], f"{commit} edits the jobs, and is carried")
            missing = self._needed(commit, before, after) - ran
            if self.of(after) == on_main and not is_edit:
                # The rules for `paths` have a referee of their own.
                missing = {each for each in missing if not each[0].paths}
            promise(1, not missing, f"{commit} lands without {sorted(job.name for job, _ in missing)}")
            before = after

    def check_verdict(self, failed: Attempt, commit: str, before: Content) -> None:
        after = before.plus(self._origin.ancestry(commit))
        if failed.reason == "jobs_file":
            promise(3, not self.of(after), f"the jobs file of {commit} is valid")
            promise(3, self.of(before), f"{commit} is blamed for main's jobs file")
        else:
            are_its_own = self._ran([failed]) <= _shards(self.of(before) + self.of(after))
            promise(3, are_its_own, f"{commit} is failed by jobs that it need not pass")
