"""An origin with authors, and coordinators' views of it."""

import contextlib
import itertools
import json
import os
import resource
import subprocess
from collections.abc import AsyncIterator, Iterator, Mapping
from pathlib import Path

from tollgate.base.config import Repo
from tollgate.coordinator.leadership.context import mode_of
from tollgate.core.model import Approval
from tollgate.git.merge.merger import Merged, Merger
from tollgate.git.mirror.mirror import Main, Mirror
from tollgate.git.origin.origin import LandingStep, Mark

LINES = "".join(f"line {number}\n" for number in range(20))
FENCE, PINS = "refs/tollgate/branches/main/@fence", "refs/tollgate/branches/main/@pins/"
_numbers = itertools.count(1)


def run_git(git_dir: Path, *arguments: str, stdin: str = "") -> str:
    identity = ["-c", "user.name=Ada", "-c", "user.email=ada@example.com"]
    command = ["git", *identity, "-C", str(git_dir), *arguments]
    env = os.environ | {"GIT_CONFIG_GLOBAL": os.devnull}
    done = subprocess.run(command, input=stdin, text=True, capture_output=True, env=env, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def approval(commit: str, title: str = "A change", key: str | None = None) -> Approval:
    number = next(_numbers)
    return Approval(id=number, commit=commit, key=key or f"key-{number}", title=title)


class Host:
    """The origin, written to directly, as authors and outsiders would."""

    def __init__(self, path: Path) -> None:
        self.path = path
        path.mkdir()
        self.git("init", "--quiet", "--bare", "--initial-branch=main")
        self.first = self.commit(None, {"README": "hello\n", "src/lines.txt": LINES})
        self.set_main(self.first)

    def git(self, *arguments: str, stdin: str = "") -> str:
        return run_git(self.path, *arguments, stdin=stdin)

    @property
    def main(self) -> str:
        return self.git("rev-parse", "main")

    def set_main(self, commit: str) -> None:
        self.git("update-ref", "refs/heads/main", commit)

    def commit(
        self,
        parent: str | None,
        files: Mapping[str, str | None],
        message: str = "A change",
        author: str = "Ada",
        extra: str = "",
    ) -> str:
        """Commits on a new branch. A file of None is deleted, and `extra` is for `git fast-import`."""
        number = next(_numbers)
        ref = f"refs/heads/topic-{number}"
        script = f"commit {ref}\ncommitter {author} <{author.lower()}@example.com> {10**9 + number} +0000\n"
        script += _data(message) + (f"from {parent}\n" if parent else "") + extra
        for path, content in files.items():
            script += f"D {path}\n" if content is None else f"M 100644 inline {path}\n{_data(content)}"
        self.git("fast-import", "--quiet", stdin=script)
        return self.git("rev-parse", ref)

    def change(self, name: str, parent: str | None = None) -> str:
        return self.commit(parent or self.first, {f"src/{name}.txt": f"{name}\n"}, f"Add {name}")

    def tree(self, commit: str) -> str:
        return self.git("rev-parse", f"{commit}^{{tree}}")

    def refs(self, prefix: str) -> list[str]:
        return self.git("for-each-ref", "--format=%(refname)", prefix).split()

    def pins(self) -> list[int]:
        """The id in each pin."""
        return [id for id, _ in self.pins_by_term()]

    def pins_by_term(self) -> list[tuple[int, int]]:
        messages = self.git("for-each-ref", "--format=%(contents)", PINS).split("\n")
        pins = (pin for each in messages if each for pin in json.loads(each)["pins"])
        return sorted((pin["approval"]["id"], pin["epoch"]) for pin in pins)

    def delete_refs(self, prefix: str) -> None:
        self.git("update-ref", "--stdin", stdin="".join(f"delete {ref}\n" for ref in self.refs(prefix)))

    def forget_branches(self) -> None:
        self.delete_refs("refs/heads/topic-*")
        self.git("gc", "--quiet", "--prune=now")

    def hook(self, name: str, script: str) -> Path:
        path = self.path / "hooks" / name
        path.parent.mkdir(exist_ok=True)
        path.write_text(f"#!/bin/sh\n{script}\n")
        path.chmod(0o755)
        return path


class Leader:
    """One coordinator's mirror, merger and origin."""

    def __init__(self, folder: Path, repo: Repo, epoch: int) -> None:
        self.folder = folder
        self.mark = Mark(epoch, 10 * epoch, 1, 1)
        self.mirror = Mirror(folder, repo)
        self.merger = Merger(self.mirror)
        self.origin = mode_of(repo).origin(self.mirror)
        self.host_check = self.origin.host

    async def merged(self, onto: Merged | str, commit: str, main: str | None = None) -> Merged:
        if isinstance(onto, str):
            await self.mirror.require([onto])
            onto = self.merger.start_from(onto)
        result = await self.merger.merge(onto, commit, main)
        assert isinstance(result, Merged), result
        return result

    async def steps(self, main: Main, *changes: Approval) -> list[LandingStep]:
        steps, onto = [], main.history
        for change in changes:
            merged = await self.merged(onto, change.commit, main.history)
            steps.append(LandingStep(next(_numbers), merged.tree, [change]))
            onto = merged
        return steps

    async def land(self, *commits: str) -> Main:
        main = await self.origin.read_main()
        steps = await self.steps(main, *map(approval, commits))
        return (await self.origin.land(self.mark, f"landing-{next(_numbers)}", main.commit, steps))[1]


class Leaders:
    """Starts coordinators with empty disks and rising epochs."""

    def __init__(self, folder: Path, host: Host, stack: contextlib.AsyncExitStack) -> None:
        self._folder, self._host, self._stack = folder, host, stack
        self._epochs = itertools.count(1)

    async def standby(self, **settings) -> Leader:
        epoch = next(self._epochs)
        repo = Repo(**{"url": str(self._host.path), **settings})
        leader = Leader(self._folder / f"coordinator-{epoch}", repo, epoch)
        await leader.mirror.open()
        self._stack.push_async_callback(leader.mirror.close)
        self._stack.push_async_callback(leader.merger.close)
        return leader

    async def next(self, **settings) -> Leader:
        leader = await self.standby(**settings)
        await leader.origin.move_fence(leader.mark)
        return leader


@contextlib.asynccontextmanager
async def open_leaders(folder: Path, host: Host) -> AsyncIterator[Leaders]:
    async with contextlib.AsyncExitStack() as stack:
        yield Leaders(folder, host, stack)


def damage(path: Path) -> None:
    """Overwrites the middle of a file."""
    content = bytearray(path.read_bytes())
    content[20:-20] = b"\xff" * len(content[20:-20])
    path.chmod(0o644)
    path.write_bytes(content)


@contextlib.contextmanager
def full_disk() -> Iterator[None]:
    """No file of this process or its children can grow past 512 KiB."""
    before = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (2**19, before[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, before)


def _data(text: str) -> str:
    return f"data {len(text.encode())}\n{text}\n"
