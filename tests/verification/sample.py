"""A short, honest run, written out in full so that a test can falsify one fact of it.

1 lands. 2 is broken. 3 conflicts with 1. 4 is withdrawn, and 5 comes `after` it. Someone pushes to
main. 7 is promoted over 6, and both land. Then come a pause and a loss of quorum, both quiet.
"""

from verification.evidence import Run
from verification.history import Commit, blobs, tree_id

FILES = {
    1: {"p/shared": "ours"},
    2: {"p/broken-2.0": "broken"},
    3: {"p/shared": "theirs"},
    **{number: {f"p/{number}": "good"} for number in (4, 5, 6, 7)},
}


class Sample:
    def __init__(self) -> None:
        self.record, self.line, self.tree = [], [], {}
        self.note("start", 0, root="root", shards=2, merge_method="merge")
        self.move(0, "root", {"base/README": "text"})
        self.approved = {number: self.approve(number) for number in FILES}
        self.builds, self.verdicts = {}, {}
        self.land(10, 1)
        self.fail(20, 2, "tests")
        self.fail(24, 3, "conflict")
        self.withdrawal = self.call(26, "DELETE", "/v1/changes/4", {})
        self.verdict(27, 4, state="withdrawn")
        self.fail(30, 5, "parent")
        self.push = self.note("outside", 35, commit="pushed", sent=34.9, merging=[])
        self.move(35, "pushed", {})
        self.promote = self.call(36, "POST", "/v1/changes/7/promote", {}, {"urgent": False})
        self.land(40, 7)
        self.land(50, 6)
        self.pause = self.call(60, "POST", "/v1/pause", {})
        self.call(70, "POST", "/v1/resume", {})
        self.outage = self.note("outage", 80, **{"from": 80, "to": 90})
        status = {"leader": "one", "paused": None, "workers": {"live": 2}, "main": "main-6", "epoch": 1}
        self.status = self.call(95, "GET", "/v1/status", status)
        self.end = self.note("end", 100, moves=[commit.id for commit in self.line], pins=[])

    def run(self) -> Run:
        return Run(self.record, self.line)

    def note(self, kind: str, at: float, **fields) -> dict:
        self.record.append({"kind": kind, "at": at, **fields})
        return self.record[-1]

    def find(self, kind: str, **fields) -> list[dict]:
        return [entry for entry in self.record if entry.items() >= ({"kind": kind} | fields).items()]

    def call(self, sent: float, method: str, path: str, reply: dict, body=None, status=200) -> dict:
        request = {"method": method, "path": path, "body": body, "expect": [200, 201], "sent": sent}
        return self.note("call", sent + 0.1, **request, status=status, reply=reply)

    def approve(self, number: int) -> dict:
        commit = f"work-{number}"
        self.note("commit", 0, commit=commit, parent="root", author="ann", files=FILES[number])
        body = {"commit": commit, "key": f"key-{number}", "after": 4 if number == 5 else None}
        change = {"id": number, "seq": number, "covers": [commit], "state": "queued", **body}
        change |= dict.fromkeys(("build", "reason", "merged_as"))
        self.note("pins", number / 2 + 0.2, change=number, commits=[commit])
        self.call(5, "GET", f"/v1/changes/{number}", dict(change))
        return self.call(number / 2, "POST", "/v1/changes", change, body, 201)

    def move(self, at: float, name: str, files: dict, changes=(), build=None) -> None:
        self.tree |= blobs(files)
        parents = [commit.id for commit in self.line[-1:]] + [approved for _, approved, _ in changes]
        self.line.append(Commit(name, tree_id(self.tree), parents, "ann", [*changes], build, blobs(files)))
        self.note("main", at, commit=name, since=at - 0.01)

    def build(self, at: float, number: int, state: str, outcomes=()) -> None:
        """Build N is change N's."""
        tree = tree_id(self.tree | blobs(FILES[number]))
        for shard, result in enumerate(outcomes):
            job = {"build": number, "shard": shard, "shards": 2, "run": f"{number}/{shard}", "place": shard}
            for outcome, when in (("started", at - 3), (result, at - 1)):
                self.note("job", when, **job, tree=tree, head=tree, told=tree, uptime=when, outcome=outcome)
        build = {"kind": "chain", "base": self.line[-1].id, "ahead": [], "change": number, "tree": tree}
        self.builds[number] = build | {"state": state, "conflicts": ["p/shared"] * (number == 3)}
        self.call(at + 1, "GET", f"/v1/builds/{number}", self.builds[number])

    def verdict(self, at: float, number: int, **fields) -> None:
        self.verdicts[number] = self.approved[number]["reply"] | fields
        self.call(at, "GET", f"/v1/changes/{number}", self.verdicts[number])

    def land(self, at: float, number: int) -> None:
        self.build(at, number, "passed", ("pass", "pass"))
        self.move(at, f"main-{number}", FILES[number], [(number, f"work-{number}", f"key-{number}")], number)
        self.verdict(at + 1, number, state="merged", build=number, merged_as=f"main-{number}")

    def fail(self, at: float, number: int, reason: str) -> None:
        self.build(at, number, "failed", ("fail",) if reason == "tests" else ())
        self.verdict(at + 1, number, state="failed", build=number, reason=reason)

    def read(self, at: float, number: int, **fields) -> None:
        """One more read, which shows the change as it was approved."""
        self.call(at, "GET", f"/v1/changes/{number}", self.approved[number]["reply"] | fields)

    def edit(self, kind: str, where: dict, **fields) -> None:
        for entry in self.find(kind, **where):
            entry.update(fields)
