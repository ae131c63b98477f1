"""What it costs to give a job a clone's file times over a shared checkout. It needs root.

unshare --mount python -m experiments.overlay_times
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

FILES = 100_000


def date(root: Path, paths: list[str]) -> float:
    began = time.process_time()
    for path in paths:
        os.utime(f"{root}/{path}")
    return time.process_time() - began


def main() -> None:
    with tempfile.TemporaryDirectory() as scratch:
        lower, paths = Path(scratch, "lower"), [f"{n // 400}/{n // 20}/{n}.py" for n in range(FILES)]
        for path in paths:
            (lower / path).parent.mkdir(parents=True, exist_ok=True)
            (lower / path).write_text(path)
        print(f"a checkout of its own: {date(lower, paths):.2f} s of CPU")
        (upper := Path(scratch, "upper")).mkdir()
        (work := Path(scratch, "work")).mkdir()
        options = f"lowerdir={lower},upperdir={upper},workdir={work},metacopy=on,volatile"
        subprocess.run(["mount", "-t", "overlay", "-o", options, "overlay", upper], check=True)
        try:
            seconds = date(upper, paths)
        finally:
            subprocess.run(["umount", upper], check=True)
        print(f"with metacopy: {seconds:.2f} s of CPU, {sum(1 for _ in upper.rglob('*')):,} inodes")


if __name__ == "__main__":
    main()
