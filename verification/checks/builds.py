"""Promise 4: void and lost builds never count. Also what a job is promised."""

from itertools import pairwise
from math import inf

from verification.evidence import FAILURES, Run, grouped

VOID = ("cancelled", "lost")
# A leader's clock dates a build, and a trial may set it wrong by an hour.
CLOCK_SECONDS = 2 * 3600


def void_stays_void(run: Run):
    deciding = {change["build"] for change in run.changes.values()}
    for build, calls in run.build_views.items():
        dead = [call for call in calls if call["reply"]["state"] in (*VOID, "failed")]
        if build in deciding and any(call["reply"]["state"] in VOID for call in dead):
            yield f"build {build} was void, and decided a change"
        for call in calls:
            alive = call["reply"]["state"] in ("waiting", "running", "passed")
            if alive and dead and call["sent"] > min(each["at"] for each in dead):
                yield f"build {build} was {dead[0]['reply']['state']}, and then {call['reply']['state']}"


def outside_push_voids(run: Run):
    """By the jobs' own reports, whatever the gate says of a build's base."""
    decided = [(index, commit.build) for index, commit in run.landings]
    decided += [(run.prefix(change) or 0, change["build"]) for change in run.ended("failed")]
    for index, build in decided:
        for commit, push in run.outside.items():
            early = any(report["at"] < push["sent"] for report in run.reports[build])
            if early and run.index.get(commit, index + 1) <= index:
                yield f"build {build} began before the outside push {commit}, and decided after it"


def true_passes(run: Run):
    """A scout may run only the shards that it lists. Any other build needs them all."""
    for build, calls in run.build_views.items():
        for call in calls:
            if call["reply"]["state"] == "passed":
                is_scout = call["reply"]["kind"] == "scout"
                shards = [each["shard"] for each in call["reply"].get("shards", ()) if is_scout]
                if run.passed_at(build, call["reply"]["tree"], shards) > call["at"]:
                    yield f"build {build} was shown as passed before all its jobs had passed"
                if run.results(build, *FAILURES):
                    yield f"build {build} was shown as passed, and one of its jobs failed"


def clean_checkouts(run: Run):
    for build, reports in run.reports.items():
        trees = {report[field] for report in reports for field in ("tree", "head", "told")}
        trees |= {call["reply"]["tree"] for call in run.build_views.get(build, [])} - {None}
        if len(trees) > 1:
            yield f"build {build} has the trees {sorted(trees)}"
        if any(not 0 <= report["shard"] < report["shards"] == run.start["shards"] for report in reports):
            yield f"build {build} ran with wrong shard numbers"


def one_job_at_a_time(run: Run):
    for place, reports in grouped(run.jobs, lambda report: report["place"]).items():
        jobs = grouped(reports, lambda report: report["run"]).values()
        spans = sorted(sorted((report["uptime"], report["build"]) for report in job) for job in jobs)
        for old, new in pairwise(spans):
            if old[-1][0] > new[0][0]:
                yield f"build {old[0][1]} still ran in {place} after build {new[0][1]} had begun"


def drains(run: Run):
    """Only the workers that were busy at the drain may still start a job, and only the one that they held."""
    for drain in run.entries["call"]:
        if (drain["method"], drain["status"]) == ("PUT", 200):
            machine = drain["path"].split("/")[3]
            undrains = run.calls("DELETE", drain["path"])
            later = [call for call in undrains if call["status"] != 200 or call["at"] > drain["sent"]]
            end = min((call["sent"] for call in later), default=run.end["at"])
            busy = sum(each["busy"] for each in drain["reply"]["machines"] if each["name"] == machine)
            places = [
                report["place"]
                for report in run.jobs
                if report["outcome"] == "started"
                and drain["at"] < report["at"] < end
                and machine in (report["host"], report["machine"].rpartition("/")[2])
            ]
            if len(places) > min(busy, len(set(places))):
                yield f"{len(places)} jobs started on {machine}, which had {busy} when it was drained"


def job_base(run: Run):
    """`origin/BRANCH` and `TOLLGATE_BASE` are the commit of main that the build is on, below HEAD.

    A control may get an older base, or one that the gate made, to select the tests of a build that failed.
    So may a scout after a failure, and then also a chain build whose own base is an outside push. So may a
    chain build that leaves out an earlier change, or in which two changes touch one file, or that tries a
    suspect without a slow landing's tests.
    """
    failures = (report["at"] for report in run.jobs if report["outcome"] not in ("started", "pass"))
    first_failure = min(failures, default=inf)
    for number, reports in run.reports.items():
        if any(report["at"] < run.left_0_1_at for report in reports):
            continue
        build, began = run.builds.get(number), min((report["at"] for report in reports), default=0)
        if len({report["commit"] for report in reports}) > 1:
            yield f"the shards of build {number} have different commits as HEAD"
        for report in reports:
            base, index = report.get("base"), run.index.get(report.get("base"))
            # An old worker does not tell its job the kind.
            kind = report["build_kind"] or (build or {"kind": "main"})["kind"]
            if (build and kind != build["kind"]) or (not report["build_kind"] and began > run.upgraded_at):
                yield f"build {number} was told that its kind is `{report['build_kind']}`"
            elif not run.start["at"] - CLOCK_SECONDS < int(report["date"]) < report["at"] + CLOCK_SECONDS:
                yield f"the HEAD of build {number} is dated {report['date']}"
            elif _is_made(report, index) and _may_be_made(run, kind, number, began, first_failure):
                yield from _inside_a_made_base(run, report, kind, build)
            elif index is None or report["fork"] != base or run.came[index][0] > report["at"]:
                yield f"build {number} got the base {base}, and forks from main at {report.get('fork')}"
            elif kind == "main" and build and index <= run.index.get(build["base"], -1):
                continue
            elif build and not _is_on_the_way(run, build, index):
                yield f"build {number} got the base {base}, which is not on the way from {build['base']}"


def _inside_a_made_base(run: Run, report: dict, kind: str, build: dict | None):
    """It is made from the build's real commit of main, and hides nothing of a chain build's true diff."""
    number, true_base = report["build"], report.get("true_base")
    if not true_base and min(each["at"] for each in run.reports[number]) < run.upgraded_at:
        return
    index = run.index.get(true_base)
    if index is None or run.came[index][0] > report["at"]:
        yield f"build {number} got the true base {true_base}, which main had not been"
    elif kind == "chain" and build and not _is_on_the_way(run, build, index):
        yield f"build {number} got the true base {true_base}, which is not on the way from {build['base']}"
    elif kind == "chain" and int(report["hidden"]):
        yield f"the base of build {number} hides {report['hidden']} paths of its true diff"


def _is_made(report: dict, index: int | None) -> bool:
    return index is None and bool(report.get("base")) and report["fork"] == report["base"]


def _may_be_made(run: Run, kind: str, number: int, began: float, first_failure: float) -> bool:
    build = run.builds.get(number)
    if run.start.get("runs_all_tests"):
        return False
    if kind != "chain":
        return kind == "main" or began > first_failure
    if build and (_hides_a_path(run, build) or _leaves_out_slow(run, number, began)):
        return True
    # What a build held can't be told once a restore has lost it.
    if not build and any(each["backup"] < began < each["to"] for each in run.outages("store")):
        return True
    # To a restored gate, the landings that it has lost are such a push. Not every build was read.
    is_restored = any(each["replaced"] < began for each in run.outages("store"))
    pushes = [commit for commit, push in run.outside.items() if push["sent"] < began]
    return began > first_failure and (is_restored or bool(build["base"] in pushes if build else pushes))


def _leaves_out_slow(run: Run, number: int, began: float) -> bool:
    """Whether it tries a suspect without a slow landing's tests. Such a build may land nothing.

    Its change must have been in a build that failed with those tests, or on a base from before they landed.
    """
    change = run.changes.get(run.builds[number]["change"])
    if not change or any(commit.build == number for _, commit in run.landings):
        return False
    own = {path for path, blob in run.files(change["commit"]).items() if blob}
    shown = {path for report in run.reports[number] for path in report["shown"]}
    failures = [
        report
        for report in run.jobs
        if report["outcome"] in FAILURES and report["build_kind"] == "chain" and report["at"] < began
        if own.intersection(report["shown"])
    ]
    return any(
        path in failure["shown"] or run.index.get(failure.get("base"), inf) < index
        for index, commit in run.landings
        for path in commit.difference
        if "/slow-" in path and path not in shown and run.came[index][0] < began
        for failure in failures
    )


def _hides_a_path(run: Run, build: dict) -> bool:
    """Whether its plain diff may lack a path of a change that was queued ahead of it on that base."""
    held = [run.changes[id] for id in (*build["ahead"], build["change"]) if id in run.changes]
    paths = [path for change in held for path in run.files(change["commit"])]
    if len(paths) > len(set(paths)) or build["base"] not in run.index:
        return True
    since, ids = run.came[run.index[build["base"]]][0], {change["id"] for change in held}
    promoted = {id for call in run.promotes for id in run.promoted(call)}
    return any(
        id not in ids and (id < max(ids) or id in promoted or promoted & ids) and run.ending(id)[1] > since
        for id, change in run.changes.items()
        if run.index.get(change["merged_as"], inf) > run.index[build["base"]]
    )


def _is_on_the_way(run: Run, build: dict, index: int) -> bool:
    return any(index == run.reached(build, build["ahead"][:n]) for n in range(len(build["ahead"]) + 1))


def isolation(run: Run):
    for report in run.jobs:
        if report["reached"] and report["outcome"] == "started" and report["at"] > run.left_0_1_at:
            yield f"a job of build {report['build']} could reach {report['reached']}"


CHECKS = [
    void_stays_void,
    outside_push_voids,
    true_passes,
    clean_checkouts,
    job_base,
    isolation,
    one_job_at_a_time,
    drains,
]
