"""Ways to give a reused checkout a clone's file times: what each costs, and whether make is misled.

python -m experiments.file_times [FILES]
"""

import os
import random
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from benchmarks.checkout_cost import clocks, texts
from tollgate.worker.checkout.file_times import IndexedFiles

MAKEFILE = "early: middle\n\t@echo stale\n../built: middle\n\t@echo stale\nomega: middle\n\t@echo stale\n"
NAMES = ("early", "middle", "omega")
# The time that each scheme gives the file with that number, once `middle` has changed. None leaves it.
SCHEMES: dict[str, Callable[[int, int], int | None]] = {
    "only changed files are new": lambda number, now: now if number == 1 else None,
    "one time for all": lambda _, now: now,
    "a changed file goes between its neighbours": lambda _, now: None,
    "all are new from the first changed file on": lambda number, now: now + number if number else None,
    "all are new, in order": lambda number, now: now + number,
}


def shell(command: str, folder: Path, stdin: str = "") -> str:
    return subprocess.check_output(command, shell=True, cwd=folder, input=stdin, text=True)


def show_what_make_does(top: Path) -> None:
    (folder := top / "small").mkdir()
    (folder / "Makefile").write_text(MAKEFILE)
    print("Rebuilt, of early, omega and ../built. A clone gives True, False, True.")
    for name, scheme in SCHEMES.items():
        now = time.time_ns() - 10**9
        for number, file in enumerate((*NAMES, "../built")):
            (folder / file).touch()
            at = (file in NAMES and scheme(number, now)) or now - 10**9 + number
            os.utime(folder / file, ns=(at, at))
        print(
            f"  {name}:",
            *("stale" in shell(f"make {each}", folder) for each in ("early", "omega", "../built")),
        )


def timed(name: str, work: Callable[[], object]) -> None:
    before = clocks()
    work()
    print(
        "{}: {:.2f} s, and {:.2f} s of CPU".format(
            name, *(b - a for a, b in zip(before, clocks(), strict=True))
        )
    )


def show_costs(top: Path, files: int) -> None:
    (folder := top / "large").mkdir()
    contents = texts(range(files), "main")
    script = "commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\n"
    script += "".join(f"M 100644 inline {path}\ndata {len(text)}\n{text}" for path, text in contents.items())
    shell("git init -qb main && git fast-import --quiet", folder, script)
    timed("git writes every file", lambda: shell("git checkout -qf", folder))
    print("  distinct times:", len({(folder / path).lstat().st_mtime_ns for path in contents}))
    timed("touch", lambda: shell("git ls-files -z | xargs -0 touch -h", folder))
    time.sleep(1)
    timed("  and git renews its index", lambda: shell("git update-index --refresh", folder))
    root, now = os.open(folder, os.O_RDONLY), time.time_ns()
    indexed = IndexedFiles(folder / ".git/index", root, root)
    timed("our own pass, which edits the index", lambda: indexed.set_times(now - 10**9, now, set()))
    for changed in (1, 10, 100):
        share = statistics.mean(1 - min(random.random() for _ in range(changed)) for _ in range(1000))
        print(f"with {changed} changed files, {share:.0%} of all files follow the first")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        show_what_make_does(Path(name))
        show_costs(Path(name), int(sys.argv[1]) if sys.argv[1:] else 500_000)
