"""What stacks cost the gate's git: seconds from the first approval to the last verdict, with instant jobs.

Run it from the project's root: `python -m experiments.stacks`.
"""

import asyncio
import itertools
import tempfile
import time
from pathlib import Path

from tests.coordinator.rig import open_site

CHANGES = 60


async def play(method: str, shape: str) -> float:
    with tempfile.TemporaryDirectory() as folder:
        async with open_site(Path(folder)) as site:
            site.configure("repo", merge_method=method)
            await site.elect()
            commits = [site.host.change("first")]
            await site.verdict((await site.approve(commits[0])).id)
            for number in range(CHANGES):
                commits.append(site.host.change(f"c{number}", commits[-1] if shape == "stack" else None))
            began = time.monotonic()
            for change in [await site.approve(commit) for commit in commits[1:]]:
                assert (await site.verdict(change.id)).state == "merged"
            return time.monotonic() - began


def main() -> None:
    plays = itertools.product(("merge", "squash"), ("apart", "stack"))
    print(
        ", ".join([f"{method} {shape}: {asyncio.run(play(method, shape)):.2f} s" for method, shape in plays])
    )


if __name__ == "__main__":
    main()
