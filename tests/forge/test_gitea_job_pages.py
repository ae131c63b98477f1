"""Gitea pages a run's jobs in no order. On PostgreSQL, a job that ends moves to the end of the list."""

import json
from urllib.parse import parse_qs, urlsplit

import pytest

from tollgate.forge.gitea.action_runs import ActionRuns
from tollgate.forge.gitea.api import GiteaApi
from tollgate.forge.interface import ForgeError

JOBS = 60


class ShiftingGitea(GiteaApi):
    repo = "/repos/a/b"

    def __init__(self, shifts):
        self._order, self._shifts = [*range(1, JOBS + 1)], shifts

    async def send(self, method, path):
        query = {name: int(value) for name, (value,) in parse_qs(urlsplit(path).query).items()}
        if query["page"] == 2 and self._shifts:
            self._order, self._shifts = [*self._order[1:], self._order[0]], self._shifts - 1
        ids = self._order[(query["page"] - 1) * query["limit"] :][: query["limit"]]
        jobs = [{"id": id, "name": "test", "status": "in_progress"} for id in ids]
        return json.dumps({"total_count": JOBS, "jobs": jobs}).encode()


@pytest.mark.parametrize("shifts", [0, 1, 3])
async def test_no_job_is_missed_or_counted_twice(shifts):
    jobs = await ActionRuns(ShiftingGitea(shifts))._jobs(1)
    assert sorted(job.id for job in jobs) == [*range(1, JOBS + 1)]


async def test_a_list_that_is_never_whole_is_no_answer():
    with pytest.raises(ForgeError, match="leaving out some jobs"):
        await ActionRuns(ShiftingGitea(shifts=100))._jobs(1)
