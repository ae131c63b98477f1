"""The command line. See README.md."""

import argparse
import shlex
import sys
import tempfile
from pathlib import Path

from verification import checks, evidence, origin
from verification.recorder import Recorder


def job(options) -> None:
    script = Path(__file__).with_name("job.sh").read_text()
    times = f"RUN_MS={round(options.job_seconds * 1000)} HANGS={int(options.hangs)}"
    print(f"RECORDER={shlex.quote(options.recorder)} {times}\n{script}")


def check(options) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        run = evidence.load(options.folder, Path(scratch))
        breaches = checks.breaches(run)
    for name, found in breaches.items():
        print(f"{name}: {len(found)} breaches" if found else f"{name}: ok")
        for line in found[:5]:
            print(f"    {line}")
    for name, figure in checks.coverage(run).items():
        print(f"{name}: {figure}")
    sys.exit(any(breaches.values()))


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="python3 -m verification")
    commands = top.add_subparsers(required=True)

    def command(name: str, action, summary: str) -> argparse.ArgumentParser:
        sub = commands.add_parser(name, help=summary, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
        sub.set_defaults(action=action)
        return sub

    sub = command("origin", lambda options: origin.create(options.folder), "make a new bare repository")
    sub.add_argument("folder", type=Path)

    sub = command("job", job, "print the command for the gate's job")
    sub.add_argument("--recorder", required=True, help="the URL at which workers reach the recorder")
    sub.add_argument("--job-seconds", type=float, default=30, help="how long a passing job takes")
    sub.add_argument("--hangs", action="store_true", help="one shard in 2,000 hangs until its timeout")

    sub = command("record", lambda options: Recorder(options).run(), "load a new gate, and record it")
    sub.add_argument("--api", required=True, help="the coordinators' URLs, with commas between")
    sub.add_argument("--tokens-dir", type=Path, required=True, help="the gate's")
    sub.add_argument("--ca", help="a CA file for TLS")
    sub.add_argument("--origin", type=Path, required=True, help="the bare repository")
    sub.add_argument("--listen", required=True, help="HOST:PORT for the jobs' reports")
    sub.add_argument("--out", type=Path, required=True, help="a folder for the evidence")
    sub.add_argument("--merge-method", choices=("merge", "squash"), default="merge", help="the gate's")
    sub.add_argument("--shards", type=int, default=4, help="the gate's")
    sub.add_argument("--min-workers", type=int, help="the gate's, if it is set")
    sub.add_argument("--job-timeout", type=float, default=0, help="the gate's; if given, one change hangs")
    sub.add_argument("--job-seconds", type=float, default=30, help="as given to `job`")
    sub.add_argument("--seed", type=int, default=1, help="chooses the stories and their times")
    sub.add_argument("--rate", type=float, default=6, help="new changes a second")
    sub.add_argument("--duration", type=float, default=300, help="seconds of new changes")
    sub.add_argument("--drain", type=float, default=600, help="the most seconds to wait after that")

    sub = command("check", check, "check the evidence, and exit 1 on a breach")
    sub.add_argument("folder", type=Path)
    return top


if __name__ == "__main__":
    arguments = parser().parse_args()
    arguments.action(arguments)
