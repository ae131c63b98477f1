"""A whole run on one machine: starts a gate, records it while faults strike, and stops it."""

import json
import shlex
import socket
import time
from pathlib import Path

from verification import ci, faults, network, origin
from verification.checks.failures import SHORTEST_HANG_SECONDS
from verification.local import LocalGate
from verification.recorder import Recorder
from verification.tape import now


def job(options) -> str:
    settings = {
        "RECORDER": options.recorder,
        "BRANCH": options.branch,
        "HIDDEN": " ".join(map(str, options.hidden)),
        "RUN_MS": str(round(options.job_seconds * 1000)),
        "HANGS": str(int(options.hangs)),
        "SELECTS": str(int(options.selective)),
    }
    words = " ".join(f"{name}={shlex.quote(value)}" for name, value in settings.items())
    return f"{words}\n{Path(__file__).with_name('job.sh').read_text()}"


def _configuration(options) -> str:
    tables = {
        "[repo]": {
            "url": str(options.origin),
            "branch": options.branch,
            "merge_method": options.merge_method,
        },
        "[[jobs]]": {
            "command": job(options),
            "shards": options.shards,
            "timeout_seconds": options.job_timeout,
            "runs_all_tests": options.runs_all_tests,
            "rerun_lost_shards": options.rerun_lost_shards,
        },
        "[queue]": {"min_workers": options.min_workers},
    }
    # Releases before 0.3.0 refuse this key, and so need a fixed limit.
    if not options.job_timeout:
        tables["[[jobs]]"]["hang_after_seconds"] = SHORTEST_HANG_SECONDS
    # Second runs can keep this trial's proofs from ending in time. Releases before 0.8.0 refuse the key.
    if options.selective and not (options.runs_all_tests or options.upgrade_from):
        tables["[[jobs]]"]["sees_every_file"] = True
    if options.named_tests:
        tables["[[jobs]]"]["test_pattern"] = r"^FAILED (?P<test>\S+)"
    if options.ci:
        del tables["[[jobs]]"]
        tables["[ci]"] = {
            "checks": ci.check_names(options.shards),
            "max_builds": options.workers // options.shards,
            "runs_all_tests": options.runs_all_tests,
            "sees_every_file": not options.runs_all_tests,
        }
    lines = []
    for name, table in tables.items():
        lines += [name, *(f"{key} = {json.dumps(value)}" for key, value in table.items() if value)]
    return "\n".join(lines)


def _strike(scene: faults.Scene, plan: list) -> None:
    """Spreads the faults over the stories' time. Each waits for the last to be mended, and for a queue."""
    tape, start = scene.recorder.tape, now()
    for number, fault in enumerate(plan):
        time.sleep(max(1, start + scene.options.duration * (number + 0.5) / len(plan) - now()))
        scene.status(lambda status: status["queued"] > 2)
        began = now()
        facts = fault(scene) or {}
        tape.write("outage", **{"of": fault.__name__, "from": began, "to": now()} | facts)


def record(options) -> None:
    """The same for a gate that someone else runs."""
    recorder = Recorder(options)
    recorder.run(
        lambda: _strike(faults.Scene(None, recorder), [faults.FAULTS[name] for name in options.faults])
    )


def run(options) -> None:
    if options.upgrade_from and not options.job_timeout:
        raise SystemExit("--upgrade-from needs --job-timeout, or a hang would last for an hour")
    if options.runs_all_tests and options.selective:
        raise SystemExit("a job with --selective does not run all tests, so leave out --runs-all-tests")
    if any(faults.FAULTS[name] in faults.PARTITIONS for name in options.faults):
        network.make_private()
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    if not options.origin:
        origin.create(folder / "origin.git")
    options.origin = (options.origin or folder / "origin.git").resolve()
    # The kernel gives a bound socket's port to nobody else, and the recorder can still listen there.
    reservation = socket.socket()
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    options.listen = f"127.0.0.1:{reservation.getsockname()[1]}"
    gate = LocalGate(folder / "gate", options.upgrade_from or options.tollgate)
    options.recorder, options.out, options.ca = f"http://{options.listen}", folder, None
    options.tokens_dir = gate.folder / "tokens"
    options.hidden = [options.tokens_dir / "admin", gate.folder / "cluster.json", options.origin / "HEAD"]
    (folder / "settings.toml").write_text(_configuration(options))
    shape = "--store", options.store, "--coordinators", options.coordinators
    if not options.ci:
        shape += "--workers", options.workers
    if options.nodes_per_process:
        shape += "--nodes-per-process", options.nodes_per_process
    options.first_up = "--config", folder / "settings.toml", *shape
    try:
        gate.up(*options.first_up)
        options.api = ",".join(gate.manifest["api"])
        recorder = Recorder(options)
        plan = [faults.FAULTS[name] for name in options.faults]
        if options.upgrade_from:
            if gate.release() == "0.1.0":
                recorder.upgraded.clear()
            plan.insert(0, faults.upgrade)
        if options.ci:
            options.without += ci.LEFT_OUT
            recorder.spawn(ci.Ci(recorder, job(options)).serve)
        recorder.run(lambda: _strike(faults.Scene(gate, recorder), plan))
    finally:
        reservation.close()
        gate.down()
