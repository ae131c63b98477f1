"""The command line. See README.md."""

import argparse
import sys
import tempfile
from pathlib import Path

from verification import checks, evidence, faults, origin, trial
from verification.forge import trial as forge_trial


def report(breaches: dict[str, list[str]], figures: dict[str, object]) -> None:
    for name, found in breaches.items():
        print(f"{name}: {len(found)} breaches" if found else f"{name}: ok")
        for line in found[:5]:
            print(f"    {line}")
    for name, figure in figures.items():
        print(f"{name}: {figure}")
    sys.exit(any(breaches.values()))


def check(options) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        run = evidence.load(options.folder, Path(scratch))
        report(checks.breaches(run), checks.coverage(run))


def try_and_check(options) -> None:
    trial.run(options)
    check(options)


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m verification")
    commands = top.add_subparsers(required=True)

    def command(name: str, action, summary: str, *parents) -> argparse.ArgumentParser:
        style = argparse.ArgumentDefaultsHelpFormatter
        sub = commands.add_parser(name, help=summary, parents=parents, formatter_class=style)
        sub.set_defaults(action=action)
        return sub

    job = argparse.ArgumentParser(add_help=False)
    job.add_argument("--branch", choices=("main", "release"), default="main", help="the gate's")
    job.add_argument("--job-seconds", type=float, default=30, help="how long a passing job takes")
    job.add_argument("--hangs", action="store_true", help="one shard in 2,000 hangs")
    job.add_argument("--selective", action="store_true", help="it tests only the folders in its diff")

    load = argparse.ArgumentParser(add_help=False)
    load.add_argument("--merge-method", choices=("merge", "squash"), default="merge", help="the gate's")
    load.add_argument("--shards", type=int, default=4, help="the gate's")
    load.add_argument("--min-workers", type=int, help="the gate's, if it is set")
    load.add_argument("--job-timeout", type=float, default=0, help="the gate's, if it is set")
    load.add_argument("--runs-all-tests", action="store_true", help="the gate's job declares it")
    load.add_argument("--named-tests", action="store_true", help="the gate's job has a `test_pattern`")
    load.add_argument("--seed", type=int, default=1, help="chooses the stories and their times")
    load.add_argument("--rate", type=float, default=6, help="new changes a second")
    load.add_argument("--duration", type=float, default=300, help="seconds of new changes")
    load.add_argument("--drain", type=float, default=600, help="the most seconds to wait after that")
    load.add_argument("--sequels", type=int, default=2, help="how often each story of sequels.py plays")
    load.add_argument("--refused", type=int, default=0, help="how many changes the host refuses for good")
    load.add_argument("--aimed", type=int, default=0, help="how many changes meet an outage of their own")
    load.add_argument("--without", nargs="+", default=[], metavar="STORY", help="stories to leave out")

    sub = command("trial", try_and_check, "start a gate here, load it, break it and check it", job, load)
    sub.add_argument("folder", type=Path, help="a new one, for the gate and the evidence")
    sub.add_argument("--faults", nargs="+", choices=faults.FAULTS, default=[], help="in their order")
    sub.add_argument("--origin", type=Path, help="one that `origin` made, to share with another trial")
    sub.add_argument("--tollgate", default="tollgate", help="the command")
    sub.add_argument("--upgrade-from", metavar="COMMAND", help="start with this one, and upgrade under load")
    sub.add_argument("--store", choices=("etcd", "sqlite"), default="etcd", help="the gate's")
    sub.add_argument("--coordinators", type=int, default=3, help="the gate's")
    sub.add_argument("--workers", type=int, default=96, help="the gate's")
    sub.add_argument("--ci", action="store_true", help="a team's own CI takes the place of the workers")
    sub.add_argument("--rerun-lost-shards", action="store_true", help="the gate's")
    sub.add_argument("--nodes-per-process", type=int, help="workers that share a process")

    sub = command("forge", lambda options: report(*forge_trial.run(options)), "try a gate on a Gitea")
    sub.add_argument("folder", type=Path, help="a new one, for the gate and the evidence")
    sub.add_argument("--gitea", required=True, metavar="URL", help="one for trials: it gets new accounts")
    sub.add_argument("--admin-file", type=Path, required=True, help="it holds an admin's NAME:PASSWORD")
    sub.add_argument("--tollgate", default="tollgate", help="the command")
    sub.add_argument("--load", type=float, default=0, help="seconds of load and faults, for the stories")
    sub.add_argument("--seed", type=int, default=1, help="chooses that load and those faults")
    sub.add_argument("--drain", type=float, default=200, help="the most seconds to wait for the landings")

    sub = command("origin", lambda options: origin.create(options.folder), "make a new bare repository")
    sub.add_argument("folder", type=Path)

    sub = command("job", lambda options: print(trial.job(options)), "print the gate's job", job)
    sub.add_argument("--recorder", required=True, help="the URL at which workers reach the recorder")
    sub.add_argument("--hidden", nargs="+", default=[], metavar="FILE", help="files that no job may see")

    sub = command("record", trial.record, "load a new gate, and record it", job, load)
    sub.add_argument("--faults", nargs="+", choices=faults.ANYWHERE, default=[], help="in their order")
    sub.set_defaults(ci=False)
    sub.add_argument("--api", required=True, help="the coordinators' URLs, with commas between")
    sub.add_argument("--tokens-dir", type=Path, required=True, help="the gate's")
    sub.add_argument("--ca", help="a CA file for TLS")
    sub.add_argument("--origin", type=Path, required=True, help="the bare repository")
    sub.add_argument("--listen", required=True, help="HOST:PORT for the jobs' reports")
    sub.add_argument("--out", type=Path, required=True, help="a folder for the evidence")

    sub = command("check", check, "check the evidence, and exit 1 on a breach")
    sub.add_argument("folder", type=Path)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    arguments.action(arguments)
