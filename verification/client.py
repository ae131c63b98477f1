"""One author or admin, with the requests that the stories are made of."""

import contextlib
import random
import time

from verification.library import Files
from verification.tape import now

PROJECTS = 150
TAKEN_OR_NOT = (200, 201, 409)
# A story may have waited for something that is not to be. Only its own point is lost then.
LONGEST_HOLD_SECONDS = 25


class Client:
    def __init__(self, name: str, recorder) -> None:
        self.name, self.recorder, options = name, recorder, recorder.options
        self.gate, self.origin, self.acknowledged = recorder.gate, recorder.origin, recorder.acknowledged
        self.run, self.job_timeout = options.job_seconds, options.job_timeout
        self.rate = options.rate
        self.random = random.Random(f"{options.seed}/{name}")
        # A few projects get most of the changes.
        self.project = f"p{int(PROJECTS * self.random.random() ** 3)}"
        self.shard = self.random.randrange(options.shards)
        self.branches: list[str] = []

    def commit(self, extra: Files | None = None, parent: str | None = None, **oddities) -> str:
        """Each commit adds a file of its own, so a tree shows which commits are in it."""
        branch = f"{self.name}-{len(self.branches)}"
        self.branches.append(branch)
        files = {f"{self.project}/{branch}": branch} | (extra or {})
        return self.origin.commit(branch, f"author-{self.name}", files, parent, **oddities)

    def own_file(self, number: int) -> Files:
        """What its commit of that number added."""
        return {f"{self.project}/{self.branches[number]}": self.branches[number]}

    def approve(self, commit: str, key: str = "", expect=(200, 201), **fields) -> int | None:
        body = {"commit": commit, "key": key or f"review/{commit[:12]} é", **fields}
        status, change = self.gate.settle("POST", "/v1/changes", body, expect=expect, right="approver")
        return self._acknowledge(status, change)

    def retry(self, changes: list[int], key: str, **fields) -> list[int]:
        body = {"changes": changes, "key": f"{self.name}/{key}", **fields}
        status, reply = self.gate.settle("POST", "/v1/retries", body, expect=TAKEN_OR_NOT, right="approver")
        return [self._acknowledge(200, each) for each in reply["changes"]] if status in (200, 201) else []

    def revert(self, change: int, **fields) -> int | None:
        path = f"/v1/changes/{change}/revert"
        status, reply = self.gate.settle("POST", path, fields, expect=TAKEN_OR_NOT, right="approver")
        if status in (200, 201):
            self.origin.adopt(reply["commit"])
        return self._acknowledge(status, reply)

    def _acknowledge(self, status: int, change: dict) -> int | None:
        if status == 201:
            self.origin.expect_pin(change["id"], change["commit"])
        if status not in (200, 201):
            return None
        self.acknowledged.add(change["id"])
        self.gate.once("GET", f"/v1/changes/{change['id']}", right="viewer")
        return change["id"]

    def withdraw(self, change: int | None) -> None:
        if change:
            self.gate.settle("DELETE", f"/v1/changes/{change}", expect=(200, 409), right="approver")

    def promote(self, change: int | None, urgent: bool = False) -> None:
        if change:
            self.gate.settle("POST", f"/v1/changes/{change}/promote", {"urgent": urgent}, expect=(200, 409))

    def ending(self, change: int | None) -> str | None:
        """Waits for it."""
        while change and now() < self.recorder.deadline:
            status, reply = self.gate.settle("GET", f"/v1/changes/{change}", right="viewer")
            if status != 200 or reply["state"] != "queued":
                return reply["state"] if status == 200 else None
            time.sleep(max(0.1, self.run / 10))
        return None

    @contextlib.contextmanager
    def holding(self, label: str = ""):
        """No build with the file that this gives passes meanwhile, unless jobs have a fixed timeout."""
        path, held, began = f"{self.project}/held-{self.name}{label}", self.recorder.reports.held, now()
        held[path] = until = began + (0 if self.job_timeout else LONGEST_HOLD_SECONDS)
        try:
            yield {path: "held"}
        finally:
            del held[path]
            self.recorder.tape.write("hold", **{"from": began, "to": min(now(), until)})

    def wait(self, most_runs: float) -> None:
        time.sleep(self.random.uniform(0, most_runs * self.run))

    def marker(self, word: str) -> Files:
        return {f"{self.project}/{word}-{self.name}.{self.shard}": word}

    def tidy(self) -> None:
        """From here on, only a pin holds a queued commit."""
        for branch in self.branches:
            self.origin.delete_branch(branch)
