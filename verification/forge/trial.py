"""Starts a gate for a new repository of a Gitea, plays the stories, and lets it land what it will."""

import gzip
import json
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from verification.evidence import grouped
from verification.forge import load
from verification.forge.checks import CHECKS, Record
from verification.forge.stories import STORIES
from verification.forge.team import Pull, Team, eventually
from verification.local import LocalGate
from verification.tape import Tape

SYNC_SECONDS = 1
# The gate gets so long to do what it must not.
QUIET_SECONDS = 5 * SYNC_SECONDS


def _connect(gate: LocalGate) -> None:
    gate.cli("gitea", "connect", "--config", gate.folder / "tollgate.toml")


def _start(team: Team, settings: Path, outages: Path | None) -> None:
    repo = f'url = "{team.git_url("gate")}"\ncommitter_email = "{team.names["gate"]}@example.com"'
    gitea = f'url = "{team.url}"\nrepo = "{team.repo}"\nsync_seconds = {SYNC_SECONDS}'
    shown = f'[security]\nshow_to_jobs = ["{outages}"]\n' if outages else ""
    settings.write_text(f"[repo]\n{repo}\n[gitea]\n{gitea}\n{shown}")
    team.gate.up("--config", settings, "--job", *((load.job(outages), *load.SHAPE) if outages else ["true"]))
    (team.gate.folder / "tokens/gitea").write_text(team.gate_token())
    _connect(team.gate)


def _pass_checks(pulls: list[Pull]) -> None:
    for pull in pulls:
        pull.lint("success")
        pull.say("The checks have passed.", "author")


def _play(team: Team) -> None:
    gate = team.gate
    gate.cli("pause", "--dir", gate.folder)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda story: story(team), STORIES))
    _pass_checks([pull for pull in team.pulls if not pull.is_slow])
    time.sleep(QUIET_SECONDS)
    # Neither of these may forget a request, or bring one back.
    _connect(gate)
    gate.kill(gate.nodes("coordinator"))
    gate.up()
    _pass_checks(team.pulls)
    gate.cli("resume", "--dir", gate.folder)


def run(options) -> tuple[dict[str, list[str]], dict[str, object]]:
    """Returns the breaches of each check, and what the run put to the test."""
    folder = options.folder.resolve()
    (outages := folder / "outages").mkdir(parents=True)
    gate, tape = LocalGate(folder / "gate", options.tollgate), Tape(folder)
    team = Team(options.gitea, options.admin_file.read_text().strip(), gate, tape, folder / "clone.git")
    try:
        _start(team, folder / "settings.toml", outages if options.load else None)
        if options.load:
            load.play(team, outages, options.load, options.seed)
        else:
            _play(team)
        tape.close()
        with gzip.open(folder / "record.jsonl.gz") as lines:
            entries = grouped(map(json.loads, lines), lambda entry: entry["kind"])
        acts = entries["act"]
        due = set(Record(acts, [], []).due().values())
        eventually(lambda: due.issubset(team.on_main()), options.drain)
        time.sleep(QUIET_SECONDS)
        eventually(lambda: all(change["state"] != "queued" for change in team.changes()), options.drain)
        record = Record(acts, team.on_main(), team.changes())
    finally:
        gate.down()
    endings = Counter(each["confirmation"] or each["state"] for each in record.changes)
    figures = {"pull requests": len(record.acts), "changes": dict(endings), "faults": len(entries["fault"])}
    return {check.__name__: list(check(record)) for check in CHECKS}, figures if options.load else {}
