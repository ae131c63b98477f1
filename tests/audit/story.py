"""An honest gate's record, origin, clients and workers, written out so that tests can doctor them."""

import json
from pathlib import Path
from typing import Any

from tollgate.audit.checks import audit
from tollgate.audit.evidence import Event, Evidence, Exchange, Ran
from tollgate.audit.findings import Findings
from tollgate.audit.shell import Git

WORKERS = ("left", "right")


class Story:
    def __init__(self, folder: Path, merge_method: str = "merge") -> None:
        self.git = Git.create(folder)
        self.squash = merge_method == "squash"
        self.events: list[Event] = []
        self.clients: list[Exchange] = []
        self.ran = [Ran("boot", worker, 0) for worker in WORKERS]
        self.commits: dict[int, str] = {}
        self.edits: dict[int, dict[str, str]] = {}
        self.builds: dict[int, tuple[int, dict[str, str]]] = {}
        self.candidates = 0
        self.files = {"readme": "first"}
        self.first = self.commit(self.files)
        self.record("elected", epoch=1, leader="one", format=5)
        self.move_main(self.first)
        self.configure("job")

    def audit(self, **status: Any) -> Findings:
        return audit(Evidence(self.events, self.git, self.main, self.main, self.clients, self.ran, **status))[
            1
        ]

    def record(self, type: str, **fields: Any) -> Event:
        index = len(self.events) + 1
        self.events.append({"index": index, "type": type, "at": float(index), **fields})
        return self.events[-1]

    def last(self, type: str) -> Event:
        return next(event for event in reversed(self.events) if event["type"] == type)

    def forget(self, *types: str) -> None:
        """Drops the last record of each type, and closes the gaps."""
        for type in types:
            self.events.remove(self.last(type))
        for index, event in enumerate(self.events, 1):
            event["index"] = index

    def tell(self, action: Any, change: int, request: dict, status: int, **reply: Any) -> None:
        now = float(len(self.clients))
        times = {"sent_at": now, "answered_at": now + 0.5}
        self.clients.append(
            Exchange(action=action, name=f"c{change}", request=request, status=status, reply=reply, **times)
        )

    def tree(self, files: dict[str, str]) -> str:
        blobs = {
            name: self.git.line("hash-object", "-w", "--stdin", feed=text.encode())
            for name, text in files.items()
            if text is not None
        }
        listing = "".join(f"100644 blob {blob}\t{name}\n" for name, blob in blobs.items())
        return self.git.line("mktree", feed=listing.encode())

    def commit(self, files: dict[str, str], *parents: str, message: str = "work") -> str:
        options = [word for parent in parents for word in ("-p", parent)]
        return self.git.line("commit-tree", *options, self.tree(files), feed=message.encode())

    def set_main(self, commit: str) -> None:
        self.main = commit
        self.git.run("update-ref", "refs/heads/main", commit)

    def move_main(self, commit: str) -> None:
        self.set_main(commit)
        self.root = self.candidates = self.candidates + 1
        self.record("main_moved", commit=commit, tree=self.tree(self.files), root=self.root)

    def configure(self, job: str, **more: Any) -> None:
        self.job = job
        self.root = self.candidates = self.candidates + 1
        method = "squash" if self.squash else "merge"
        self.record("configured", job=job, shards=2, merge_method=method, root=self.root, **more)

    def end_on_origin(self, change: int, state: str, **more: Any) -> None:
        ending = {"change": {"id": change, "commit": self.commits[change], "state": state} | more}
        endings = self.commit({}, message=f"Endings\n\n{json.dumps([ending])}")
        fence = self.commit({}, endings, message=f"Fence\n\n{json.dumps({'endings': endings})}")
        self.git.run("update-ref", "refs/tollgate/branches/main/@fence", fence)

    def push_outside(self) -> None:
        self.files = self.files | {"outside": "push"}
        self.move_main(self.commit(self.files, self.main))
        self.tell("push", 0, {"commit": self.main}, 200)

    def approve(self, edits: dict[str, str] | None = None, on: int | None = None, merging: str = "") -> int:
        id = len(self.commits) + 1
        self.edits[id] = self.edits.get(on or 0, {}) | (edits or {f"file{id}": "new"})
        files, parent = {"readme": "first"} | self.edits[id], self.commits.get(on or 0, self.first)
        commit = self.commits[id] = self.commit(
            files, parent, *filter(None, [merging]), message=f"change {id}"
        )
        self.git.run("update-ref", f"refs/changes/{id}", commit)
        self.record(
            "approved", approval={"id": id, "commit": commit, "key": f"c{id}", "needs": [on] * bool(on)}
        )
        self.tell("approve", id, {"commit": commit}, 201, id=id, seq=id)
        return id

    def approve_again(self, change: int) -> int:
        id = len(self.commits) + 1
        self.edits[id], self.commits[id] = self.edits[change], self.commits[change]
        self.record("approved", approval={"id": id, "commit": self.commits[id], "key": f"c{id}"})
        return id

    def plan(
        self,
        *changes: int,
        kind: str = "chain",
        files: dict[str, str] | None = None,
        like: int = 0,
        **fields: Any,
    ) -> int:
        """It is on top of main, or of the candidate that the build `like` has."""
        parent, merged = self.builds[like] if like else (self.root, self.files)
        for change in changes:
            self.candidates += 1
            self.record("extended", candidate=self.candidates, parent=parent, change=change)
            parent, merged = self.candidates, merged | self.edits[change]
        id = len(self.builds) + 1
        self.builds[id] = (parent, files or merged)
        fields = {"base": self.main, "landed_since": 0, "subject": None} | fields
        self.record("planned", build=id, kind=kind, candidate=parent, job=self.job, shards=2, **fields)
        return id

    def build(self, *changes: int, outcome: str = "passed", **how: Any) -> int:
        id = self.plan(*changes, **how)
        candidate, files = self.builds[id]
        tree = self.record("assembled", candidate=candidate, tree=self.tree(files))["tree"]
        seats = [{"worker": worker, "machine": worker} for worker in WORKERS]
        at = self.record("started", build=id, seats=seats)["at"]
        for shard, (worker, ended) in enumerate(zip(WORKERS, ("passed", outcome), strict=True)):
            self.record(
                "shard_ended",
                build=id,
                result={"shard": shard, "worker": worker, "tree": tree, "outcome": ended},
            )
            self.ran += [
                Ran("start", worker, at, id, shard, tree),
                Ran("end", worker, at + 1, id, shard, tree, ended),
            ]
        self.record("build_ended", build=id, state=outcome)
        return id

    def try_out(self, change: int, *, is_confined: bool = True) -> int:
        """Returns the id of the try's run, which passes."""
        files, side = self.files | self.edits[change], len(self.builds) + 1
        run, tree = side + 1, self.tree(files)
        self.builds |= dict.fromkeys((side, run), (self.root, files))
        self.record("side_asked", side=side, request={"purpose": "try", "commit": self.commits[change]})
        at = self.record("side_planned", side=side, run=run, base=self.main, tree=tree, job=self.job)["at"]
        self.record("side_ended", side=side, state="passed")
        self.ran += [
            Ran("start", WORKERS[0], at, run, 0, tree, is_try=is_confined),
            Ran("end", WORKERS[0], at + 1, run, 0, tree, "passed"),
        ]
        return run

    def conflict(self, change: int) -> int:
        id = self.plan(change)
        self.record("conflicted", candidate=self.builds[id][0], paths=["readme"])
        self.record("build_ended", build=id, state="failed", reason="conflict")
        return id

    def abort(self, change: int, tries: int = 3, *, control: bool = True) -> int:
        """The last of that many builds that could not be checked out. A `control` passes before it."""
        candidate, files = self.builds[first := self.plan(change)]
        planned = {key: value for key, value in self.last("planned").items() if key not in ("index", "at")}
        self.record("assembled", candidate=candidate, tree=self.tree(files))
        id = first
        for _ in range(tries - 1):
            self.record("build_ended", build=id, state="lost", aborted_on="left")
            if control:
                self.build(kind="main")
            self.builds[id := len(self.builds) + 1] = self.builds[first]
            self.record(**planned | {"build": id})
        self.record("build_ended", build=id, state="failed", reason="unbuildable", aborted_on="left")
        return id

    def orphan(self, change: int) -> int:
        id = self.plan(change)
        self.last("extended")["lacks_parent"] = True
        self.record("build_ended", build=id, state="failed", reason="parent")
        return id

    def reject(self, change: int, build: int, **fields: Any) -> None:
        self.record("rejected", change=change, build=build, main=self.main, **fields)

    def land(self, build: int, *changes: int, pushed: dict[str, str] | None = None, also: tuple = ()) -> None:
        self.root, self.files = self.builds[build]
        step = {"build": build, "tree": self.tree(self.files), "changes": list(changes)}
        id = f"1.{len(self.events)}"
        self.record("landing_intended", landing={"id": id, "base": self.main, "steps": [step]})
        trailers = "".join(f"Tollgate-Change: {each} {self.commits[each]} c{each}\n" for each in changes)
        parents = [self.main, *(self.commits[each] for each in changes if not self.squash), *also]
        message = f"Merge\n\n{trailers}Tollgate-Build: {build}\n"
        self.set_main(self.commit(pushed or self.files, *parents, message=message))
        self.record("landed", landing=id, commits=[self.main])

    def merge(self, change: int) -> None:
        self.land(self.build(change), change)
