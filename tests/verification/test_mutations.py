"""Every check of the independent verifier is quiet on an honest record, and fails on a doctored one."""

import ast
import itertools
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import verification
from tests.cluster.harness import until
from tests.verification.sample import STATUS, Sample
from verification import checks, history, library, network, origin
from verification.tape import Tape

APPROVE = ("POST", "/v1/changes")


def again(s: Sample, number: int, reply: dict, status: int, **body) -> None:
    s.call(6, *APPROVE, reply, s.approved[number]["body"] | body, status)


def fix_up(s: Sample, number: int, covers: list[str]) -> None:
    s.note("commit", 96, commit="work-9", parent=f"work-{number}", author="ann", files={}, links=[])
    body = {"commit": "work-9", "key": "key-9", "after": None}
    s.call(
        96, *APPROVE, s.approved[number]["reply"] | body | {"id": 9, "seq": 9, "covers": covers}, body, 201
    )


def squash(s: Sample, sign_offs: str) -> None:
    s.edit("start", {}, merge_method="squash")
    for commit in s.line:
        commit.parents, commit.sign_offs = commit.parents[:1], sign_offs


def proof(s: Sample, seconds: int, *results: tuple) -> None:
    s.stand_still(seconds)
    for result in results:
        s.result(*result)


def long_pause(s: Sample, cause_ends: int) -> None:
    s.note("outage", 100, of="service_down", **{"from": 100, "to": cause_ends})
    s.stand_still(150, paused="main is red")


def red_main(s: Sample, fix: int | None) -> None:
    s.line[-1].difference.update({"p/broken-x.0": "00"})
    s.find("commit", commit="work-8")[0].update(files={"p/broken-x.0": None})
    s.stand_still(150, paused="main is red")
    if fix:
        s.call(100, "POST", f"/v1/changes/{fix}/promote", {}, {"urgent": False})


def outage(s: Sample, good: bool, outcome: str = "outage") -> None:
    s.edit("job", {"build": 2, "outcome": "fail"}, outcome=outcome)
    if good:
        s.find("commit", commit="work-2")[0].update(files={"p/2": "good"})


def crawl_behind(s: Sample, path: str) -> None:
    s.note("commit", 96, commit="work-9", parent="root", author="ann", files={path: "x"}, links=[])
    first = {"id": 9, "seq": 0, "commit": "work-9"}
    s.read(99, 8, **first)
    s.read(150, 8, **first, state="withdrawn")
    s.back_up(20, seconds_each=10)


def one_shard(s: Sample, kind: str, listed: int) -> None:
    """Build 60 ran only shard 0."""
    control(s, kind)
    s.call(51, "GET", "/v1/builds/60", s.builds[6] | {"kind": kind, "shards": [{"shard": listed}]})


def refused(s: Sample, **body) -> None:
    """Its story could not know whether it would be taken."""
    again(s, 6, {"error": "no"}, 409, key="b", **body)
    s.edit("call", {"reply": {"error": "no"}}, expect=[200, 201, 409])


def silent_first(s: Sample, outcome: str = "hang", job_timeout: int = 1) -> None:
    """The first build of change 2 falls silent 2 s before its control."""
    s.edit("start", {}, job_timeout=job_timeout)
    s.first_failure.update(outcome=outcome)


def made_base(s: Sample, build: int) -> None:
    s.edit("job", {"build": build}, base="made", fork="made")


def control(s: Sample, kind: str, beside: int = 6) -> None:
    job = s.find("job", build=beside, outcome="pass")[0]
    made = {"build": 60, "run": "60/0", "place": "other", "base": "made", "fork": "made", "build_kind": kind}
    s.record.append(job | made)


def early_control(s: Sample) -> None:
    """The last control's job reports 74 ms before the deciding failure, and the gate hears of it later."""
    s.edit("job", {"build": 51}, at=18.926)
    s.builds[2].update(ended_at=19.1)
    for sent, state in (19.001, "running"), (19.2, "passed"):
        build = s.builds[1] | {"kind": "main", "state": state, "ended_at": 19.2}
        s.call(sent, "GET", "/v1/builds/51", build).update(at=sent + 0.005)


def runs_all_tests(s: Sample, *, is_undone: bool) -> None:
    """The diff of build 6 lacks its change's file."""
    s.edit("start", {}, runs_all_tests=True)
    s.edit("job", {"build": 6}, shown=[])
    if is_undone:
        s.line[-1].difference.clear()


def overturn(s: Sample, *, is_good: bool = True, passes: int = 11, kind: str = "main") -> None:
    """Of the verdict on change 2."""
    failure, builds = s.find("job", build=2, outcome="fail")[0], range(70, 70 + passes)
    for build, shard in itertools.product(builds, (0, 1)):
        passed = {"build": build, "shard": shard, "outcome": "pass", "build_kind": kind, "at": 200}
        s.record.append(failure | passed | dict.fromkeys(("run", "place"), f"{build}/{shard}"))
    s.verdicts[2].update(confirmation="overturned", overturned_by=list(builds))
    if is_good:
        s.find("commit", commit="work-2")[0].update(files={"p/2": "good"})


PENDING = {
    "state": "failed",
    "confirmation": "pending",
    "upheld_by": [],
    "verdict": "It is not yet confirmed",
}


def early(s: Sample, failures: int = 8, builds: int = 40, *, is_awaited: bool = True) -> None:
    """Change 2 fails before its full proof, which builds 80 and 81 then complete."""
    s.ladder(failures, builds)
    s.edit("job", {"build": 102}, machine="another")
    s.rerun(50, 14, 18)
    s.verdicts[2].update(PENDING, failed_early=True, overturned_by=[], retried_as=None, no_return="")
    s.record.append(s.first_failure | {"build": 80, "run": 80, "place": 80, "at": 80})
    for job in s.find("job", build=51):
        s.record.append(job | {"build": 81, "run": f"81/{job['shard']}", "place": 81, "at": 85})
        behind = {
            "build": 82,
            "run": f"82/{job['shard']}",
            "place": 82,
            "build_kind": "chain",
            "tree": "behind",
        }
        s.record += [job | behind] * is_awaited
    s.call(
        86, "GET", "/v1/builds/82", s.builds[2] | {"id": 82, "change": 7, "state": "passed", "tree": "behind"}
    )
    s.confirmed = s.verdicts[2] | {"confirmation": "confirmed", "upheld_by": [2, 50, 80, 81]}
    s.call(90, "GET", "/v1/changes/2", s.confirmed)


def passes_first(s: Sample) -> None:
    own = {"build": 83, "build_kind": "chain", "tree": s.builds[2]["tree"], "at": 9}
    s.record += [job | own for job in s.find("job", build=51)]


def comes_back(s: Sample) -> None:
    s.confirmed.update(retried_as=9)
    s.later(9, "work-2", "overturned-work-2", state="withdrawn", retry_of=2)


def stays_out(s: Sample) -> None:
    early(s)
    s.confirmed.update(confirmation="overturned", upheld_by=[], no_return="it says so")


def aimed_at(s: Sample, confirmation: str) -> None:
    outage(s, good=True)
    s.find("commit", commit="work-2")[0].update(files={"p/aimed-2.0": "aimed"})
    s.verdicts[2].update(confirmation=confirmation, overturned_by=[])


EARLY_CHECKS = (
    "short_rule",
    "pending_ends",
    "returns",
    "confirmations",
    "in_turn",
    "control_after",
    "beyond_chance",
)


@pytest.mark.parametrize("is_overturned", [False, True])
def test_an_early_verdict_that_is_confirmed_or_returns_is_no_breach(is_overturned):
    early(sample := Sample())
    if is_overturned:
        sample.confirmed.update(confirmation="overturned", upheld_by=[])
        comes_back(sample)
    breaches = checks.breaches(sample.run())
    assert not any(breaches[name] for name in EARLY_CHECKS), breaches


def test_an_overturn_by_enough_passes_is_no_breach():
    overturn(sample := Sample())
    assert not checks.breaches(sample.run())["overturns"]


def retried_child(s: Sample, named: list[int]) -> None:
    """Change 6 is built on the withdrawn 4, and came of a retry."""
    s.edit("commit", {"commit": "work-6"}, parent="work-4")
    s.verdicts[6].update(key="retry-again-work-6")
    s.retry(named)


def void_failure(s: Sample, landed: dict) -> None:
    """Change 6 has failed a test that needs the left half, which main has."""
    s.fail_first("pushed")
    s.edit("job", {"build": 60}, test="left-x/half.0")
    s.line[0].difference.update({"left-x/half.0": "00"})
    s.line[4].difference.update(landed)


def cut_off(s: Sample, leader: str | None) -> None:
    s.note("outage", 140, of="unreachable_leader", survivable=True, **{"from": 100, "to": 140})
    s.call(130, "GET", "/v1/status", STATUS | {"leader": leader, "paused": None if leader else "no leader"})


def secret(s: Sample, parent: str) -> None:
    """The outside push drops a commit. Change 6 is built on `parent`."""
    s.push.update(dropped="main-1")
    s.edit("commit", {"commit": "work-6"}, parent=parent)
    s.builds[6].update(conflicts=[])
    s.verdicts[6].update(state="failed", reason="conflict")


UNDO = {"p/shared": None}
# By check and lie.
LIES = {
    "forward: an overwritten push": lambda s: s.end["moves"].insert(2, "gone"),
    "forward: a rewind": lambda s: s.end["moves"].insert(3, "root"),
    "passed: a shard never ended": lambda s: s.record.remove(s.find("job", build=1, outcome="pass")[0]),
    "passed: on another tree": lambda s: setattr(s.line[1], "tree", "untested"),
    "passed: too late": lambda s: s.edit("job", {"build": 1, "outcome": "pass"}, at=10.5),
    "same_base: an equal tree reached another way": lambda s: s.builds[7].update(base="main-1"),
    "same_base: a change ahead did not land": lambda s: s.builds[6].update(base="pushed", ahead=[7, 2]),
    "same_base: a scout": lambda s: s.builds[1].update(kind="scout"),
    "content: a stray file": lambda s: s.line[1].difference.update({"p/stray": "00"}),
    "content: earlier work undone": lambda s: s.line[4].difference.update({"p/7": None}),
    "content: on a red main": lambda s: s.line[2].difference.update({"p/broken-x.0": "00"}),
    "plain_merge: another tree": lambda s: s.find("commit", commit="work-6")[0].update(files={"lib/a": "x"}),
    "plain_merge: a conflict": lambda s: s.line[0].difference.update({"p/6": "00"}),
    "shape: a missing parent": lambda s: s.line[1].parents.pop(),
    "shape: a squash with two parents": lambda s: s.edit("start", {}, merge_method="squash"),
    "never_lost: it never ends": lambda s: s.read(99, 2),
    "never_lost: not found": lambda s: s.call(6, "GET", "/v1/changes/2", {"error": "no"}, status=404),
    "stable: a stale read": lambda s: (s.read(12, 1), s.read(13, 1, **s.verdicts[1])),
    "stable: an id for two commits": lambda s: s.read(6, 1, commit="work-2"),
    "merged_once: twice": lambda s: s.line[4].changes.append(s.line[1].changes[0]),
    "merged_once: landed after an outside merge": lambda s: s.push.update(merging=["work-6"]),
    "merged_once: not on main": lambda s: s.verdicts[2].update(state="merged"),
    "merged_once: failed, and on main": lambda s: s.verdicts[1].update(state="failed"),
    "merged_once: told early": lambda s: s.read(8, 1, **s.verdicts[1]),
    "asked_for: after a refusal": lambda s: s.approved[1].update(status=409, reply={"error": "no"}),
    "covers: a hidden commit": lambda s: s.read(6, 1, covers=[]),
    "covers: another's commit": lambda s: s.read(6, 1, covers=["work-1", "work-6"]),
    "covers: a commit of main, just after it came": lambda s: s.read(1, 1, covers=["work-1", "root"]),
    "covers: a parent that had landed": lambda s: fix_up(s, 1, ["work-9", "work-1"]),
    "covers: a parent that had failed is hidden": lambda s: fix_up(s, 2, ["work-9"]),
    "keys: two changes": lambda s: again(s, 1, s.approved[2]["reply"], 200),
    "keys: forgotten": lambda s: again(s, 1, {"error": "in main"}, 409),
    "keys: queued twice": lambda s: again(s, 2, s.approved[2]["reply"] | {"id": 9, "seq": 9}, 201, key="b"),
    "withdrawals: it landed": lambda s: s.call(6, "DELETE", "/v1/changes/1", {}),
    "withdrawals: unasked": lambda s: s.withdrawal.update(status=409),
    "pins: none": lambda s: s.note("unpinned", 0.7, change=1),
    "pins: gone while queued": lambda s: s.note("unpinned", 45, change=6),
    "pins: left behind": lambda s: s.end["pins"].append("work-1"),
    "pins: the fence holds a failed change": lambda s: s.end["held"].append("work-2"),
    "answers: a token without the right": lambda s: s.pause.update(expect=[401, 403]),
    "answers: a crash": lambda s: again(s, 1, {"error": "oops"}, 500),
    "answers: never": lambda s: s.note("unanswered", 99, method="POST", path="/", body={}, reply="later"),
    "answers: no message": lambda s: again(s, 1, {}, 503),
    "answers: in main, but it is not": refused,
    "answers: a first approval with an `after` is refused": lambda s: refused(s, after=2, commit="new"),
    "answers: so is the `after` that it has": lambda s: (s.verdicts[6].update(after=2), refused(s, after=2)),
    "acknowledgement_order: overtaken": lambda s: s.verdicts[1].update(seq=10),
    "queue_order: no promote": lambda s: s.promote.update(status=409),
    "queue_order: an earlier change was queued": lambda s: s.read(25.5, 2),
    "queue_order: failed on an old main": lambda s: s.builds[2].update(base="root"),
    "promotes: ignored": lambda s: s.promote.update(path="/v1/changes/6/promote"),
    "stacks: an orphan": lambda s: s.verdicts[6].update(after=2),
    "exact_prefix: a change ahead did not land": lambda s: s.builds[3].update(ahead=[2]),
    "exact_prefix: main had moved": lambda s: s.builds[2].update(base="root"),
    "exact_prefix: not landed yet": lambda s: s.builds[2].update(base="main-7"),
    "exact_prefix: a lost build": lambda s: s.builds[2].update(state="lost"),
    "justified: another tree failed": lambda s: s.edit("job", {"build": 2}, tree="other"),
    "justified: a red main": lambda s: s.line[0].difference.update({"p/broken-2.0": s.tree["p/6"]}),
    "justified: no conflict": lambda s: s.verdicts[5].update(reason="conflict"),
    "justified: no parent": lambda s: s.verdicts[5].update(after=1),
    "justified: a timeout": lambda s: s.verdicts[2].update(reason="timeout"),
    "justified: other paths": lambda s: s.builds[3].update(conflicts=["p/other"]),
    "timeouts: one machine": lambda s: s.time_out(second_machine=0),
    "timeouts: the second had just begun": lambda s: s.time_out(at=20),
    "drains: a new job": lambda s: s.drain.update(at=45),
    "drains: a second job on a busy worker": lambda s: (s.drain.update(at=30), s.machine.update(busy=2)),
    "too_few_workers: a landing": lambda s: s.shortage.update({"from": 33}),
    "too_few_workers: a failure": lambda s: s.shortage.update({"from": 3, "to": 22}),
    "too_few_workers: no pause": lambda s: s.shortage.update(to=99),
    "refused_push: no message": lambda s: s.refused["reply"].update(paused="for some reason"),
    "refused_push: a verdict": lambda s: s.refusal.update(first=15),
    "refused_push: built again": lambda s: s.refusal.update(refused="Tollgate-Change: 1 \nTollgate-Build: 9"),
    "one_flake: no retry": lambda s: s.edit("job", {"build": 2, "outcome": "fail"}, outcome="flake"),
    "confirmations: a conflict": lambda s: s.verdicts[3].update(confirmation="confirmed"),
    "confirmations: none": lambda s: s.verdicts[2].update(confirmation=None),
    "confirmations: a return": lambda s: s.verdicts[2].update(confirmation="confirmed", retried_as=9),
    "short_rule: seven failures": lambda s: early(s, failures=7),
    "short_rule: a small pool": lambda s: early(s, builds=39),
    "short_rule: one machine": lambda s: (early(s), s.edit("job", {"outcome": "fail"}, machine="one")),
    "short_rule: one control": lambda s: (early(s), s.edit("job", {"build": 51}, at=30)),
    "short_rule: its tree had passed": lambda s: (early(s), passes_first(s)),
    "short_rule: nobody was waiting": lambda s: early(s, is_awaited=False),
    "short_rule: on a team's own CI": lambda s: (early(s), s.edit("start", {}, ci=True)),
    "pending_ends: cleared, and kept out for no cause": stays_out,
    "pending_ends: never": lambda s: (early(s), s.read(95, 2, **PENDING)),
    "pending_ends: by no proof": lambda s: (early(s), s.confirmed.update(upheld_by=[])),
    "pending_ends: in silence": lambda s: (early(s), s.verdicts[2].update(verdict="It failed")),
    "in_turn: confirmed with no later failure": lambda s: (early(s), s.confirmed.update(upheld_by=[2] * 4)),
    "in_turn: confirmed by a pass": lambda s: (early(s), s.confirmed.update(upheld_by=[50] * 4)),
    "control_after: confirmed too soon": lambda s: (early(s), s.edit("job", {"build": 81}, at=92)),
    "returns: its verdict was confirmed": lambda s: (early(s), comes_back(s)),
    "overturns: a proof is given up for nothing": lambda s: (
        early(s),
        s.confirmed.update(confirmation="overturned", upheld_by=[], lapsed="no reason"),
    ),
    "overturns: a broken change": lambda s: overturn(s, is_good=False),
    "overturns: a failure that no more passes made up for": lambda s: (
        overturn(s, passes=12),
        s.record.append(s.first_failure | {"build": 69, "build_kind": "main", "at": 100}),
    ),
    "pins: a conflict is kept for rebuilds": lambda s: s.edit("end", {}, kept=["work-3"]),
    "overturns: ten passes": lambda s: overturn(s, passes=10),
    "overturns: replays": lambda s: overturn(s, kind="chain"),
    "void_stays_void: revived": lambda s: s.call(8, "GET", "/v1/builds/1", s.builds[1] | {"state": "lost"}),
    "outside_push_voids: an old build": lambda s: s.edit("job", {"build": 7, "outcome": "started"}, at=33),
    "true_passes: early": lambda s: s.call(8, "GET", "/v1/builds/1", s.builds[1]),
    "true_passes: a shard failed": lambda s: s.edit("job", {"build": 1, "at": 7}, outcome="fail"),
    "clean_checkouts: litter": lambda s: s.edit("job", {"build": 2}, tree="littered"),
    "one_job_at_a_time: a survivor": lambda s: s.edit("job", {"build": 1, "outcome": "pass"}, uptime=18),
    "admin_pause: a landing": lambda s: s.pause.update(at=45),
    "admin_pause: forgotten": lambda s: s.status.update(sent=65, at=66),
    "no_quorum: an acknowledgement": lambda s: s.outage.update({"from": 0, "to": 2}),
    "no_quorum: a landing": lambda s: s.outage.update({"from": 45}),
    "no_quorum: a failure": lambda s: s.outage.update({"from": 15, "to": 22}),
    "visible_pause: too few workers": lambda s: s.edit("start", {}, min_workers=3),
    "content: missing LFS content": lambda s: s.line[2].difference.update({"p/missing-x.lfs": "00"}),
    "shape: a buried sign-off": lambda s: squash(s, sign_offs=""),
    "never_lost: gone in a restore": lambda s: s.call(
        99, "GET", "/v1/changes/2", {"error": "no"}, status=410
    ),
    "justified: it can be built": lambda s: s.verdicts[2].update(reason="unbuildable"),
    "justified: a damaged cache": lambda s: s.edit("job", {"build": 2, "outcome": "fail"}, outcome="error"),
    "timeouts: before any learnt limit": lambda s: (s.time_out(), s.edit("start", {}, job_timeout=0)),
    "because_of: no rival": lambda s: s.verdicts[3].update(because_of=[]),
    "because_of: an innocent rival": lambda s: s.verdicts[3].update(because_of=[1, 7]),
    "because_of: no parent": lambda s: s.verdicts[5].update(because_of=[]),
    "because_of: another's parent": lambda s: s.verdicts[5].update(because_of=[2]),
    "because_of: a partner for a broken change": lambda s: s.verdicts[2].update(because_of=[1]),
    "because_of: it merged": lambda s: s.verdicts[6].update(because_of=[2]),
    "job_base: none": lambda s: s.edit("job", {"build": 6}, base=None),
    "job_base: not below HEAD": lambda s: s.edit("job", {"build": 6}, fork="root"),
    "job_base: an older main": lambda s: s.edit("job", {"build": 6}, base="root", fork="root"),
    "job_base: not yet main": lambda s: s.edit("job", {"build": 6}, base="main-6", fork="main-6"),
    "job_base: a HEAD for each shard": lambda s: s.edit("job", {"build": 6, "shard": 1}, commit="other"),
    "job_base: no real date": lambda s: s.edit("job", {"build": 6}, date=-(10**9)),
    "isolation: a token": lambda s: s.edit("job", {"build": 6}, reached="tokens/admin"),
    "one_gate: another branch's gate pins a change": lambda s: s.note("stray", 9, commit="work-1"),
    "one_gate: a second gate starts": lambda s: s.rival.update(refusal="it started"),
    "one_gate: the branch is lost": lambda s: s.status["reply"].update(other_gate="another gate holds main"),
    "restores: no pause": lambda s: s.restored["reply"].update(paused=None),
    "restores: a verdict before the resume": lambda s: s.restore.update(replaced=45),
    "restores: nothing was restored": lambda s: s.status["reply"].update(paused="the store was restored"),
    "stalls_show: all is well": lambda s: s.stand_still(36),
    "stalls_show: a proof whose results have stopped": lambda s: proof(s, 50, (105, "chain", "failed")),
    "stalls_show: controls, and no failure": lambda s: proof(s, 50, (125, "main", "passed")),
    "stalls_show: another change's proof": lambda s: proof(s, 50, (125, "chain", "failed", 7)),
    "stalls_show: builds with no result": lambda s: proof(
        s, 50, (105, "chain", "failed"), (125, "main", "lost")
    ),
    "progress: a proof without end": lambda s: proof(s, 50, (125, "chain", "failed")),
    "progress: a stall without end": lambda s: s.stand_still(40, stalled="its builds were lost"),
    "content: a broken package that its own files do not select": lambda s: (
        s.edit("start", {}, selective=True),
        s.line[0].difference.update({"q/broken-x.0": "00"}),
    ),
    "outages_blame_nobody: a service was down": lambda s: outage(s, good=True),
    "outages_blame_nobody: an aimed outage's verdict stands": lambda s: aimed_at(s, "confirmed"),
    "outages_blame_nobody: a service hung": lambda s: outage(s, good=True, outcome="stuck"),
    "own_fault: after two runs": lambda s: s.blame_main(2, "its tests fail without it too"),
    "own_fault: three runs, and it says so": lambda s: s.blame_main(3, "its tests fail without it too"),
    "own_fault: the verdict does not say so": lambda s: s.blame_main(3, "its tests failed"),
    "true_passes: a chain build of one shard": lambda s: one_shard(s, "chain", listed=0),
    "true_passes: a control of one shard": lambda s: one_shard(s, "main", listed=0),
    "true_passes: a scout of another shard": lambda s: one_shard(s, "scout", listed=1),
    "controls: it failed": lambda s: s.edit("job", {"build_kind": "main", "shard": 1}, outcome="outage"),
    "controls: too late": lambda s: s.edit("job", {"build_kind": "main"}, at=22),
    "controls: on another tree": lambda s: s.edit("job", {"build_kind": "main"}, tree="other"),
    "job_base: a control with no real date": lambda s: (
        control(s, "main"),
        s.edit("job", {"build": 60}, date=-(10**9)),
    ),
    "job_base: a made base for a job that runs every test": lambda s: (
        s.edit("start", {}, runs_all_tests=True),
        control(s, "main"),
    ),
    "job_base: a made base hides a file": lambda s: (made_base(s, 6), s.edit("job", {"build": 6}, hidden=1)),
    "job_base: a real base for a job that declares nothing": lambda s: s.edit("job", {"build": 6}, hidden=9),
    "job_base: it is made from an older main": lambda s: (
        made_base(s, 6),
        s.edit("job", {"build": 6}, true_base="root"),
    ),
    "job_base: a control's is made from no main": lambda s: (
        control(s, "main"),
        s.edit("job", {"build": 60}, true_base="made"),
    ),
    "job_base: the wrong kind": lambda s: s.edit("job", {"build": 6}, build_kind="scout"),
    "job_base: no kind": lambda s: s.edit("job", {"build": 6}, build_kind=""),
    "pauses_end: its cause is long gone": lambda s: long_pause(s, cause_ends=110),
    "pauses_end: the fix for a red main is never built": lambda s: red_main(s, fix=8),
    "pauses_end: the request for it was denied": lambda s: (
        s.call(99, "POST", "/v1/pause", {"error": "no"}, status=403),
        s.stand_still(150, paused="an admin"),
    ),
    "no_crawl: one change in 10 s": lambda s: s.back_up(20, seconds_each=10),
    "no_crawl: behind a missing submodule": lambda s: crawl_behind(s, "vendor/missing"),
    "whole_diff: a new file, for a job that runs every test": lambda s: runs_all_tests(s, is_undone=False),
    "whole_diff: its own file is missing": lambda s: s.edit("job", {"build": 6, "shard": 1}, shown=["p/7"]),
    "failures_bind: the failed build became void": lambda s: void_failure(s, {"right-x/half.0": "00"}),
    "retries: a stranger": lambda s: (s.retry([2]), s.later(9, "work-3", "retry-again-work-3")),
    "retries: a withdrawn parent that nobody named": lambda s: retried_child(s, named=[6]),
    "retries: a copy of the request queues again": lambda s: (
        s.retry([2]),
        [s.later(number, "work-2", f"retry-again-{number}") for number in (9, 10)],
    ),
    "asked_for: a retry": lambda s: s.later(9, "work-2", "retry-again-work-2"),
    "asked_for: a revert": lambda s: s.later(9, "work-2", "tollgate-revert-1-1"),
    "reverts: another's file too": lambda s: s.revert(9, UNDO | {"p/7": None}),
    "reverts: a late copy makes another": lambda s: (s.revert(9, UNDO), s.revert(10, UNDO)),
    "conditions: a repeat's is dropped": lambda s: again(s, 6, s.approved[6]["reply"], 200, key="b", after=2),
    "in_turn: one failure": lambda s: s.record.remove(s.first_failure),
    "in_turn: the first was of another tree": lambda s: s.first_failure.update(tree="other"),
    "in_turn: the first was a scout's": lambda s: s.first_failure.update(build_kind="scout"),
    "in_turn: the control was of another tree": lambda s: s.edit("job", {"build": 50}, tree="other"),
    "in_turn: the control began before the hang was stopped": lambda s: silent_first(s, job_timeout=10),
    "in_turn: the silence ended in a pass": lambda s: (
        silent_first(s, "stuck"),
        s.record.append(s.first_failure | {"outcome": "pass", "at": 12.5}),
    ),
    "in_turn: a timeout with no failure before its control": lambda s: (
        s.time_out(),
        s.record.remove(s.first_failure),
    ),
    "in_turn: the control began before it": lambda s: s.first_failure.update(at=15),
    "in_turn: the control overlaps the deciding build": lambda s: s.edit("job", {"build": 50}, at=18),
    "in_turn: only rungs began after the control": lambda s: (s.ladder(12), s.rerun(50, 14, 18)),
    "in_turn: the control had got past before the outage": lambda s: s.rerun(50, 10, 13),
    "in_turn: the control outlasted the outage": lambda s: s.rerun(50, 18.5, 20.5),
    "in_turn: witnesses stand in": lambda s: s.witnesses(),
    "controls: witnesses stand in": lambda s: s.witnesses(),
    "controls: a scout stands in": lambda s: s.edit("job", {"build_kind": "main"}, build_kind="scout"),
    "controls: they were of another tree": lambda s: s.edit("job", {"build_kind": "main"}, tree="other"),
    "control_after: witnesses stand in": lambda s: s.witnesses(),
    "control_after: it was of another tree": lambda s: s.edit("job", {"build": 51}, tree="x"),
    "beyond_chance: too few in a middling pool": lambda s: s.ladder(7, builds=40),
    "exact_prefix: still queued after the next push": lambda s: (
        s.builds[2].update(base="pushed"),
        s.edit("call", {"reply": s.verdicts[2]}, sent=55, at=55.1),
        s.edit("call", {"reply": s.verdicts[7]}, sent=55, at=55.1),
        s.read(52, 2),
    ),
    "controls: only after the push that held the failure": lambda s: (
        s.fail_in_a_push(50.5),
        s.edit("job", {"build": 51}, tree=s.line[3].tree, at=50.2),
    ),
    "control_after: it ended too soon": lambda s: s.edit("job", {"build": 51}, at=18),
    "control_after: 74 ms too soon, though it reached the gate later": early_control,
    "control_after: it ended after the verdict": lambda s: s.edit("job", {"build": 51}, at=22),
    "beyond_chance: seven failures": lambda s: s.ladder(7),
    "beyond_chance: most came after the verdict": lambda s: s.ladder(12, at=22),
    "beyond_chance: a pass among them": lambda s: (
        s.ladder(8),
        s.edit("job", {"build": 50}, tree=s.builds[2]["tree"]),
    ),
    "exact_prefix: still queued once its push is confirmed": lambda s: s.fail_in_a_push(52),
    "bad_backups: one was taken": lambda s: s.restore.update(accepted=["foreign"]),
    "carries_on: nobody leads": lambda s: cut_off(s, leader=None),
    "justified: a forced push that dropped nothing of it": lambda s: secret(s, parent="root"),
    "under_load: an empty queue": lambda s: s.rival.update({"from": 350}),
}


TRUTHS = {
    "as it is": lambda s: None,
    "a timeout on two machines": lambda s: s.time_out(),
    "a ladder": lambda s: s.ladder(12),
    "a ladder in a middling pool": lambda s: (s.edit("start", {}, named_tests=True), s.ladder(12, builds=40)),
    "a squash": lambda s: squash(s, sign_offs="ann"),
    "a slow start after a drain": lambda s: (s.drain.update(at=42), s.machine.update(busy=1)),
    "an outside merge of what has landed": lambda s: s.push.update(merging=["work-1"]),
    "a made base": lambda s: made_base(s, 7),
    "a short wait": lambda s: s.stand_still(15),
    "a stall that shows and ends": lambda s: s.stand_still(34, stalled="its builds were lost"),
    "a long pause": lambda s: long_pause(s, cause_ends=240),
    "a flake, and a retry on the same base": lambda s: s.fail_first("main-7"),
    "a broken change that an outage fails first": lambda s: outage(s, good=False),
    "a scout that repeats a failure": lambda s: control(s, "scout"),
    "a control on an older main": lambda s: (
        control(s, "main"),
        s.edit("job", {"build": 60}, base="root", fork="root", true_base="root"),
        s.call(50, "GET", "/v1/builds/60", s.builds[6] | {"kind": "main", "state": "running"}),
    ),
    "a revert, and one that replaces it": lambda s: (s.revert(9, UNDO), s.revert(10, UNDO, replaces=9)),
    "a retry": lambda s: (s.retry([2]), s.later(9, "work-2", "retry-again-work-2", state="withdrawn")),
    "a standby takes over from a leader that is cut off": lambda s: cut_off(s, leader="two"),
    "a scout of one shard": lambda s: one_shard(s, "scout", listed=0),
    "a control": lambda s: control(s, "main"),
}
# These leave the sample untrue in other ways, so each is held against one check.
NEAR_MISSES = {
    "outages_blame_nobody: an aimed outage's verdict is overturned": lambda s: aimed_at(s, "overturned"),
    "pending_ends: cleared, and withdrawn": lambda s: (
        stays_out(s),
        s.call(88, "DELETE", "/v1/changes/2", {}),
    ),
    "exact_prefix: queued until its push is confirmed": lambda s: s.fail_in_a_push(50.5),
    "whole_diff: an undone file, for a job that runs every test": lambda s: runs_all_tests(s, is_undone=True),
    "answers: a repeat can add no `after`": lambda s: refused(s, after=2),
    "in_turn: the hang was stopped before the control": silent_first,
    "stalls_show: it was second for a while": lambda s: (s.stand_still(36), s.read(118.2, 8, position=2)),
    "stalls_show: a proof whose results keep coming": lambda s: proof(
        s, 70, (120, "chain", "failed"), (145, "main", "passed")
    ),
    "retries: the withdrawn parent was named": lambda s: retried_child(s, named=[4, 6]),
    "failures_bind: that test passes on what landed": lambda s: void_failure(s, {}),
    "justified: it is built on a commit that was forced off main": lambda s: secret(s, parent="main-1"),
    "pauses_end: nobody promotes the fix": lambda s: red_main(s, fix=None),
    "no_crawl: behind missing LFS content": lambda s: crawl_behind(s, "p/missing-x.lfs"),
    "no_crawl: one change in 2 s": lambda s: s.back_up(20, seconds_each=2),
}


@pytest.mark.parametrize("truth", TRUTHS)
def test_an_honest_record_has_no_breach(truth):
    sample = Sample()
    TRUTHS[truth](sample)
    assert not any(checks.breaches(sample.run()).values())


@pytest.mark.parametrize("lie", LIES)
def test_a_doctored_record_fails_its_check(lie):
    sample = Sample()
    LIES[lie](sample)
    assert checks.breaches(sample.run())[lie.partition(":")[0]]


@pytest.mark.parametrize("miss", NEAR_MISSES)
def test_a_record_just_within_a_limit_passes_its_check(miss):
    sample = Sample()
    NEAR_MISSES[miss](sample)
    assert not checks.breaches(sample.run())[miss.partition(":")[0]]


@pytest.mark.parametrize(("seen_at", "is_early"), [(50.2, True), (50.8, False)])
def test_no_failure_shows_before_an_earlier_one_in_its_push(seen_at, is_early):
    sample = Sample()
    sample.fail_in_a_push(50.5)
    sample.fail_behind(seen_at)
    breach = "change 3 ended while the earlier change 2 was queued"
    assert (breach in checks.breaches(sample.run())["queue_order"]) == is_early


def test_every_check_has_a_lie():
    assert {lie.partition(":")[0] for lie in LIES} == {check.__name__ for check in checks.CHECKS}


@pytest.fixture
def trial(tmp_path):
    origin.create(tmp_path / "origin.git")
    tape = Tape(tmp_path)
    yield origin.Origin(tmp_path / "origin.git", tape)
    tape.close()


@pytest.mark.parametrize(
    ("first", "second", "conflicts"),
    [
        ("edit top", "edit bottom", None),
        ("lock top", "lock bottom", ["lib/m0.lock"]),
        ("list", "list", None),
        ("edit top", "rename", None),
        ("edit top", "delete", ["lib/m0/a"]),
        ("rename folder", "add", ["lib/m0-one/two"]),
    ],
)
def test_the_reworkings_interact_as_meant(trial, tmp_path, first, second, conflicts):
    one = trial.commit("one", "ann", library.reworkings("lib/m0", "one")[first])
    two = trial.commit("two", "bob", library.reworkings("lib/m0", "two")[second])
    trial.save(tmp_path)
    main = history.History(tmp_path / "main.bundle", tmp_path / "scratch")
    assert main.merge(0, [one, two]).conflicts == conflicts


def test_the_child_of_a_squashed_change_can_undo_it(trial, tmp_path):
    root, parent = trial.main(), trial.commit("parent", "ann", {"p/a": "one"})
    child = trial.commit("child", "ann", {"p/a": None}, parent)
    message = f"Squashed\n\nTollgate-Change: 1 {parent} key"
    identity = ["-c", "user.name=gate", "-c", "user.email=gate@example.com"]
    squashed = origin.git(
        trial.repo, *identity, "commit-tree", f"{parent}^{{tree}}", "-p", root, stdin=message
    )
    origin.git(trial.repo, "update-ref", trial.ref, squashed)
    trial.save(tmp_path)
    main = history.History(tmp_path / "main.bundle", tmp_path / "scratch")
    assert main.line[1].difference == history.blobs({"p/a": "one"})
    assert main.merge(1, [child]).tree == main.line[0].tree


def test_a_commit_that_is_forced_off_main_stays_on_the_line_and_out_of_merges(trial, tmp_path):
    root = trial.main()
    with trial.secret_on_main({"p/secret": "x"}) as dropped:
        good = trial.commit("good", "ann", {"p/a": "one"})
    trial.save(tmp_path)
    main = history.History(tmp_path / "main.bundle", tmp_path / "scratch", dropped=[(trial.main(), dropped)])
    assert [commit.id for commit in main.line] == [root, dropped, trial.main()]
    assert main.line[2].difference == {"p/secret": None}
    assert main.merge(2, [good]).tree == origin.git(trial.repo, "rev-parse", f"{good}^{{tree}}")


def test_no_packet_is_dropped_in_a_network_that_the_trial_did_not_make(monkeypatch):
    monkeypatch.setattr(subprocess, "run", lambda *_, **__: pytest.fail("nft was run"))
    with pytest.raises(RuntimeError), network.unreachable([{"url": "http://127.0.0.1:1"}]):
        pass


def test_a_pin_is_any_ref_of_the_gate_that_reaches_the_commit(trial):
    held, loose = trial.commit("held", "ann", {"p/a": "one"}), trial.commit("loose", "ann", {"p/b": "two"})
    origin.write_commit(trial.repo, "refs/tollgate/any/name", "gate", {}, [trial.main(), held])
    origin.git(trial.repo, "update-ref", "refs/tollgate/branches/main/@fence", trial.main())
    assert trial.held() == trial.held(by_fence=False) == {held}
    origin.git(trial.repo, "update-ref", "refs/tollgate/branches/main/@fence", loose)
    assert (trial.held(), trial.held(by_fence=False)) == ({held, loose}, {held})


def test_a_lost_reply_fails_the_push_and_moves_the_fence(trial):
    fence = "refs/tollgate/branches/main/@fence"
    with ThreadPoolExecutor() as pool:
        lost = pool.submit(trial.lose_reply, patience=60)
        until(lambda: any((trial.repo / "lose").iterdir()))
        with pytest.raises(subprocess.CalledProcessError):
            origin.git(trial.repo, "push", "--atomic", ".", f"main:{fence}")
    assert lost.result() and origin.git(trial.repo, "rev-parse", fence) == trial.main()


def test_the_verifier_imports_only_the_standard_library():
    imported = set()
    for path in Path(verification.__file__).parent.rglob("*.py"):
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.Import):
                imported |= {alias.name for alias in node.names}
            elif isinstance(node, ast.ImportFrom):
                imported.add(node.module)
    assert {name.partition(".")[0] for name in imported} - sys.stdlib_module_names == {"verification"}
