"""A coordinator's copy of the origin. Nothing in it is precious: it is rebuilt when damaged.

It is two repositories. `fetched` holds only what came from the origin, so a commit found there may be
approved. `work` borrows those objects, and adds the gate's own merges.
"""

import asyncio
import contextlib
import re
import shlex
import sys
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Literal

from msgspec import Struct

from tollgate.config import Repo
from tollgate.errors import TollgateError, Unavailable
from tollgate.git import history
from tollgate.git.command import GitFailed, environment, git, lock_files
from tollgate.git.inspection import Inspected, Span, covered, describe, spans
from tollgate.git.upkeep import Upkeep

FENCE = "refs/tollgate/fence"
PINS = "refs/tollgate/pins/"
ARRIVAL_POLL_SECONDS = 0.01
# A host may run hooks for each ref of a push, in silence. Gitea takes about 0.2 s.
SECONDS_A_REF = 0.5
MOST_FETCHED_AT_ONCE = 500

_SETTINGS = {
    # One pack a fetch, which appears whole or not at all. So a commit that is here has all its files.
    "fetch.unpackLimit": "1",
    "fetch.recurseSubmodules": "no",
    "push.recurseSubmodules": "no",
    "push.followTags": "false",
    "push.gpgSign": "false",
    "protocol.version": "2",
    # Or a push ends by looking for a short id for each of the origin's refs.
    "core.abbrev": "no",
}
# A landing is mostly versions of a few trees, whose best delta is the next version.
_PACKING = {"pack.threads": "1", "pack.window": "3", "pack.compression": "1"}
# With an origin on this machine, the receiving git is a child of ours. Killed with us, it would leave its
# locks on the origin, or half of an atomic push.
_DETACH = "import os, sys; os.setsid(); os.execvp('git', ['git', 'receive-pack', *sys.argv[1:]])"
_DETACHED_RECEIVER = "exec 2>/dev/null " + shlex.join([sys.executable, "-IS", "-c", _DETACH])
_LOCAL_TROUBLE = re.compile(
    r"(^|; )(fatal|error): [^;]*(corrupt|bad object|inflate|is empty|unable to read|unable to unpack|packfile"
    r"|index file|invalid object|broken|does not point to a valid|did not send all necessary|not a git rep)"
)
_REFUSED_COMMIT = re.compile(r"not our ref|unadvertised object|couldn't find remote ref|no such remote ref")
_MALFORMED = re.compile(r"fsck error|bad revision")


class OriginDown(Unavailable):
    """The origin gave no usable answer. A push that ends so may have happened."""


class Main(Struct, frozen=True):
    commit: str
    tree: str
    # What to merge against: `commit`, or under `squash` a commit that also descends from what landed.
    history: str


class Mirror:
    def __init__(self, folder: Path, repo: Repo) -> None:
        self.repo = repo
        self.branch = f"refs/heads/{repo.branch}"
        self.upkeep = upkeep = Upkeep(folder, repo)
        self.git_dir, self.scratch, self.objects = upkeep.git_dir, upkeep.scratch, upkeep.objects
        self.open, self.close, self.repair, self.tidy = upkeep.open, upkeep.close, upkeep.repair, upkeep.tidy
        self._fetched, self._from_origin = upkeep.fetched, upkeep.from_origin
        self._refs_turn = asyncio.Lock()
        self._fetches = 0
        self._pushed: dict[str, str] = {}
        self._main: tuple[tuple[object, ...], Main] | None = None

    @property
    def generation(self) -> int:
        """Rises whenever the speculative commits are dropped."""
        return self.upkeep.generation

    async def refresh(self, *, pins: bool = True) -> Main:
        """Fetches main and the fence. With the pins, a standby has every queued commit when it takes over."""
        # A pattern may match nothing, where a plain name must exist.
        patterns = [self.branch, f"{FENCE}*", *([f"{PINS}*"] if pins else [])]
        refspecs = [f"+{pattern}:{pattern}" for pattern in patterns]
        async with self._refs_turn:
            if self.objects.suspect or self._from_origin.suspect:
                await self.repair()
            for lock in lock_files(self._fetched):
                if lock.parent.name != "commit-graphs":
                    lock.unlink(missing_ok=True)
            generation = self.generation
            with contextlib.suppress(GitFailed):
                await self._copy_landings()
                if pins:
                    await self._copy_pins()
            try:
                await self._fetch("--prune", "origin", *refspecs)
            except OriginDown as error:
                if "couldn't find remote ref" in str(error):
                    missing = f"the origin has no branch {self.repo.branch}: push it, or set repo.branch"
                    raise OriginDown(missing) from None
                if generation == self.generation:
                    raise
                await self._fetch("--prune", "origin", *refspecs)
            return await self._current_main()

    async def peek_main(self) -> str | None:
        """The origin's main right now. It fetches nothing and waits for nothing."""
        try:
            listing = await self._talk(self._fetched, ("ls-remote", "--heads", "origin", self.branch), {})
        except GitFailed as error:
            raise OriginDown(f"can't read the origin: {error}") from None
        refs = {name: commit for commit, name in map(bytes.split, listing.splitlines())}
        return refs.get(self.branch.encode(), b"").decode() or None

    def note_push(self, refspecs: Iterable[str]) -> None:
        """The origin has taken these from us, so the next `refresh` can copy them instead of fetching."""
        for refspec in refspecs:
            oid, _, name = refspec.removeprefix("+").partition(":")
            if oid:
                self._pushed[name] = oid
            else:
                self._pushed.pop(name, None)

    def ref(self, name: str) -> str | None:
        """The origin's value of it, at the last `refresh`."""
        return self._from_origin.ref(name)

    async def pins(self) -> bytes:
        """`REF<NUL>COMMIT<NUL>MESSAGE<NUL>` for each ref of pins, at the last `refresh`."""
        fields = "--format=%(refname)%00%(object)%00%(contents)%00"
        return await self._run(self._fetched, "for-each-ref", fields, PINS)

    def has(self, oid: str, kind: Literal["commit", "tree"] = "commit") -> bool:
        return self.objects.kind(oid) == kind

    async def fetch(self, commits: Iterable[str]) -> dict[str, TollgateError]:
        """Brings in those that never came from the origin. Returns what is wrong with any others."""
        problems: dict[str, TollgateError] = {}
        wanted = []
        for commit in dict.fromkeys(commits):
            if re.fullmatch(r"[0-9a-f]{40}", commit) and commit.strip("0"):
                wanted.append(commit)
            else:
                problems[commit] = TollgateError("commit must be a full id: 40 lower-case hex digits")
        for first in range(0, len(wanted), MOST_FETCHED_AT_ONCE):
            problems |= await self._fetch_missing(wanted[first : first + MOST_FETCHED_AT_ONCE])
            await asyncio.sleep(0)
        return problems

    async def require(self, commits: Iterable[str]) -> None:
        """For approved commits, which a new leader may not have yet."""
        for problem in (await self.fetch(commit for commit in commits if not self.has(commit))).values():
            raise OriginDown(str(problem))

    async def spans(self, commits: Sequence[str], main: Main) -> dict[str, Span | TollgateError]:
        """What lies between main and each, or why it can't be approved."""
        problems = await self.fetch(commits)
        sound = [commit for commit in dict.fromkeys(commits) if commit not in problems]
        return {**problems, **await spans(self.git, sound, main.history, self.repo.branch)}

    async def inspect(self, commits: Sequence[str], main: Main) -> list[Inspected | TollgateError]:
        """What approving each would bring in, or why it can't be approved."""
        found = await self.spans(commits, main)
        sound = {commit: span for commit, span in found.items() if isinstance(span, Span)}
        described = await describe(self.git, self.objects, sound, main.history)
        return [
            each if isinstance(each := found[commit], TollgateError) else described[commit]
            for commit in commits
        ]

    async def is_ancestor(self, ancestor: str, commit: str) -> bool:
        """A commit is its own ancestor. One that is not here is nobody's, as all of main is here."""
        if not self.has(ancestor):
            return False
        try:
            await git(self.git_dir, "merge-base", "--is-ancestor", ancestor, commit)
        except GitFailed as error:
            if error.exit_status != 1:
                await self.repair()
                raise
            return False
        return True

    async def covers(self, main: Main, commit: str) -> tuple[str, ...]:
        """The commits between main and `commit`, newest first. Empty if main contains it."""
        await self.require([commit])
        return tuple(await covered(self.git, [commit], main.history))

    async def git(self, *arguments: str, stdin: bytes = b"") -> bytes:
        return await self._run(self.git_dir, *arguments, stdin=stdin)

    async def push(self, *arguments: str) -> None:
        # A URL with no colon before its first slash is a path.
        local = self.repo.url.startswith("file://") or ":" not in self.repo.url.partition("/")[0]
        settings = _PACKING | ({"remote.origin.receivepack": _DETACHED_RECEIVER} if local else {})
        command = ("push", "--progress", "--porcelain", "--no-verify", *arguments)
        await self._talk(
            self.git_dir, command, settings, SECONDS_A_REF * sum(":refs/" in each for each in arguments)
        )

    async def _run(self, git_dir: Path, *arguments: str, stdin: bytes = b"") -> bytes:
        try:
            return await git(git_dir, *arguments, stdin=stdin, env=environment({"core.fsync": "none"}))
        except GitFailed:
            await self.repair()
            raise

    async def _talk(
        self, git_dir: Path, command: Sequence[str], settings: Mapping[str, str], extra_seconds: float = 0
    ) -> bytes:
        env = environment({**_SETTINGS, "remote.origin.url": self.repo.url, **settings}, remote=True)
        try:
            return await git(git_dir, *command, env=env, timeout=self.repo.timeout_seconds + extra_seconds)
        except GitFailed as error:
            if _LOCAL_TROUBLE.search(str(error)):
                await self.repair()
            raise

    async def _fetch(self, *arguments: str, settings: Mapping[str, str] | None = None) -> None:
        options = ("--progress", "--no-tags", "--no-write-fetch-head", "--no-show-forced-updates")
        quiet = {"advice.fetchShowForcedUpdates": "false", **(settings or {})}
        self._fetches += 1
        try:
            await self._talk(self._fetched, ("fetch", *options, *arguments), quiet)
        except GitFailed as error:
            if self._fetches == 1:
                self.upkeep.remove_partial_packs()
            raise OriginDown(f"can't fetch from the origin: {error}") from None
        finally:
            self._fetches -= 1

    async def _fetch_missing(self, commits: list[str]) -> dict[str, TollgateError]:
        kinds = {commit: self._from_origin.kind(commit) for commit in commits}
        missing = [commit for commit, kind in kinds.items() if not kind]
        problems = await self._fetch_commits(missing) if missing else {}
        for commit, known in kinds.items():
            if commit not in problems and (kind := known or self._from_origin.kind(commit)) != "commit":
                if not kind:
                    await self.repair()
                    raise GitFailed(f"the mirror can't read {commit}, which it has just fetched")
                problems[commit] = TollgateError(f"{commit} is a {kind}, not a commit")
        return problems

    async def _fetch_commits(self, commits: list[str]) -> dict[str, TollgateError]:
        try:
            await self._fetch_until_here(commits)
        except OriginDown as error:
            absent = _REFUSED_COMMIT.search(str(error))
            if not (absent or _MALFORMED.search(str(error))):
                raise
            if len(commits) > 1:
                half = len(commits) // 2
                return await self._fetch_commits(commits[:half]) | await self._fetch_commits(commits[half:])
            detail = str(error).partition(": ")[2]
            why = "is not on the origin: push it first" if absent else f"is refused by git: {detail}"
            return {commits[0]: TollgateError(f"commit {commits[0]} {why}")}
        return {}

    async def _fetch_until_here(self, commits: list[str]) -> None:
        """Git checks each object, and that all it names are here, before it puts the pack in place.

        That keeps out what no worker could check out, such as a path through `.git`. It also makes needless
        the walk of the whole tree with which git ends a fetch, and which is most of its cost.
        """
        fetching = asyncio.create_task(
            self._fetch("origin", *commits, settings={"fetch.fsckObjects": "true"})
        )
        try:
            while not all(map(self._from_origin.kind, commits)):
                if fetching.done():
                    return fetching.result()
                await asyncio.wait([fetching], timeout=ARRIVAL_POLL_SECONDS)
        finally:
            fetching.cancel()
            await asyncio.gather(fetching, return_exceptions=True)

    async def _copy_landings(self) -> None:
        tips = self._take_pushed(self.branch, FENCE)
        known = [f"^{commit}" for name in (self.branch, FENCE) if (commit := self.ref(name))]
        await self._copy(tips, [*tips.values(), *known], "--revs")

    async def _copy_pins(self) -> None:
        """By name, since a walk would compare the trees of all the queued commits, which are here."""
        tags = self._take_pushed(*(name for name in self._pushed if name.startswith(PINS)))
        held = [self.objects.commit(tag) for tag in tags.values()]
        await self._copy(
            tags, [*tags.values(), *(str(oid) for each in held for oid in (each.id, each.tree_id))]
        )

    def _take_pushed(self, *names: str) -> dict[str, str]:
        taken = {name: self._pushed.pop(name) for name in names if name in self._pushed}
        return {name: oid for name, oid in taken.items() if self.objects.kind(oid)}

    async def _copy(self, refs: Mapping[str, str], wanted: Sequence[str], *options: str) -> None:
        if refs:
            command = ("pack-objects", *options, "--local", "--quiet", "--non-empty", "--delta-base-offset")
            stdin, target = "\n".join([*wanted, ""]).encode(), f"{self._fetched}/objects/pack/pack"
            await git(self.git_dir, *command, target, stdin=stdin, env=environment(_PACKING))
        for name, oid in refs.items():
            self._from_origin.set_ref(name, oid)

    async def _current_main(self) -> Main:
        commit, fence = self.ref(self.branch), self.ref(FENCE)
        if not commit:
            raise GitFailed("the mirror is being rebuilt")
        key = (commit, fence, self.generation)
        if not self._main or self._main[0] != key:
            against = commit
            if self.repo.merge_method == "squash" and fence:
                against = await history.for_main(self.git, self.objects, commit, fence)
            self._main = key, Main(commit, self.objects.tree_of(commit), against)
        return self._main[1]
