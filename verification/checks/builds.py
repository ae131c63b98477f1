"""Promise 4: void and lost builds never count. Also what a job is promised."""

from itertools import pairwise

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
    """`TOLLGATE_TRUE_BASE` is the commit of main that the build is on. A control's may be an older one.

    `origin/BRANCH` and `TOLLGATE_BASE` are below HEAD, and are that commit too if the job declares its kind.
    If not, the diff of any build but a scout shows every file.
    """
    for number, reports in run.reports.items():
        if run.start.get("ci") or any(report["at"] < run.upgraded_at for report in reports):
            continue
        build = run.builds.get(number)
        if len({report["commit"] for report in reports}) > 1:
            yield f"the shards of build {number} have different commits as HEAD"
        for report in reports:
            kind, base, true_base = report["build_kind"], report.get("base"), report.get("true_base")
            index, is_declared = run.index.get(true_base), run.start.get("runs_all_tests")
            if not kind or (build and kind not in _kinds_told(build)):
                yield f"build {number} was told that its kind is `{kind}`"
            elif not run.start["at"] - CLOCK_SECONDS < int(report["date"]) < report["at"] + CLOCK_SECONDS:
                yield f"the HEAD of build {number} is dated {report['date']}"
            elif index is None or run.came[index][0] > report["at"]:
                yield f"build {number} got the true base {true_base}, which main had not been"
            elif report["fork"] != base or (base != true_base and (is_declared or base in run.index)):
                yield f"build {number} got the base {base}, and forks from main at {report['fork']}"
            elif not is_declared and kind != "scout" and int(report["hidden"]):
                yield f"the diff of build {number} lacks {report['hidden']} files"
            elif kind == "main" and build and index <= run.index.get(build["base"], -1):
                continue
            elif build and not _is_on_the_way(run, build, index):
                yield f"build {number} got the base {true_base}, which is not on the way from {build['base']}"


def _kinds_told(build: dict) -> tuple[str, ...]:
    """The rebuild of a failed tree runs as its verdict's build did, or with caches off."""
    told = {"rebuild": ("chain", "main"), "proof": ("chain",), "proof_control": ("main",)}
    return told.get(build.get("purpose"), (build["kind"],))


def _is_on_the_way(run: Run, build: dict, index: int) -> bool:
    return any(index == run.reached(build, build["ahead"][:n]) for n in range(len(build["ahead"]) + 1))


def isolation(run: Run):
    for report in () if run.start.get("ci") else run.jobs:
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
