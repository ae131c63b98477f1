"""Checks the five promises from the stored record, the origin, and what the workers really ran.

It reads records as plain JSON and uses none of the core's code. It knows a build by its path: every
change that it adds to main as that last moved from outside.
"""

from collections import Counter, defaultdict, deque
from dataclasses import dataclass, field
from itertools import chain
from typing import Any

from msgspec import json

from tollgate.base.config import Job
from tollgate.lab.sim import paths_referee
from tollgate.lab.sim.appeal_referee import AppealReferee
from tollgate.lab.sim.attempts import Attempt, Json, Path, Prospects, promise
from tollgate.lab.sim.front_referee import FrontReferee
from tollgate.lab.sim.jobs_referee import JobsReferee
from tollgate.lab.sim.luck_referee import LuckReferee
from tollgate.lab.sim.origin import Content, Origin
from tollgate.lab.sim.pending_referee import Pending, PendingReferee
from tollgate.lab.sim.quarantine_referee import QuarantineReferee
from tollgate.lab.sim.side_referee import SideReferee
from tollgate.lab.sim.workers import Run, Workers

# What the full proof takes at least.
FAILURES, TIMEOUTS, PASSES, LATE_FAILURES = 8, 6, 6, 3


@dataclass
class Terms:
    """What the present leader was configured with and told."""

    job: str
    shards: int
    max_carry: int
    min_workers: int
    dry_run: bool
    confirm_first: bool
    jobs: tuple[Job, ...] = ()
    workers: int = 0
    machines: int = 0


@dataclass
class _Prefix:
    """What has ended ahead of a verdict, if the push that is being checked happens."""

    path: Path
    content: Content
    # The changes that this push ends before it, and those of them that it lands.
    ended: list[int] = field(default_factory=list)
    landed: set[int] = field(default_factory=set)


def _later_parts(landing: Json) -> list[Json]:
    return [part for each in landing.get("sequels", ()) for part in (*each["rejections"], *each["steps"])]


class Referee:
    terms: Terms
    # Only a world in which time passes as jobs run has one.
    front: FrontReferee | None = None

    def __init__(self, origin: Origin[Any], workers: Workers) -> None:
        self._origin, self._workers = origin, workers
        self.queue: list[int] = []
        self.endings: dict[int, str] = {}
        self.builds: dict[int, Attempt] = {}
        self.seen = Counter[str]()
        self._approvals: dict[int, Json] = {}
        self._keys: set[str] = set()
        # By commit: the changes that are that commit, and those that have ever covered it.
        self._changes_of: dict[str, set[int]] = defaultdict(set)
        self._covered_by: dict[str, set[int]] = defaultdict(set)
        self._parents: dict[int, set[int]] = {}
        self.appeals = AppealReferee(self._approvals, self._parents)
        self.sides = SideReferee(workers)
        self._paths: dict[int, Path] = {}
        self._extends: dict[int, int] = {}
        self._builds_of: dict[Path, list[Attempt]] = defaultdict(list)
        self._luck = LuckReferee(self._builds_of)
        self.jobs = JobsReferee(origin, self._runs)
        # The candidate that stands for main.
        self._root = 0
        self._companions: set[int] = set()
        self.pending = PendingReferee(self.builds, self._builds_of)
        self._quarantine = QuarantineReferee(self._approvals, self.endings)
        # By failed change: main at its verdict.
        self._failed_on: dict[int, str] = {}
        # By candidate: those that put a failed change on an earlier main.
        self._probes: dict[int, Json] = {}
        self._main = ""
        # Main, and the commits from which the gate's own landings led to it.
        self._bases: set[str] = set()
        # The chain builds in which a shard has failed, by candidate.
        self._failures: dict[int, list[Attempt]] = defaultdict(list)
        self._main_has_failed = False
        # What the jobs declare. One that declares nothing must be shown every file.
        self._selects_tests = self._shows_every_file = False
        self._movable_shards: list[int] = []
        self._records = self._epoch = 0
        self._now = 0.0
        self._prospects = Prospects()
        self._intent: Json | None = None
        self._pushed: dict[str, tuple[str, ...]] = {}
        # What a confirmed push held that has yet to get its own records, with the commits of those steps.
        self._confirmed: deque[Json] = deque()
        self._confirmed_commits: deque[str] = deque()
        # Main, a tree that the host refused on it, and another that it would take at that same moment.
        self._told_apart: set[tuple[str, str, str | None]] = set()
        self._urgent: set[int] = set()
        # The change whose builds each pause is over: 0 for bare main, and None for an admin's.
        self._pauses: Counter[int | None] = Counter()
        self._checks = {name[4:]: getattr(self, name) for name in dir(self) if name.startswith("_on_")}

    @property
    def _landed(self) -> Path:
        return self._prospects.landed

    def stored(self, data: bytes) -> None:
        record = json.decode(data)
        self.seen[record["type"]] += 1
        self._records, self._now = self._records + 1, record["at"]
        if record["type"] == "elected":
            self._epoch = record["epoch"]
        self.sides.stored(record)
        if self._confirmed and record["type"] not in ("elected", "explained", "landed"):
            self._check_confirmed(record)
        elif check := self._checks.get(record["type"]):
            check(record)
        if self.front:
            head, capacity = next(iter(self.queue), 0), self.terms.workers // self.terms.shards
            self.front.stored(record, self.builds.get(record.get("build")), head, capacity)

    def acknowledged(self, change: int, commit: str) -> None:
        promise(2, self._approvals.get(change, {}).get("commit") == commit, f"change {change} is not stored")

    def withdrawal_acknowledged(self, change: int) -> None:
        if self.endings.get(change) == "failed" and change in self.jobs.waivers_ended:
            # There may have been only its waiver to take back. It must not return either.
            self.appeals.called_off.add(change)
        is_out = self.endings.get(change) == "withdrawn" or change in self.appeals.called_off
        promise(2, is_out, f"change {change} can still land")

    def host_told_apart(self, refused: list[str], taken: str | None) -> None:
        self._told_apart.update((self._origin.main, tree, taken) for tree in refused)

    def pushed(self, landing: str) -> None:
        """The origin has just taken this landing."""
        promise(1, self._intent and self._intent["id"] == landing, f"push {landing} has no stored intent")
        promise(2, landing not in self._pushed, f"landing {landing} was pushed twice")
        self._pushed[landing] = self._origin.fence.commits

    def diff(self, id: int, tree: str) -> Content:
        """The patches whose paths differ between a build's tree and the base that its job is given."""
        origin, build = self._origin, self.builds[id]
        if self._shows_every_file and (build.kind, build.purpose) != ("scout", "queue"):
            return origin.empty.plus(origin.patches)
        diff = origin.trees[tree].minus(origin.content(build.base))
        selected = self._probes.get(build.candidate, {}).get("also_selects")
        return diff.plus(origin.ancestry(self._commit(build.subject) if build.subject else selected))

    def drained(self) -> None:
        promise(2, not self.queue and not self._intent, f"changes {self.queue} have no ending")
        promise(2, not self.pending.open, f"the verdicts on {[*self.pending.open]} are still pending")
        live = [build.id for build in self.builds.values() if build.state == "live"]
        if live or self._workers.busy:
            raise AssertionError(f"builds {live} are live, and {len(self._workers.busy)} workers are held")

    # The queue.

    def _on_approved(self, record: Json) -> None:
        approval = record["approval"]
        id, commit = approval["id"], approval["commit"]
        promise(2, id > next(reversed(self._approvals), 0), f"id {id} does not rise")
        promise(2, approval["key"] not in self._keys, "a key twice")
        inside = [other for other in self._queued(self._covered_by[commit]) if commit in self._covers(other)]
        inside = [other for other in inside if self._commit(other) == commit or not self._is_doomed(other)]
        promise(2, not inside, f"{commit} is queued twice, the first time in {inside}")
        covers = approval.get("covers", ())
        contained = {other for each in covers for other in self._queued(self._changes_of[each])}
        self._parents[id] = contained | ({approval["after"]} if "after" in approval else set())
        self._approvals[id] = approval
        self._keys.add(approval["key"])
        self._changes_of[commit].add(id)
        self._cover(id, covers)
        self.queue.append(id)
        self._prospects.queued(id)
        if self._main_has_failed:
            self._luck.doubt([id])
        self.appeals.approved(approval)
        self.pending.open.pop(approval.get("retry_of"), None)
        self.seen["returned"] += "retry_of" in approval

    def _on_overturned(self, record: Json) -> None:
        self.appeals.overturn(record["change"])
        self.pending.open.pop(record["change"], None)

    def _on_upheld(self, record: Json) -> None:
        pending = self.pending.open.pop(id := record["change"], None)
        promise(2, pending and id not in self.appeals.lapsed, f"change {id} has no pending verdict")
        assert pending
        deciding = self.builds[record["build"]]
        promise(3, not deciding.is_uncached, f"build {deciding.id} did not run as the verdict's did")
        self._check_order(pending, deciding, record)
        self._check_counts(pending)
        self.appeals.upheld(id)

    def _on_lapsed(self, record: Json) -> None:
        pending = self.pending.open.get(id := record["change"])
        promise(2, pending, f"change {id} has no pending verdict")
        assert pending
        is_impossible = (
            pending.deciding.job not in self.jobs.known or self._failed_on[id] not in self._origin.line
        )
        # Only the gate knows how silent a job may be.
        has_hung = any(each.reason == "timeout" for each in pending.tries)
        is_late = pending.is_out_of_time(record["at"])
        promise(2, is_impossible or has_hung or is_late, f"the proof against change {id} could have gone on")
        self.appeals.lapsed.add(id)

    def _on_called_off(self, record: Json) -> None:
        self.appeals.call_off(record["change"])

    def _is_doomed(self, change: int) -> bool:
        return any(
            self.endings[parent] != "merged" if parent in self.endings else self._is_doomed(parent)
            for parent in self._parents[change]
        )

    def _queued(self, changes: set[int]) -> set[int]:
        return {id for id in changes if id not in self.endings}

    def _covers(self, change: int) -> list[str]:
        return list(self._approvals[change]["covers"])

    def _cover(self, change: int, commits: list[str]) -> None:
        self._approvals[change]["covers"] = commits
        for commit in commits:
            self._covered_by[commit].add(change)

    def _commit(self, change: int) -> str:
        return str(self._approvals[change]["commit"])

    def _end(self, change: int, ending: str) -> None:
        promise(2, change in self.queue, f"change {change} ended twice")
        self.queue.remove(change)
        self._prospects.ended(change)
        self.endings[change] = ending
        if ending == "merged":
            # If main then loses them, no approval from before brings them back.
            self._on_reached({"commits": self._covers(change)})

    def _on_withdrawn(self, record: Json) -> None:
        parts = (*self._intent["steps"], *_later_parts(self._intent)) if self._intent else ()
        pushed = [id for part in parts for id in part.get("changes") or [part["change"]]]
        promise(2, record["change"] not in pushed, "a change was withdrawn while it was being pushed")
        self._end(record["change"], "withdrawn")

    def _on_arrived(self, record: Json) -> None:
        held = self._origin.content(record["merged_as"])
        promise(2, self._commit(record["change"]) in held, "a change is said to be in main, and is not")
        self._end(record["change"], "merged")

    def _on_promoted(self, record: Json) -> None:
        promise(2, not self._intent, "the queue was reordered under a landing")
        front = record["changes"]
        self.queue = [*front, *(id for id in self.queue if id not in front)]
        self._prospects.promoted(front)
        behind = set(self.queue)
        for id in self.queue:
            promise(2, not self._parents[id] & behind, f"{id} is ahead of its parent")
            behind.remove(id)
        self._urgent |= set(front) if record["urgent"] else set()
        for build in self.builds.values():
            build.displaced = self._is_void(build)

    def _on_quarantined(self, record: Json) -> None:
        self._quarantine.edited(record)

    _on_unquarantined = _on_quarantined

    def _on_paused(self, record: Json) -> None:
        self._pauses[record["change"]] += 1

    def _on_pool_lost(self, record: Json) -> None:
        del self._pauses[record["change"]]

    def _on_resumed(self, record: Json) -> None:
        self._pauses -= Counter({None: record["ended"].count("admin")})
        if "deadly_builds" in record["ended"]:
            self._pauses = Counter(each for each in self._pauses.elements() if each is None)

    def _check_not_paused(self, changes: list[int]) -> None:
        terms = self.terms
        promise(5, terms.workers >= terms.min_workers, f"a verdict with {terms.workers} workers")
        promise(5, not terms.dry_run, "a verdict in a dry run")
        if any(change not in self.endings for change in self._pauses):
            promise(5, self._urgent.issuperset(changes), f"a verdict on {changes} while paused")

    # Builds.

    def _on_main_moved(self, record: Json) -> None:
        promise(1, not self._intent, "main is said to have moved while a push was in doubt")
        self._main = record["commit"]
        del self._pauses[0]
        self._on_configured(record)

    def _on_reached(self, record: Json) -> None:
        for id in {id for commit in record["commits"] for id in self._queued(self._covered_by[commit])}:
            self._cover(id, [commit for commit in self._covers(id) if commit not in record["commits"]])

    def _on_configured(self, record: Json) -> None:
        self._movable_shards = record.get("movable_shards", self._movable_shards)
        self._selects_tests = record.get("selects_tests", self._selects_tests)
        self._shows_every_file = record.get("shows_every_file", self._shows_every_file)
        self.appeals.jobs_edited()
        self.jobs.new_root(record, self._root)
        self._root = record["root"]
        self._paths[record["root"]] = self._prospects.start_anew()
        self._bases, self._main_has_failed = {self._main}, False

    def _on_extended(self, record: Json) -> None:
        self._paths[record["candidate"]] = self._paths[record["parent"]].plus([record["change"]])
        self._extends[record["candidate"]] = record["parent"]
        if record["probe"]:
            self._probes[record["candidate"]] = record["probe"]

    def _on_assembled(self, record: Json) -> None:
        if self.jobs.rules and record["candidate"] not in self._probes:
            self.jobs.assembled(record, self._extends[record["candidate"]])

    def _on_jobs_defined(self, record: Json) -> None:
        self._selects_tests |= record["jobs"].get("selects_tests", False)
        self._shows_every_file |= record["jobs"].get("shows_every_file", False)

    def _on_waiver_ended(self, record: Json) -> None:
        self.jobs.waivers_ended.add(record["change"])

    def _on_waived(self, record: Json) -> None:
        for id in self.jobs.waived(record, self._main):
            if self._paths[id].last == record["change"] and record["change"] in self.queue:
                self._on_voided({"candidate": id})

    def _on_voided(self, record: Json) -> None:
        # What has landed stays, however a new leader would have merged it.
        if self._paths[record["candidate"]].length <= self._landed.length:
            return
        voided = {record["candidate"]}
        for candidate, parent in self._extends.items():
            if parent in voided:
                voided.add(candidate)
        for build in self.builds.values():
            build.displaced |= build.candidate in voided

    def _on_planned(self, record: Json) -> None:
        id = record["build"]
        promise(4, id not in self.builds, f"two builds have the id {id}")
        probe = self._probes.get(record["candidate"])
        promise(
            4, not probe or record["kind"] == "scout", f"build {id} is on an earlier main, and is no scout"
        )
        promise(
            1, probe or record["base"] in self._bases, f"build {id} names a base that does not lead to main"
        )
        path = self._paths[record["candidate"]]
        shards = record.get("only") or list(range(record["shards"]))
        build = self.builds[id] = Attempt(
            *(id, record["kind"], record["job"], shards, path, record["candidate"]),
            *(record["base"], record["subject"]),
        )
        build.displaced, build.purpose, build.is_whole = (
            bool(probe),
            record["purpose"],
            not record.get("only"),
        )
        build.planned, build.planned_at, build.planned_in = self._records, record["at"], self._epoch
        if focus := record.get("focus"):
            promise(4, build.kind == "scout", f"build {id} may not name tests")
            build.focus, build.is_whole = tuple(focus["tests"]), False
        self._builds_of[path].append(build)
        self._quarantine.planned(build, repeats_a_verdict=bool(probe))
        if beside := record.get("beside"):
            self.jobs.companions[beside].append(build)
            self._companions.add(id)
        promise(4, probe or not self._is_void(build), f"build {id} was void from the start")
        if probe and build.purpose != "partner":
            build.is_uncached = record["is_uncached"]
            self.appeals.planned(build, self.jobs.replaced)
            self.pending.planned(build, probe, self._failed_on[path.last])

    def _on_scoped(self, record: Json) -> None:
        paths_referee.scoped(self.builds[record["build"]], record)
        self.seen["skipped some jobs"] += bool(record["skipped"])

    def _tree_run_by(self, build: Attempt) -> str | None:
        return next((run.tree for run in self._runs(build)), None)

    def _is_void(self, build: Attempt) -> bool:
        return build.displaced or not self._prospects.can_land(build.path)

    def _on_started(self, record: Json) -> None:
        build = self.builds[record["build"]]
        promise(4, build.state == "live" and not build.workers, f"build {build.id} started twice or late")
        build.workers, build.started = [seat["worker"] for seat in record["seats"]], self._records
        promise(
            4, len(set(build.workers)) == len(build.shards), f"build {build.id} lacks a worker for a shard"
        )
        build.pool, build.started_at = self.terms.workers, record["at"]
        build.machines = [seat["machine"] for seat in record["seats"]]
        # A lost shard may be offered to a stand-in before the start is stored.
        seated, offers = dict(zip(build.shards, build.workers, strict=True)), self._workers.history[build.id]
        elsewhere = {
            shard for run in offers for shard in run.shards if run.seat(shard).worker != seated[shard]
        }
        is_one = len(self._runs(build)) == 1 and elsewhere <= set(self._movable_shards)
        promise(4, is_one, f"build {build.id} did not begin by one offer")
        self._quarantine.started(build, self._runs(build)[0].quarantined)

    def _on_shard_moved(self, record: Json) -> None:
        build, shard, worker = self.builds[record["build"]], record["shard"], record["seat"]["worker"]
        what, place = f"shard {shard} of build {build.id} moved", build.shards.index(shard)
        promise(1, shard in self._movable_shards, f"{what}, though its job may split its tests anew")
        promise(3, (build.kind, build.purpose) == ("chain", "queue"), f"{what} within a proof")
        is_open = build.state == "live" and build.workers and (shard, "passed") not in build.outcomes
        promise(4, is_open and not build.is_troubled, f"{what} after news of its outcome")
        promise(4, shard not in build.lost_workers, f"{what} twice")
        promise(4, worker != build.workers[place], f"{what} to the worker that lost it")
        build.lost_workers[shard], build.workers[place] = build.workers[place], worker
        build.machines[place], build.started_at = record["seat"]["machine"], record["at"]

    def _runs(self, build: Attempt) -> list[Run]:
        runs = self._workers.history.get(build.id, [])
        seated = dict(zip(build.shards, build.workers, strict=False))
        first, moved = seated | build.lost_workers, {(shard, seated[shard]) for shard in build.lost_workers}
        offers = ({shard: run.seat(shard).worker for shard in run.shards} for run in runs)
        return [
            run for run, offer in zip(runs, offers, strict=True) if offer.items() <= first.items() | moved
        ]

    def _builds_like(self, build: Attempt) -> list[Attempt]:
        """Every build of the same changes that is not void."""
        return [each for each in self._builds_of[build.path] if not self._is_void(each)]

    def _runs_like(self, build: Attempt) -> list[Run]:
        return [run for other in self._builds_like(build) for run in self._runs(other)]

    def _shard_ends(self, build: Attempt) -> list[tuple[Run, int, str]]:
        seated = set(zip(build.shards, build.workers, strict=False))
        return [
            (run, shard, outcome)
            for run in self._runs(build)
            for shard, outcome in run.told
            if (shard, run.seat(shard).worker) in seated
        ]

    def _outcomes(self, build: Attempt) -> set[tuple[int, str]]:
        own = self._shard_ends(build)
        alike = len({(run.attempt, run.tree) for run, _, _ in own}) <= 1
        promise(4, alike, f"build {build.id} joins shards of different attempts or trees")
        return {(shard, outcome) for _, shard, outcome in own}

    def _on_symptom_seen(self, record: Json) -> None:
        build = self.builds[record["build"]]
        promise(4, build.state == "live" and build.workers, f"a late symptom changed build {build.id}")
        build.is_troubled = True
        build.named.update(filter(None, [record["symptom"]["test"]]))

    def _on_shard_ended(self, record: Json) -> None:
        build, result = self.builds[record["build"]], record["result"]
        promise(4, build.state == "live", f"a late result changed build {build.id}")
        real = (result["shard"], result["outcome"]) in self._outcomes(build)
        promise(4, real, f"build {build.id} took a result that is not its own")
        build.outcomes.add((result["shard"], result["outcome"]))
        build.seconds = max(build.seconds, result["seconds"])
        build.greeted_by = max(build.greeted_by, result.get("greeted_by", 0))
        if confirmed := tuple(result.get("confirmed", ())):
            ran = {test for run in self._workers.history[build.id] for test in run.confirmed}
            promise(4, ran.issuperset(confirmed), f"build {build.id} confirms a test that did not pass")
        if result["outcome"] != "passed":
            build.is_troubled = True
            build.failed_on.add(build.machines[build.shards.index(result["shard"])])
            build.named.update(filter(None, [result.get("test")]))
        decides = build.kind == "chain" or build.id in self._companions
        if decides and result["outcome"] != "passed" and self._selects_tests:
            self._failures[build.candidate].append(build)

    def _on_build_ended(self, record: Json) -> None:
        build = self.builds[record["build"]]
        promise(4, build.state == "live", f"build {build.id} ended twice")
        self._main_has_failed |= (
            build.purpose in ("control", "fix_search")
            and build.kind == "main"
            and record["state"] == "failed"
        )
        build.state, build.reason, build.ended = record["state"], record["reason"], self._records
        build.ended_at, build.ended_in = record["at"], self._epoch
        self._luck.ended(build, self.queue)
        if build.state == "passed":
            passed = build.outcomes == {(shard, "passed") for shard in build.shards}
            promise(4, passed, f"build {build.id} counts as passed, and not all its shards did")
        if build.purpose in ("rebuild", "proof") or (
            build.kind == "chain" and build.path.last in self.endings
        ):
            self.appeals.ended(build, self._tree_run_by(build))

    # Verdicts.

    def _on_landing_intended(self, record: Json) -> None:
        promise(1, not self._intent, "two landings at once")
        landing = self._intent = record["landing"]
        moves_main = any("tree" in part for part in (*landing["steps"], *_later_parts(landing)))
        promise(1, landing["base"] == self._main and moves_main, "a landing is not on main")
        ahead = _Prefix(self._landed, self._origin.content(landing["base"]))
        for part in (*landing["steps"], *_later_parts(landing)):
            (self._check_step if "tree" in part else self._check_verdict)(part, ahead)
        self._check_not_paused(ahead.ended)

    def _check_step(self, step: Json, ahead: _Prefix) -> None:
        build = self.builds[step["build"]]
        self._check_selection(build, step["changes"])
        changes = ahead.ended = ahead.ended + step["changes"]
        promise(2, changes == self.queue[: len(changes)], f"{changes} end out of the queue's order")
        ahead.path = ahead.path.plus(step["changes"])
        ahead.landed.update(step["changes"])
        promise(
            4,
            build.state == "passed" and not self._is_void(build),
            f"build {build.id} is no pass that counts",
        )
        promise(1, build.kind == "chain", f"a {build.kind} build lands something")
        promise(1, build.path is ahead.path, f"build {build.id} passed on another base")
        jobs = self.terms.jobs
        if self.jobs.rules:
            promise(1, self.jobs.rules == self.terms.job, "jobs passed that were read by other rules")
            self.jobs.check_landing(build, [*map(self._commit, step["changes"])], ahead.content)
            jobs = self.jobs.of(ahead.content)
            is_edit = jobs != self.jobs.of(self._origin.trees[step["tree"]])
            jobs = () if is_edit else jobs
            self.seen["landed an edit of the jobs"] += is_edit
        else:
            promise(1, build.job == self.terms.job, "other jobs passed")
        self._luck.check_landing(build.path, step["changes"])
        if any(job.paths for job in jobs):
            origin, tested = self._origin, self._origin.trees[step["tree"]]
            files = (origin.files_between(old, tested) for old in (origin.content(build.base), ahead.content))
            paths_referee.check_landing(build, jobs, chain(*files))
        elif not self.jobs.rules:
            promise(1, build.shards == list(range(self.terms.shards)), "only some shards passed")
        *carried, last = step["changes"]
        is_a_stack = self._main_has_failed and {*map(self._commit, carried)} <= {*self._covers(last)}
        promise(1, len(carried) < self.terms.max_carry or is_a_stack, "too many changes in one commit")
        for id in step["changes"]:
            promise(2, not self._missing_parents(id) - ahead.landed, f"{id} lands without its parent")
            commit = self._commit(id)
            promise(
                1, not self._origin.conflicts(ahead.content, commit), f"change {id} lands over a conflict"
            )
            lost = self._origin.brings_back(ahead.content, commit, self._covers(id))
            promise(1, not lost, f"change {id} brings back a commit that was forced off main")
            ahead.content = ahead.content.plus(self._origin.ancestry(commit))
        promise(1, step["tree"] == ahead.content.tree, "the tree is not main plus its changes")
        promise(1, {run.tree for run in self._runs(build)} == {step["tree"]}, "another tree was tested")
        self.seen["carried"] += len(step["changes"]) > 1

    def _check_selection(self, passed: Attempt, changes: list[int]) -> None:
        candidates = [passed.candidate]
        while len(candidates) < len(changes):
            candidates.append(self._extends[candidates[-1]])
        for failed in (each for id in candidates for each in self._failures.get(id, ())):
            lacking = self._diff_of(failed).minus(self._diff_of(passed))
            promise(
                4, not lacking, f"build {passed.id} lacks {[*lacking]}, which failed build {failed.id} had"
            )
            has_its_jobs = failed.job != passed.job or {*failed.shards} <= {*passed.shards}
            promise(4, has_its_jobs, f"build {passed.id} lacks jobs of {failed.id}")
            self.seen["landed after a failure that selected its tests"] += 1
            self.seen["landed on an older base"] += passed.base != self._main

    def _diff_of(self, build: Attempt) -> Content:
        return self.diff(build.id, self._runs(build)[0].tree)

    def _holds_diff_of(self, build: Attempt, other: Attempt) -> bool:
        content = self._origin.content
        has_its_jobs = other.job != build.job or {*other.shards} <= {*build.shards}
        return not self._selects_tests or (
            has_its_jobs and not content(build.base).minus(content(other.base))
        )

    def _missing_parents(self, change: int) -> set[int]:
        return {parent for parent in self._parents[change] if self.endings.get(parent) != "merged"}

    def _on_landed(self, record: Json) -> None:
        commits = (*record["commits"], *record.get("later_commits", ()))
        promise(2, self._pushed.get(record["landing"]) == commits, "that never was pushed")
        assert self._intent
        promise(2, len(record["commits"]) == len(self._intent["steps"]), "a landing has other commits")
        self._confirmed += _later_parts(self._intent)
        self._confirmed_commits += record.get("later_commits", ())
        for step in self._intent["steps"]:
            self._root = self.builds[step["build"]].candidate
            for id in step["changes"]:
                self._prospects.land(id)
                self._end(id, "merged")
        self._bases.update(record["commits"])
        self.pending.landed(record["at"])
        self._intent = None
        if record["commits"]:
            self._main, self._main_has_failed = record["commits"][-1], False

    def _check_confirmed(self, record: Json) -> None:
        """All that a push held takes effect, in its order, before anything else is decided."""
        if record["type"] == "rejected":
            id, due = record["change"], self._confirmed.popleft()
            promise(3, due.items() <= record.items(), f"the push did not hold this verdict on change {id}")
            promise(3, record["main"] == self._main, f"change {id} is said to have failed on another main")
            self.seen["rejected within a push"] += 1
            self._fail(record)
            return
        promise(2, record["type"] == "landing_intended", f"a {record['type']} record parts a push's endings")
        landing = self._intent = record["landing"]
        steps = [self._confirmed.popleft() for _ in landing["steps"][: len(self._confirmed)]]
        is_next = landing["steps"] == steps and landing["base"] == self._main and not _later_parts(landing)
        promise(2, is_next, f"the push did not hold landing {landing['id']}")
        self._pushed[landing["id"]] = tuple(self._confirmed_commits.popleft() for _ in steps)
        self.seen["landed behind a rejection"] += 1

    def _on_landing_cancelled(self, record: Json) -> None:
        self.seen["cancelled with rejections"] += bool(self._intent and _later_parts(self._intent))
        promise(2, record["landing"] not in self._pushed, "a landing was pushed, and counts as cancelled")
        self._intent = None

    def _on_rejected(self, record: Json) -> None:
        promise(3, not self._intent, f"change {record['change']} failed while a push was in doubt")
        promise(3, record["main"] == self._main == self._origin.main, "the origin's main is another")
        self._check_verdict(record, _Prefix(self._landed, self._origin.content()))
        self._check_not_paused([record["change"]])
        self._fail(record)

    def _fail(self, record: Json) -> None:
        self.seen[f"rejected for {self.builds[record['build']].reason}"] += 1
        self._end(record["change"], "failed")
        build = self.builds[record["build"]]
        self._failed_on[record["change"]] = record["main"]
        self._quarantine.failed(record["change"], build)
        if record["is_pending"]:
            self.seen["failed early"] += 1
            self.pending.open[record["change"]] = self.pending.evidence(build, record["at"])
        pending = self.pending.open.get(record["change"])
        self.appeals.failed(
            record["change"], build, self._tree_run_by(build), pending.tries if pending else None
        )

    def _check_verdict(self, record: Json, ahead: _Prefix) -> None:
        id, build = record["change"], self.builds[record["build"]]
        ahead.ended.append(id)
        is_next = ahead.ended == self.queue[: len(ahead.ended)]
        promise(3, is_next, f"change {id} failed before those ahead ended")
        promise(3, build.path is ahead.path.plus([id]), f"build {build.id} has another prefix")
        promise(3, build.kind == "chain" and build.state == "failed", f"build {build.id} blames nobody")
        is_current = (self.jobs.rules or build.job) == self.terms.job
        promise(4, is_current and not self._is_void(build), f"build {build.id} is void")
        if self.jobs.rules:
            self.jobs.check_verdict(build, self._commit(id), ahead.content)
        self._check_reason(id, build, ahead)
        if record["is_pending"]:
            may_return = "retry_of" not in self._approvals[id] and not self.terms.confirm_first
            promise(3, build.has_failed and may_return, f"change {id} must have its full proof first")
        if record["failures"]:
            promise(3, record["is_pending"], f"the short rule is the last word on change {id}")
            self.pending.check_short_rule(build, record, self._now)
            for control in record["controls"]:
                self._quarantine.check_alike(build, self.builds[control])
        elif build.has_failed:
            self._check_proof(build, record)

    def _check_proof(self, build: Attempt, record: Json) -> None:
        evidence = self.pending.evidence(build)
        self._check_order(evidence, build, record)
        if not record["is_pending"]:
            self._check_counts(evidence)
            return
        what = f"change {build.path.last} fails early"
        passed = min(each.ended for each in evidence.controls if each.state == "passed")
        late = [each for each in evidence.tries if each.has_failed and each.started > passed]
        promise(3, len(late) > 1, f"{what}, though an outage and a flake may explain that")
        own = (each for each in evidence.tries if each.candidate == build.candidate)
        promise(3, all(each.state != "passed" for each in own), f"{what}, though its tree has passed")
        promise(3, self.queue[-1] != build.path.last, f"{what}, though nobody waits for it")

    def _check_order(self, evidence: Pending, build: Attempt, record: Json) -> None:
        change = evidence.deciding.path.last
        cited = [self.builds.get(record[each]) for each in ("first_failure", "control", "last_control")]
        promise(3, all(cited), f"an outage may have failed change {change}: it has no control")
        first, control, last = filter(None, cited)
        for failed, passed in ((first, control), (build, last)):
            is_own = failed in evidence.tries and failed.has_failed
            promise(3, is_own, f"build {failed.id} is no whole failure of the tree of change {change}")
            is_control = passed in evidence.controls and self._holds_diff_of(passed, failed)
            promise(3, is_control, f"build {passed.id} is no control for {change}")
            promise(3, passed.state == "passed", f"the tests of {change} fail without it too")
            self._quarantine.check_alike(evidence.deciding, passed)
        in_turn = first.ended < control.started and control.ended < build.started
        promise(3, in_turn, f"one outage may have failed both build {first.id} and build {build.id}")
        by_one_clock = last.planned_in == build.ended_in and last.planned_at + last.seconds >= build.ended_at
        has_outlasted = last.started > build.ended or last.greeted_by > build.ended_in or by_one_clock
        is_last = last.ended > build.ended and has_outlasted
        promise(3, is_last, f"an outage may be going on since build {last.id}")

    def _check_counts(self, evidence: Pending) -> None:
        failures = [each.reason for each in evidence.tries if each.has_failed]
        passes = [each for each in evidence.controls if each.state == "passed"]
        to_fail, to_pass = (TIMEOUTS if 2 * failures.count("timeout") > TIMEOUTS else FAILURES), PASSES
        passed = min(each.ended for each in passes)
        late = sum(each.has_failed and each.started > passed for each in evidence.tries)
        promise(3, late >= LATE_FAILURES, "an outage and a flake may explain these failures")
        is_enough = len(failures) >= to_fail and len(passes) >= to_pass
        promise(3, is_enough, f"chance may have failed change {evidence.deciding.path.last}")

    def _check_reason(self, change: int, build: Attempt, ahead: _Prefix) -> None:
        origin = self._origin
        if build.reason == "parent":
            promise(
                3, self._missing_parents(change) - ahead.landed, f"the parents of {change} have all landed"
            )
        elif build.reason == "conflict":
            main, commit = ahead.content, self._commit(change)
            lost = origin.brings_back(main, commit, self._covers(change))
            promise(3, lost or origin.conflicts(main, commit), "there is no conflict")
        elif build.reason == "jobs_file":
            promise(3, self.jobs.rules, "the gate has no jobs file")
        elif build.reason == "refused":
            tree = ahead.content.plus(origin.ancestry(self._commit(change))).tree
            taken = [part["tree"] for part in _later_parts(self._intent or {}) if "tree" in part]
            is_own = len(taken) == 1 and (self._main, tree, taken[0]) in self._told_apart
            promise(3, is_own and not ahead.landed, f"an outage of the host may have failed change {change}")
        elif build.reason == "unbuildable":
            promise(3, any(run.aborted_on for run in self._runs(build)), "no shard was aborted")
            promise(3, len(self._runs_like(build)) > 2, f"change {change} had too few tries")
        else:
            promise(3, any(outcome != "passed" for _, outcome in build.outcomes), "no shard failed")
            is_red = origin.is_red_in(build.shards, ahead.content, self._diff_of(build))
            promise(3, not is_red, f"change {change} is blamed for a red main")
        if build.reason == "timeout":
            hangs = [
                run.seat(shard).machine
                for other in self._builds_like(build)
                for run, shard, outcome in self._shard_ends(other)
                if outcome == "timeout"
            ]
            repeated = len(hangs) > 1 and len(set(hangs)) >= min(2, self.terms.machines)
            had_no_other = len(hangs) >= TIMEOUTS and any(
                each.pool - sum(seat.machine == hangs[0] for seat in self._workers.seats) < len(each.shards)
                for each in self._builds_like(build)
                if each.reason == "timeout"
            )
            promise(3, repeated or had_no_other, f"change {change} timed out only on {hangs}")
