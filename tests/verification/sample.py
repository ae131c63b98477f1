"""A short, honest run, written out in full so that a test can falsify one fact of it.

1 lands. 2 is broken. 3 conflicts with 1. 4 is withdrawn, and 5 comes `after` it. Someone pushes to
main. 7 is promoted over 6, and both land. The host refuses 6 at first. Then 8 waits through a pause, a loss
of quorum, a lack of workers, a drain, a second gate and a restore, until it is withdrawn.
"""

from verification.evidence import Run
from verification.history import Commit, Merge, blobs

TIMES = {"job_seconds": 2, "job_timeout": 3}
STATUS = {"leader": "one", "paused": None, "epoch": 1, "workers": {"live": 2}}
FILES = {
    1: {"p/shared": "ours"},
    2: {"p/broken-2.0": "broken"},
    3: {"p/shared": "theirs"},
    **{number: {f"p/{number}": "good"} for number in (4, 5, 6, 7, 8)},
}


def tree_id(tree: dict) -> str:
    return str(sorted(tree.items()))


class Sample:
    def __init__(self) -> None:
        self.record, self.line, self.tree = [], [], {}
        self.note(
            "start", 0, root="root", shards=2, merge_method="merge", min_workers=2, selective=False, **TIMES
        )
        self.move(0, "root", {"base/README": "text"})
        self.approved = {number: self.approve(number) for number in FILES}
        self.builds, self.verdicts = {}, {}
        self.land(10, 1)
        self.fail(20, 2, "tests")
        self.first_failure = self.find("job", build=2, outcome="fail")[0] | {"build": 19, "run": "19/0"}
        self.first_failure |= {"place": "earlier", "at": 12, "uptime": 12}
        self.record.append(self.first_failure)
        self.control(50, at=14)
        self.control(51, at=20)
        self.fail(24, 3, "conflict", 1)
        self.withdrawal = self.call(26, "DELETE", "/v1/changes/4", {})
        self.verdict(27, 4, state="withdrawn")
        self.fail(30, 5, "parent", 4)
        self.push = self.note("outside", 35, commit="pushed", sent=34.9, merging=[])
        self.move(35, "pushed", {})
        self.promote = self.call(36, "POST", "/v1/changes/7/promote", {}, {"urgent": False})
        self.land(40, 7)
        self.land(50, 6)
        refused = "Tollgate-Change: 6 work-6 key-6\nTollgate-Build: 6\n"
        self.refusal = self.note("refusal", 49.8, first=49.2, message="closed", refused=refused)
        self.refused = self.call(49.5, "GET", "/v1/status", STATUS | {"paused": "the origin says: closed"})
        self.pause = self.call(60, "POST", "/v1/pause", {})
        self.call(70, "POST", "/v1/resume", {})
        self.outage = self.note("outage", 80, of="quorum", **{"from": 80, "to": 90})
        self.shortage = self.note("outage", 70, of="workers", **{"from": 70, "to": 90})
        self.machine = {"name": "host-0", "busy": 0}
        self.drain = self.call(91, "PUT", "/v1/machines/host-0/drain", {"machines": [self.machine]})
        self.status = self.call(95, "GET", "/v1/status", dict(STATUS))
        self.rival = self.note(
            "outage", 96, of="rival", refusal="another gate holds main", **{"from": 96, "to": 96}
        )
        times = {"backup": 96, "from": 97, "replaced": 97.1, "to": 98}
        self.restore = self.note("outage", 98, of="store", **times)
        self.restored = self.call(97.5, "GET", "/v1/status", STATUS | {"paused": "the store was restored"})
        self.resume = self.call(97.8, "POST", "/v1/resume", {})
        self.call(300, "DELETE", "/v1/changes/8", {})
        self.verdict(301, 8, state="withdrawn")
        moves = [commit.id for commit in self.line]
        self.end = self.note("end", 400, moves=moves, pins=[], held=["work-1"])
        self.note("unpinned", 10.5, change=1)

    def run(self) -> Run:
        return Run(self.record, self.line, self.merge)

    def merge(self, index: int, commits: list[str]) -> Merge:
        """Stands in for git."""
        tree = {path: blob for commit in self.line[: index + 1] for path, blob in commit.difference.items()}
        for commit in commits:
            files = blobs(self.find("commit", commit=commit)[0]["files"])
            if conflicts := [path for path, blob in files.items() if tree.get(path, blob) != blob]:
                return Merge("", conflicts)
            tree |= files
        return Merge(tree_id(tree), None)

    def control(self, build: int, at: float) -> None:
        """It passes the tree of build 1 again, once it is main."""
        for job in self.find("job", build=1, outcome="pass"):
            again = {"build": build, "build_kind": "main", "run": build, "at": at, "uptime": at}
            again |= {"place": f"control-{job['shard']}"} | dict.fromkeys(
                ("base", "fork", "true_base"), "main-1"
            )
            self.record.append(job | again)

    def ladder(self, failures: int, builds: int = 100, at: float = 19) -> None:
        """Change 2 fails that often in a pool of that size."""
        self.call(15, "GET", "/v1/status", STATUS | {"workers": {"live": 2 * builds}})
        for build in range(102, 100 + failures):
            self.record.append(self.first_failure | {"build": build, "run": build, "place": build, "at": at})

    def witnesses(self) -> None:
        """Chain builds stand in for a ladder's controls."""
        self.ladder(12)
        self.edit("start", {}, runs_all_tests=True)
        self.edit("job", {"build_kind": "main"}, build_kind="chain")

    def rerun(self, build: int, start: float, end: float) -> None:
        """That pass took this time."""
        self.edit("job", {"build": build}, at=end)
        self.record += [job | {"outcome": "started", "at": start} for job in self.find("job", build=build)]

    def fail_in_a_push(self, queued_until: float) -> None:
        """Change 2 fails on 7, in the push that lands 6."""
        self.builds[2].update(base="main-7")
        self.edit("call", {"reply": self.verdicts[2]}, sent=55, at=55.1)
        self.read(queued_until, 2)

    def fail_behind(self, at: float) -> None:
        """Change 3 fails on the same main as 2, and is first seen so at that time."""
        self.builds[3].update(base="main-7")
        self.edit("call", {"reply": self.verdicts[3]}, sent=at, at=at + 0.1)

    def time_out(self, second_machine: int = 1, at: float = 16) -> None:
        """Change 2 hangs twice, in place of its failure."""
        self.verdicts[2].update(reason="timeout")
        first = self.find("job", build=2, outcome="fail")[0]
        first.update(outcome="hang", cause="chance", at=17)
        self.record.append(first | {"build": 20, "place": "other", "at": at})
        self.record[-1]["machine"] = f"machine-{second_machine}"

    def stand_still(self, seconds: int, **status) -> None:
        """Change 8 is first all that time."""
        for second in range(100, 100 + seconds):
            self.read(second, 8, position=1)
            self.call(second + 0.5, "GET", "/v1/status", STATUS | status)

    def result(self, at: int, kind: str, state: str, change: int | None = 8) -> None:
        """One more build ends at that time, and has it as its number."""
        job = self.first_failure | {"build": at, "run": at, "at": at, "build_kind": kind}
        self.record.append(job | {"outcome": "pass" if state == "passed" else "fail"})
        build = self.builds[2] | {"kind": kind, "state": state, "change": change}
        self.call(at + 1, "GET", f"/v1/builds/{at}", build)

    def fail_first(self, base: str) -> None:
        """Build 60 of change 6, on top of 7, fails before build 6 is made."""
        job = self.find("job", build=6, outcome="pass")[0]
        times = {"at": 41, "uptime": 41, "date": 40}
        job = job | times | {"build": 60, "run": "60/0", "outcome": "fail", "base": base, "fork": base}
        job["true_base"] = base
        self.record.append(job)
        build = self.builds[6] | {"base": base, "ahead": [7] * (base == "pushed"), "state": "failed"}
        self.call(42, "GET", "/v1/builds/60", build)

    def blame_main(self, runs: int, verdict: str) -> None:
        """The test that fails change 2 is main's, and the job selects by diff."""
        self.edit("start", {}, selective=True)
        self.line[1].difference.update(blobs(FILES[2]))
        self.verdicts[2].update(verdict=verdict)
        first = self.find("job", build=2, outcome="fail")[0]
        self.record += [first | {"build": 20 + n, "run": n, "place": f"other-{n}"} for n in range(1, runs)]

    def back_up(self, changes: int, seconds_each: int) -> None:
        """A backlog on 16 workers, of which each change waits only briefly at the front."""
        for number in range(100, 100 + changes):
            self.read(99, 8, id=number, state="queued")
            self.read(100 + (number - 99) * seconds_each - 1, 8, id=number, state="queued")
            self.read(100 + (number - 99) * seconds_each, 8, id=number, state="withdrawn")
        for second in range(110, 140):
            self.call(second, "GET", "/v1/status", STATUS | {"workers": {"live": 16}})

    def later(self, number: int, commit: str, key: str, **fields) -> dict:
        """A change that the gate makes of a request, and that is first seen when it has ended."""
        change = self.verdicts[4] | {"id": number, "seq": number, "commit": commit, "key": key}
        change |= {"covers": [commit]} | fields
        self.call(302, "DELETE", f"/v1/changes/{number}", {})
        return self.call(303, "GET", f"/v1/changes/{number}", change)

    def retry(self, named: list[int], key: str = "again") -> None:
        self.call(3, "POST", "/v1/retries", {"error": "later"}, {"changes": named, "key": key}, 503)

    def revert(self, number: int, undone: dict, **body) -> None:
        """That change is made to undo change 1."""
        self.call(301, "POST", "/v1/changes/1/revert", {"error": "later"}, body, 503)
        self.note("commit", 301, commit=f"undo-{number}", parent="main-6", files=undone, links=[])
        self.later(number, f"undo-{number}", f"tollgate-revert-1-{number}")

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
        self.note("commit", 0, commit=commit, parent="root", author="ann", files=FILES[number], links=[])
        body = {"commit": commit, "key": f"key-{number}", "after": 4 if number == 5 else None}
        change = {
            "id": number,
            "seq": number,
            "covers": [commit],
            "state": "queued",
            "because_of": [],
            "verdict": "",
            **body,
        }
        change |= dict.fromkeys(("build", "reason", "merged_as"))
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
            job |= {
                "host": f"host-{shard}",
                "machine": f"machine-{shard}",
                "reached": "",
                "build_kind": "chain",
                "cause": "",
                "test": next(iter(FILES[number])) if result == "fail" else "",
                "shown": [*FILES[number]],
            }
            job |= {"commit": f"head-{number}", "date": at - 4}
            job |= dict.fromkeys(("base", "fork", "true_base"), self.line[-1].id) | {"hidden": 0}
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

    def fail(self, at: float, number: int, reason: str, *causes: int) -> None:
        self.build(at, number, "failed", ("fail",) if reason == "tests" else ())
        self.verdict(at + 1, number, state="failed", build=number, reason=reason, because_of=[*causes])

    def read(self, at: float, number: int, **fields) -> None:
        """One more read, which shows the change as it was approved."""
        self.call(at, "GET", f"/v1/changes/{number}", self.approved[number]["reply"] | fields)

    def edit(self, kind: str, where: dict, **fields) -> None:
        for entry in self.find(kind, **where):
            entry.update(fields)
